# `whatif --at` ignored the rules that were due by then

**Found by** the `nightshift` tester, a model (nightshift-4).

**How it showed.** A reserve and a cut were both due. The preview for that time lowered nobody, and all three viewers then fell.

**Cause.** `Replanner` gave the time to the budgets alone, and planned under the rules of the present.

**Fix.** The changed site is planned under the rules and disabled tiers of that time. It costs nothing.

**Test.** `SiteReplanTest.aPreviewOfALaterTimeHasTheRulesThatWillHoldThen`.
