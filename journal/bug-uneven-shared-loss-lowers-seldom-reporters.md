# Shared loss that varies lowers viewers that seldom report

**Found by** the model tester `loss-fixes3`. It is open, and came with [the measuring of shared loss](shared-loss-is-an-amount.md#what-it-broke).

**How it shows.** Ten viewers all lose the same 0.5 to 4%, which changes each second. They report every 2 to 5 s, each time of the last second. Three to seven are lowered for `LOSS`. Reports every second lower nobody, and those averaged over their interval seldom do. A steady, random 0.3% lowers all ten, as it did before that change.

**Cause,** by reading. `LossWindow` compares a viewer's one or two samples with its neighbours' samples of other seconds, and allows only one level between them.

**Test.** `tools/known-bugs/site/uneven-shared-loss-lowers-seldom-reporters.py`, which is expected to fail, and may miss.

[A fix has been built](held-fixes-for-shared-loss.md), and is held back.
