# Enabling a tier or clearing a rule was undone after a restore

**Found by** the `keeper` tester, a model (keeper-4).

**How it showed.** Both commands succeeded before any site had reported. The site then handed the disabled tier and the rule back.

**Cause.** Both calls returned early when they found nothing to remove, ahead of the check for unreported sites.

**Fix.** The check comes first. Clearing an override had already allowed for this.

**Test.** `RestoredClusterTest.nothingPassesForKnownThatAnUnreportedSiteMayContradict`.
