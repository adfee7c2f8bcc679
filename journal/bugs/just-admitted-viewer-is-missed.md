# `why` and previews missed a viewer that had just been admitted

**Found by** a model, by reading, after [admissions took one commit](../one-round-trip.md). No release had it.

**How it showed.** A viewer heard `ADMITTED`, and its forwarder or its owner failed within 200 ms. `why` said that it was not admitted, or gave its old channel. `whatif` and the preview of a change, by which parking is refused, did not count it.

**Cause.** They read the ledger that the controllers know to be delivered. An admission no longer waits for that.

**The fix.** A copy that is fetched for deciding is of the log's end. `why` shows a stored request as the viewer's place, marked as not confirmed.

**Tests.** `ViewerCallsTest.aStoredRequestMayHaveBeenAdmittedThoughItsSiteSeemsConnected`, and `SiteQueriesTest.aCopyForDecidingHasAViewerWhoseAdmissionIsOnlyStored`.
