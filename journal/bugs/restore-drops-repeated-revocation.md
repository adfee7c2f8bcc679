# A revocation after a restore was dropped when the site returned

**Found by** the `controller-fixes` tester, a model, in [the new design of restores](../generations.md), before any release had it.

**How it showed.** The backup had a revocation that was later cleared. After the restore the operator revoked the viewer again, and the returning site's older word undid that.

**Cause.** The viewers that an operator had ruled on were found by comparing the overrides before and after, and this ruling changed nothing.

**Fix.** The edit names its viewer, which is always noted. Clearing an override that only the unheard site has still gives 404.

**Test.** `OffersTest.aRulingThatRepeatsTheBackupsOutlastsTheSitesOlderWord`.
