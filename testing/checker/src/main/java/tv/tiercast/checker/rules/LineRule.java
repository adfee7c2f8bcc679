package tv.tiercast.checker.rules;

import static tv.tiercast.checker.replay.Promise.FRESH;
import static tv.tiercast.checker.replay.ReplayedSite.SLACK_US;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import tv.tiercast.checker.replay.Check;
import tv.tiercast.checker.replay.Commit;
import tv.tiercast.checker.replay.Commit.Placement;
import tv.tiercast.checker.replay.LineMates;
import tv.tiercast.checker.replay.PromiseRule;
import tv.tiercast.checker.replay.ReplayedSite;
import tv.tiercast.checker.replay.ReplayedViewer;
import tv.tiercast.protocol.ledger.Reason;

/** No record's raises take a shared line past its rate, or past all that its screens have freshly reported. Nobody is moved for a line that it does not have. */
final class LineRule implements PromiseRule {

    private final ReplayedSite site;

    LineRule(ReplayedSite site) {
        this.site = site;
    }

    @Override
    public void onCommit(Commit commit) {
        if (!commit.kind().isOneRecord()) {
            return;
        }
        Map<LineMates, ReplayedViewer> raisedByLine = new LinkedHashMap<>();
        Map<ReplayedViewer, Placement> moves = new HashMap<>();
        for (Placement move : commit.placements()) {
            checkReason(commit, move);
            for (LineMates line : move.viewer().lines()) {
                moves.put(move.viewer(), move);
                if (isRaise(move)) {
                    raisedByLine.putIfAbsent(line, move.viewer());
                }
            }
        }
        raisedByLine.forEach((line, raised) -> judge(commit, line, raised, moves));
    }

    private void checkReason(Commit commit, Placement move) {
        if (move.to().reason() == Reason.SHARED_PORT
                && move.viewer().lines().stream().noneMatch(line -> line.isLimited(commit.acceptedUs()))) {
            site.report(
                    FRESH,
                    move.viewer(),
                    commit.acceptedUs(),
                    "it was committed to " + move.to() + ", but it shares no line, and has no port with a rate");
        }
    }

    private boolean isRaise(Placement move) {
        return move.isMove()
                && move.to().kbps() > move.from().kbps()
                && !site.mayBeLowestTier(move.to(), move.viewer().device());
    }

    private void judge(Commit commit, LineMates line, ReplayedViewer raised, Map<ReplayedViewer, Placement> moves) {
        long fromUs = commit.decidedAfterUs() - SLACK_US;
        long untilUs = commit.acceptedUs();
        long beforeKbps =
                line.loadKbps(mate -> moves.containsKey(mate) ? moves.get(mate).from() : mate.committed());
        long afterKbps =
                line.loadKbps(mate -> moves.containsKey(mate) ? moves.get(mate).to() : mate.committed());
        int mostKbps = line.mostKbps(fromUs, untilUs);
        site.judge(Check.RAISE_ON_A_LINE);
        if (afterKbps > Math.max(beforeKbps, mostKbps)) {
            site.report(
                    FRESH,
                    raised,
                    untilUs,
                    "its raise took the groups on " + line.port() + " from " + beforeKbps + " to " + afterKbps
                            + " kbit/s, but nothing shows that it carries more than " + mostKbps);
        }
    }
}
