/** Set-top boxes: the IGMP of each line, and the screens that its joins take. Start at {@code BoxLine}. */
package tv.tiercast.relay.box;
