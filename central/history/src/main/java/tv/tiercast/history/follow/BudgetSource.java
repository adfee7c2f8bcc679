package tv.tiercast.history.follow;

import tv.tiercast.core.ledger.Budgets;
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

    static BudgetSource of(Budget budget) {
        long kbps = Budgets.effectiveKbps(budget);
        if (kbps == budget.getBaseKbps()) {
            return NORMAL;
        }
        for (Declaration declared : budget.getDeclarationsList()) {
            if (!declared.getWithdrawn() && declared.getKbps() == kbps) {
                return declared.getLinkReading()
                        ? new BudgetSource("link_cut", "the link, by " + declared.getSource())
                        : new BudgetSource(
                                "declared_cut",
                                "declared by " + declared.getSource() + PlannedBudgets.remark(declared));
            }
        }
        return new BudgetSource("link_cut", "the link, by the site's monitor");
    }
}
