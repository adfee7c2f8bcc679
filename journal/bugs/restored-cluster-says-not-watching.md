# A restored cluster called a watching viewer `not_watching`

**Found by** the `controller-fixes` tester, a model, in [the new design of restores](../generations.md), before any release had it.

**How it showed.** A revocation just after a restore was answered `not_watching`, though the viewer watched on at a site that had not reported.

**Cause.** A site without an owner counted as having the newest keys, since its first owner gets them with its grant. After a restore every site is without one.

**Fix.** An unreported site is known to have none, so the answer is `pending`.

**Test.** `LostHistoryTest.aRestoredSiteIsNotKnownToHaveAnyOverride`.
