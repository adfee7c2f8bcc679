/** The controller's side of the history: it takes notes, and feeds them to a recorder. Start with {@link tv.tiercast.history.feed.RecorderKeeper}. */
package tv.tiercast.history.feed;
