package tv.tiercast.forwarder.linux;

import java.nio.ByteBuffer;
import tv.tiercast.forwarder.plane.Uplink.Tap;
import tv.tiercast.protocol.ts.TsPackets;

/** Does for a packet from the uplink what the kernel would before a UDP socket got it, as it has not been through that. */
final class UdpUnpacker {
    private static final int UDP_HEADER_BYTES = 8;
    private static final int RTP_HEADER_BYTES = 12;
    private static final int RTP_SENDER_AT = 8;
    private static final byte PLAIN_RTP = (byte) 0x80;
    private static final int UDP = 17;

    private final ByteBuffer wire;
    private final byte[] payload = new byte[1 << 16];

    /** @param wire where the packets are, in the network's byte order */
    UdpUnpacker(ByteBuffer wire) {
        this.wire = wire;
    }

    /** @param verified whether the kernel or the network card vouches for its checksum */
    void show(Tap to, int ip, int bytes, boolean verified, long atUs) {
        int udp = ip + (wire.get(ip) & 0xF) * 4;
        int start = udp + UDP_HEADER_BYTES;
        if (ip + bytes <= start) {
            return;
        }
        int stated = wire.getChar(udp + 4) - UDP_HEADER_BYTES;
        int length = Math.min(ip + bytes - start, stated);
        if (length <= 0 || (!verified && length == stated && isDamaged(ip, udp, start + length))) {
            return;
        }
        long address = Integer.toUnsignedLong(wire.getInt(ip + 16)) << 16 | wire.getChar(udp + 2);
        int each = datagramBytes(start, length);
        for (int at = 0; at < length; at += each) {
            int size = Math.min(each, length - at);
            wire.get(start + at, payload, 0, size);
            to.onDatagram(address, wire.getInt(ip + 12), payload, size, length == stated, atUs);
        }
    }

    /** Receive offload may have joined datagrams of one size. In RTP, the second one's header then shows that size. */
    private int datagramBytes(int start, int length) {
        if (wire.get(start) != PLAIN_RTP) {
            return length;
        }
        int at = RTP_HEADER_BYTES;
        while (at < length && wire.get(start + at) == TsPackets.SYNC) {
            at += TsPackets.BYTES;
        }
        boolean another = at + RTP_HEADER_BYTES < length
                && wire.get(start + at) == PLAIN_RTP
                && wire.getInt(start + at + RTP_SENDER_AT) == wire.getInt(start + RTP_SENDER_AT);
        return another ? at : length;
    }

    private boolean isDamaged(int ip, int udp, int end) {
        if (wire.getChar(udp + 6) == 0) {
            return false; // its sender makes no checksums
        }
        return (sum(ip + 12, ip + 20) + UDP + (end - udp) + sum(udp, end)) % 0xFFFF != 0;
    }

    private long sum(int from, int until) {
        long sum = (until - from) % 2 == 0 ? 0 : Byte.toUnsignedLong(wire.get(until - 1)) << 8;
        for (int at = from; at + 1 < until; at += 2) {
            sum += wire.getChar(at);
        }
        return sum;
    }
}
