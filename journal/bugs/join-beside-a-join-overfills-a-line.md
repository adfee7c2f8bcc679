# A join beside a mate's join overfilled their line

**Found by** a model, on real processes. A TV that reported 7 Mbit/s joined and got 5. A second TV without reports joined 20 ms later, and got 5 too.

**Cause.** A request's limit is read from its line's screens, and a screen needs a ladder. One whose join was still being stored had no channel, so its reports did not count, and the line seemed unmeasured.

**Fix.** For a request's limit, such a screen counts with the channel that it has asked for. The planner knew already what it is about to hold.

**Test.** `CrowdedLineTest.aJoinWithoutReportsGetsWhatAJoinOnItsWayLeaves` fails without the fix.
