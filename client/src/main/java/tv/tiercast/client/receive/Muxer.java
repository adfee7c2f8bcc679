package tv.tiercast.client.receive;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.ts.TsPackets;

/** Writes frames of any program as one transport stream, whose PIDs and continuity counters never jump. */
final class Muxer {
    private static final int MAP_PID = 0x1000;
    private static final int FIRST_TRACK_PID = 0x100;
    private static final int PAYLOAD_BYTES = TsPackets.BYTES - 4;

    /** An adaptation field's length, flags and clock. */
    private static final int CLOCK_FIELD_BYTES = 8;

    private static final byte[] ASSOCIATION = Program.table(
            Program.ASSOCIATION_TABLE,
            0,
            ByteBuffer.allocate(4)
                    .putShort((short) 1)
                    .putShort((short) (0xE000 | MAP_PID))
                    .array());

    private final Consumer<byte[]> sink;
    private final byte[] continuity = new byte[MAP_PID + 1];
    private @Nullable Program program;
    private byte[] mapBody = {};
    private int mapVersion = -1;

    Muxer(Consumer<byte[]> sink) {
        this.sink = sink;
    }

    /** {@code clock} is {@link TsPackets#NO_TIME} for any track but the first. */
    void write(MediaFrame frame, long clock) {
        if (!frame.program.equals(program) || (frame.key && frame.track == 0)) {
            writeTables(frame.program);
        }
        sink.accept(packets(FIRST_TRACK_PID + frame.track, frame.bytes, frame.key, clock));
    }

    private void writeTables(Program next) {
        byte[] body = next.mapBody(FIRST_TRACK_PID);
        mapVersion += Arrays.equals(body, mapBody) ? 0 : 1;
        mapBody = body;
        program = next;
        writeTable(0, ASSOCIATION);
        writeTable(MAP_PID, Program.table(Program.MAP_TABLE, mapVersion, body));
    }

    private void writeTable(int pid, byte[] table) {
        byte[] unit = new byte[packetsFor(1 + table.length) * PAYLOAD_BYTES];
        Arrays.fill(unit, 1, unit.length, (byte) 0xFF);
        System.arraycopy(table, 0, unit, 1, table.length);
        sink.accept(packets(pid, unit, false, TsPackets.NO_TIME));
    }

    private byte[] packets(int pid, byte[] unit, boolean key, long clock) {
        boolean timed = clock != TsPackets.NO_TIME;
        int flags = (key ? 0x40 : 0) | (timed ? 0x10 : 0);
        int fieldBytes = timed ? CLOCK_FIELD_BYTES : key ? 2 : 0;
        byte[] packets = new byte[packetsFor(fieldBytes + unit.length) * TsPackets.BYTES];
        Arrays.fill(packets, (byte) 0xFF);
        ByteBuffer out = ByteBuffer.wrap(packets);
        for (int done = 0; done < unit.length; flags = 0, fieldBytes = 0) {
            int taken = Math.min(unit.length - done, PAYLOAD_BYTES - fieldBytes);
            int field = PAYLOAD_BYTES - taken;
            out.put(TsPackets.SYNC).putShort((short) ((done == 0 ? 0x4000 : 0) | pid));
            out.put((byte) ((field > 0 ? 0x30 : 0x10) | (continuity[pid]++ & 0xF)));
            int payloadAt = out.position() + field;
            if (field > 0) {
                out.put((byte) (field - 1));
            }
            if (field > 1) {
                out.put((byte) flags);
            }
            if (timed && done == 0) {
                out.putInt((int) (clock >>> 1)).putShort((short) (clock << 15 | 0x7E00));
            }
            out.position(payloadAt).put(unit, done, taken);
            done += taken;
        }
        return packets;
    }

    private static int packetsFor(int bytes) {
        return (bytes + PAYLOAD_BYTES - 1) / PAYLOAD_BYTES;
    }
}
