/** Joins one controller's disk, links and replicas. Start at {@code ClusterNode}. */
package tv.tiercast.replication.node;
