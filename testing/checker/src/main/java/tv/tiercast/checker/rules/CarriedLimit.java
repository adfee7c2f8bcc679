package tv.tiercast.checker.rules;

import static tv.tiercast.checker.replay.ReplayedSite.SETTLE_US;
import static tv.tiercast.checker.replay.ReplayedSite.SLACK_US;

import tv.tiercast.checker.replay.PlannedCut;
import tv.tiercast.checker.replay.ReplayedLink;
import tv.tiercast.checker.replay.ReplayedSite;

/**
 * The budget that a site's traffic and handoffs are held to. That is the table's, except while the viewers of a planned cut that
 * has yet to start wait for their key frames. The budget that still stands counts for those.
 */
final class CarriedLimit {
    /** The manual's longest wait for a key frame. */
    private static final long WAIT_US = 4_400_000;

    /** For a start to reach a site when nothing is failing. */
    private static final long NEWS_US = 500_000;

    private final ReplayedSite site;
    private final ReplayedLink link;
    private long budgetKbps;
    private long standingKbps;
    private long standsUntilUs = Long.MIN_VALUE;

    CarriedLimit(ReplayedSite site, ReplayedLink link) {
        this.site = site;
        this.link = link;
    }

    /** Ask at every step. */
    long kbpsAt(long atUs) {
        long nextKbps = link.budgetKbps();
        if (nextKbps < budgetKbps) {
            standingKbps = Math.max(budgetKbps, atUs <= standsUntilUs ? standingKbps : 0);
            standsUntilUs = isAhead(nextKbps, atUs) ? atUs + WAIT_US : Long.MIN_VALUE;
        }
        budgetKbps = nextKbps;
        return Math.max(budgetKbps, atUs <= standsUntilUs ? Math.min(standingKbps, bindingKbps(atUs)) : 0);
    }

    private boolean isAhead(long kbps, long atUs) {
        return link.declarations().planned().anyMatch(cut -> cut.kbps() == kbps && !hasStarted(cut, atUs));
    }

    /** A start that a fault keeps from the site is pending, as any budget would be. */
    private boolean hasStarted(PlannedCut cut, long atUs) {
        return atUs - NEWS_US >= Math.max(cut.startUs(), cut.committedUs())
                && site.outages().calm(atUs - SETTLE_US, atUs);
    }

    /** The wait excuses nothing that binds meanwhile, though the table's budget may not show it. */
    private long bindingKbps(long atUs) {
        boolean read = link.readingSinceUs() <= atUs - NEWS_US && site.outages().calm(atUs - SETTLE_US, atUs);
        long declaredKbps = link.declarations().mostInForceKbps(atUs - SLACK_US, atUs + SLACK_US);
        return link.declarations()
                .planned()
                .filter(cut -> hasStarted(cut, atUs) && atUs + SLACK_US < cut.endUs())
                .mapToLong(PlannedCut::kbps)
                .reduce(read ? Math.min(declaredKbps, link.readingKbps()) : declaredKbps, Math::min);
    }
}
