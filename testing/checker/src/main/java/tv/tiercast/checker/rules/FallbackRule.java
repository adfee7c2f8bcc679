package tv.tiercast.checker.rules;

import static tv.tiercast.checker.replay.Promise.CUT_OFF;
import static tv.tiercast.checker.replay.Promise.DURABLE;
import static tv.tiercast.checker.replay.ReplayedSite.SETTLE_US;
import static tv.tiercast.checker.replay.ReplayedSite.SLACK_US;

import java.util.List;
import tv.tiercast.checker.history.Fault;
import tv.tiercast.checker.history.FaultSpan;
import tv.tiercast.checker.history.History;
import tv.tiercast.checker.replay.ByLink;
import tv.tiercast.checker.replay.Check;
import tv.tiercast.checker.replay.DeliveryStep;
import tv.tiercast.checker.replay.PromiseRule;
import tv.tiercast.checker.replay.ReplayedLink;
import tv.tiercast.checker.replay.ReplayedSite;
import tv.tiercast.checker.replay.ReplayedTable;

/**
 * A fallback is the one decision that viewers may hear of before it is committed. It only lowers or parks, to fit a cut
 * that really was made. The site heard from a controller in the last 500 ms, and saved it before telling anyone. The
 * controllers then take it into the ledger. An owner's early cut is judged as one, and {@link StorageRule} sees it stored.
 */
final class FallbackRule implements PromiseRule {
    private static final long LEASE_US = 500_000;

    private final ReplayedSite site;
    private final ReplayedTable table;
    private long seenUs = Long.MIN_VALUE / 2;
    private ByLink assigned;
    private long standsSinceUs = History.NEVER_US;

    FallbackRule(ReplayedSite site) {
        this.site = site;
        this.table = site.table();
        this.assigned = site.byLink(ReplayedLink::assignedKbps);
    }

    @Override
    public void onTime(long atUs) {
        seenUs = atUs;
        long fromUs = atUs - SETTLE_US;
        if (standsSinceUs < fromUs && site.outages().served(fromUs, atUs) && site.watched(fromUs, atUs)) {
            standsSinceUs = History.NEVER_US;
            site.report(
                    DURABLE,
                    null,
                    atUs,
                    "fallback " + table.fallbackNumber()
                            + " was not taken into the ledger, though the site has long been served");
        }
    }

    @Override
    public void onStep(DeliveryStep step) {
        boolean early = step.cutEarly();
        if (step.fellBack() || early) {
            // One that was made while nobody watched may date from any time since.
            long madeAfterUs = step.afterGap() ? seenUs : step.acceptedUs();
            site.judge(early ? Check.EARLY_CUT : Check.FALLBACK);
            checkLease(madeAfterUs, step);
            checkCause(madeAfterUs, step);
        }
        if (step.fellBack()) {
            standsSinceUs = Math.min(standsSinceUs, step.atUs());
        } else if (table.fallbackNumber() == 0) {
            standsSinceUs = History.NEVER_US;
        }
        if ((early || table.fallbackNumber() != 0) && (!step.afterGap() || step.versionBefore() == table.version())) {
            step.moves().stream().filter(move -> !move.isOnlyHandoff()).forEach(move -> checkMove(move, step));
        }
        assigned = site.byLink(ReplayedLink::assignedKbps);
        seenUs = step.atUs();
    }

    private void checkLease(long madeAfterUs, DeliveryStep step) {
        if (site.outages().any(Long.MIN_VALUE, madeAfterUs, FaultSpan::changesMembers)
                && !site.outages()
                        .any(
                                madeAfterUs - LEASE_US,
                                madeAfterUs - LEASE_US,
                                span -> span.fault().getKind() == Fault.Kind.CUT_OFF)) {
            return; // the site may have heard the new controller
        }
        site.judge(Check.LEASE);
        long silentUs = madeAfterUs - CutOffRule.cutOffSinceUs(site, madeAfterUs);
        if (silentUs > LEASE_US + site.roundTripUs() / 2 + SLACK_US
                && CutOffRule.cutOffSinceUs(site, step.acceptedUs()) <= madeAfterUs) {
            site.report(CUT_OFF, null, step.atUs(), "it fell back " + silentUs / 1_000 + " ms after it was cut off");
        }
    }

    private void checkCause(long madeAfterUs, DeliveryStep step) {
        long sinceUs = site.outages().decidedAfterUs(madeAfterUs, step.acceptedUs());
        List<ReplayedLink> cut = site.links().stream()
                .filter(link -> link.budgetKbps() < assigned.kbps(link.number()))
                .toList();
        for (ReplayedLink link : cut.isEmpty() ? List.of(site.uplink()) : cut) {
            if (!link.wasCappedAt(link.budgetKbps(), sinceUs, step.acceptedUs() + SLACK_US)) {
                site.report(
                        DURABLE,
                        null,
                        step.atUs(),
                        link.heading() + "it fell back to " + link.budgetKbps()
                                + " kbit/s, which no link reading or declaration called for");
                return;
            }
        }
        if (!step.afterGap() && cut.isEmpty()) {
            site.report(
                    DURABLE,
                    null,
                    step.atUs(),
                    "it fell back, though its groups fitted " + table.budgetKbps() + " kbit/s already");
        }
    }

    private void checkMove(DeliveryStep.Move move, DeliveryStep step) {
        if (!move.staysOnChannel() || move.to().kbps() >= move.from().kbps()) {
            site.report(
                    DURABLE,
                    move.viewer(),
                    step.atUs(),
                    "a fallback may only lower or park, but it went from " + move.from() + " to " + move.to());
        } else if (!step.afterGap()
                && move.viewer().heard().stream()
                        .anyMatch(heard ->
                                heard.number() == move.to().number() && heard.sinceUs() < step.atUs() - SLACK_US)) {
            site.report(
                    DURABLE,
                    move.viewer(),
                    step.atUs(),
                    "it was told of " + move.to() + " before that fallback was saved");
        }
    }
}
