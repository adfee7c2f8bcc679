# A slow leader showed as a lost quorum

**Found by** a model, while fixing [the reads of many shards](many-shards-lose-quorum-to-reads.md).

**How it showed.** With a round trip of 380 ms between controllers, `status` raised `no_quorum` and `backup` failed, though every shard committed.

**Cause.** A sweep gave each shard 600 ms, and took silence for a lost quorum. A query needs the way to the leader and a commit.

**Fix.** After 600 ms a sweep goes on without a shard only if no reachable replica serves it. Otherwise it waits for the leader, for up to 3.9 s, and asks for no stale answer meanwhile.

**A second cause.** On real processes that was not enough, and the log showed a new term every 600 ms. A voter gave an election 100 ms and two syncs, so over such a path it gave up before it could hear of the winner, every time. It now adds the measured round trip.

**Cost.** `status` takes as long as the slowest leader. A shard without a quorum holds it up no longer than before.

**Tests.** `ShardQueriesTest` and `PeerLinksTest.anElectionOutlastsALongRoundTrip`.
