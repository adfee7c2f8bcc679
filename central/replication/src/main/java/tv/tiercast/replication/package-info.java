/**
 * Replicated shards, as docs/internals/replication.md describes. The layer above sees only this package: start at
 * {@code Cluster}.
 */
package tv.tiercast.replication;
