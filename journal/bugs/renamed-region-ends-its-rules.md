# Renaming a region ended its rules

**Found by** the `orders` tester, a model (orders-10).

**How it showed.** The preview said that no viewer would be moved. The reserve then went, though its rule was still listed.

**Cause.** A rule knows its region by name, and a change checked only its channel. The preview also skipped a site whose region alone had changed, and planned every site under its old region.

**Fix.** A change that leaves no site in the region of a running or due rule is refused. Carrying the rule to the new name would need a guess whenever regions are split or merged. A site that moves is previewed under the rules of its new region.

**Test.** `ChannelRulesTest.aRegionThatHasARuleCannotBeRenamed` and `SiteReplanTest.aSiteThatMovesToAnotherRegionIsPlannedUnderItsRules`.

**Cost.** To rename a region, its rules must be cleared and given again.
