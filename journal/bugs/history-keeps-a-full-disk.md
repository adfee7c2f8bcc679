# On a full disk, the history never gave way to the log

**Found by** the `history` tester, a model.

**How it showed.** The controller stopped four times in a row, and kept 64 MiB of history.

**Cause.** The first tidying came 20 s after the start, and the log failed before that.

**Fix.** The history makes room before the node is made, and looks at the free space every second. A disk that fills within one second still stops the controller once.

**Test.** `KeptHistoryTest.onAFullDiskItGivesWayBeforeTheControllerOpensItsLog`.

**Cost.** A history disk that hangs delays the start by 3 s.
