# A request that a cut had voided gathered again

**Found by** CI, in `SlowSyncTest` with syncs of 500 ms. A request took 2,357 ms, where three syncs allow 2,300.

**Cause.** An early cut voided the request's record. Three receipts in a row had been late by chance, so the owner took the controllers for busy, and let the request gather for 700 ms before it planned it again. It so missed a sync.

**The fix.** Requests that have been in a voided record are planned again at once. The window of unstored steps still binds them.

**Test.** `GatheringTest.aRequestThatACutHasVoidedDoesNotGatherAgain` fails without the fix. It was not played on real processes.

**Cost.** Behind busy controllers, a void may be followed by one more append.
