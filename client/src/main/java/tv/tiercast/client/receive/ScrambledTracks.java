package tv.tiercast.client.receive;

import static java.util.Objects.requireNonNull;
import static tv.tiercast.protocol.ts.TsPackets.BYTES;

import java.io.ByteArrayOutputStream;
import java.util.HashMap;
import java.util.Map;
import tv.tiercast.protocol.ts.TsPackets;

/**
 * Gathers a scrambled program's packets into frames, without reading them. A cipher works on each packet's payload, so those stay
 * as they are. Only the headers, which are in the clear, say where a frame starts and whether it is a key frame.
 */
final class ScrambledTracks {
    /** Nothing says where a frame ends until the next begins. It is given out in parts of this length, so that none is late. */
    private static final long PART_MS = 200;

    private static final int MOST_PART_BYTES = 1 << 20;
    /** A sender that has marked no key frame by then marks none. Any picture is then a start, and the decoder finds its own. */
    private static final long UNMARKED_MS = 2_300;

    /** Is given a frame's packets, or the next part of them. */
    interface Listener {
        void onPart(int pid, byte[] packets, boolean key, long beganMs, long endedMs);
    }

    private final class Track {
        final int pid;
        final boolean video;
        final long firstMs;
        final ByteArrayOutputStream part = new ByteArrayOutputStream();
        boolean hasMarks;
        boolean key;
        long beganMs;
        long endedMs;

        Track(ProgramTrack track, long firstMs) {
            this.pid = track.pid();
            this.video = track.isVideo();
            this.firstMs = firstMs;
        }

        void add(byte[] data, int at, long nowMs) {
            if (TsPackets.startsUnit(data, at)) {
                giveOut();
                hasMarks |= TsPackets.isRandomAccess(data, at);
                key = !video || (hasMarks ? TsPackets.isRandomAccess(data, at) : nowMs - firstMs >= UNMARKED_MS);
            }
            beganMs = part.size() == 0 ? nowMs : beganMs;
            endedMs = nowMs;
            System.arraycopy(data, at, packet, 0, BYTES);
            TsPackets.dropClock(packet, 0);
            part.writeBytes(packet);
            if (TsPackets.isStuffed(data, at) || part.size() >= MOST_PART_BYTES) {
                giveOut();
            }
        }

        void giveOut() {
            if (part.size() > 0) {
                listener.onPart(pid, part.toByteArray(), key, beganMs, endedMs);
                part.reset();
                key = false;
            }
        }
    }

    private final Listener listener;
    private final Map<Integer, Track> byPid = new HashMap<>();
    private final byte[] packet = new byte[BYTES];
    private long tendedMs;

    ScrambledTracks(Listener listener) {
        this.listener = listener;
    }

    boolean has(int pid) {
        return !byPid.isEmpty() && byPid.containsKey(pid);
    }

    void onPacket(ProgramTrack track, byte[] data, int at, long nowMs) {
        byPid.computeIfAbsent(track.pid(), pid -> new Track(track, nowMs)).add(data, at, nowMs);
    }

    /** Gives out the parts that have waited long enough. */
    void tend(long nowMs) {
        if (nowMs != tendedMs) {
            tendedMs = nowMs;
            for (Track track : byPid.values()) {
                if (nowMs - track.beganMs >= PART_MS) {
                    track.giveOut();
                }
            }
        }
    }

    /** The track's next frame begins. */
    void finishFrame(int pid) {
        requireNonNull(byPid.get(pid)).giveOut();
    }

    void flush() {
        byPid.values().forEach(Track::giveOut);
    }

    /** The track has gone, or is in the clear from here. */
    void end(int pid) {
        Track ended = byPid.remove(pid);
        if (ended != null) {
            ended.giveOut();
        }
    }
}
