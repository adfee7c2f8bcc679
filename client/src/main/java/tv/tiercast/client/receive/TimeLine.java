package tv.tiercast.client.receive;

import static tv.tiercast.client.receive.MediaFrame.TICKS_PER_MS;
import static tv.tiercast.client.receive.MediaFrame.since;
import static tv.tiercast.client.receive.MediaFrame.wrapped;
import static tv.tiercast.protocol.ts.TsPackets.NO_TIME;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tv.tiercast.client.receive.StreamPiece.ClockReading;

/**
 * The one time line of the output. Timestamps are kept while they make sense, as they do between the tiers of one
 * encoder. Otherwise they are shifted, so that the player never sees time jump. Scrambled frames cannot be shifted.
 */
final class TimeLine {
    /** Frames are reordered, and tracks lag each other, by less than this. */
    private static final long SLACK_TICKS = 1_000 * TICKS_PER_MS;

    /** Left between two time lines, so that the first frames of the new one can be decoded ahead of being shown. */
    private static final long LEAST_GAP_MS = 120;

    /** Tiers of one clock send the same picture less than this apart. */
    static final long TWINS_TICKS = 400 * TICKS_PER_MS;

    private final Map<Integer, Long> newestPtsByPid = new HashMap<>();
    private final Map<Integer, Long> strayedMsByPid = new HashMap<>();
    private final Set<Integer> enteredPids = new HashSet<>();
    private long shift;
    private long shownMs;
    private long enteredMs;
    private long entryPts = NO_TIME;
    private long leadPts = NO_TIME;
    private long dts = NO_TIME;
    private long clock = NO_TIME;
    /** Whether the lead's last frame was scrambled, so that the times here are guesses. */
    private boolean scrambled;

    private long keyPts = NO_TIME;

    /** Whether a clock that goes from one reading to the other must say that it jumps. */
    static boolean isJump(long from, long to) {
        return from != NO_TIME && Math.abs(since(from, to)) > SLACK_TICKS;
    }

    /** Whether two tiers' scrambled key frames are sent so close together that they are taken for the same picture. */
    static boolean areTwins(long onePts, long otherPts) {
        return Math.abs(since(onePts, otherPts)) < TWINS_TICKS;
    }

    /** What is added to the sender's times. */
    long shift() {
        return shift;
    }

    /** When the lead's newest frame arrived. */
    long shownMs() {
        return shownMs;
    }

    /** Whether this frame of another group can follow what has been placed, under the same shift. */
    boolean isNext(MediaFrame frame) {
        long step = since(leadPts, frame.pts() + shift);
        boolean twinIsToCome = scrambled && frame.scrambled && !areTwins(keyPts, frame.pts());
        return leadPts != NO_TIME && step > (twinIsToCome ? -TWINS_TICKS : 0) && step <= mostStepTo(frame);
    }

    /**
     * Call with the lead's first frame of another group or time, before anything else of it is placed.
     *
     * @param earliestTicks see {@link Outlet#earliestTicks}
     */
    void enterAt(MediaFrame first, long earliestTicks) {
        if (first.scrambled != scrambled || (first.scrambled && !isNext(first))) {
            forgetFrames();
        }
        scrambled = first.scrambled;
        if (first.scrambled) {
            shift = 0;
            clock = isJump(clock, first.beganTicks()) ? NO_TIME : clock;
        } else if (earliestTicks != NO_TIME && !isNext(first)) {
            shift = earliestTicks - first.beganTicks();
            if (leadPts != NO_TIME) {
                shift += Math.max(0, since(first.pts() + shift, leadPts + LEAST_GAP_MS * TICKS_PER_MS));
            }
        } else if (leadPts != NO_TIME && !isNext(first)) {
            shift = leadPts + Math.max(LEAST_GAP_MS, first.arrivedMs() - shownMs) * TICKS_PER_MS - first.pts();
        }
        enteredPids.clear();
        enteredMs = first.arrivedMs();
        shownMs = enteredMs;
        entryPts = wrapped(first.pts() + shift);
        leadPts = entryPts;
    }

    /** Whether the sender's own time has jumped at this frame of the lead, as when an encoder restarts. */
    boolean jumpsAt(MediaFrame frame) {
        if (frame.scrambled || scrambled) {
            return frame.scrambled && (!scrambled || isFarFrom(leadPts, frame));
        }
        // However pictures are reordered, a key frame is shown after all that came before it.
        boolean keyGoesBack = frame.leads() && frame.key && since(leadPts, frame.pts() + shift) < 0;
        return keyGoesBack || isFarFrom(leadPts, frame);
    }

    private boolean isFarFrom(long pts, MediaFrame frame) {
        long step = since(pts, frame.pts() + shift);
        return step < -SLACK_TICKS || step > mostStepTo(frame);
    }

    /** Sound may jump a little before or after its picture. If it stays away for longer, that is where it belongs. */
    private boolean hasStrayed(MediaFrame frame, int pid, @Nullable Long newest) {
        if (frame.leads() || !frame.track.isSound() || newest == null || !isFarFrom(newest, frame) || !jumpsAt(frame)) {
            strayedMsByPid.remove(pid);
            return false;
        }
        long sinceMs = strayedMsByPid.computeIfAbsent(pid, first -> frame.arrivedMs());
        return (frame.arrivedMs() - sinceMs) * TICKS_PER_MS < SLACK_TICKS;
    }

    /**
     * Restamps a frame that goes out on {@code pid}. Returns false for sound that the last group gave already or that
     * is on another clock than its picture, and for a picture that refers to one before the entry.
     */
    boolean place(MediaFrame frame, int pid) {
        if (frame.scrambled && frame.leads()) {
            leadPts = frame.pts();
            keyPts = frame.key ? leadPts : keyPts;
            shownMs = frame.arrivedMs();
            return true;
        } else if (scrambled && frame.leads()) {
            forgetFrames();
            scrambled = false;
            leadPts = frame.pts();
            entryPts = leadPts;
        }
        long pts = wrapped(frame.pts() + shift);
        boolean nearEntry = (frame.arrivedMs() - enteredMs) * TICKS_PER_MS < SLACK_TICKS;
        Long newest = newestPtsByPid.get(pid);
        if (frame.scrambled) {
            // Guesses are too rough to drop anything by, once the track has followed the entry.
            if (newest != null && !enteredPids.contains(pid) && nearEntry && since(newest, pts) <= 0) {
                return false;
            }
            enteredPids.add(pid);
            newestPtsByPid.put(pid, pts);
            return true;
        }
        if (hasStrayed(frame, pid, newest)) {
            return false;
        }
        if (nearEntry && (frame.leads() ? since(entryPts, pts) < 0 : newest != null && since(newest, pts) <= 0)) {
            return false;
        }
        newestPtsByPid.put(pid, pts);
        long wantedDts = wrapped(frame.dts() + shift);
        if (frame.leads()) {
            leadPts = since(leadPts, pts) > 0 ? pts : leadPts;
            // A tier with B-frames decodes further ahead than one without.
            // A time after the picture is shown is damage, and every later picture would have to follow it.
            boolean possible = since(wantedDts, pts) >= 0;
            if (dts == NO_TIME) {
                dts = possible ? wantedDts : pts;
            } else {
                dts = possible && since(dts, wantedDts) > 0 ? wantedDts : wrapped(dts + 1);
            }
            shownMs = frame.arrivedMs();
        }
        frame.restamp(pts, frame.leads() ? dts : wantedDts);
        return true;
    }

    /** {@code NO_TIME} for a reading that the output has passed, or that has jumped before the frames have. */
    long place(ClockReading reading) {
        long ticks = wrapped(reading.ticks() + shift);
        if ((clock != NO_TIME && since(clock, ticks) <= 0) || since(leadPts, ticks) > mostStepTo(reading)) {
            return NO_TIME;
        }
        clock = ticks;
        return ticks;
    }

    private void forgetFrames() {
        newestPtsByPid.clear();
        dts = NO_TIME;
    }

    private long mostStepTo(StreamPiece piece) {
        return Math.max(0, piece.arrivedMs() - shownMs) * TICKS_PER_MS + SLACK_TICKS;
    }
}
