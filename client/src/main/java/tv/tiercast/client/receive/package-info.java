/**
 * Receives a viewer's multicast groups, and makes one continuous transport stream of them. Start at
 * {@code GroupReceiver}, which has the sockets; {@code Splicer} has the logic.
 */
package tv.tiercast.client.receive;
