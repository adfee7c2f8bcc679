package tv.tiercast.checker.rules;

import static tv.tiercast.checker.replay.Promise.FRESH;
import static tv.tiercast.checker.replay.ReplayedSite.SLACK_US;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tv.tiercast.checker.history.Fault;
import tv.tiercast.checker.replay.Check;
import tv.tiercast.checker.replay.Commit;
import tv.tiercast.checker.replay.Commit.Placement;
import tv.tiercast.checker.replay.DeliveryStep;
import tv.tiercast.checker.replay.LinkBounds;
import tv.tiercast.checker.replay.Openings;
import tv.tiercast.checker.replay.Place;
import tv.tiercast.checker.replay.PromiseRule;
import tv.tiercast.checker.replay.ReplayedSite;
import tv.tiercast.checker.replay.ReplayedViewer;
import tv.tiercast.checker.replay.Reports;
import tv.tiercast.checker.replay.Reports.Report;
import tv.tiercast.protocol.ledger.Reason;

/**
 * Decisions never use measurements older than 5 s. So each move that needs a measurement must find
 * its grounds in a report that had been sent, and was no older, when the forwarder took the move.
 */
final class FreshRule implements PromiseRule {
    private static final long OLDEST_US = 5_000_000;

    /** No filter moves a viewer off a tier that its link could carry this many times over. */
    private static final int AMPLE_HEADROOM = 2;

    private static final long UNSURE_US = 60_000_000;

    private final ReplayedSite site;

    FreshRule(ReplayedSite site) {
        this.site = site;
    }

    /** Judges each record against the last committed assignment, however it reached the forwarder. */
    @Override
    public void onCommit(Commit commit) {

        for (Placement move : commit.placements()) {
            String flaw = move.isMove() ? flaw(commit, move) : null;
            if (flaw != null) {
                site.report(
                        FRESH,
                        move.viewer(),
                        commit.acceptedUs(),
                        "it was committed to " + move.to() + " after " + move.from() + ", but " + flaw);
            }
        }
    }

    private @Nullable String flaw(Commit commit, Placement move) {
        Place to = move.to();
        // An opening may leave out a cut that was never delivered. If one was lost with every copy, it shows as a jump.
        boolean takenBack = (commit.kind() == Commit.Kind.OPENING || mayHaveLostCut(commit))
                && !move.from().isForLink()
                && to.kbps() <= move.settledKbps();
        boolean up = to.kbps() > move.from().kbps()
                && !takenBack
                && !site.mayBeLowestTier(to, move.viewer().device());
        if (!up
                && !(to.kbps() < commit.presentKbps(move)
                        && to.isForLink()
                        && commit.kind().isOneRecord())) {
            return null;
        }
        site.judge(Check.PLANNED_MOVE);
        boolean inEffect = commit.kind().isOneRecord() && !commit.carried();
        long fromUs = (inEffect ? commit.acceptedUs() : commit.decidedAfterUs()) - SLACK_US;
        LinkBounds link = move.viewer().link().between(fromUs, commit.acceptedUs());
        if (!link.mayBeMeasured() && (up || !move.viewer().givesWayUnmeasured(to, fromUs, commit.acceptedUs()))) {
            return "no report of the last 5 s had been sent";
        }
        // A filter sits out some dips, so it may leave a viewer on a tier that it has never stopped receiving.
        boolean carried = to.kbps()
                <= Math.max(
                        link.mostKbps(),
                        Math.min(move.heldKbps(), move.viewer().place().kbps()));
        return up && !carried ? "no report of the last 5 s shows more than " + link.mostKbps() + " kbit/s" : null;
    }

    private boolean mayHaveLostCut(Commit commit) {
        return commit.kind() == Commit.Kind.JUMP
                && site.outages()
                        .any(
                                commit.decidedAfterUs() - UNSURE_US,
                                commit.acceptedUs(),
                                span -> span.hits(Fault.Target.FORWARDER) && span.spoiledDisk());
    }

    /** Judges what viewers are really given. */
    @Override
    public void onStep(DeliveryStep step) {
        if (step.afterGap()) {
            if (step.installed()) {
                step.moves().forEach(move -> checkRefill(move, step));
            }
            return;
        }
        long fromUs = step.acceptedUs() - OLDEST_US - SLACK_US;
        for (DeliveryStep.Move move : step.moves()) {
            Reports reports = move.reports();
            if (reports == null || !reports.coverFrom(fromUs) || !needsMeasurement(move, step)) {
                continue;
            }
            site.judge(Check.DELIVERED_MOVE);
            List<Report> usable = reports.measuredBetween(fromUs, step.acceptedUs() + SLACK_US).stream()
                    .filter(report -> report.sentUs() <= step.acceptedUs() + SLACK_US)
                    .toList();
            boolean crowded = move.viewer().lineSpareKbps(fromUs, step.acceptedUs()) < move.settledKbps();
            boolean givesWay =
                    crowded && move.isDown() && move.viewer().givesWayUnmeasured(move.to(), fromUs, step.acceptedUs());
            String flaw = givesWay ? null : flaw(move, usable, reports.givesBandwidth(), crowded);
            if (flaw != null) {
                site.report(
                        FRESH,
                        move.viewer(),
                        step.atUs(),
                        "it went from " + move.from() + " to " + move.to() + ", but " + flaw);
            }
        }
    }

    /** A lost table is refilled no higher than what was installed. A viewer is told only of what was. */
    private void checkRefill(DeliveryStep.Move move, DeliveryStep step) {
        site.judge(Check.REFILL);
        ReplayedViewer viewer = move.viewer();
        Place to = move.to();
        if (!move.isUp()
                || !needsMeasurement(move, step)
                || viewer.heard().stream()
                        .anyMatch(heard -> heard.number() > move.from().number()
                                && heard.sinceUs() < step.acceptedUs()
                                && heard.kbps() >= to.kbps())) {
            return;
        }

        if (viewer.link()
                        .between(step.acceptedUs() - SLACK_US, step.acceptedUs())
                        .mostKbps()
                < to.kbps()) {
            site.report(
                    FRESH,
                    viewer,
                    step.atUs(),
                    "a lost table was refilled with " + to + ", above " + move.from()
                            + " as last installed, but no report of the last 5 s shows room for that");
        }
    }

    private boolean needsMeasurement(DeliveryStep.Move move, DeliveryStep step) {
        Place to = move.to();
        // An opening after a forwarder's restart delivers stored moves late. Its commits date them by their decisions.
        boolean late = step.bringsSnapshot()
                && site.isDoubted()
                && !site.outages().locallyCalm(step.acceptedUs() - UNSURE_US, step.acceptedUs());
        if (move.isDown()) {
            return to.isForLink() && !late;
        }
        if (late && Openings.lieBetween(step.versionBefore(), site.table().version())) {
            return false;
        }
        return move.isUp()
                && to.reason() != Reason.REQUESTED
                && !site.mayBeLowestTier(to, move.viewer().device());
    }

    private static @Nullable String flaw(
            DeliveryStep.Move move, List<Report> usable, boolean givesBandwidth, boolean crowded) {
        if (usable.isEmpty()) {
            return "no report of the last 5 s had been sent";
        }
        if (move.isUp()) {
            boolean carried = !givesBandwidth
                    || usable.stream()
                            .anyMatch(report ->
                                    report.bandwidthKbps() >= move.to().kbps());
            return carried ? null : "no report of the last 5 s shows room for that: " + describe(usable);
        }
        boolean troubled = usable.stream()
                .anyMatch(report ->
                        report.lossPpm() > 0 || report.bandwidthKbps() < (long) AMPLE_HEADROOM * move.settledKbps());
        return troubled || crowded
                ? null
                : "every report of the last 5 s shows an ample, clean link: " + describe(usable);
    }

    private static String describe(List<Report> reports) {
        return reports.stream().map(Report::bandwidthKbps).toList() + " kbit/s";
    }
}
