package tv.tiercast.api.service;

import tv.tiercast.controller.query.SiteCopy;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.LinkKbps;
import tv.tiercast.core.lineup.FavouredChannels;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.lineup.TierFacts;
import tv.tiercast.core.plan.Measurements;
import tv.tiercast.core.plan.SitePlanner;
import tv.tiercast.core.plan.Work;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.SiteSnapshot;
import tv.tiercast.protocol.site.Survey;

/** Runs the live planner on a copy of a site, whose audience and links stand still. */
final class WhatIfPlanner {
    /** A site comes to rest long before. This bounds the work if one does not. */
    private static final int MOST_PLANS = 40;

    /** @param links a budget of which only the links below the uplink count */
    record Limits(long uplinkKbps, Budget links) {
        static Limits of(Budget budget) {
            return new Limits(Budgets.effectiveKbps(budget), budget);
        }

        /** Whether any link would have more than it has in a ledger. */
        boolean isAbove(Ledger ledger) {
            return LinkKbps.allowedBy(into(ledger.budget())).isAbove(LinkKbps.allowedBy(ledger.budget()));
        }

        private Budget into(Budget present) {
            Budget.Builder next = uplinkKbps == Budgets.effectiveKbps(present)
                    ? present.toBuilder()
                    : Budgets.of(uplinkKbps).toBuilder()
                            .setRealAddressesOnly(present.getRealAddressesOnly())
                            .setHoldover(present.getHoldover())
                            .setTiers(present.getTiers());
            return next.clearLinks().addAllLinks(links.getLinksList()).build();
        }
    }

    private WhatIfPlanner() {}

    /**
     * The ledger once the site has a budget and a lineup.
     *
     * @param start the copy's ledger, which is left as it is
     * @param patient lets time pass until the planner has nothing left to wait for, as moves up are held back
     */
    static Ledger of(
            Ledger start, SiteCopy copy, Lineup lineup, String region, long wallMs, Limits limits, boolean patient) {
        Budget present = copy.getLedger().getBudget();
        Budget favoured = FavouredChannels.of(lineup.config(), region, wallMs).applyTo(limits.into(present));
        Budget budget = TierFacts.applyTo(favoured, null, lineup, wallMs);
        SiteSnapshot snapshot = copy.getLedger();
        Ledger ledger = new Ledger(start);
        Measurements measurements = new Measurements();
        measurements.accept(
                ledger.owner().getClockId(),
                Survey.newBuilder()
                        .setFull(true)
                        .setOldestMeasurementMs(Long.MAX_VALUE / 2) // never too old
                        .addAllViewer(snapshot.getViewerList())
                        .addAllLink(copy.getLinksList())
                        .build());
        SitePlanner planner = new SitePlanner();
        Work work = budget.equals(present) ? Work.NONE : Work.of(budget);
        long nowMs = copy.getSiteNowMs();
        for (int plans = 0; plans < MOST_PLANS; plans++) {
            SiteRecord.Builder record = planner.plan(ledger, lineup, measurements, work, nowMs);
            if (record != null) {
                ledger.apply(record.build());
            }
            long dueMs = planner.dueAtMs(ledger, lineup, measurements);
            if (!patient || dueMs == Long.MAX_VALUE) {
                break;
            }
            work = Work.NONE;
            nowMs = Math.max(nowMs, dueMs);
        }
        return ledger;
    }
}
