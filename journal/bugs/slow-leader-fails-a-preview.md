# A preview said that a healthy shard had no leader

**Found by** CI, in one run of `LargeFleetPreviewTest`.

**How it showed.** A preview of 1,000 sites failed with "site 92 has no leader with a quorum". All three controllers ran.

**Cause.** A plain query asks the leader for 600 ms, and then takes a follower's answer. A preview asks for 128 copies at once, and cannot use a follower's. It could always lose that race, and [giving queries a quarter of a shard's time](look-ups-hold-up-a-large-site.md) made that likelier.

**The same mistake elsewhere.** The last check before a site is removed took the same copies, and believed a follower's. That copy has not waited for a proof of leadership, so it can lack the viewer that the check looks for.

**Fix.** `SiteCopies` has one kind of copy for showing, and one for deciding. The second waits for the leader as a declaration does, and refuses a follower's.

**Test.** `SiteCopiesTest`. `DeclarationTest` already shows that a patient query outlasts a slow leader.

**Cost.** Without a quorum, a preview can take up to 4 s to fail, until the controller knows that the shard is unserved.
