package tv.tiercast.api.service;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import tv.tiercast.api.model.LinkImpact;
import tv.tiercast.api.model.Move;
import tv.tiercast.api.model.SiteImpact;
import tv.tiercast.api.model.SiteSummary;
import tv.tiercast.api.service.WhatIfPlanner.Limits;
import tv.tiercast.controller.query.SiteCopy;
import tv.tiercast.core.fit.ViewerFit;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.LinkKbps;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.core.plan.Offline;
import tv.tiercast.protocol.ledger.Reason;

/**
 * One site, rehearsed twice with the live planner: as things are, and under a change. A viewer counts as moved only if
 * the change is what moves it. A cut is judged by its first record, and a rise once its hold has passed. A later change
 * starts from the site as it will have recovered by then.
 */
final class SiteReplan {
    private static final int LISTED_MOVES = 10;

    private final int[] viewers = new int[Priorities.COUNT];
    private final int[] lowered = new int[Priorities.COUNT];
    private final int[] parked = new int[Priorities.COUNT];
    private final SiteImpact impact;

    SiteReplan(
            SiteSummary site,
            SiteCopy today,
            Lineup present,
            Lineup next,
            Replanner.NextBudget nextBudget,
            long wallMs) {
        Ledger delivered = Ledger.fromSnapshot(today.getLedger());
        Limits otherwise =
                Limits.of(requireNonNullElse(nextBudget.otherwise(today.getDueBudget()), delivered.budget()));
        boolean recovers = otherwise.isAbove(delivered);
        SiteCopy copy = recovers ? SiteCalls.withLikelyLinks(today, delivered) : today;
        Ledger ledger = delivered;
        if (recovers) {
            ledger = WhatIfPlanner.of(ledger, copy, present, site.getRegion(), wallMs, otherwise, true);
            copy = copy.toBuilder().setLedger(ledger.snapshot()).build();
        }
        long budgetKbps = nextBudget.kbps(site.getSite(), copy.getDueBudget());
        Limits limits = new Limits(budgetKbps, nextBudget.links(site.getSite(), copy.getDueBudget()));
        boolean rise = limits.isAbove(ledger);
        SiteCopy likely = SiteCalls.withLikelyLinks(copy, ledger);
        // A cut is planned at once with what is fresh. A rise waits until the viewers are measured again.
        SiteCopy planned = rise ? likely : copy;
        Ledger without =
                WhatIfPlanner.of(ledger, planned, present, site.getRegion(), wallMs, Limits.of(ledger.budget()), rise);
        SiteCopy changed = nextBudget.keepsHoldover() ? planned : withoutHoldover(planned);
        Ledger after = WhatIfPlanner.of(
                nextBudget.keepsHoldover() ? ledger : Ledger.fromSnapshot(changed.getLedger()),
                changed,
                next,
                nextBudget.region(site),
                nextBudget.wallMs(wallMs),
                limits,
                rise);
        int[] links = SiteCalls.linksBySlot(likely, ledger);
        List<Move> moves = new ArrayList<>();
        Lineup own = next.under(after.budget());
        LinkTally byLink = new LinkTally(after.tree());
        int raised = 0;
        int forcedUp = 0;
        for (int slot = 0; slot < ledger.size(); slot++) {
            viewers[ledger.rank(slot)]++;
            forcedUp += own.forcesUp(ledger, slot) ? 1 : 0;
            int afterSlot = after.slotOf(ledger.viewer(slot));
            byLink.viewers.add(after.link(afterSlot));
            int kbps = after.kbps(afterSlot);
            int anywayKbps = without.kbps(without.slotOf(ledger.viewer(slot)));
            if (isOffAir(own, ledger, slot) || (kbps != ledger.kbps(slot) && kbps != anywayKbps)) {
                moves.add(move(ledger, slot, kbps));
                raised += kbps > Math.max(ledger.kbps(slot), anywayKbps) ? 1 : 0;
                // Giving up a better tier than its goal needs, to save uplink, is no harm.
                boolean harmless = after.reason(afterSlot) == Reason.CONSOLIDATION
                        && ViewerFit.of(next, after, afterSlot, links[slot]).obstacle() == ViewerFit.Obstacle.NONE;
                if (kbps < Math.min(ledger.kbps(slot), anywayKbps) && !harmless) {
                    (kbps == 0 ? parked : lowered)[ledger.rank(slot)]++;
                    (kbps == 0 ? byLink.parked : byLink.lowered).add(after.link(afterSlot));
                }
            }
        }
        // A reserve changes the load without a move.
        boolean changesNothing =
                moves.isEmpty() && after.loadKbps() == without.loadKbps() && ledger.loadKbps() <= budgetKbps;
        impact = SiteImpact.newBuilder()
                .setSite(site.getSite())
                .setName(site.getName())
                .setViewers(ledger.size())
                .setMoved(moves.size())
                .setLowered(Arrays.stream(lowered).sum())
                .setParked(Arrays.stream(parked).sum())
                .setRaised(raised)
                .setForcedUp(forcedUp)
                .setBudgetKbps(budgetKbps)
                .setBudgetNowKbps(copy.getState().getBudgetKbps())
                .setUnmeasured(today.getLinksList().stream()
                        .filter(link -> !LinkState.isFresh(link))
                        .count())
                .setCommittedNowKbps(delivered.loadKbps())
                .setCommittedKbps(changesNothing ? ledger.loadKbps() : after.loadKbps())
                .setNeedKbps(
                        Offline.of(own, ledger, links, copy.getRefusedList()).needKbps())
                .addAllLinks(linkImpacts(delivered, after, byLink, needsKbps(own, after, likely), nextBudget))
                .setRefused(copy.getRefusedCount())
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

    private static long[] needsKbps(Lineup lineup, Ledger ledger, SiteCopy copy) {
        return ledger.tree().isEmpty()
                ? new long[1]
                : Offline.needsKbps(lineup, ledger, SiteCalls.linksBySlot(copy, ledger), copy.getRefusedList());
    }

    private static List<LinkImpact> linkImpacts(
            Ledger now, Ledger after, LinkTally tally, long[] needsKbps, Replanner.NextBudget change) {
        LinkKbps limitsNow = LinkKbps.allowedBy(now.budget());
        LinkKbps loadsNow = LinkKbps.carriedBy(now);
        return IntStream.range(1, after.tree().size())
                .mapToObj(link -> LinkImpact.newBuilder()
                        .setName(after.tree().name(link))
                        .setBudgetNowKbps(limitsNow.kbps(after.tree().name(link)))
                        .setBudgetKbps(after.budgetKbps(link))
                        .setCommittedNowKbps(loadsNow.kbps(after.tree().name(link)))
                        .setCommittedKbps(after.loadKbps(link))
                        .setNeedKbps(needsKbps[link])
                        .setViewers(tally.viewers.behind(link))
                        .setLowered(tally.lowered.behind(link))
                        .setParked(tally.parked.behind(link))
                        .build())
                .filter(link -> change.isAbout(link.getName())
                        || link.getBudgetKbps() != link.getBudgetNowKbps()
                        || link.getCommittedKbps() != link.getCommittedNowKbps()
                        || link.getLowered() + link.getParked() > 0)
                .toList();
    }

    private static SiteCopy withoutHoldover(SiteCopy copy) {
        SiteCopy.Builder released = copy.toBuilder();
        released.getLedgerBuilder().getBudgetBuilder().clearHoldover();
        return released.build();
    }

    /** Whether the viewer's group is withdrawn, or has a new address. */
    private static boolean isOffAir(Lineup lineup, Ledger ledger, int slot) {
        Ladder ladder = lineup.ladder(ledger.channel(slot));
        int tier = ladder == null ? -1 : ladder.tierOf(ledger.kbps(slot));
        return ledger.kbps(slot) > 0 && (ladder == null || tier < 0 || !ladder.hasAddressOf(tier, ledger, slot));
    }

    private static Move move(Ledger ledger, int slot, int toKbps) {
        return Move.newBuilder()
                .setViewer(ledger.viewer(slot))
                .setPriority(ledger.priority(slot))
                .setChannel(ledger.channel(slot))
                .setFromKbps(ledger.kbps(slot))
                .setToKbps(toKbps)
                .build();
    }
}
