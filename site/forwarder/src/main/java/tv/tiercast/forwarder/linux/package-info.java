/** A Linux bridge as a site's multicast switch, as docs/multicast.md describes. Start at {@code LinuxBridge}. */
package tv.tiercast.forwarder.linux;
