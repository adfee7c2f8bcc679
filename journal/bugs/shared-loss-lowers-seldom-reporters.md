# Shared loss lowered viewers that seldom report

**Found by** the model tester `record3`, on real processes. Release 0.4.0 has it too.

**How it showed.** Twelve players reported every 6 s, and all lost 3%. The first of a round were lowered, with a hold-down of 200 s.

**Cause.** Viewers without a fresh report were left out of the census. The first to report was then alone, and one viewer shares nothing.

**Fix.** A seldom reporter stays in the count for 30 s, as one that may be losing anything until it has measured since the loss began. [The design](../shared-loss-is-an-amount.md) has the costs and what failed.

**Test.** `UpstreamLossTest.sharedLossLowersNobodyWhoSeldomReports`, which fails without the fix. The tester's script passes.
