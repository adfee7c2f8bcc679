# A call that changed no budget raised `budget_pending`

**Found by** the `desk` tester, a model, as a lead about a poller's renewals. The model tester `tester-lead-fixes` showed it for a refused call, once [refusals were committed](refused-budget-takes-effect.md).

**How it showed.** At a cut-off site, the alarm said that a new budget had not been applied, though the figure was the same.

**Cause.** Any record that carried the budget counted as a new one.

**Fix.** The alarm goes by the last record that changed the figure. A declaration is still `in_force` only once the site has that very declaration.

**Test.** `DeclarationTest.oneThatLeavesTheFigureAloneMakesNoBudgetPendingAtACutOffSite`.

**Cost.** A site's snapshot has one more number. Without it, the last record that carried the budget counts, as before.
