package tv.tiercast.relay.linux;

import java.nio.ByteBuffer;
import java.util.function.IntSupplier;
import tv.tiercast.protocol.ts.PacketReader;
import tv.tiercast.protocol.ts.Retransmissions;
import tv.tiercast.protocol.ts.TsPackets;
import tv.tiercast.runtime.OperationFailedException;

/** Puts one stream's packets into datagrams of up to seven, bare or in RTP (RFC 2250). */
final class DatagramPacker {
    private static final int FULL_PAYLOAD_BYTES = PacketReader.PACKETS_PER_DATAGRAM * TsPackets.BYTES;
    private static final int RTP_HEADER_BYTES = 12;
    private static final short RTP_OF_MPEG_TS = (short) 0x8021;

    private final boolean rtp;
    private final int rtpSender;
    private final IntSupplier rtpNumbers;
    private final byte[] held = new byte[FULL_PAYLOAD_BYTES];
    private int heldBytes;
    private int payloadBytes = FULL_PAYLOAD_BYTES;
    private int clockTicks;

    DatagramPacker(boolean rtp, int rtpSender, IntSupplier rtpNumbers) {
        this.rtpNumbers = rtpNumbers;
        this.rtp = rtp;
        this.rtpSender = rtpSender;
    }

    /** Makes no larger datagram from now on, nor one whose repair would be. Packets that wait are dropped. */
    void fitInto(int roomBytes) {
        int packets = (roomBytes - (rtp ? RTP_HEADER_BYTES + Retransmissions.ADDED_BYTES : 0)) / TsPackets.BYTES;
        if (packets < 1) {
            throw new OperationFailedException("the port's MTU is too small for MPEG-TS");
        }
        payloadBytes = Math.min(FULL_PAYLOAD_BYTES, packets * TsPackets.BYTES);
        heldBytes = 0;
    }

    int fullBytes() {
        return payloadBytes + (rtp ? RTP_HEADER_BYTES : 0);
    }

    /**
     * Writes datagrams end to end, and returns their bytes. Packets that fill none wait for the next call, unless a
     * reading of the clock is among them, which would be wrong by then.
     */
    int pack(byte[] packets, int length, ByteBuffer into) {
        long clock = TsPackets.clock(packets, 0);
        clockTicks = clock == TsPackets.NO_TIME ? clockTicks : (int) clock;
        into.clear();
        int at = 0;
        while (heldBytes + length - at >= payloadBytes || (at == 0 && clock != TsPackets.NO_TIME)) {
            if (rtp) {
                into.putShort(RTP_OF_MPEG_TS)
                        .putShort((short) rtpNumbers.getAsInt())
                        .putInt(clockTicks)
                        .putInt(rtpSender);
            }
            int taken = Math.min(length - at, payloadBytes - heldBytes);
            into.put(held, 0, heldBytes).put(packets, at, taken);
            heldBytes = 0;
            at += taken;
        }
        System.arraycopy(packets, at, held, heldBytes, length - at);
        heldBytes += length - at;
        return into.position();
    }
}
