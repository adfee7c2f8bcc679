# Paced viewers are tried ever higher into an overflow

**Found by** the model tester `loss-fixes3`. It is open, and came with [the measuring of shared loss](shared-loss-is-an-amount.md#what-it-broke).

**How it shows.** Four paced viewers on lines of 3,900 kbit/s, or three screens on one such line, are a channel's whole audience. They climb to 5,000, lose 22%, and stay. Before, they stopped at 4,000 and lost 2.5%.

**Cause.** `LinkFilter.trialKbps` stops trials only for an overflow of the viewer's own. Loss that all have counts as shared up to a quarter, even if it grew with each trial.

**Test.** `tools/known-bugs/site/paced-viewers-climb-into-an-overflow.py`, which is expected to fail.

[A fix has been built](held-fixes-for-shared-loss.md), and is held back.
