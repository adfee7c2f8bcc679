# A takeover just after a screen gave way lowered its mate

**Found by** the `replan` tester, a model, with `takeover-lowers-the-critical-mate.py`. It came from [passing reports on](../passing-reports-on.md), and was never released.

**How it showed.** A line overflowed, and its `basic` screen was lowered. The owner died within a second, and the successor lowered the `critical` screen too.

**Cause.** The successor left out the reports of the screen that had moved. It kept the mate's, which were of the line's former load, and took their loss for that screen's own.

**Fix.** No reports are inherited on a port where a screen has moved or left in the last 5.4 s, or where one screen's could not be passed.

**Test.** `CrowdedLineTest.anOverflowLowersOnlyTheLowestPriorityThroughATakeover`.
