/** MicroRaft as a step machine with no thread or clock. Start at {@code RaftCore}. */
package tv.tiercast.replication.raft;
