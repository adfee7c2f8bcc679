# A raced copy of a datagram drew a viewer's assignments away

**Found by** the project's own records.

**How it showed.** Whoever saw a viewer's report, and got a copy to the agent first, was sent that viewer's assignments. Doing so with every report kept the viewer deaf.

**Cause.** The newest message says where the viewer is. The original came second, and was dropped as a repeat.

**Our wrong guess.** We had held that only a challenge to the new address could tell a copy from a move. But the original tells: a viewer that has really moved does not send the same message from its old address too.

**Fix.** The newest message, when it comes again from the address that the viewer had before, takes the viewer back there, and brings it any assignment that it lacks.
Copies from several addresses can make the agent lose that address. So a repeat of the newest report from anywhere else is answered with the assignment, if it shows an older one and is under 3.9 s old.

**Tests.** `DatagramsTest.aRacedCopyOfAReportDivertsNothing` and `aViewerWhoseReportsAreOutrunFromSeveralAddressesStillHearsOfItsMoves`.

**Cost.** A replayed report can draw one datagram of about its own size. Against copies from several addresses, a viewer hears of a move at its next report and not at once.
