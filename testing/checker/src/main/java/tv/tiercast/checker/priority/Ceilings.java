package tv.tiercast.checker.priority;

import java.util.HashMap;
import java.util.Map;
import tv.tiercast.checker.replay.Commit;
import tv.tiercast.checker.replay.Commit.Placement;
import tv.tiercast.checker.replay.LineMates.Purpose;
import tv.tiercast.checker.replay.LinkBounds;
import tv.tiercast.checker.replay.ReplayedViewer;

/**
 * Works out what viewers' ceilings must have been from what they reported and how they were moved, by the rules of
 * docs/internals/link-filter.md. Wherever those leave the filter a choice, it assumes the lower ceiling.
 */
final class Ceilings {

    /** With no more missing of any three, a filter always has the two reports that a rise needs. */
    private static final int MOST_MISSED = 1;

    /** Loss of this much can take a tier away whatever the scores. */
    private static final int HEAVY_LOSS_PPM = 4_000;

    private static final long HOLD_DOWN_US = 12_000_000;
    private static final int MOST_STRIKES = 6;
    private static final long TRY_US = 16_000_000;
    private static final long LOSSY_HOLD_DOWN_US = 1_600_000_000;
    private static final long PACED_CAUTION_US = 300_000_000;

    /** From a change of place or a hold-down's end until the next survey has reached the planner. */
    static final long SURVEY_US = 1_000_000;

    /** From a join until a window of reports has been taken. */
    private static final long WINDOW_US = 5_000_000;

    private static final long LONG_AGO = Long.MIN_VALUE / 2;

    private static final class Moves {
        long raisedUs = LONG_AGO;
        long droppedUs = LONG_AGO;
        int strikes;
    }

    private static final Moves NEVER_MOVED = new Moves();

    private final Map<ReplayedViewer, Moves> moves = new HashMap<>();

    /** A move down earns a hold-down only if a report gave grounds for it, whatever reason the record states. */
    void onMove(Commit commit, Placement move) {
        Moves past = moves.computeIfAbsent(move.viewer(), viewer -> new Moves());
        boolean unseen = commit.kind() == Commit.Kind.JUMP;
        int toKbps = move.to().kbps();
        int fromKbps = Math.max(move.from().kbps(), move.heldKbps());
        if (unseen || toKbps > move.leastKbps()) {
            past.raisedUs = move.to().sinceUs();
        }
        if ((unseen || toKbps < fromKbps)
                && (reported(move.viewer(), commit).showTroubleAt(unseen ? Integer.MAX_VALUE : fromKbps)
                        || move.viewer().lineSpareKbps(commit.decidedAfterUs(), commit.acceptedUs()) < fromKbps)) {
            boolean failedTry = past.raisedUs > past.droppedUs && commit.decidedAfterUs() - past.raisedUs < TRY_US;
            past.strikes = Math.min(MOST_STRIKES, past.strikes + (failedTry ? 1 : 0));
            past.droppedUs = move.to().sinceUs();
        }
    }

    /** Measured or not, a viewer may keep its present tier unless a report speaks against it. */
    Ceiling toKeep(Placement move, Commit commit) {
        return toKeepAlone(move, commit)
                .atMost(move.viewer().lineShareKbps(Purpose.KEEP, commit.decidedAfterUs(), commit.acceptedUs()));
    }

    private Ceiling toKeepAlone(Placement move, Commit commit) {
        LinkBounds link = reported(move.viewer(), commit);
        int presentKbps = commit.presentKbps(move);

        return toKeep(presentKbps, link);
    }

    static Ceiling toKeep(int presentKbps, LinkBounds link) {
        return link.lossPpm() >= HEAVY_LOSS_PPM || (link.paced() && link.leastKbps() < presentKbps)
                ? Ceiling.LOWEST
                : new Ceiling(Math.min(presentKbps, link.leastKbps()), link.lossPpm());
    }

    /** How far a viewer could be raised at any moment between these times, if its reports reached the planner. */
    Ceiling toRise(ReplayedViewer viewer, long fromUs, long untilUs) {
        return toRiseAlone(viewer, fromUs, untilUs).atMost(viewer.lineShareKbps(Purpose.RISE, fromUs, untilUs));
    }

    private Ceiling toRiseAlone(ReplayedViewer viewer, long fromUs, long untilUs) {
        LinkBounds link = viewer.link().between(fromUs - SURVEY_US, untilUs);
        if (link.lossPpm() >= HEAVY_LOSS_PPM || !isMeasured(viewer, fromUs, untilUs)) {
            return Ceiling.LOWEST;
        }
        Moves past = moves.getOrDefault(viewer, NEVER_MOVED);
        long heldDownUntilUs = heldDownUntilUs(viewer);
        boolean stillLossy = link.lossPpm() > 0
                && past.droppedUs != LONG_AGO
                && fromUs < Math.max(past.droppedUs, past.raisedUs) + LOSSY_HOLD_DOWN_US;
        if (fromUs < heldDownUntilUs || stillLossy) {
            return Ceiling.LOWEST;
        }
        if (link.paced()) {
            boolean dueATrial = link.missed() == 0
                    && !link.showTroubleAt(Math.max(1, viewer.committed().kbps()))
                    && fromUs >= heldDownUntilUs + PACED_CAUTION_US;
            return dueATrial ? new Ceiling(Integer.MAX_VALUE, 0) : Ceiling.LOWEST;
        }
        return new Ceiling(link.sureKbps(), link.lossPpm());
    }

    /** Whether its filter had a state for it throughout, if its reports reached the agent. */
    static boolean isMeasured(ReplayedViewer viewer, long fromUs, long untilUs) {
        return viewer.link().between(fromUs - SURVEY_US, untilUs).missed() <= MOST_MISSED
                && viewer.memberSinceUs() <= fromUs - WINDOW_US
                && !viewer.hasAskedToLeave()
                && !viewer.hadRequestOpen(fromUs - SURVEY_US, untilUs);
    }

    private long heldDownUntilUs(ReplayedViewer viewer) {
        Moves past = moves.getOrDefault(viewer, NEVER_MOVED);
        return past.droppedUs + (HOLD_DOWN_US << past.strikes) + SURVEY_US;
    }

    private static LinkBounds reported(ReplayedViewer viewer, Commit commit) {
        return viewer.link().between(commit.decidedAfterUs(), commit.acceptedUs());
    }
}
