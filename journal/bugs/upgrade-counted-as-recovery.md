# An upgrade of the uplink counted as a recovery

**Found by** the `restore` fixer, a model, in the simulation's `restore` mix at commit 2ea44ba0. Seeds 200689, 201067, 203674 and 203738 failed on `priority`:
a viewer was left at 400 kbit/s for over 8 s with ample room.

**Cause.** Restoring had no part in it. That mix changes the uplink of site 0. `UplinkDamper` marked a site as recovered at any wave of raises during a shortage, even if no cut had come before.
So the first cut after an upgrade counted as a relapse, and brought the hold of 30 s where `docs/planner.md` states 2 s. In seed 200689 the record of the first cut already has `strikes: 1`.
It could only happen in the first three minutes of a site's clock of holds. Later the damper forgets a recovery at each planning unless a cut is recent, and a new site's time of the last cut is 0, which looks recent.

**Fix.** A wave is a recovery only if a cut has interrupted some load, which the damper already saves. No format changes, and there is no cost.

**Test.** `UplinkDampingTest.theFirstCutAfterAnUpgradeOfAScarceUplinkHasTheShortHold`. All four seeds pass on the build of 2ea44ba0 with only this class replaced. It was not shown on a real cluster.

**A wrong guess.** The waits that were reported began at the end of a brief cut, so the finder guessed that a cut which the site never saw had counted. That cut only restarted the checker's count. The strike was 9 s older.
