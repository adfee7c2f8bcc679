# A lowered share committed records for ever

**Found by** the `site-fixes` tester, a model, in [the new design of readings](../one-home-for-a-reading.md), before any release had it.

**How it showed.** With the monitor stopped and the forwarder restarted, lowering `tv_share` made the site commit over 100 records a second, and the share never held.

**Cause.** We had let the leader scale the monitor's reading, so that the share and its refit would be one record. That gave the figure two authors. The agent still knew the old one, took the leader's for a cut that was over, and asked for a mend, which put the old one back. The leader then scaled it again.

**Fix.** A site that knows its link is the only author of that figure. The leader commits the share, the forwarder applies it, and [the agent now takes the result](raised-share-misses-standing-reading.md). Scaling inside the mend too, as the tester proposed, would need the question to carry its share, and would keep two authors.

**Test.** `SiteProtocolTest.leavesANewShareOfAKnownReadingToTheSite`.
