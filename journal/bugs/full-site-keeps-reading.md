# At a full site, a link reading could not be withdrawn

**Found by** the `replicas` tester, a model.

**How it showed.** With 64 live declarations at a site, the withdrawal of a poller's reading of `down` was `refused`, and the budget stayed 0.

**Cause.** A withdrawal is stored as a declaration of its source, and ended the reading only if there was room for that.

**Fix.** A withdrawal that ends a reading is stored even so, as a 65th entry. Ending the reading without storing it would have let a late copy end the poller's next reading. Since a withdrawn entry can make way for a live one,
the live ones are now counted too, or each such withdrawal would have raised the limit by one.

**Test.** `BudgetsTest.aFullSiteStillWithdrawsAReadingAndGainsNoRoomByIt`. There is no cost.
