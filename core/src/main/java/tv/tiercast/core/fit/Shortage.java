package tv.tiercast.core.fit;

import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.LinkBudgets;
import tv.tiercast.core.ledger.LinkKbps;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.plan.Measurements;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.site.ShortageCount;

/**
 * How far a site's budget keeps its viewers from their goals.
 *
 * @param lowered viewers that have a picture but are below their goal, however they came to be there
 * @param binding the budget has no room for some of them; otherwise they only wait to be raised
 * @param withoutTier viewers that are parked by the configuration, and not for budget
 */
public record Shortage(int lowered, boolean binding, int withoutTier) {
    public static final Shortage NONE = new Shortage(0, false, 0);

    private record HighestTier(int kbps) {
        static HighestTier of(Lineup lineup) {
            return new HighestTier(lineup.ladders().stream()
                    .mapToInt(ladder -> ladder.costKbps(ladder.size() - 1))
                    .max()
                    .orElse(0));
        }
    }

    public static Shortage of(ShortageCount count) {
        return new Shortage(count.getLowered(), count.getBinding(), count.getWithoutTier());
    }

    /** The last links heard of count however old they are: this decides nothing, and a cut-off site stays as it was. */
    public static Shortage of(Lineup lineup, Ledger ledger, Measurements measurements) {
        if (!isPossible(lineup, ledger)) {
            return NONE;
        }
        int blocked = 0;
        int delayed = 0;
        int withoutTier = 0;
        boolean recovering = false;
        for (int slot = 0; slot < ledger.size(); slot++) {
            if (ledger.kbps(slot) > 0) {
                ViewerFit.Obstacle obstacle = ViewerFit.of(lineup, ledger, slot, measurements.link(ledger.viewer(slot)))
                        .obstacle();
                if (obstacle == ViewerFit.Obstacle.BUDGET) {
                    blocked++;
                } else if (obstacle == ViewerFit.Obstacle.DELAY) {
                    delayed++;
                    recovering |= ledger.isRationed(slot);
                }
            } else if (!ViewerFit.hasTier(lineup, ledger, slot)) {
                withoutTier++;
            }
        }
        // At a site with room, a viewer whose link has just improved waits too, but not for budget.
        return new Shortage(blocked > 0 || recovering ? blocked + delayed : 0, blocked > 0, withoutTier);
    }

    /** Tells from the totals whether it is worth looking at every viewer. */
    public static boolean isPossible(Lineup lineup, Ledger ledger) {
        return ledger.rationed() > 0
                || ledger.parked() > 0
                || isTight(lineup, ledger.budget(), LinkKbps.carriedBy(ledger));
    }

    /** Whether some tier would not fit beside the load of one of a budget's links. */
    public static boolean isTight(Lineup lineup, Budget budget, LinkKbps loads) {
        int highestKbps = lineup.cache(HighestTier.class, HighestTier::of).kbps();
        for (int link = 0; link < loads.size(); link++) {
            long budgetKbps = Budgets.effectiveKbps(LinkBudgets.of(budget, link));
            if (ViewerFit.roomKbps(budgetKbps, loads.kbps(link)) < highestKbps) {
                return true;
            }
        }
        return false;
    }

    public ShortageCount toMessage() {
        return ShortageCount.newBuilder()
                .setLowered(lowered)
                .setBinding(binding)
                .setWithoutTier(withoutTier)
                .build();
    }
}
