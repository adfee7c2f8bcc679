package tv.tiercast.client.receive;

import static java.util.Objects.requireNonNull;
import static tv.tiercast.client.receive.MediaFrame.TICKS_PER_MS;
import static tv.tiercast.client.receive.MediaFrame.since;
import static tv.tiercast.client.receive.MediaFrame.wrapped;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Plays a slate round and round, on the tracks of the program that it stands in for, so that no table changes. */
final class SlateRun {
    /** Far from where encoders start, so that the time line does not take the slate for another tier. */
    private static final long FIRST_PTS = 1L << 32;

    /** After a longer pause of the process, the slate starts again and does not catch up. */
    private static final long MOST_BEHIND_MS = 2_000;

    private final class TrackRun {
        final ProgramTrack track;
        final Slate.TrackLoop loop;
        long played;

        TrackRun(ProgramTrack track, Slate.TrackLoop loop) {
            this.track = track;
            this.loop = loop;
        }

        MediaFrame original() {
            return loop.frames().get((int) (played % loop.frames().size()));
        }

        /** What is added to the next frame's times. */
        long shift() {
            return FIRST_PTS
                    - loop.frames().get(0).pts()
                    + played / loop.frames().size() * loop.periodTicks();
        }

        long dueMs() {
            return startMs + since(startTicks, original().sentTicks() + shift()) / TICKS_PER_MS;
        }

        MediaFrame next() {
            return original().movedTo(program, track, shift(), dueMs());
        }
    }

    private final TsProgram program;
    private final TrackRun lead;
    private final List<TrackRun> tracks = new ArrayList<>();
    private final long startTicks;
    private long startMs;
    private boolean entered;

    /** @param replaced null if no program is known */
    SlateRun(Slate slate, @Nullable TsProgram replaced, long startMs) {
        this.program = replaced != null && slate.loopFor(replaced.lead()) != null ? replaced : slate.ownProgram;
        this.startMs = startMs;
        lead = new TrackRun(program.lead(), requireNonNull(slate.loopFor(program.lead())));
        startTicks = wrapped(lead.original().beganTicks() + lead.shift());
        for (ProgramTrack track : program.tracks()) {
            Slate.TrackLoop loop = slate.loopFor(track);
            if (loop != null) {
                tracks.add(track.equals(lead.track) ? lead : new TrackRun(track, loop));
            }
        }
    }

    void playUntil(long nowMs, Playout playout) {
        if (nowMs - lead.dueMs() > MOST_BEHIND_MS) {
            tracks.forEach(each -> each.played = 0);
            startMs = nowMs;
            entered = false;
        }
        if (!entered && lead.dueMs() <= nowMs) {
            entered = true;
            playout.enterSlateAt(lead.next());
        }
        for (TrackRun first = soonest(); entered && first.dueMs() <= nowMs; first = soonest()) {
            playout.play(first.next());
            first.played++;
        }
    }

    private TrackRun soonest() {
        return Collections.min(tracks, Comparator.comparingLong(TrackRun::dueMs));
    }
}
