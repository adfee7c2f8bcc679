/** Turns records and sites' states into rows. Start with {@link tv.tiercast.history.follow.ShardTap}. */
package tv.tiercast.history.follow;
