/** What surrounds Raft for one replica: start-up, succession, handover and snapshots. Start at {@code ShardReplica}. */
package tv.tiercast.replication.shard;
