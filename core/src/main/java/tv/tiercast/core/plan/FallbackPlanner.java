package tv.tiercast.core.plan;

import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.SiteRecord;

/** The plan that a site may carry out by itself: a fixed function of its table and a smaller budget. */
public final class FallbackPlanner {
    private FallbackPlanner() {}

    /**
     * The controllers' own cut, made with no measurement, so that each viewer's ceiling is its present tier.
     *
     * @param lineup the one under which the table was planned
     * @param budget below the table's load
     */
    public static SiteRecord plan(Ledger table, Lineup lineup, Budget budget) {
        SiteRecord.Builder cut =
                new SitePlanner().plan(table, lineup, new Measurements(), Work.of(budget), SitePlanner.NO_SITE_TIME);
        if (cut == null) {
            throw new IllegalStateException("a budget always gives a record");
        }
        SiteRecord planned = cut.clearHolds().build();
        if (table.parked() == 0) {
            return planned;
        }
        // Resumptions are for the controllers to make.
        cut.clearChanges();
        for (Change change : planned.getChangesList()) {
            if (change.getKbps() < table.kbps(table.slotOf(change.getViewer()))) {
                cut.addChanges(change);
            }
        }
        return cut.build();
    }
}
