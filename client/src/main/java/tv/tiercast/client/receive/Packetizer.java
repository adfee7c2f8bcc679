package tv.tiercast.client.receive;

import static tv.tiercast.client.receive.OutputUnit.PAYLOAD_BYTES;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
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

    private static final VarHandle HEADER = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

    private final byte[] continuity = new byte[TsPackets.NULL_PID + 1];

    byte[] packetsOf(OutputUnit unit) {
        byte[] packets = new byte[unit.packets() * TsPackets.BYTES];
        write(unit, 0, unit.packets(), packets, 0);
        return packets;
    }

    /** Writes some of a unit's packets. Those of one PID must be written in the order in which they are sent. */
    void write(OutputUnit unit, int first, int count, byte[] into, int from) {
        int pid = unit.pid();
        byte[] bytes = unit.bytes();
        int markBytes = unit.markBytes();
        // Nearly all are from the middle of a frame, and have nothing but a header and a full payload.
        int plainUntil = unit.kind() == OutputUnit.Kind.PACKETS ? 0 : (bytes.length + markBytes) / PAYLOAD_BYTES;
        for (int index = first, at = from; index < first + count; index++, at += TsPackets.BYTES) {
            if (index > 0 && index < plainUntil) {
                writeHeader(pid, HAS_PAYLOAD | (continuity[pid]++ & 0xF), into, at);
                System.arraycopy(bytes, index * PAYLOAD_BYTES - markBytes, into, at + 4, PAYLOAD_BYTES);
            } else {
                writeOne(unit, index, into, at);
            }
        }
    }

    private void writeOne(OutputUnit unit, int index, byte[] into, int at) {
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
        HEADER.set(into, at, TsPackets.SYNC << 24 | (flagsAndPid & 0xFFFF) << 8 | controlAndCount);
    }

    private static void writeField(int bytes, int flags, byte[] into, int at) {
        into[at + 4] = (byte) (bytes - 1);
        if (bytes > 1) {
            into[at + 5] = (byte) flags;
            Arrays.fill(into, at + 6, at + 4 + bytes, (byte) 0xFF);
        }
    }
}
