package tv.tiercast.forwarder.plane;

import java.util.List;

/**
 * One group: a tier of a channel, and where it is sent.
 *
 * @param kbps 0 for the slate
 * @param address the IPv4 group << 16 | the UDP port
 * @param source the sender of a source-specific group, or 0
 */
public record Feed(int channel, int kbps, long address, int source) {
    /** Whether these tiers of its channel have its rate at another address. */
    boolean hasMovedIn(List<Feed> tiers) {
        return tiers.stream().anyMatch(tier -> tier.kbps == kbps && !tier.equals(this));
    }

    public Flow flow() {
        return new Flow((int) (address >>> 16), source);
    }
}
