package tv.tiercast.relay.phone;

import static tv.tiercast.protocol.ts.TsPackets.BYTES;
import static tv.tiercast.protocol.ts.TsPackets.NO_TIME;

import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tv.tiercast.client.receive.PacedPlayer;
import tv.tiercast.protocol.ts.TsPackets;

/** Cuts a {@link PacedPlayer}'s stream into segments, each of which begins with the tables and a key frame. */
final class Segmenter {
    static final long SHORTEST_MS = 400;

    /** It rounds to the playlist's 2 s. A longer one is cut at any frame, and one with a gap is said to be this long. */
    static final long LONGEST_MS = 2_480;

    private static final long OVERDUE_MS = 2_400;
    private static final long HURRIED_MS = 1_000;

    /** While the pictures pause, the sound is cut this often. */
    private static final long BY_SOUND_MS = 2_000;

    /** No reordering of pictures, and no splice, moves their times this far from the clock. */
    private static final long JUMP_MS = 3_000;

    private static final long TICKS_PER_MS = 90;

    /** Takes the segments as they grow. */
    interface Listener {
        void append(byte[] packets, int at, int length);

        /** With {@code timesJump}, the next one's times do not follow from this one's. */
        void endSegment(long durationMs, boolean timesJump);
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
    private long clock;
    private boolean clockJumped;
    private boolean hurries;

    /** By PID, in the growing segment. */
    private final Map<Integer, Long> firstPts = new HashMap<>();

    /** Of the lead's last unit, and the clock when that came. */
    private long leadPts = NO_TIME;

    private long leadClock = NO_TIME;

    /** Whether the lead has paused in the growing segment, whose sound then tells its length. */
    private boolean hasPaused;

    private long soundMs;

    /** @param hurries the first is cut short at any frame, so that a first playlist has one more */
    Segmenter(Listener listener, boolean hurries) {
        this.hurries = hurries;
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
                clock = TsPackets.clock(packets, at);
                clockJumped |= TsPackets.isDiscontinuous(packets, at);
            } else if (ptsAt(packets, at) != NO_TIME) {
                long pts = ptsAt(packets, at);
                long idleMs = leadClock == NO_TIME ? 0 : msSince(leadClock, clock);
                long jumpMs = pid == leadPid && leadPts != NO_TIME ? msSince(leadPts, pts) : 0;
                boolean jumps = Math.abs(jumpMs) > JUMP_MS && (clockJumped || Math.abs(jumpMs - idleMs) > JUMP_MS);
                long spanMs = msSince(firstPts.computeIfAbsent(pid, unused -> pts), pts);
                spanMs = pid == leadPid && !jumps && (hasPaused || idleMs >= SHORTEST_MS)
                        ? Math.max(spanMs, soundMs)
                        : spanMs;
                if (jumps || Math.abs(spanMs) >= dueMs(packets, at, idleMs)) {
                    pass(packets, from, at);
                    from = at;
                    cut(jumps ? spanMs - jumpMs : spanMs, jumps);
                    firstPts.put(pid, pts);
                } else {
                    hasPaused |= idleMs >= SHORTEST_MS;
                }
                if (pid == leadPid) {
                    leadPts = pts;
                    leadClock = clock;
                    clockJumped = false;
                } else if (isSound(packets, at)) {
                    soundMs = msSince(firstPts.getOrDefault(pid, pts), pts);
                }
            }
        }
        pass(packets, from, length);
    }

    /** The clock stands in for a scrambled picture's time. Those segments serve only to skip by. */
    private long ptsAt(byte[] packets, int at) {
        return TsPackets.isScrambled(packets, at)
                        && TsPackets.startsUnit(packets, at)
                        && TsPackets.pid(packets, at) == leadPid
                ? clock
                : TsPackets.pts(packets, at);
    }

    /** How long the growing segment must be for this unit to begin the next. */
    private long dueMs(byte[] packets, int at, long leadIdleMs) {
        if (TsPackets.pid(packets, at) != leadPid) {
            return leadIdleMs >= SHORTEST_MS && isSound(packets, at) ? BY_SOUND_MS : Long.MAX_VALUE;
        }
        return TsPackets.isRandomAccess(packets, at) ? SHORTEST_MS : hurries ? HURRIED_MS : OVERDUE_MS;
    }

    private void cut(long spanMs, boolean jumps) {
        listener.endSegment(Longs.constrainToRange(spanMs, jumps ? 1 : SHORTEST_MS, LONGEST_MS), jumps);
        association.repeat();
        map.repeat();
        firstPts.clear();
        hasPaused = false;
        hurries = false;
        soundMs = 0;
    }

    /** MPEG's own sound, or the private stream that has AC-3. Subtitles are in that too, and do as well. */
    private static boolean isSound(byte[] packets, int at) {
        int stream = packets[TsPackets.payloadAt(packets, at) + 3] & 0xFF;
        return stream == 0xBD || (stream & 0xE0) == 0xC0;
    }

    private static long msSince(long earlier, long later) {
        return TsPackets.ticksSince(earlier, later) / TICKS_PER_MS;
    }

    /** Some players know a transport stream only if its first packet is the association table. */
    private void pass(byte[] packets, int from, int until) {
        if (!association.newest.isEmpty()) {
            listener.append(packets, from, until - from);
        }
    }
}
