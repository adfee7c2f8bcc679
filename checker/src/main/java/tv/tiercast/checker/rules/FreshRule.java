package tv.tiercast.checker.rules;

import static tv.tiercast.checker.replay.Promise.FRESH;
import static tv.tiercast.checker.replay.Site.SLACK_US;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tv.tiercast.checker.replay.Place;
import tv.tiercast.checker.replay.Reports;
import tv.tiercast.checker.replay.Reports.Report;
import tv.tiercast.checker.replay.Rule;
import tv.tiercast.checker.replay.Site;
import tv.tiercast.checker.replay.Step;
import tv.tiercast.protocol.ledger.Reason;

/**
 * Decisions never use measurements older than 5 s. So each move that needs a measurement must find
 * its grounds in a report that had been sent, and was no older, when the forwarder took the move.
 */
final class FreshRule implements Rule {
    static final long OLDEST_US = 5_000_000;

    /** No filter moves a viewer off a tier that its link could carry this many times over. */
    static final int AMPLE_HEADROOM = 2;

    private final Site site;

    FreshRule(Site site) {
        this.site = site;
    }

    @Override
    public void onStep(Step step) {
        long fromUs = step.acceptedUs() - OLDEST_US - SLACK_US;
        for (Step.Move move : step.moves()) {
            Reports reports = move.reports();
            if (reports == null || step.afterGap() || !reports.coverFrom(fromUs) || !needsMeasurement(move)) {
                continue;
            }
            site.judge(FRESH);
            List<Report> usable = reports.measuredBetween(fromUs, step.acceptedUs() + SLACK_US).stream()
                    .filter(report -> report.sentUs() <= step.acceptedUs() + SLACK_US)
                    .toList();
            String flaw = flaw(move, usable, reports.givesBandwidth());
            if (flaw != null) {
                site.report(
                        FRESH,
                        move.viewer(),
                        step.atUs(),
                        "it went from " + move.from() + " to " + move.to() + ", but " + flaw);
            }
        }
    }

    private boolean needsMeasurement(Step.Move move) {
        Place to = move.to();
        if (move.isDown()) {
            return to.isForLink();
        }
        return move.isUp()
                && to.reason() != Reason.REQUESTED
                && !site.mayBeLowestTier(to, move.viewer().device());
    }

    private static @Nullable String flaw(Step.Move move, List<Report> usable, boolean givesBandwidth) {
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
                .anyMatch(report -> report.lossPpm() > 0
                        || report.bandwidthKbps()
                                < (long) AMPLE_HEADROOM * move.from().kbps());
        return troubled ? null : "every report of the last 5 s shows an ample, clean link: " + describe(usable);
    }

    private static String describe(List<Report> reports) {
        return reports.stream().map(Report::bandwidthKbps).toList() + " kbit/s";
    }
}
