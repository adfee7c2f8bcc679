package tv.tiercast.checker.rules;

import static tv.tiercast.checker.replay.Promise.BUDGET;
import static tv.tiercast.checker.replay.ReplayedSite.SETTLE_US;
import static tv.tiercast.checker.replay.ReplayedSite.SLACK_US;

import org.jspecify.annotations.Nullable;
import tv.tiercast.checker.history.Fault;
import tv.tiercast.checker.replay.Branches;
import tv.tiercast.checker.replay.Check;
import tv.tiercast.checker.replay.DeliveryStep;
import tv.tiercast.checker.replay.PromiseRule;
import tv.tiercast.checker.replay.ReplayedLink;
import tv.tiercast.checker.replay.ReplayedSite;
import tv.tiercast.checker.replay.ReplayedTable;
import tv.tiercast.protocol.forwarder.Counters;
import tv.tiercast.protocol.forwarder.Delivery;

/** The tier rates that are committed on a link never exceed its current declared budget. */
final class BudgetRule implements PromiseRule {
    private static final long KBPS_MICROS_PER_BYTE = 8_000;

    private record Count(long bytes, long atUs) {}

    private final ReplayedSite site;
    private final ReplayedLink link;
    private final CarriedLimit carried;
    private final ReplayedTable table;
    private @Nullable Count lastCount;
    private long reckonedKbpsUs;
    private long reckonedUs;
    private long loadKbps;
    private long mostSinceCountersKbps;
    private long reportedVersion = -1;

    BudgetRule(ReplayedSite site, ReplayedLink link) {
        this.site = site;
        this.link = link;
        this.carried = new CarriedLimit(site, link);
        this.table = site.table();
    }

    @Override
    public void onTime(long atUs) {
        checkDeclarations(atUs);
        long calmFromUs = atUs - SETTLE_US;
        if (site.outages().calm(calmFromUs, atUs) && site.watched(calmFromUs, atUs)) {
            site.judge(Check.SETTLED_BUDGET);
            if (link.readingSinceUs() < calmFromUs) {
                requireAtMost(link.readingKbps(), atUs, "its link monitor has long reported");
            }
            requireAtMost(
                    link.declarations().mostCommittedKbps(calmFromUs, atUs + SLACK_US),
                    atUs,
                    "it is connected, and the controllers have long since committed");
        }
    }

    @Override
    public void onStep(DeliveryStep step) {
        site.judge(isUplink() ? Check.LOAD : Check.LOAD_OF_A_BRANCH);
        mostSinceCountersKbps = Math.max(mostSinceCountersKbps, carried.kbpsAt(step.atUs()));
        reckonUntil(step.atUs());
        if (link.assignedKbps() > link.budgetKbps()) {
            report(
                    step.atUs(),
                    "its groups cost " + link.assignedKbps() + " kbit/s, over a budget of " + link.budgetKbps());
        }
        checkDeclarations(step.atUs());
    }

    @Override
    public void onCounters(Counters counters, long atUs) {
        site.judge(Check.COUNTERS);
        reckonUntil(atUs);
        Count count = isUplink()
                ? new Count(counters.getSentBytes(), counters.getAtUs())
                : new Count(reckonedKbpsUs / KBPS_MICROS_PER_BYTE, reckonedUs);
        if (isUplink() && counters.getLoadKbps() != table.loadKbps()) {
            report(
                    atUs,
                    "its counters run at " + counters.getLoadKbps() + " kbit/s, but its groups cost "
                            + table.loadKbps());
        }
        Count last = lastCount;
        if (last != null) {
            long sentBytes = count.bytes - last.bytes;
            double allowedBytes = (double) mostSinceCountersKbps * (count.atUs - last.atUs) / KBPS_MICROS_PER_BYTE;
            if (sentBytes > allowedBytes + 1) {
                report(atUs, "it sent " + sentBytes + " bytes while its budget allowed " + (long) allowedBytes);
            }
        }
        lastCount = count;
        mostSinceCountersKbps = carried.kbpsAt(atUs);
    }

    @Override
    public void onGap(long atUs) {
        lastCount = null;
    }

    /** What was answered in_force is saved, so only a spoiled disk can bring back a higher budget. */
    @Override
    public void onReturn(Delivery found, long atUs) {
        if (site.outages()
                .any(
                        site.seenUntilUs() - SLACK_US,
                        atUs,
                        span -> span.hits(Fault.Target.FORWARDER) && span.spoiledDisk())) {
            return;
        }
        site.judge(Check.SAVED_BUDGET);
        long mostKbps = link.declarations().mostInForceKbps(atUs - SLACK_US, atUs + SLACK_US);
        long foundKbps = link.budgetKbpsIn(found);
        if (foundKbps > mostKbps) {
            report(
                    atUs,
                    "its forwarder came back under a budget of " + foundKbps
                            + " kbit/s, though the declarations answered in_force allow " + mostKbps);
        }
    }

    /** A forwarder counts no bytes below its uplink, so a branch's are reckoned from the groups that its viewers hold. */
    private void reckonUntil(long atUs) {
        reckonedKbpsUs += lastCount == null ? 0 : loadKbps * Math.max(0, atUs - reckonedUs);
        reckonedUs = Math.max(reckonedUs, atUs);
        loadKbps = table.loadKbps(link.number());
    }

    private boolean isUplink() {
        return link.number() == Branches.UPLINK;
    }

    private void checkDeclarations(long atUs) {
        requireAtMost(
                link.declarations().mostInForceKbps(atUs - SLACK_US, atUs + SLACK_US),
                atUs,
                "its base and the declarations answered in_force allow");
    }

    private void requireAtMost(long kbps, long atUs, String because) {
        if (link.budgetKbps() > kbps) {
            report(
                    atUs,
                    "it delivers under a budget of " + link.budgetKbps() + " kbit/s, though " + because + " " + kbps);
        }
    }

    private void report(long atUs, String what) {
        if (reportedVersion != table.version()) {
            reportedVersion = table.version();
            site.report(BUDGET, null, atUs, "at version " + table.version() + " " + link.heading() + what);
        }
    }
}
