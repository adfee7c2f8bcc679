# One token could push all other priority changes out of the audit trail

**Found by** the project's own records. A subscriber system makes 20 calls a second, and the trail keeps 500 priorities, so an operator's ruling was gone in 25 s.

**Cause.** The oldest entry went, whoever had made it. A share for each token had been rejected, because 200 tokens would make the trail 200 times as long.

**Fix.** The total stays 500, and the token that has most entries loses its oldest. A flood then pushes out only its own, and a token keeps at least an even share.

**Test.** `AuditLogTest.oneTokensFloodOfPrioritiesPushesOutOnlyItsOwn`. **Cost.** The busiest token keeps fewer than 500 entries if others have some.
