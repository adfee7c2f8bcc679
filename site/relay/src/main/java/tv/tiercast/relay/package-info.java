/**
 * The relay, which serves devices that have no Tiercast client. Start at {@code RelayNode}. In {@code box}, a line's joins
 * become requests, and in {@code phone}, calls over HTTP do.
 * In {@code play}, a {@code Showing} turns one viewer's assignments into a stream, for any kind of sink.
 */
package tv.tiercast.relay;
