# A basic screen that waited for an answer had its critical mate lowered

**Found by** the `planner` tester, a model (`request-shields-basic-screen.py`). When the line shrank, the critical TV fell at 11 of 16 sites.

**Cause.** A viewer with a request under way has no state, so the division took it for silent, and a silent screen keeps its tier.

**Fix.** The line is divided with the screen as it is delivered and measured. Only the planner is still given no state for it.

The tester proposed to lower nobody while any screen of a line waits. On a port of 1,024 screens someone nearly always does.

**What is left.** The asker is lowered by the first survey that finds it between requests. One that asks for its own channel without any pause puts that off, and the line overflows meanwhile.

**Test.** `CrowdedLineTest.aScreenThatWaitsForAnAnswerHasNoBetterMateLoweredInItsPlace`.

That test also passed with the fix cut out, since a line that loses nothing waits for a screen that is between reports. A second try, with loss and weak Wi-Fi, passed without it too, since a line's rate for raises reads every screen's reports. `norHasItWhereBothReportOnlyWhatTheyReceive` uses paced screens, and fails without the fix.
