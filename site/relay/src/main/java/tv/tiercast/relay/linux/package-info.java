/** The sockets by which the relay hears and feeds the ports of a Linux bridge. Start at {@code BridgeLines}. */
package tv.tiercast.relay.linux;
