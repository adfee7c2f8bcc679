# A mend guesses what a lost table held

**Found by** the project's own records (K32). It is open.

**How it shows.** A site loses its newest table and all its agents. The mend takes back a rise that was delivered but not yet confirmed, and carries out an ended cut that was never delivered. Those viewers stay low until they are measured.

**Why it has no fix.** The controllers hold the same bytes whether or not the last records were installed, as with [a lost fallback](bug-k1-fallback-lost.md). The mend takes the lower of the two answers, which raises nobody unmeasured.

**Tests.** `MendTest.aLostTableIsMendedToARiseThatOnlyTheSiteKnewToBeInstalled` and `aLostTableIsNotMendedDownToAnEndedCutThatWasNeverInstalled` are expected to fail. The tests beside them demand the lower answer for the other history, so both cannot pass.
