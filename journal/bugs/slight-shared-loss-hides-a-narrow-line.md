# Slight shared loss hid a narrow line

**Found by** the model tester `record3`, on real processes. Release 0.4.0 has it too.

**How it showed.** A feed lost 0.02%, and one paced viewer's line narrowed until it lost 20%. It was never lowered.

**Cause.** Loss was a yes or a no from 20 ppm, so all of this viewer's loss counted as shared.

**Fix.** The survey finds how much loss is shared, and a viewer that loses clearly more is judged by its own line. [The design](../shared-loss-is-an-amount.md) has the costs and what failed.

**Test.** `UpstreamLossTest.sharedLossHidesNoGreaterLossOfOneLine`, which fails without the fix. The tester's script passes.
