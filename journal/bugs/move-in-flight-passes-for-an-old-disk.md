# A cut-off site took a good disk for an old one if a move was under way

**Found by** the `tenant` tester, a model.

**How it showed.** Forwarder and agent restarted at a cut-off site, in the middle of a raise. The viewer had no group for 46 s, until the controllers were back.

**Cause.** A bridge that has a group which the table lacks, and less in all, shows [a later cut](old-forwarder-disk-overspends.md). So did one whose raise had not reached the port. Boxes' groups counted in the table but not on the bridge, so beside them any move would do.

**Fix.** The table's groups that are [noted](../flow-notes.md) as joined or awaited count as carried. Passing over the left groups, as the tester proposed, would have missed a raise that still waits for its key frame.

**Tests.** `FlowNotesTest.aCutOffSiteFinishesARaiseThatWasUnderWay` and `andACutAtASiteWithBoxes`.
Every case failed with the fix taken out. The tester's script passed once with it.
