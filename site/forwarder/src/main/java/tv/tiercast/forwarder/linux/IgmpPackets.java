package tv.tiercast.forwarder.linux;

import java.nio.ByteBuffer;

/** The IP packet around an IGMP message. */
public final class IgmpPackets {
    /** With the router alert option. */
    public static final int IP_HEADER_BYTES = 24;

    private static final int ROUTER_ALERT = 0x94040000;

    private IgmpPackets() {}

    /** Writes the IP header and both checksums, for a message that runs from the header's end to the position. */
    public static void seal(ByteBuffer packet, int from, int to) {
        int length = packet.position();
        packet.putInt(0, 0x46C00000 | length).putInt(4, 0x4000).putInt(8, 0x01020000);
        packet.putInt(12, from).putInt(16, to).putInt(20, ROUTER_ALERT);
        packet.putShort(10, checksum(packet, 0, IP_HEADER_BYTES));
        packet.putShort(IP_HEADER_BYTES + 2, checksum(packet, IP_HEADER_BYTES, length));
    }

    /** Of an even number of bytes. It is 0 if they hold their own. */
    public static short checksum(ByteBuffer packet, int from, int until) {
        int sum = 0;
        for (int at = from; at < until; at += 2) {
            sum += Short.toUnsignedInt(packet.getShort(at));
        }
        sum = (sum & 0xFFFF) + (sum >>> 16);
        return (short) ~(sum + (sum >>> 16));
    }
}
