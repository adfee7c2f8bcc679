package tv.tiercast.client.receive;

import static tv.tiercast.client.receive.OutputUnit.PAYLOAD_BYTES;

import java.nio.ByteBuffer;
import java.util.Arrays;
import tv.tiercast.protocol.ts.TsPackets;

/** Writes the packets of one transport stream, whose continuity counters never jump. */
final class Packetizer {
    private static final int STARTS_UNIT = 0x4000;
    private static final int HAS_PAYLOAD = 0x10;
    private static final int HAS_FIELD = 0x20;
    private static final int DISCONTINUITY = 0x80;
    private static final int RANDOM_ACCESS = 0x40;
    private static final int HAS_CLOCK = 0x10;

    private final byte[] continuity = new byte[TsPackets.NULL_PID + 1];

    byte[] packetsOf(OutputUnit unit) {
        byte[] packets = new byte[unit.packets() * TsPackets.BYTES];
        for (int index = 0; index < unit.packets(); index++) {
            write(unit, index, packets, index * TsPackets.BYTES);
        }
        return packets;
    }

    /** Writes one of a unit's packets. Those of one PID must be written in the order in which they are sent. */
    void write(OutputUnit unit, int index, byte[] into, int at) {
        byte[] bytes = unit.bytes();
        int count = continuity[unit.pid()]++ & 0xF;
        if (unit.kind() == OutputUnit.Kind.PACKETS) {
            System.arraycopy(bytes, index * TsPackets.BYTES, into, at, TsPackets.BYTES);
            writeHeader((into[at + 1] & 0xE0) << 8 | unit.pid(), (into[at + 3] & 0xF0) | count, into, at);
            return;
        }
        boolean first = index == 0;
        int from = first ? 0 : index * PAYLOAD_BYTES - unit.markBytes();
        int taken = Math.min(bytes.length - from, PAYLOAD_BYTES - (first ? unit.markBytes() : 0));
        int field = PAYLOAD_BYTES - taken;
        writeHeader(
                (first ? STARTS_UNIT : 0) | unit.pid(), (field > 0 ? HAS_FIELD : 0) | HAS_PAYLOAD | count, into, at);
        if (field > 0) {
            writeField(field, first && unit.kind() == OutputUnit.Kind.KEY ? RANDOM_ACCESS : 0, into, at);
        }
        int payloadAt = at + 4 + field;
        System.arraycopy(bytes, from, into, payloadAt, taken);
        byte[] header = unit.header();
        if (first && header != null && header.length > MediaFrame.PTS_AT) {
            System.arraycopy(
                    header, MediaFrame.PTS_AT, into, payloadAt + MediaFrame.PTS_AT, header.length - MediaFrame.PTS_AT);
        }
    }

    /** In a packet without a payload, which does not count. */
    void writeClock(int pid, long ticks, boolean jumps, byte[] into, int at) {
        writeHeader(pid, HAS_FIELD | ((continuity[pid] - 1) & 0xF), into, at);
        writeField(PAYLOAD_BYTES, HAS_CLOCK | (jumps ? DISCONTINUITY : 0), into, at);
        ByteBuffer.wrap(into).putInt(at + 6, (int) (ticks >>> 1)).putShort(at + 10, (short) (ticks << 15 | 0x7E00));
    }

    private static void writeHeader(int flagsAndPid, int controlAndCount, byte[] into, int at) {
        into[at] = TsPackets.SYNC;
        into[at + 1] = (byte) (flagsAndPid >> 8);
        into[at + 2] = (byte) flagsAndPid;
        into[at + 3] = (byte) controlAndCount;
    }

    private static void writeField(int bytes, int flags, byte[] into, int at) {
        into[at + 4] = (byte) (bytes - 1);
        if (bytes > 1) {
            into[at + 5] = (byte) flags;
            Arrays.fill(into, at + 6, at + 4 + bytes, (byte) 0xFF);
        }
    }
}
