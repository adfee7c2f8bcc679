# A mend guesses what a lost table held

**Found by** the project's own records (K32). It is open.

**How it shows.** A site loses its newest table and all its agents. The mend takes back a rise that was delivered but not yet confirmed, and carries out an ended cut that was never delivered. Those viewers stay low until they are measured.

**Why it has no fix.** The controllers hold the same bytes whether or not the last records were installed, as with [a lost fallback](k1-fallback-lost.md). The mend takes the lower of the two answers, which raises nobody unmeasured.

Another message does not close the gap. An install and the controllers' knowledge of it are on two machines, so one comes first. If the site delivers first, the loss can come before its report. If it first announces that it will, the loss can come before it delivers. Either way two histories, one with the install and one without, leave the same bytes at the controllers and none at the site. Only the viewers differ, and a viewer that reports is measured, which ends the guess anyway. The guess matters only for those that say nothing.

**Tests.** `MendTest.aLostTableIsMendedToARiseThatOnlyTheSiteKnewToBeInstalled` and `aLostTableIsNotMendedDownToAnEndedCutThatWasNeverInstalled` are expected to fail. The tests beside them demand the lower answer for the other history, so both cannot pass.
