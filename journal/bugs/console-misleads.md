# The console called a pending budget "In force", and an alarm's link listed every site

**Found by** the `desk` tester, a model.

**How it showed.** In Chromium, a budget for a site that no agent had claimed was "In force" while the API said `pending`. The link "Sites 2-6/2" listed all ten sites.

**Cause.** The site's `budget_pending` was false if it had no owner. The console's two patterns for a list of sites did not know steps.

**Fix.** The tester proposed a second condition in the page. But the field is documented as "not known to have applied and saved its newest budget", so it was the API that was wrong, for any program. It is now true for a site that is unclaimed, or has not reported since a restore.

Both patterns read steps. A list that comes from a link no longer matches names too, where "1,3" could have found "Block 1,3".

**Tests.** `SteppingInTest.aBudgetIsPendingAtASiteThatNoAgentHasClaimed`, and a step in `ConsoleIT`.

**Cost.** None.
