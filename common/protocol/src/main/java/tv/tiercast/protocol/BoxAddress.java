package tv.tiercast.protocol;

import org.jspecify.annotations.Nullable;

/**
 * The fixed address that a set-top box joins for a channel.
 *
 * @param rtp whether the box expects RTP, and not bare MPEG-TS
 */
public record BoxAddress(int channel, String name, GroupAddress address, boolean rtp) {
    public static BoxAddress parse(int channel, String name, String url) {
        return new BoxAddress(
                channel, name, GroupAddress.parse(url), url.strip().matches("(?i)rtp:.*"));
    }

    /** Whether the two differ at most in their names. */
    public boolean isServedLike(@Nullable BoxAddress other) {
        return other != null && channel == other.channel && address.equals(other.address) && rtp == other.rtp;
    }
}
