# A new agent refused a join that a stopped viewer had been admitted by

**Found by** the independent check, in the first run of its part `orders`.

**How it showed.** An operator stopped a viewer, and its site then changed owner. A late copy of the viewer's admitted join was answered `REFUSED`, which says that it had no effect. That befell 4 of 9,295 repeated requests.

**Cause.** The ledger remembers how a session ended only if the viewer left. An expiry needs no trace, since it takes the 260 s for which one is owed. A stop does not.

**Fix.** A viewer that holds a number, and of whom the ledger shows nothing, was already told `PENDING` with `AGENT_CHANGED` for an old leave. A stopped one is now told that for any old request, and its client asks anew as before.
Keeping stops in the ledger would have changed what a record does, which a forwarder of 0.5.0 could not follow.

**What is left.** Once the stop is cleared, a new agent may refuse the old join again. Answering `PENDING` to every viewer without a trace would mend that, but would take the final refusal from one whose session expired long ago.

**Test.** `PackagesTest.aNewAgentDoesNotRefuseTheJoinThatAStoppedViewerWasOnceAdmittedBy`.
