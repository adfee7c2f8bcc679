package tv.tiercast.protocol;

import com.google.common.base.Ascii;
import com.google.common.net.InetAddresses;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tv.tiercast.protocol.config.TierConfig;
import tv.tiercast.runtime.BadInputException;

/**
 * A group's address as messages carry it and as people write it.
 *
 * @param packed IPv4 address << 16 | UDP port
 * @param source the IPv4 address of a source-specific group's sender, or 0
 */
public record GroupAddress(long packed, int source) {
    private static final String IPV4 = "\\d{1,3}(?:\\.\\d{1,3}){3}";

    /** As VLC, Kodi, ffmpeg and udpxy's lists write it. */
    private static final Pattern WRITTEN = Pattern.compile("(?i)(?:(?:rtp|udp|igmp)://|https?://[^/]+/(?:rtp|udp)/)?"
            + "(?:(?<source>" + IPV4 + ")?@)?(?<group>" + IPV4 + "):(?<port>\\d{1,5})/?(?:\\?(?<options>.*))?");

    private static final Pattern SOURCE_OPTION = Pattern.compile("(?i)(?:^|&)sources?=([^&]*)");

    public static GroupAddress of(TierConfig tier) {
        return new GroupAddress(tier.getAddress(), tier.getSource());
    }

    /** Such as {@code 239.1.2.3:5004}. */
    public static String format(long address) {
        return dotted((int) (address >>> 16)) + ":" + (address & 0xFFFF);
    }

    /** Such as {@code 192.0.2.1@232.1.2.3:5004}, or without the source if that is 0. */
    public static String format(long address, int source) {
        return (source == 0 ? "" : dotted(source) + "@") + format(address);
    }

    /** Such as {@code 192.0.2.1}; empty for 0. */
    public static String formatSource(int source) {
        return source == 0 ? "" : dotted(source);
    }

    /** Reads what {@link #formatSource} writes; throws {@link IllegalArgumentException} for anything else. */
    public static int parseSource(String text) {
        return text.isEmpty() ? 0 : ipv4(text);
    }

    /** Reads a multicast IPv4 address and a port, perhaps with a source, alone or in a player's URL. */
    public static GroupAddress parse(String text) {
        Matcher written = WRITTEN.matcher(text.strip());
        try {
            if (written.matches()) {
                int port = Integer.parseInt(written.group("port"));
                GroupAddress address = new GroupAddress(
                        Integer.toUnsignedLong(ipv4(written.group("group"))) << 16 | port, sourceIn(written));
                if (port <= 0xFFFF && address.isMulticast()) {
                    return address;
                }
            }
        } catch (IllegalArgumentException e) {
            throw unreadable(text);
        }
        throw unreadable(text);
    }

    /** The IPv4 address alone, which is all that a switch forwards by. */
    public int group() {
        return (int) (packed >>> 16);
    }

    /** Whether it is in 224.0.0.0/4, and has a port. */
    public boolean isMulticast() {
        return packed >>> 44 == 0xE && (packed & 0xFFFF) != 0;
    }

    public TierConfig.Builder setIn(TierConfig.Builder tier) {
        return tier.setAddress(packed).setSource(source);
    }

    @Override
    public String toString() {
        return format(packed, source);
    }

    private static int sourceIn(Matcher written) {
        if (written.group("source") != null) {
            return ipv4(written.group("source"));
        }
        Matcher option = SOURCE_OPTION.matcher(written.group("options") == null ? "" : written.group("options"));
        return option.find() ? ipv4(option.group(1)) : 0;
    }

    private static int ipv4(String text) {
        if (!text.matches(IPV4)) {
            throw new IllegalArgumentException("not an IPv4 address");
        }
        return InetAddresses.coerceToInteger(InetAddresses.forString(text));
    }

    private static String dotted(int ipv4) {
        return InetAddresses.fromInteger(ipv4).getHostAddress();
    }

    private static BadInputException unreadable(String text) {
        return new BadInputException("'" + Ascii.truncate(text, 80, "...")
                + "' is not a multicast IPv4 address and port with at most one source, such as 239.1.2.3:5004"
                + " or rtp://192.0.2.1@232.1.2.3:5004");
    }
}
