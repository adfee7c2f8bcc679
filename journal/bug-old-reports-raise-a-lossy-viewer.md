# Neighbours' old reports raise a lossy viewer

**Found by** the model tester `loss-fixes3`. It came with [the measuring of shared loss](shared-loss-is-an-amount.md#what-it-broke).

**How it shows.** A viewer that loses 3% goes from 400 to 8,000 kbit/s 15 s after its neighbours, which lost as much and reported seldom, were switched off. It is lowered again 14 to 20 s later. So a move rests on reports that are over 5 s old.

**Cause.** Old witnesses put the verdict off, and `LossWindow.ownEventsPpm` is 0 meanwhile. The state then offers a raise as if there were no loss. `mayOverflow` guards only paced viewers against that.

**Fix.** If every fresh report shows 1,000 loss events per million or more, and the loss awaits witnesses, a state that would raise becomes `THIN`, which keeps the tier and the claim.

**Still open.** Slighter loss in doubt is read as none, so old reports can still affect a raise there. Holding those too would strand small sites of seldom reporters for 20 ppm, which is [the bug](bug-shared-loss-strands-paced-viewers.md) that the measuring mended.
A whole fix needs a state that says "plan with this loss, but do not lower".

**Cost.** Where fewer than three viewers ever have fresh reports together, a shared loss of 0.1% keeps them from rising.

**Test.** `UpstreamLossTest.oldReportsOfNeighboursRaiseNoViewerWhoseLossMatters`. The tester's script passes.

`UpstreamLossTest.oldReportsOfNeighboursGainAViewerWithSlightLossNothing` is expected to fail. A viewer that loses 0.05% is planned as if it lost nothing, only because of neighbours' reports that are 15 s old. It shows the planner's input, and no move: the ceiling is the same either way.
