/** The stand-in for an access node, as docs/forwarder.md describes. Start at {@code ForwarderNode}. */
package tv.tiercast.forwarder;
