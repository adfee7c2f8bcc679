# Neighbours' old reports raise a lossy viewer

**Found by** the model tester `loss-fixes3`. It is open, and came with [the measuring of shared loss](shared-loss-is-an-amount.md#what-it-broke).

**How it shows.** A viewer that loses 3% goes from 400 to 8,000 kbit/s 15 s after its neighbours, which lost as much and reported seldom, were switched off. It is lowered again 14 to 20 s later. So a move rests on reports that are over 5 s old.

**Cause.** Old witnesses put the verdict off, and `LossWindow.ownEventsPpm` is 0 meanwhile. The state then offers a raise as if there were no loss. `mayOverflow` guards only paced viewers against that.

**Test.** `tools/known-bugs/site/old-reports-raise-a-lossy-viewer.py`, which is expected to fail.

[A fix has been built](held-fixes-for-shared-loss.md), and is held back.
