/**
 * Replicated shards, as journal/internals/replication.md describes. The layer above sees only this package: start at
 * {@code Cluster}.
 */
package tv.tiercast.replication;
