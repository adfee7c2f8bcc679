package tv.tiercast.relay.phone;

import static tv.tiercast.protocol.ts.TsPackets.BYTES;
import static tv.tiercast.protocol.ts.TsPackets.NO_TIME;

import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tv.tiercast.client.receive.PacedPlayer;
import tv.tiercast.protocol.ts.TsPackets;

/** Cuts a {@link PacedPlayer}'s stream into segments, each of which begins with the tables and a key frame. */
final class Segmenter {
    static final long SHORTEST_MS = 400;

    /** It rounds to the playlist's 2 s. A longer one is cut at any frame, and one with a gap is said to be this long. */
    static final long LONGEST_MS = 2_480;

    private static final long OVERDUE_MS = 2_400;
    private static final long TICKS_PER_MS = 90;

    /** Takes the segments as they grow. */
    interface Listener {
        void append(byte[] packets, int at, int length);

        void endSegment(long durationMs);
    }

    /** Its packets are counted afresh, since they are repeated. */
    private final class RepeatedTable {
        final List<byte[]> newest = new ArrayList<>();
        int count;

        void take(byte[] packets, int at) {
            if (TsPackets.startsUnit(packets, at)) {
                newest.clear();
            }
            newest.add(Arrays.copyOfRange(packets, at, at + BYTES));
            write(newest.get(newest.size() - 1));
        }

        void repeat() {
            newest.forEach(this::write);
        }

        private void write(byte[] packet) {
            packet[3] = (byte) ((packet[3] & 0xF0) | (count++ & 0xF));
            listener.append(packet, 0, BYTES);
        }
    }

    private final Listener listener;
    private final RepeatedTable association = new RepeatedTable();
    private final RepeatedTable map = new RepeatedTable();
    private int leadPid = -1;
    private long startPts = NO_TIME;

    Segmenter(Listener listener) {
        this.listener = listener;
    }

    void take(byte[] packets, int length) {
        int from = 0;
        for (int at = 0; at < length; at += BYTES) {
            int pid = TsPackets.pid(packets, at);
            if (pid == 0 || pid == PacedPlayer.MAP_PID) {
                pass(packets, from, at);
                from = at + BYTES;
                (pid == 0 ? association : map).take(packets, at);
            } else if (TsPackets.clock(packets, at) != NO_TIME) {
                leadPid = pid;
            } else if (pid == leadPid && TsPackets.pts(packets, at) != NO_TIME) {
                long pts = TsPackets.pts(packets, at);
                startPts = startPts == NO_TIME ? pts : startPts;
                long spanMs = TsPackets.ticksSince(startPts, pts) / TICKS_PER_MS;
                if (Math.abs(spanMs) >= (TsPackets.isRandomAccess(packets, at) ? SHORTEST_MS : OVERDUE_MS)) {
                    pass(packets, from, at);
                    from = at;
                    startPts = pts;
                    listener.endSegment(Longs.constrainToRange(spanMs, SHORTEST_MS, LONGEST_MS));
                    association.repeat();
                    map.repeat();
                }
            }
        }
        pass(packets, from, length);
    }

    /** Some players know a transport stream only if its first packet is the association table. */
    private void pass(byte[] packets, int from, int until) {
        if (!association.newest.isEmpty()) {
            listener.append(packets, from, until - from);
        }
    }
}
