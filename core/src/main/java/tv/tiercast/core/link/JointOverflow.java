package tv.tiercast.core.link;

import java.util.DoubleSummaryStatistics;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Screens that name a port with a rate may be in different homes, or on one line that is narrower than the port. Only an overflow
 * tells which: all then lose the same share, and what arrives of their load is what they report as their capacity. No verdict
 * outlasts its survey, since nothing would ever disprove a wrong one. See journal/bugs/rate-switches-off-the-reports.md.
 */
final class JointOverflow {
    /** Each report's figure for the line may be off by this share of what arrives, or of what is lost if that is less. */
    private static final double TOLERANCE = 0.25;

    private JointOverflow() {}

    /** Those of a port's screens that can show it. A silent one may be in any home, and could never be raised again. */
    static List<LineScreen> witnessesAmong(List<LineScreen> screens) {
        return screens.stream()
                .filter(screen -> !screen.onInnerLine && screen.isMeasured() && screen.heldKbps > 0)
                .toList();
    }

    /** The rate of the line that they overflow together, or null. With a rate, it takes their loss off their own links. */
    static @Nullable LineRate read(List<LineScreen> witnesses, long nowMs) {
        // As for one viewer, a lone second of loss counts only against a tier that is not yet known to fit.
        int reports = witnesses.stream().anyMatch(screen -> screen.filter.isOnUntriedTier(nowMs)) ? 1 : 2;
        long movedMs = witnesses.stream()
                .mapToLong(screen -> screen.filter.movedMs())
                .max()
                .orElse(0);
        if (witnesses.size() < 2
                || !witnesses.stream().allMatch(screen -> losesSince(movedMs, screen.filter, reports, nowMs))) {
            return null;
        }
        long kbps = agreedKbps(witnesses, reports, LineDivision.loadKbps(witnesses, screen -> screen.heldKbps));
        if (kbps < LineDivision.loadKbps(witnesses, screen -> screen.kbpsUpTo(0))) {
            return null; // they disagree, or it is an outage, in which no tiers would help
        }
        for (LineScreen screen : witnesses) {
            screen.filter.blameLine(nowMs);
            screen.state = LinkState.of(screen.heldKbps, 0);
        }
        return new LineRate(new LineDivision.Room(kbps, 0, 0), true, true);
    }

    private static boolean losesSince(long sinceMs, LinkFilter filter, int reports, long nowMs) {
        boolean loses = filter.count(nowMs) >= reports;
        for (int i = 0; i < reports && loses; i++) {
            loses = filter.measuredMs(i) > sinceMs && filter.ownPpm(i) >= LossWindow.OVERFLOW_LOSS_PPM;
        }
        return loses;
    }

    /** 0 unless all the newest reports show the same rate. */
    private static long agreedKbps(List<LineScreen> witnesses, int reports, long loadKbps) {
        DoubleSummaryStatistics arrivedKbps = new DoubleSummaryStatistics();
        long capacityKbps = 0;
        for (LineScreen screen : witnesses) {
            for (int i = 0; i < reports; i++) {
                arrivedKbps.accept(loadKbps * (1 - screen.filter.ownPpm(i) / 1e6));
            }
            capacityKbps =
                    Math.max(capacityKbps, screen.filter.reportsCapacity() ? screen.filter.mostKbps(reports) : 0);
        }
        long kbps = capacityKbps > 0 ? capacityKbps : Math.round(arrivedKbps.getAverage());
        double offKbps = Math.max(arrivedKbps.getMax() - kbps, kbps - arrivedKbps.getMin());
        return offKbps <= TOLERANCE * Math.min(kbps, loadKbps - kbps) ? kbps : 0;
    }
}
