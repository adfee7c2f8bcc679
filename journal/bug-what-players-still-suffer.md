# Faults of players and their clocks that stay

All were found by the project's own records. Each has a test that is expected to fail.

A link that is a little too narrow was once listed here, and [has been mended](bug-k54-narrow-link-starves-a-cmcd-player.md).

**A slew behind a short delay.** The agent sees only a report's delay less its viewer's lead. A lead that grows behind a steady delay of under 1 s gives the same stamps as a path that gets quicker.
Only a round trip bounds the lead, and at chrony's fastest slew every viewer would need one every 6 s to keep it under 0.5 s.
`ClocksTest.aSlewHidesNoAgeBehindAShortDelay` hides 0.65 s.

**Reports that take over 2 s.** This is the price of the same bound. A late viewer's allowance grows to 1.4 s between [its readings of the clock](bug-late-reporter-never-lowered.md), and the window is 3.9 s.
More readings would cost a congested path and an overloaded agent [the round trips that they can least afford](viewer-clocks.md#a-wrong-guess-a-new-reading-for-every-late-viewer).
The test is `ClocksTest.aViewerWhoseReportsTakeThreeSecondsStaysMeasured`.

**A slow disk.** The forwarder accepts a move in time, and delivers it once it is saved. A second look at the clock would find a move that is committed and on disk, and that a restart would deliver anyway.
Nor can any look bind the delivery, since the process may be paused just after it. This was reasoned and not built. The test is `ClocksTest.aSlowDiskDeliversNoRaiseAfterItsDeadline`.
