/** One shard: applies its log and, while it leads, chooses the site to plan next. Start at {@code ShardStateMachine}. */
package tv.tiercast.controller.shard;
