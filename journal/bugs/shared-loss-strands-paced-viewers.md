# Slight shared loss kept paced viewers low

**Found by** the model tester `record3`, on real processes. Release 0.4.0 has it too.

**How it showed.** A feed lost 0.02%. After a dip in the budget, its four critical viewers stayed on the lowest tier for good, and a basic viewer took their room.

**Cause.** Under shared loss a paced viewer's ceiling was its present tier. The branch was written to stop a move down, but it also stopped every trial and ended the claim.

**Fix.** The branch is deleted. A report whose loss is shared is read as lossless, so the viewer is tried at its goal. [The design](../shared-loss-is-an-amount.md) has the costs and what failed.

**Test.** `UpstreamLossTest.aPacedViewerIsOfferedItsGoalUnderSharedLoss`, which fails without the fix. The tester's script passes.
