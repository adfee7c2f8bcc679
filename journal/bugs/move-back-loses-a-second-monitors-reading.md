# A site that was moved back lost a second monitor's reading

**Found by** the `sexton` tester, a model, in the fix that keeps the later reading when a site returns to its former forwarder. Both cases need two monitors, and both let the budget exceed a reading that still stood.

## A reading that a withdrawal had spared

**Cause.** The former forwarder gave way to the table and forgot its stopped monitors. It then would not take their readings back from the table, since they were older than its own last withdrawal. But that withdrawal had spared a monitor that was still running. The earlier fix made this one.

**Fix.** A forwarder that gives way to a later table forgets the time of its withdrawal too. If that withdrawal never reached the table, the reading that it ended returns, which errs towards a lower budget.

**Test.** `MovedBackTest.aReadingThatAWithdrawalHasSparedOutlastsTheReturn` fails without it. The tester's script passed once with it.

## A higher reading that only the other forwarder heard

**This is open.** Such a reading raises no `link_stamp`, so nothing outdates the former forwarder's list, and the agent writes that over the ledger's. The budget is then too high once the lower monitor's reading rises. No fix was tried, for lack of time. The tester also saw it with the first monitor running throughout, so a higher stamp alone may not mend it.

**Test.** `MovedBackTest.aHigherReadingThatWasGivenElsewhereStandsToo` is its expected failure.
