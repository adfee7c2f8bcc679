package tv.tiercast.api.service;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import tv.tiercast.api.model.Move;
import tv.tiercast.api.model.SiteImpact;
import tv.tiercast.api.model.SiteSummary;
import tv.tiercast.controller.query.SiteCopy;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.plan.Offline;

/**
 * One site, planned twice: as things are, and under a change. A live site trails the plan to avoid moves,
 * so a viewer counts as moved only if the change is what moves it.
 */
final class SiteReplan {
    private static final int LISTED_MOVES = 10;

    private final int[] viewers = new int[Priorities.COUNT];
    private final int[] lowered = new int[Priorities.COUNT];
    private final int[] parked = new int[Priorities.COUNT];
    private final SiteImpact impact;

    SiteReplan(SiteSummary site, SiteCopy copy, Lineup present, Lineup next, Replanner.NextBudget nextBudget) {
        Ledger ledger = Ledger.fromSnapshot(copy.getLedger());
        int[] links = SiteCalls.linksBySlot(copy, ledger);
        long budgetKbps = nextBudget.kbps(site.getSite(), ledger.budget());
        Offline asNow = Offline.of(present, ledger, links);
        Offline changed = next.equals(present) ? asNow : Offline.of(next, ledger, links);
        Offline.Plan before = asNow.plan(ledger.budgetKbps());
        Offline.Plan after = changed.plan(budgetKbps);
        // A site that no longer fits is refitted, and then goes to the plan itself.
        boolean refit = ledger.loadKbps() > budgetKbps;
        List<Move> moves = new ArrayList<>();
        for (int slot = 0; slot < ledger.size(); slot++) {
            viewers[ledger.rank(slot)]++;
            int kbps = after.kbps(slot);
            boolean forced = isOffAir(next, ledger, slot);
            if (forced || (kbps != ledger.kbps(slot) && (refit || kbps != before.kbps(slot)))) {
                moves.add(move(ledger, slot, kbps));
            }
        }
        impact = SiteImpact.newBuilder()
                .setSite(site.getSite())
                .setName(site.getName())
                .setViewers(ledger.size())
                .setMoved(moves.size())
                .setLowered(Arrays.stream(lowered).sum())
                .setParked(Arrays.stream(parked).sum())
                .setRaised(moves.stream()
                        .filter(move -> move.getToKbps() > move.getFromKbps())
                        .count())
                .setBudgetKbps(budgetKbps)
                .setCommittedNowKbps(ledger.loadKbps())
                .setCommittedKbps(moves.isEmpty() ? ledger.loadKbps() : after.loadKbps())
                .setNeedKbps(changed.needKbps())
                .addAllMoves(moves.stream()
                        .sorted(Comparator.comparingInt(Move::getPriorityValue))
                        .limit(LISTED_MOVES)
                        .toList())
                .build();
    }

    SiteImpact impact() {
        return impact;
    }

    int viewers(int rank) {
        return viewers[rank];
    }

    int lowered(int rank) {
        return lowered[rank];
    }

    int parked(int rank) {
        return parked[rank];
    }

    /** Whether the viewer's group is withdrawn, or has a new address. */
    private static boolean isOffAir(Lineup lineup, Ledger ledger, int slot) {
        Ladder ladder = lineup.ladder(ledger.channel(slot));
        int tier = ladder == null ? -1 : ladder.tierOf(ledger.kbps(slot));
        return ledger.kbps(slot) > 0 && (ladder == null || tier < 0 || !ladder.hasAddressOf(tier, ledger, slot));
    }

    private Move move(Ledger ledger, int slot, int toKbps) {
        if (toKbps < ledger.kbps(slot)) {
            (toKbps == 0 ? parked : lowered)[ledger.rank(slot)]++;
        }
        return Move.newBuilder()
                .setViewer(ledger.viewer(slot))
                .setPriority(ledger.priority(slot))
                .setChannel(ledger.channel(slot))
                .setFromKbps(ledger.kbps(slot))
                .setToKbps(toKbps)
                .build();
    }
}
