# Neighbours' old reports raise a lossy viewer

**Found by** the model tester `loss-fixes3`. It came with [the measuring of shared loss](../shared-loss-is-an-amount.md#what-it-broke).

**How it shows.** A viewer that loses 3% goes from 400 to 8,000 kbit/s 15 s after its neighbours, which lost as much and reported seldom, were switched off. It is lowered again 14 to 20 s later. So a move rests on reports that are over 5 s old.

**Cause.** Old witnesses put the verdict off, and `LossWindow.ownEventsPpm` is 0 meanwhile. The state then offers a raise as if there were no loss. `mayOverflow` guards only paced viewers against that.

**Open. The fix that failed** (9461e64e, undone in dc427f6f). If every fresh report showed 1,000 loss events per million or more, and the loss awaited witnesses, a state that would raise became `THIN`, which keeps the tier and the claim. The tester's script passed.
But a doubt need never end. Where fewer than three viewers ever have fresh reports together, they never rose: three that report every 10 s and share 0.1% stayed on the lowest tier for good.
We had written that down as a cost, and misjudged it. It is worse than a raise that is taken back in 20 s. With the fix for uneven loss it also [stranded viewers](own-loss-under-the-peak-strands-viewers.md) that report every 2 s.
Nor was it whole: loss under 0.1% still counted as none.

**What is left to try.** A state that says "plan with this loss, but do not lower". It changes the planner and what agents send, and there was no time to have that tested.

**Tests.** `UpstreamLossTest.oldReportsOfNeighboursRaiseNoViewerWhoseLossMatters` and `oldReportsOfNeighboursGainAViewerWithSlightLossNothing` are expected to fail.
The second shows the planner's input for a viewer that loses 0.05%, and no move: the ceiling is the same either way.
A new fix must also pass `thoseWhoSeldomReportALossAreOfferedTheirGoal`.

**How it ended.** [Measuring upstream loss](../measured-upstream-loss.md) fixed it, since no neighbour is waited for any more. The test is `UpstreamLossTest.noStateOffersALossyViewerMoreAsIfItLostNothing`.
