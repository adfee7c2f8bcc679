# A restored cluster dropped a withdrawal that it had confirmed

**Found by** the `operator` tester, a model.

**How it showed.** `budget --withdraw` for a site that had not returned was answered `pending`. On its return the site's cut stood, and a viewer stayed parked.

**Cause.** The withdrawal borrowed the turn after the backup's declaration. The site had a later one, which won by its sequence.

**Fix.** At adoption, a borrowed turn that was made later than the site's declaration is numbered again, just after it. The source's own next declaration still counts.

**Test.** `AdoptedBudgetTest.aWithdrawalSinceTheLossEndsWhateverTheSiteHoldsOfItsSource`.

I first meant to flag declarations that are made for an unreported site. A backup would have kept the flag, and an old withdrawal would then have beaten a newer cut at the next restore. The times need no such state, but the new controllers' clock must be past the time of the site's declaration.
