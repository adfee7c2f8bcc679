package tv.tiercast.api.service;

import tv.tiercast.controller.query.SiteCopy;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.plan.Measurements;
import tv.tiercast.core.plan.SitePlanner;
import tv.tiercast.core.plan.Work;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.SiteSnapshot;
import tv.tiercast.protocol.site.Digest;

/** Runs the live planner on a copy of a site, whose audience and links stand still. */
final class WhatIfPlanner {
    /** A site comes to rest long before. This bounds the work if one does not. */
    private static final int MOST_PLANS = 40;

    private WhatIfPlanner() {}

    /**
     * The ledger once the site has a budget and a lineup.
     *
     * @param patient lets time pass until the planner has nothing left to wait for, as moves up are held back
     */
    static Ledger of(SiteCopy copy, Lineup lineup, long budgetKbps, boolean patient) {
        SiteSnapshot snapshot = copy.getLedger();
        Ledger ledger = Ledger.fromSnapshot(snapshot);
        Measurements measurements = new Measurements();
        measurements.accept(
                ledger.owner().getClockId(),
                Digest.newBuilder()
                        .setFull(true)
                        .setOldestMeasurementMs(Long.MAX_VALUE / 2) // never too old
                        .addAllViewer(snapshot.getViewerList())
                        .addAllLink(copy.getLinksList())
                        .build());
        SitePlanner planner = new SitePlanner();
        Work work = budgetKbps == ledger.budgetKbps()
                ? Work.NONE
                : Work.of(Budgets.of(budgetKbps).toBuilder()
                        .setRealAddressesOnly(ledger.budget().getRealAddressesOnly())
                        .setHoldover(ledger.budget().getHoldover())
                        .setTiers(ledger.budget().getTiers())
                        .build());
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
