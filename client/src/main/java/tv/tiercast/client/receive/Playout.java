package tv.tiercast.client.receive;

import static tv.tiercast.client.receive.MediaFrame.TICKS_PER_MS;
import static tv.tiercast.client.receive.MediaFrame.since;
import static tv.tiercast.client.receive.MediaFrame.wrapped;
import static tv.tiercast.protocol.ts.TsPackets.NO_TIME;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Puts frames from one group after another on one time line. Timestamps are kept while they make sense, as they do
 * between the tiers of one encoder. Otherwise they are shifted, so that the player never sees time jump.
 */
final class Playout {
    /** Frames are reordered, and tracks lag each other, by less than this. */
    private static final long SLACK_TICKS = 1_000 * TICKS_PER_MS;

    /** Left between two time lines, so that the first frames of the new one can be decoded ahead of being shown. */
    private static final long LEAST_GAP_MS = 120;

    private final Muxer muxer;
    private final Map<Integer, Long> newestPtsByTrack = new HashMap<>();
    private long shift;
    private long shownMs;
    private long enteredMs;
    private long entryPts = NO_TIME;
    private long dts = NO_TIME;
    private long clock = NO_TIME;

    Playout(Consumer<byte[]> sink) {
        this.muxer = new Muxer(sink);
    }

    /** Call with a group's first key frame, before any of its frames is played. */
    void enterAt(MediaFrame key) {
        Long newest = newestPtsByTrack.get(0);
        if (newest != null) {
            long step = since(newest, key.pts() + shift);
            long elapsedMs = Math.max(0, key.arrivedMs - shownMs);
            if (step <= 0 || step > elapsedMs * TICKS_PER_MS + SLACK_TICKS) {
                shift = newest + Math.max(LEAST_GAP_MS, elapsedMs) * TICKS_PER_MS - key.pts();
            }
        }
        enteredMs = key.arrivedMs;
        entryPts = wrapped(key.pts() + shift);
    }

    void play(MediaFrame frame) {
        if (frame.leads() && jumps(frame)) {
            enterAt(frame);
        }
        if (frame.hasPts() && !restamp(frame)) {
            return;
        }
        if (frame.track == 0 && frame.clock != NO_TIME) {
            clock = notBefore(clock, frame.clock + shift);
        }
        muxer.write(frame, frame.track == 0 ? clock : NO_TIME);
    }

    /** Whether the sender's own time has jumped, as when an encoder restarts. */
    private boolean jumps(MediaFrame frame) {
        long step = since(newestPtsByTrack.getOrDefault(0, entryPts), frame.pts() + shift);
        return step < -SLACK_TICKS || step > Math.max(0, frame.arrivedMs - shownMs) * TICKS_PER_MS + SLACK_TICKS;
    }

    /** Returns false for sound that the last group gave already, and for a picture that refers to one before the entry. */
    private boolean restamp(MediaFrame frame) {
        long pts = wrapped(frame.pts() + shift);
        Long newest = newestPtsByTrack.get(frame.track);
        boolean isNewest = newest == null || since(newest, pts) > 0;
        boolean nearEntry = (frame.arrivedMs - enteredMs) * TICKS_PER_MS < SLACK_TICKS;
        if (nearEntry && (frame.leads() ? since(entryPts, pts) < 0 : !isNewest)) {
            return false;
        }
        if (isNewest || !frame.leads()) {
            newestPtsByTrack.put(frame.track, pts);
        }
        if (frame.leads()) {
            // A tier with B-frames decodes further ahead than one without.
            dts = notBefore(dts, frame.dts() + shift);
            shownMs = frame.arrivedMs;
        }
        frame.restamp(pts, frame.leads() ? dts : wrapped(frame.dts() + shift));
        return true;
    }

    private static long notBefore(long last, long wanted) {
        return wrapped(last == NO_TIME || since(last, wanted) > 0 ? wanted : last + 1);
    }
}
