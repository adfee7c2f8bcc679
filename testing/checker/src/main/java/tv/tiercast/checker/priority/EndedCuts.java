package tv.tiercast.checker.priority;

import java.util.List;
import java.util.OptionalLong;
import tv.tiercast.checker.history.Fault;
import tv.tiercast.checker.history.FaultSpan;
import tv.tiercast.checker.replay.Cap;
import tv.tiercast.checker.replay.ReplayedSite;

/** Finds the cuts that began and ended while a site was cut off. They move nobody and start no hold. */
final class EndedCuts {
    private EndedCuts() {}

    /** If the site has just come back from such a cut: the least that its budget can be, leaving that cut out. */
    static OptionalLong leastBudgetKbps(ReplayedSite site, long atUs) {
        for (FaultSpan outage : site.outages().during(atUs - ReplayedSite.SETTLE_US, atUs)) {
            if (outage.fault().getKind() != Fault.Kind.CUT_OFF || outage.untilUs() > atUs + ReplayedSite.SLACK_US) {
                continue;
            }
            // A cut that the site fell back for was heard of.

            if (site.fellBack(outage.fromUs(), atUs)) {
                return OptionalLong.empty();
            }
            long sinceUs = site.outages().decidedAfterUs(outage.fromUs(), outage.fromUs());
            List<Cap> caps = site.caps().stream()
                    .filter(cap -> cap.fromUs() <= atUs + ReplayedSite.SLACK_US && cap.untilUs() >= sinceUs)
                    .toList();
            long leastKbps = caps.stream()
                    .filter(cap -> !isInside(cap, outage))
                    .mapToLong(Cap::kbps)
                    .min()
                    .orElseThrow();
            if (caps.stream().anyMatch(cap -> cap.kbps() < leastKbps)) {
                return OptionalLong.of(leastKbps);
            }
        }
        return OptionalLong.empty();
    }

    private static boolean isInside(Cap cap, FaultSpan outage) {
        return cap.fromUs() > outage.fromUs() + ReplayedSite.SLACK_US
                && cap.untilUs() < outage.untilUs() - ReplayedSite.SLACK_US;
    }
}
