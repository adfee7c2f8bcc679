/**
 * Gives the first viewer of a tier at a site a picture without waiting for the next key frame. A {@code KeyFrameServer} upstream keeps
 * every tier's last one, a {@code KeyFrameFetcher} fetches it and what follows, and a {@code HeadStart} joins that onto the multicast.
 */
package tv.tiercast.relay.start;
