package tv.tiercast.checker.rules;

import static tv.tiercast.checker.replay.ReplayedSite.SETTLE_US;
import static tv.tiercast.checker.replay.ReplayedSite.SLACK_US;

import tv.tiercast.checker.history.FaultSpan;
import tv.tiercast.checker.replay.Check;
import tv.tiercast.checker.replay.Commit;
import tv.tiercast.checker.replay.DeliveryStep;
import tv.tiercast.checker.replay.Promise;
import tv.tiercast.checker.replay.PromiseRule;
import tv.tiercast.checker.replay.ReplayedLink;
import tv.tiercast.checker.replay.ReplayedSite;
import tv.tiercast.checker.replay.ReplayedTable;
import tv.tiercast.protocol.forwarder.Counters;

/**
 * A site that plans works out its own budget. A declaration binds all that it plans after the commit, even while the answer
 * is {@code pending}, and a cut that has ended does not bind for long. {@link BudgetRule} judges the rest.
 */
final class DeclaredRule implements PromiseRule {
    /** Ample time for a reading to reach the owner. */
    private static final long READING_US = 1_000_000;

    private final ReplayedSite site;
    private final ReplayedLink link;
    private long decidedAfterUs = Long.MIN_VALUE / 2;
    private long reportedKbps = -1;
    private long assignedKbps;

    DeclaredRule(ReplayedSite site, ReplayedLink link) {
        this.site = site;
        this.link = link;
        this.assignedKbps = link.assignedKbps();
    }

    @Override
    public void onCommit(Commit commit) {
        decidedAfterUs = commit.decidedAfterUs();
    }

    @Override
    public void onStep(DeliveryStep step) {
        ReplayedTable table = site.table();
        boolean rose = link.assignedKbps() > assignedKbps;
        if (!step.afterGap() && rose) {
            checkReading(step);
        }
        boolean cuts = link.budgetKbps() < assignedKbps
                && (step.cutEarly() || step.moves().stream().allMatch(move -> move.staysOnChannel() && !move.isUp()));
        assignedKbps = link.assignedKbps();
        if (step.afterGap() || cuts || table.version() == step.versionBefore()) {
            return;
        }
        long answeredByUs = decidedAfterUs - SLACK_US;
        long sentByUs = step.acceptedUs() + SLACK_US;
        long declaredKbps = link.declarations().mostCommittedKbps(answeredByUs, sentByUs);
        if (declaredKbps >= link.declarations().mostInForceKbps(answeredByUs, sentByUs)
                || site.outages().any(decidedAfterUs - SETTLE_US, step.acceptedUs(), FaultSpan::losesHistory)) {
            return;
        }
        site.judge(Check.PENDING_DECLARATION);
        if (link.assignedKbps() > declaredKbps) {
            site.report(
                    Promise.BUDGET,
                    null,
                    step.atUs(),
                    link.heading() + "version " + table.version() + " costs " + link.assignedKbps()
                            + " kbit/s, though it was planned after the controllers had committed " + declaredKbps);
        }
    }

    /** The controllers' faults do not keep a reading from the owner, which voids what no longer fits. */
    private void checkReading(DeliveryStep step) {
        if (link.readingKbps() == Long.MAX_VALUE
                || link.readingSinceUs() > step.acceptedUs() - READING_US
                || !site.outages().locallyCalm(step.acceptedUs() - SETTLE_US, step.acceptedUs())) {
            return;
        }
        site.judge(Check.RISE_UNDER_A_READING);
        if (link.assignedKbps() > link.readingKbps()) {
            site.report(
                    Promise.BUDGET,
                    null,
                    step.atUs(),
                    link.heading() + "its load rose to " + link.assignedKbps() + " kbit/s, on a link that had read "
                            + link.readingKbps() + " for a second");
        }
    }

    @Override
    public void onCounters(Counters counters, long atUs) {
        long fromUs = atUs - SETTLE_US;
        long budgetKbps = link.budgetKbps();
        if (site.table().version() == 0
                || budgetKbps == reportedKbps
                || !site.outages().calm(fromUs, atUs)
                || !site.watched(fromUs, atUs)) {
            return;
        }
        site.judge(Check.RETURNED_BUDGET);
        if (!link.wasCappedAt(budgetKbps, fromUs, atUs + SLACK_US)) {
            reportedKbps = budgetKbps;
            site.report(
                    Promise.BUDGET,
                    null,
                    atUs,
                    link.heading() + "it still keeps to " + budgetKbps
                            + " kbit/s, which no link reading or declaration has called for in 5 s");
        }
    }
}
