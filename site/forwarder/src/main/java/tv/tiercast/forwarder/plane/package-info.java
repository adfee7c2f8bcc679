/** What carries out a site's table: byte counters, or real multicast. Start at {@code DataPlane}. */
package tv.tiercast.forwarder.plane;
