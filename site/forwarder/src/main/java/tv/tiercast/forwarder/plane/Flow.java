package tv.tiercast.forwarder.plane;

import tv.tiercast.protocol.GroupAddress;

/**
 * What a switch forwards by.
 *
 * @param group an IPv4 multicast address
 * @param source the sender's address, or 0 for any
 */
public record Flow(int group, int source) {
    public Flow fromAnySource() {
        return new Flow(group, 0);
    }

    @Override
    public String toString() {
        return (source == 0 ? "" : GroupAddress.formatSource(source) + "@") + GroupAddress.formatSource(group);
    }
}
