package tv.tiercast.core.plan.tree;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.plan.solve.MenuCache;
import tv.tiercast.core.plan.solve.Preference;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Reason;

/** A cut at a site with a tree of links: a fixed function of its table and a budget, which only lowers or parks. */
public final class TreeCut {
    private TreeCut() {}

    /** The moves that fit a table to a budget with the same tree. */
    public static List<Change> moves(Ledger table, Lineup lineup, Budget budget) {
        TreePlan plan = new TreePlan(table.tree(), budget, lineup, table.size());
        MenuCache cache = MenuCache.of(lineup);
        int[] devices = new int[table.deviceCount()];
        Arrays.setAll(devices, index -> lineup.device(table.deviceName(index)));
        @Nullable TreeCohort[] cohorts = new TreeCohort[table.size()];
        for (int slot = 0; slot < cohorts.length; slot++) {
            Ladder ladder = lineup.ladder(table.channel(slot));
            int kbps = table.kbps(slot);
            if (ladder != null && kbps > 0) {
                int rank = ladder.rankOf(table.rank(slot));
                Preference wish = cache.preference(ladder, devices[table.deviceIndex(slot)], kbps, 0, rank);
                long copy = table.copy(slot);
                cohorts[slot] = plan.add(
                        plan.feed(ladder, table.link(slot), copy), copy, rank, kbps, ladder.tierOf(kbps), wish, wish);
            }
        }

        TreeShedding shedding = new TreeShedding(plan);
        shedding.fitAll();
        new TreeRaising(plan, shedding).restore();

        List<Change> moves = new ArrayList<>();
        Change.Builder move = Change.newBuilder();
        for (int slot = 0; slot < cohorts.length; slot++) {
            TreeCohort cohort = cohorts[slot];
            if (cohort != null && cohort.tier != cohort.firstTier) {
                Ladder ladder = cohort.feed.channel.ladder;
                boolean parked = cohort.tier == Preference.PARKED;
                moves.add(move.setViewer(table.viewer(slot))
                        .setChannel(ladder.number())
                        .setKbps(cohort.kbps())
                        .setAddress(parked ? 0 : ladder.address(cohort.tier))
                        .setSource(parked ? 0 : ladder.source(cohort.tier))
                        .setReason(cohort.hasLost() ? Reason.BUDGET : Reason.CONSOLIDATION)
                        .setRationed(table.isRationed(slot) || cohort.wish.penalty(cohort.tier) > 0)
                        .build());
            }
        }
        return moves;
    }
}
