# A preview that moved nobody ignored reserves

**Found by** the tester `curator`, a model (curator-4).

**How it showed.** The dry run of a reserve said that the uplink would stay at 8 Mbit/s, and the rule then committed 17. `whatif` showed a load of twice the budget for a cut that only took a reserve.

**Cause.** So as not to blame a change for what the site would do anyway, `SiteReplan` showed the present load whenever the change moved nobody. A reserve changes the load without a move.

**Fix.** It shows the present load only if the plans with and without the change also have the same load, and the present one fits.

**Test.** `SiteReplanTest.aReserveThatMovesNobodyStillAddsToTheUplink` was seen to fail without the fix. The tester's script passes on real processes.

**Cost.** None.
