package tv.tiercast.history.follow;

import com.google.common.collect.Iterables;
import java.util.List;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.LinkSources;
import tv.tiercast.core.ledger.MonitorReadings;
import tv.tiercast.core.ledger.PlannedBudgets;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Declaration;

/**
 * What sets a budget's figure.
 *
 * @param cause of the harm that the figure does
 */
record BudgetSource(String cause, String words) {
    static final BudgetSource NORMAL = new BudgetSource("uplink", "its normal budget");

    /** A link's rate is rounded several times on its way here. */
    private static final double WHOLE_LINK = 0.999;

    static BudgetSource of(Budget budget) {
        return of(Budgets.effectiveKbps(budget), budget, List.of());
    }

    /** A site may have fitted a figure before its ledger has it, if that is due or is its monitor's. */
    static BudgetSource of(long kbps, Budget recorded, List<Declaration> due) {
        if (kbps == recorded.getBaseKbps()) {
            return NORMAL;
        }
        for (Declaration declared : Iterables.concat(recorded.getDeclarationsList(), due)) {
            if (!declared.getWithdrawn() && declared.getKbps() == kbps) {
                return declared.getLinkReading()
                        ? new BudgetSource("link_cut", "the link, by " + LinkSources.withoutLink(declared.getSource()))
                        : new BudgetSource(
                                "declared_cut",
                                "declared by " + LinkSources.withoutLink(declared.getSource())
                                        + PlannedBudgets.remark(declared));
            }
        }
        if (kbps == recorded.getLinkKbps() && MonitorReadings.isInferred(recorded)) {
            return new BudgetSource("congestion", "what got through when the uplink lost packets");
        }
        // A monitor may give TV a smaller share of a sound link than the configuration does.
        boolean sound = recorded.hasLinkShare()
                && kbps / recorded.getLinkShare() >= WHOLE_LINK * recorded.getBaseKbps() / Budgets.tvShare(recorded);
        return sound
                ? new BudgetSource(NORMAL.cause, "TV's share of the whole link, by the site's monitor")
                : new BudgetSource("link_cut", "the link, by the site's monitor");
    }
}
