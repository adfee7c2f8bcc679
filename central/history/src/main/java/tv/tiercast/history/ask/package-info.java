/** Answers questions from all controllers' files. Start with {@link tv.tiercast.history.ask.Investigation}. */
package tv.tiercast.history.ask;
