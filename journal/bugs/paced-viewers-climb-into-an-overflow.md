# Paced viewers are tried ever higher into an overflow

**Found by** the model tester `loss-fixes3`. It came with [the measuring of shared loss](../shared-loss-is-an-amount.md#what-it-broke).

**How it shows.** Four paced viewers on lines of 3,900 kbit/s, or three screens on one such line, are a channel's whole audience. They climb to 5,000, lose 22%, and stay. Before, they stopped at 4,000 and lost 2.5%.

**Cause.** `LinkFilter.trialKbps` stops trials only for an overflow of the viewer's own. Loss that all have counts as shared up to a quarter, even if it grew with each trial.

**Fix.** A raise notes the level of loss before it. While the stream overflows at a higher level, no trial is offered. The note goes once the new tier is seen to fit, or at any other change of rate.

**What lost, on reading.** Blaming the viewer and lowering it. A feed's loss that began with a raise would then move viewers.

**Cost.** Such viewers stay on the first tier that overflows, 4,000 on a line of 3,900, as they did before. A feed's loss of 2% that starts within about 3 s of a raise ends trials while it lasts.
A quiet second or a restart of the agent lost the note, which [a second fix](paced-viewers-still-climb.md) mended. A viewer that is given its goal at once can still stay in a shared overflow of up to 25%.

**Test.** `UpstreamLossTest.sharedLossEndsTrialsOnlyIfItCameWithARaise`. The tester's script passes, with all viewers stopping on 4,000.
`pacedViewersLeaveATierThatOverflowsAllTheirLines` shows that they stay there, and is expected to fail.

**How it ended.** [Measuring upstream loss](../measured-upstream-loss.md) shows that such an overflow is the lines' own, so the viewers leave that tier. The note of earlier loss is deleted.
