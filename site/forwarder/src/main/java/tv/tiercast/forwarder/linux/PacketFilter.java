package tv.tiercast.forwarder.linux;

import java.nio.ByteBuffer;
import java.util.Set;

/** A classic BPF program over IP packets, so that the kernel copies out only the few that matter. */
public final class PacketFilter {
    /** All that {@link #igmpExceptFrom} keeps of a packet with a VLAN tag. */
    public static final int TAGGED_BYTES = 1;

    private static final int PACKET_TYPE = -0x1000 + 4;
    private static final int INTERFACE = -0x1000 + 8;
    private static final int VLAN_TAG = -0x1000 + 44;
    private static final int HAS_VLAN_TAG = -0x1000 + 48;
    private static final int VLAN_NUMBER = 0xFFF;
    private static final int LOAD_WORD = 0x20;
    private static final int OUTGOING = 4;
    private static final int PIM = 103;
    private static final int LOAD_BYTE = 0x30;
    private static final int LOAD_HALF = 0x28;
    private static final int LOAD_BYTE_PAST_X = 0x50;
    private static final int LOAD_HALF_PAST_X = 0x48;
    private static final int HEADER_LENGTH_TO_X = 0xB1;
    private static final int ADD_X = 0x0C;
    private static final int SUBTRACT = 0x14;
    private static final int AND = 0x54;
    private static final int MODULO = 0x94;
    private static final int TO_X = 0x07;
    private static final int IF_EQUAL = 0x15;
    private static final int IF_ANY_BIT = 0x45;
    private static final int KEEP = 0x06;
    private static final int ETHER_TYPE = -0x1000;
    private static final int WHOLE = 0xFFFF;
    private static final int TS_BYTES = 188;
    private static final int MOST_TS_PACKETS = 7;

    private final ByteBuffer code = KernelSocket.struct(20 << 10);

    final boolean seesOutgoing;

    private PacketFilter(boolean seesOutgoing) {
        this.seesOutgoing = seesOutgoing;
    }

    /** It begins by dropping all but IPv4 multicast. */
    private PacketFilter() {
        this(false);
        op(LOAD_HALF, ETHER_TYPE).dropUnless(0x800);
        op(LOAD_BYTE, 16).op(AND, 0xF0).dropUnless(0xE0);
    }

    /** The IP header of each multicast packet. */
    public static PacketFilter multicastHeaders() {
        return new PacketFilter().op(KEEP, 20);
    }

    /** IGMP, except from these interfaces, or as many of them as a bridge can have. */
    public static PacketFilter igmpExceptFrom(Set<Integer> interfaces) {
        PacketFilter filter = new PacketFilter();
        filter.op(LOAD_BYTE, 9).dropUnless(2);
        return filter.dropFrom(interfaces).cutTagged(TAGGED_BYTES).op(KEEP, WHOLE);
    }

    /** The same for untagged RTCP that is sent to a group, or to one of these addresses. */
    public static PacketFilter rtcpExceptFrom(Set<Integer> interfaces, Set<Integer> addresses) {
        PacketFilter filter = new PacketFilter(false);
        filter.op(LOAD_HALF, ETHER_TYPE).dropUnless(0x800);
        filter.op(LOAD_BYTE, 9).dropUnless(17);
        filter.op(LOAD_HALF, 6).op(AND, 0x3FFF).dropUnless(0);
        // Its version is 2, and its first part's type from 200 to 207.
        filter.op(HEADER_LENGTH_TO_X, 0).op(LOAD_HALF_PAST_X, 8).op(AND, 0xC0F8).dropUnless(0x80C8);
        filter.dropFrom(interfaces).cutTagged(0).op(LOAD_WORD, 16);
        addresses.forEach(filter::keepIf);
        return filter.op(AND, 0xF0000000).keepIf(0xE0000000).op(KEEP, 0);
    }

    /** IGMP with this VLAN's tag or, for 0, with none. */
    static PacketFilter igmpOf(int vlan) {
        PacketFilter filter = new PacketFilter().dropOtherVlans(vlan);
        filter.op(LOAD_BYTE, 9).dropUnless(2);
        return filter.op(KEEP, WHOLE);
    }

    /** UDP, without the fragments that have no header, and without other VLANs. A checksum covers all of a datagram. */
    public static PacketFilter wholeDatagrams(int vlan) {
        PacketFilter filter = new PacketFilter().dropOtherVlans(vlan);
        filter.op(LOAD_BYTE, 9).dropUnless(17);
        filter.op(LOAD_HALF, 6).op(AND, 0x1FFF).dropUnless(0);
        return filter.op(KEEP, WHOLE);
    }

    /** IGMP, and the datagrams in which a TS packet starts a unit and has the random access indicator. */
    static PacketFilter igmpAndRandomAccess() {
        PacketFilter filter = new PacketFilter();
        filter.op(LOAD_BYTE, 9).skipUnless(IF_EQUAL, 2, 1).op(KEEP, WHOLE).dropUnless(17);
        // What is left over from whole TS packets is an RTP header.
        filter.op(HEADER_LENGTH_TO_X, 0).op(LOAD_HALF_PAST_X, 4).op(SUBTRACT, 8).op(MODULO, TS_BYTES);
        filter.op(ADD_X, 0).op(TO_X, 0);
        for (int at = 8; at < MOST_TS_PACKETS * TS_BYTES; at += TS_BYTES) {
            filter.op(LOAD_BYTE_PAST_X, at + 1).skipUnless(IF_ANY_BIT, 0x40, 5);
            filter.op(LOAD_BYTE_PAST_X, at + 3).skipUnless(IF_ANY_BIT, 0x20, 3);
            filter.op(LOAD_BYTE_PAST_X, at + 5).skipUnless(IF_ANY_BIT, 0x40, 1);
            filter.op(KEEP, WHOLE);
        }
        return filter.op(KEEP, 0);
    }

    /** The IP header of each packet from this UDP port to this group that has got through the interface's queue. */
    public static PacketFilter outgoingHeaders(int fromPort, int group) {
        PacketFilter filter = new PacketFilter(true);
        filter.op(LOAD_HALF, PACKET_TYPE).dropUnless(OUTGOING);
        filter.op(LOAD_HALF, ETHER_TYPE).dropUnless(0x800);
        filter.op(LOAD_BYTE, 9).dropUnless(17);
        filter.op(LOAD_WORD, 16).dropUnless(group);
        filter.op(HEADER_LENGTH_TO_X, 0).op(LOAD_HALF_PAST_X, 0).dropUnless(fromPort);
        return filter.op(KEEP, 20);
    }

    /** What leaves and makes a switch take the sender for a multicast router: PIM, queries and router advertisements. */
    static PacketFilter outgoingRouterSigns() {
        PacketFilter filter = new PacketFilter(true);
        filter.op(LOAD_HALF, PACKET_TYPE).dropUnless(OUTGOING);
        filter.op(LOAD_HALF, ETHER_TYPE).skipUnless(IF_EQUAL, 0x800, 12);
        filter.op(LOAD_BYTE, 9).keepIf(PIM).dropUnless(2);
        filter.op(HEADER_LENGTH_TO_X, 0)
                .op(LOAD_BYTE_PAST_X, 0)
                .keepIf(0x11)
                .keepIf(0x30)
                .op(KEEP, 0);
        // In IPv6, MLD follows a hop-by-hop header of 8 bytes.
        filter.dropUnless(0x86DD);
        filter.op(LOAD_BYTE, 6).keepIf(PIM).dropUnless(0);
        filter.op(LOAD_BYTE, 40).dropUnless(58);
        return filter.op(LOAD_BYTE, 48).keepIf(130).keepIf(151).op(KEEP, 0);
    }

    byte[] code() {
        byte[] bytes = new byte[code.position()];
        code.get(0, bytes);
        return bytes;
    }

    private PacketFilter op(int op, int value) {
        return add(op, 0, 0, value);
    }

    private PacketFilter skipUnless(int test, int value, int steps) {
        return add(test, 0, steps, value);
    }

    /** The kernel has taken the tag off, and keeps it beside the packet. One of VLAN 0 gives only a priority. */
    private PacketFilter cutTagged(int keptBytes) {
        op(LOAD_WORD, HAS_VLAN_TAG).skipUnless(IF_EQUAL, 1, 3);
        return op(LOAD_WORD, VLAN_TAG).skipUnless(IF_ANY_BIT, VLAN_NUMBER, 1).op(KEEP, keptBytes);
    }

    private PacketFilter dropFrom(Set<Integer> interfaces) {
        op(LOAD_WORD, INTERFACE);
        interfaces.stream()
                .limit(1_024)
                .forEach(index -> skipUnless(IF_EQUAL, index, 1).op(KEEP, 0));
        return this;
    }

    private PacketFilter dropOtherVlans(int vlan) {
        if (vlan == 0) {
            return cutTagged(0);
        }
        op(LOAD_WORD, HAS_VLAN_TAG).dropUnless(1);
        op(LOAD_WORD, VLAN_TAG).op(AND, VLAN_NUMBER).dropUnless(vlan);
        return this;
    }

    private PacketFilter keepIf(int value) {
        return skipUnless(IF_EQUAL, value, 1).op(KEEP, WHOLE);
    }

    private void dropUnless(int value) {
        add(IF_EQUAL, 1, 0, value).op(KEEP, 0);
    }

    private PacketFilter add(int op, int ifTrue, int ifFalse, int value) {
        code.putShort((short) op).put((byte) ifTrue).put((byte) ifFalse).putInt(value);
        return this;
    }
}
