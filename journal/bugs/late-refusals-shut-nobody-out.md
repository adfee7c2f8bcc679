# The report left out viewers that a cut-off had shut out

**Found by** the `history` tester, a model.

**How it showed.** Viewers that joined as their site returned counted for almost none of 40 s.

**Cause.** Their refusals came after their joins, and were described by the present ledger as refused channel changes.

**Fix.** The follower remembers for 3 s what each viewer held before a request. Having the agent say so, as proposed, would not have ended the last wait at the join.

**Test.** `RecordedEventsTest.refusalsThatAreHeardOfAfterTheJoinThatEndedThemStillShutItOut`.

**Cost.** About 40 bytes for each request of the last 3 s.
