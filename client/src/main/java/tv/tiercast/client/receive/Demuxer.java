package tv.tiercast.client.receive;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.ts.KeyFrames;
import tv.tiercast.protocol.ts.TsDatagrams;
import tv.tiercast.protocol.ts.TsPackets;

/** Turns one group's datagrams into whole frames of its first program. A frame that never ends is never given out. */
final class Demuxer {
    private static final int MAX_FRAME_BYTES = 8 << 20;

    /** Until the tables come, any PID may turn out to be a track. */
    private static final int MAX_PIDS = 64;

    private static final int MAX_EARLY_FRAMES = 64;
    private static final int TABLE_PREFIX_BYTES = 3;

    /** A frame or table that is still arriving. */
    private static final class Unit {
        byte[] bytes = new byte[4 * TsPackets.BYTES];
        int length;
        boolean key;
        boolean stuffed;
        long clock;

        void append(byte[] data, int from, int until) {
            if (length + until - from > bytes.length) {
                bytes = Arrays.copyOf(bytes, 2 * bytes.length);
            }
            System.arraycopy(data, from, bytes, length, until - from);
            length += until - from;
        }

        /** Its whole length, by the field that ends its prefix; 0 if it does not say, or not yet. */
        int statedLength(int prefixBytes, int mask) {
            int rest =
                    length < prefixBytes ? 0 : (bytes[prefixBytes - 2] << 8 | (bytes[prefixBytes - 1] & 0xFF)) & mask;
            return rest == 0 ? 0 : prefixBytes + rest;
        }
    }

    /** Whole frames, in the order that they ended. The caller takes them. */
    final Deque<MediaFrame> frames = new ArrayDeque<>();

    private final Map<Integer, Unit> units = new HashMap<>();

    /** Frames that ended before the tables came, which may be half a second. A key frame may be among them. */
    private final Deque<Map.Entry<Integer, Unit>> early = new ArrayDeque<>();

    private @Nullable Program program;
    private long heardMs;
    private int mapPid = -1;
    private long clock = TsPackets.NO_TIME;

    void onDatagram(byte[] data, int length, long nowMs) {
        heardMs = nowMs;
        for (int at = TsDatagrams.firstPacketAt(data, length);
                TsDatagrams.hasPacketAt(data, length, at);
                at += TsPackets.BYTES) {
            int pid = TsPackets.pid(data, at);
            if (TsPackets.clock(data, at) != TsPackets.NO_TIME && (program == null || pid == program.clockPid())) {
                clock = TsPackets.clock(data, at);
            }
            if (pid == TsPackets.NULL_PID || TsPackets.payloadAt(data, at) == at + TsPackets.BYTES) {
                continue;
            }
            if (pid == 0 || pid == mapPid) {
                onTablePacket(pid, data, at);
            } else if (program == null || program.trackOf(pid) >= 0) {
                onFramePacket(pid, data, at);
            }
        }
    }

    long heardMs() {
        return heardMs;
    }

    /** A picture often states no length, and ends when the next begins. If none will, stuffing shows that it is whole. */
    void flush() {
        new TreeMap<>(units).forEach((pid, unit) -> {
            if (unit.stuffed) {
                finish(pid);
            }
        });
    }

    private void onTablePacket(int pid, byte[] data, int at) {
        int from = TsPackets.payloadAt(data, at);
        if (TsPackets.startsUnit(data, at)) {
            units.put(pid, new Unit());
            from += 1 + (data[from] & 0xFF);
        }
        Unit unit = units.get(pid);
        if (unit == null || from >= at + TsPackets.BYTES) {
            return;
        }
        unit.append(data, from, at + TsPackets.BYTES);
        int length = unit.statedLength(TABLE_PREFIX_BYTES, 0xFFF);
        if (unit.length >= Math.max(TABLE_PREFIX_BYTES, length)) {
            units.remove(pid);
            onTable(pid, Arrays.copyOf(unit.bytes, length));
        }
    }

    private void onTable(int pid, byte[] table) {
        if (pid == 0) {
            int named = Program.mapPidIn(table);
            mapPid = named < 0 ? mapPid : named;
            return;
        }
        Program stated = Program.parse(table);
        if (stated != null && !stated.equals(program)) {
            program = stated;
            units.keySet().removeIf(other -> stated.trackOf(other) < 0);
            early.forEach(each -> give(stated, each.getKey(), each.getValue()));
            early.clear();
        }
    }

    private void onFramePacket(int pid, byte[] data, int at) {
        if (TsPackets.startsUnit(data, at)) {
            finish(pid);
            if (units.size() < MAX_PIDS) {
                Unit begun = new Unit();
                begun.key = TsPackets.isRandomAccess(data, at) || !KeyFrames.startsPicture(data, at);
                begun.clock = clock;
                units.put(pid, begun);
            }
        }
        Unit unit = units.get(pid);
        if (unit == null) {
            return;
        }
        unit.append(data, TsPackets.payloadAt(data, at), at + TsPackets.BYTES);
        unit.stuffed = TsPackets.isStuffed(data, at);
        int length = unit.statedLength(MediaFrame.PREFIX_BYTES, 0xFFFF);
        if (length > 0 && unit.length >= length) {
            finish(pid);
        } else if (unit.length > MAX_FRAME_BYTES) {
            units.remove(pid);
        }
    }

    private void finish(int pid) {
        Unit unit = units.remove(pid);
        if (unit != null && program != null) {
            give(program, pid, unit);
        } else if (unit != null && early.add(Map.entry(pid, unit)) && early.size() > MAX_EARLY_FRAMES) {
            early.remove();
        }
    }

    private void give(Program known, int pid, Unit unit) {
        int track = known.trackOf(pid);
        if (track >= 0 && unit.bytes[0] == 0 && unit.bytes[1] == 0 && unit.bytes[2] == 1) {
            byte[] bytes = Arrays.copyOf(unit.bytes, unit.length);
            frames.add(new MediaFrame(known, track, bytes, unit.key, unit.clock, heardMs));
        }
    }
}
