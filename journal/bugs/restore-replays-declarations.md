# A restore ended a later reading, or revived a withdrawn one

**Found by** the `upkeep` tester, a model, on 0.6.0 with planning at the sites, in three ways.

**How it showed.** After a restore, a confirmed reading of 5 Mbit/s was gone and the link was overfilled, if the backup held an older withdrawal or an expired cut of its source. A withdrawn "link down" came back, and parked everyone.

**Cause.** The merge played the backup's rows again as new calls, onto a part of the site's.

**Fix.** [The join](../joining-declarations.md) had replaced that merge before the finds reached this code. All three scripts passed at the first try. I read it against what was asked: it is pure, takes both whole states, checks the seals, and serves `cluster recover` too.

**Test.** `LossModelTest` plays random cuts, readings, withdrawals and expiries by two tokens on three simulated controllers, between backups, restores, recoveries and old disks. Its model is a map.

I planted each of the three bugs in the join, and the ordering of two tokens' readings by their numbers. The first version missed the expiry, since nothing expired while a site was away. With pauses and fewer sources, its four seeds catch all four.
A hundred seeds also found [a new bug](second-restore-numbers-below-the-first.md).
