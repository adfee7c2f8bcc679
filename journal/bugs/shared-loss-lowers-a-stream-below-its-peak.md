# Shared loss drove a stream below its peak to the lowest tier

**Found by** the model tester `record3`, on real processes. Release 0.4.0 has it too.

**How it showed.** A stream ran at 70% of its catalog rate, and all its paced viewers lost 3%. They fell to the lowest tier in 10 s, with hold-downs.

**Cause.** A report of an overflow did not keep its loss. The filter took less than 75% of the catalog rate to mean that over a quarter was lost.

**Fix.** A report keeps the loss that the viewer gave, and that is compared with a quarter. [The design](../shared-loss-is-an-amount.md) has the costs and what failed.

**Test.** `UpstreamLossTest.sharedLossLowersAPacedStreamOnlyIfOverAQuarterIsLost`, which fails without the fix. The tester's script passes.
