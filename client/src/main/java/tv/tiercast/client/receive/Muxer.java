package tv.tiercast.client.receive;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Consumer;
import tv.tiercast.protocol.ts.TsPackets;

/** Writes one transport stream, whose continuity counters never jump. */
final class Muxer {
    private static final int PAYLOAD_BYTES = TsPackets.BYTES - 4;
    private static final int HAS_PAYLOAD = 0x10;
    private static final int HAS_FIELD = 0x20;

    /** A table of the output's own, whose version rises whenever it says something else. */
    private static final class OwnTable {
        byte[] section = {};
        int version = -1;

        void state(int id, int subject, byte[] body) {
            if (!Arrays.equals(section, Sections.table(id, subject, version, body))) {
                section = Sections.table(id, subject, ++version, body);
            }
        }
    }

    private final Consumer<byte[]> sink;
    private final byte[] continuity = new byte[TsPackets.NULL_PID];
    private final OwnTable association = new OwnTable();
    private final OwnTable map = new OwnTable();

    Muxer(Consumer<byte[]> sink) {
        this.sink = sink;
    }

    /** Sets what the tables say, and writes them. */
    void describe(int streamId, int programNumber, byte[] mapBody) {
        ByteBuffer listing = ByteBuffer.allocate(4).putShort((short) programNumber);
        listing.putShort((short) (0xE000 | OutputPids.MAP_PID));
        association.state(TsProgram.ASSOCIATION_TABLE, streamId, listing.array());
        map.state(TsProgram.MAP_TABLE, programNumber, mapBody);
        repeatTables();
    }

    void repeatTables() {
        writeSection(0, association.section);
        writeSection(OutputPids.MAP_PID, map.section);
    }

    void writeSection(int pid, byte[] section) {
        byte[] unit = new byte[packetsFor(1 + section.length) * PAYLOAD_BYTES];
        Arrays.fill(unit, 1, unit.length, (byte) 0xFF);
        System.arraycopy(section, 0, unit, 1, section.length);
        writeUnit(pid, unit, false);
    }

    /** In a packet without a payload, which does not count. */
    void writeClock(int pid, long ticks) {
        byte[] packet = stuffing(1);
        ByteBuffer out = ByteBuffer.wrap(packet).put(TsPackets.SYNC).putShort((short) pid);
        out.put((byte) (HAS_FIELD | ((continuity[pid] - 1) & 0xF)));
        out.put((byte) (PAYLOAD_BYTES - 1)).put((byte) 0x10);
        out.putInt((int) (ticks >>> 1)).putShort((short) (ticks << 15 | 0x7E00));
        sink.accept(packet);
    }

    /** Changes only the PID and the counter of a packet that has a payload. */
    void writePacket(int pid, byte[] packet) {
        ByteBuffer out = ByteBuffer.wrap(packet);
        out.putShort(1, (short) ((out.getShort(1) & 0xE000) | pid));
        out.put(3, (byte) ((packet[3] & 0xF0) | (continuity[pid]++ & 0xF)));
        sink.accept(packet);
    }

    void writeUnit(int pid, byte[] unit, boolean key) {
        int flags = key ? 0x40 : 0;
        int fieldBytes = key ? 2 : 0;
        byte[] packets = stuffing(packetsFor(fieldBytes + unit.length));
        ByteBuffer out = ByteBuffer.wrap(packets);
        for (int done = 0; done < unit.length; flags = 0, fieldBytes = 0) {
            int taken = Math.min(unit.length - done, PAYLOAD_BYTES - fieldBytes);
            int field = PAYLOAD_BYTES - taken;
            out.put(TsPackets.SYNC).putShort((short) ((done == 0 ? 0x4000 : 0) | pid));
            out.put((byte) ((field > 0 ? HAS_FIELD : 0) | HAS_PAYLOAD | (continuity[pid]++ & 0xF)));
            int payloadAt = out.position() + field;
            if (field > 0) {
                out.put((byte) (field - 1));
            }
            if (field > 1) {
                out.put((byte) flags);
            }
            out.position(payloadAt).put(unit, done, taken);
            done += taken;
        }
        sink.accept(packets);
    }

    private static byte[] stuffing(int packets) {
        byte[] bytes = new byte[packets * TsPackets.BYTES];
        Arrays.fill(bytes, (byte) 0xFF);
        return bytes;
    }

    private static int packetsFor(int bytes) {
        return (bytes + PAYLOAD_BYTES - 1) / PAYLOAD_BYTES;
    }
}
