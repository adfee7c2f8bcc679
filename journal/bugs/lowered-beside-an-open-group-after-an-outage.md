# A viewer was lowered beside an open group, just after an outage

**Found by** a model, in one of 1,000 fresh seeds: `tiercast simulate --mix renewals --seed 920031` at `da84b887` or shortly before. Later code may play that seed differently.

**How it showed.** All controllers had been down for 6 s. A quarter of a second after their return, record 1296 raised one viewer, and lowered a standard one from 800 to 400 kbit/s. Its channel had a group of 4,500 open, which its reports allowed. It got that group 0.3 s later.

**Cause.** The `chain` fixer, a model, traced it. The viewer had renewed its ticket during the outage, and the agent made a request of its own to record that. A survey leaves out a viewer with a request under way, since its channel is in doubt. So this one counted as unmeasured, and could not be moved up to the open group when its own was closed.
The first guess, that its reports were left out after a record had expired, was wrong. The expiry only brought on a survey at that moment.

**Fix.** The agent's own request for a ticket or a priority changes neither channel nor device, so a survey no longer leaves its viewer out. It costs nothing.

**Test.** `PriorityChangeTest.aViewerStaysMeasuredWhileItsNewPriorityWaitsToBeStored`, which was seen to fail without the fix. The seed passed with the fix, before other changes had altered its draws. It was not played on real processes.
A first test waited for a move down while the request was unstored. That fails with the fix too, since a state from before an assignment is no ground for taking it away.
