/**
 * Replicated shards, as docs/internals/replication.md describes. Start at {@code Cluster}. The layer above sees only
 * this package, once it has prepared a folder with {@code node.Founding} and opened it as a {@code node.ClusterNode}.
 */
package tv.tiercast.replication;
