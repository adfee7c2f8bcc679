# A removed site that still served viewers showed nowhere

**Found by** a model that read the documents and the sources.

**How it showed.** The journal said so.

**Cause.** Every query went by the configuration.

**Fix.** The advice `site_draining` names such sites, and counts their viewers. They still have no page.

**Test.** `NoParkingTest.aRemovedSiteAdmitsNobodyAndItsBudgetGoesWithItsViewers`.

**Cost.** None.
