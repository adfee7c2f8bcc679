# Own loss just above a shared one strands viewers on the lowest tier

**Found by** the model tester `loss-fixes4`. It came with [the fix for uneven loss](uneven-shared-loss-lowers-seldom-reporters.md) and [that for old reports](old-reports-raise-a-lossy-viewer.md) together, and was never released.

**How it showed.** All report every 2 s. Six basic viewers lose 0.025%, and two premium ones 0.1%. After a budget cut the six returned to 8,000 kbit/s, and the two stayed on 400 for the 165 s that were watched.
Three viewers that report every 10 s and share 0.1% stayed on 400 too.

**Cause.** One fix put a loss under the peak in doubt for as long as it lasted. The other forbade a raise while a loss of 0.1% was in doubt. Each had been tested only against its own bug.

**Fix.** Both were undone, so their bugs are open again. The two viewers now return to 2,000, where they were before the cut.

**Test.** `UpstreamLossTest.thoseWhoSeldomReportALossAreOfferedTheirGoal` fails with those fixes, in both cases. The tester's script passes.
