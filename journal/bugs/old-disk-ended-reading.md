# An old forwarder disk brought back an ended link reading

**Found by** the `site` tester, a model.

**How it showed.** A site's machine came back with an old disk, whose table held a reading that had since been withdrawn. The controllers committed it again, and two of three viewers stayed parked.

**Cause.** The forwarder marked the table's reading as assumed, but a new agent had no later table to doubt it by. It sent the reading on as if a monitor had measured it. An empty disk withdrew a standing reading in the same way.

**Fix.** Digests and mends say that the reading is assumed, and the ledger's then stands. The agent does not hold records back for an assumed reading either: it would have waited for a refit that never came. [The design](../one-home-for-a-reading.md) has the alternatives and the cost.

**Test.** `SiteProtocolTest.takesAReadingFromTheForwardersDiskOnlyOverTheOneThatItFollowed`, `FallbackSafeguardsTest.aNewAgentLeavesAReadingFromTheDiskToTheControllers` and `LinkReadingsTest.aSavedReadingGivesWayToANewerTable`.
