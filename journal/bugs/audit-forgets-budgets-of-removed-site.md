# Removing a site took its budgets out of the audit trail

**Found by** the `desk` tester, a model. A budget was declared at a site that was removed within a minute. Its entry vanished, and the trail did not call itself incomplete.

**Cause.** Budgets are read from the shards until they are copied into the settings, once a minute. That query visited only configured sites, although a removed site keeps its ledger and its history.

**Fix.** The query visits every site that has a ledger.

**Test.** `StatusDataTest.aSitesBudgetsStayInTheAuditTrailOnceItIsRemoved`. **Cost.** None.
