/** A controller's disk: one log for all shards, and a snapshot for each. Start at {@code NodeStore}. */
package tv.tiercast.replication.store;
