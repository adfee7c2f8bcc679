/** One shard: applies its log and, while it leads, fills the entries. Start at {@code ShardStateMachine}. */
package tv.tiercast.controller.shard;
