package tv.tiercast.checker.priority;

import java.util.Optional;
import java.util.function.Predicate;
import tv.tiercast.checker.history.Fault;
import tv.tiercast.checker.history.FaultSpan;
import tv.tiercast.checker.replay.ByLink;
import tv.tiercast.checker.replay.Cap;
import tv.tiercast.checker.replay.ReplayedSite;

/** Finds the cuts that began and ended while a site was cut off. They move nobody and start no hold. */
final class EndedCuts {
    private EndedCuts() {}

    /** If the site has just come back from such a cut: the least that its budgets can be, leaving that cut out. */
    static Optional<ByLink> leastBudgets(ReplayedSite site, long atUs) {
        for (FaultSpan outage : site.outages().during(atUs - ReplayedSite.SETTLE_US, atUs)) {
            if (outage.fault().getKind() != Fault.Kind.CUT_OFF || outage.untilUs() > atUs + ReplayedSite.SLACK_US) {
                continue;
            }
            // A cut that the site fell back for was heard of.

            if (site.fellBack(outage.fromUs(), atUs)) {
                return Optional.empty();
            }
            long sinceUs = site.outages().decidedAfterUs(outage.fromUs(), outage.fromUs());
            Predicate<Cap> counts = cap -> cap.fromUs() <= atUs + ReplayedSite.SLACK_US && cap.untilUs() >= sinceUs;
            ByLink least = least(site, counts.and(cap -> !isInside(cap, outage)));
            if (least(site, counts).isAnywhereBelow(least)) {
                return Optional.of(least);
            }
        }
        return Optional.empty();
    }

    private static ByLink least(ReplayedSite site, Predicate<Cap> counts) {
        return site.byLink(link ->
                link.caps().stream().filter(counts).mapToLong(Cap::kbps).min().orElseThrow());
    }

    private static boolean isInside(Cap cap, FaultSpan outage) {
        return cap.fromUs() > outage.fromUs() + ReplayedSite.SLACK_US
                && cap.untilUs() < outage.untilUs() - ReplayedSite.SLACK_US;
    }
}
