/**
 * Receives a viewer's multicast groups, and makes one continuous transport stream of them. {@code GroupReceiver} has the
 * sockets. A {@code Demuxer} takes each group apart, the {@code Splicer} chooses the pieces, and {@code Playout} writes them.
 */
package tv.tiercast.client.receive;
