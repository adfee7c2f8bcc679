# Planned work that is previewed during a passing cut is called no cut

**Found by** the tester `clerk`, a model (clerk-3). It is open.

**How it showed.** A cut to 3 Mbit/s stood for ten minutes. A window of 4 Mbit/s on the next day, at a site of 100, was previewed as a rise that harms nobody. It would park two of six viewers.

**Cause.** `Replanner.Later` moves only the plan with the change to the later time. `SiteReplan` compares it with today's ledger and budget.

**No fix was tried,** for lack of time. The site must first be planned under the budget that will stand then, and that figure needs a field of its own for the console.

**Test.** `SiteReplanTest.aPlannedCutIsACutThoughADeeperOneStandsUntilBeforeIt` is an expected failure.
