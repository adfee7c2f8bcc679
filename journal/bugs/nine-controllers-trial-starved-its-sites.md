# The trial of nine controllers starved its own sites

**Found by** [the project's own trial](../runs-of-0.7.0.md), and traced by the `load` fixer, a model.

**How it showed.** Joins took 10.9 s at p99, while the controllers used a third of their cores, and the synthetic sites 1.2 of their 14.

**Cause.** `tools/controller-load.sh` always put the sites on the fourth group of cores, which is theirs only beside three controllers. Beside nine, all 3,000 sites shared the fourth controller's two cores with it. That is why they used 1.2, and why a disk in memory changed nothing.
The trial's own commit is not in this history, so I read the script that landed with its results.

**Fix.** The sites get the group after the last controller's. The figure is withdrawn from the manual.

**Test.** None. The trial needs 32 cores and was not repeated, so nothing shows that nine controllers do keep up.
