/** Holds and delivers sites' tables, as docs/forwarder.md describes. Start at {@code ForwarderNode}. */
package tv.tiercast.forwarder;
