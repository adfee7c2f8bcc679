package tv.tiercast.api.service;

import static tv.tiercast.api.service.FleetTotals.sum;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tv.tiercast.api.model.Impact;
import tv.tiercast.api.model.LinkImpact;
import tv.tiercast.api.model.SiteImpact;
import tv.tiercast.api.model.SiteSummary;
import tv.tiercast.api.model.WhatIfRequest;
import tv.tiercast.controller.query.SiteCopy;
import tv.tiercast.controller.query.SiteState;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.LinkBudgets;
import tv.tiercast.core.ledger.PlannedBudgets;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Declaration;
import tv.tiercast.protocol.ledger.PlannedStart.Stage;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.Release;
import tv.tiercast.runtime.SiteSet;

/**
 * Works out what other budgets or another configuration would do to the live audience. It plans copies
 * of the sites on the calling thread, one at a time, so shards and viewers do not notice.
 */
public final class Replanner {
    /** Each copy waits for a round trip to its site, so many are under way at once. */
    private static final int COPIES_AHEAD = 128;

    private static final int VIEWERS_AHEAD = 400_000;
    private static final Comparator<SiteImpact> WORST_FIRST = Comparator.comparingLong(SiteImpact::getParked)
            .thenComparingLong(SiteImpact::getLowered)
            .thenComparingLong(SiteImpact::getMoved)
            .reversed()
            .thenComparingInt(SiteImpact::getSite);

    /** A site's budget under the change, given the one that it has. */
    interface NextBudget {
        long kbps(int site, Budget present);

        /** A budget whose links below the uplink are those that it has under the change. */
        default Budget links(int site, Budget present) {
            return present;
        }

        /** Whether a link is reported even if nothing changes on it. */
        default boolean isAbout(String link) {
            return false;
        }

        /** What it would have without the change, since a cut of today's may have ended by then. Null if the change is now. */
        default @Nullable Budget otherwise(Budget present) {
            return null;
        }

        /** The region whose rules the site follows under the change. */
        default String region(SiteSummary site) {
            return site.getRegion();
        }

        /** The time whose rules and disabled tiers hold under the change. */
        default long wallMs(long nowWallMs) {
            return nowWallMs;
        }

        /** Whether the site goes on with the earlier channels and devices that it has kept for its viewers. */
        default boolean keepsHoldover() {
            return true;
        }
    }

    /** A budget at a time to come. It takes the place of what its source has planned so far. */
    record Later(NextBudget budget, long atWallMs, String source) implements NextBudget {
        @Override
        public @Nullable Budget otherwise(Budget present) {
            return atWallMs == 0
                    ? null
                    : LinkBudgets.revised(present, all -> {
                        Declaration own = Budgets.find(all, source);
                        boolean planned = own != null && PlannedBudgets.stageOf(own) == Stage.DUE;
                        return PlannedBudgets.at(
                                atWallMs, planned ? Budgets.withdraw(all, source, Long.MAX_VALUE) : all);
                    });
        }

        @Override
        public Budget links(int site, Budget present) {
            return budget.links(site, present);
        }

        @Override
        public long kbps(int site, Budget present) {
            return budget.kbps(site, present);
        }

        @Override
        public boolean isAbout(String link) {
            return budget.isAbout(link);
        }

        @Override
        public long wallMs(long nowWallMs) {
            return Math.max(nowWallMs, atWallMs);
        }
    }

    private final Backend backend;
    private final FleetQueries fleet;
    private final ShardQueries shards;

    public Replanner(Backend backend, FleetQueries fleet) {
        this.backend = backend;
        this.fleet = fleet;
        this.shards = new ShardQueries(backend);
    }

    /** With a source, the figures are its declarations. Without one or a time, they stand for the sites' whole budgets. */
    public Impact whatIf(WhatIfRequest request) {
        SiteIndex index = backend.index();
        NamedLink link = new NamedLink(request.getLink());
        Map<Integer, OptionalLong> figures = BudgetTargets.resolve(request.getBudgetsList(), index, link);
        if (figures.isEmpty()) {
            throw new BadInputException("'budgets' needs at least one entry");
        }
        BudgetTargets.checkSource(request.getSource());
        long atMs = request.getAtWallMs();
        if (atMs != 0) {
            PlannedWork.requireComing(atMs, backend.wallMs());
        }
        figures.forEach((site, kbps) -> {
            String objection = request.getSource().isEmpty()
                    ? link.absenceAt(index.site(site))
                    : link.objection(index.site(site), kbps);
            if (objection != null) {
                throw new BadInputException("site " + site + ": " + objection);
            }
        });
        NextBudget budget = new AskedBudget(request, link, figures, index);
        Impact impact = impact(
                index, figures.keySet(), index.lineup(), new Later(budget, atMs, link.ofSource(request.getSource())));
        if (!impact.getUnreported().isEmpty()) {
            throw ApiException.unavailable(
                    Explanations.unreported(impact.getUnreported()) + ", so their audience is unknown");
        }
        String aboveNormal = named(impact.getBySiteList().stream()
                .filter(site -> budgetKbps(site, link) > Budgets.baseKbps(link.entryAt(index.site(site.getSite()))))
                .mapToInt(SiteImpact::getSite));
        return impact.toBuilder().setAboveNormal(aboveNormal).build();
    }

    private static long budgetKbps(SiteImpact site, NamedLink link) {
        return link.isUplink()
                ? site.getBudgetKbps()
                : site.getLinksList().stream()
                        .filter(one -> one.getName().equals(link.name()))
                        .mapToLong(LinkImpact::getBudgetKbps)
                        .sum();
    }

    /** Replans every one of the sites: a sample would miss the one at which viewers are parked. */
    Impact impact(SiteIndex index, Set<Integer> sites, Lineup lineup, NextBudget budget) {
        List<SiteSummary> order = new ArrayList<>(fleet.view().sites());
        order.removeIf(site -> !sites.contains(site.getSite()));
        List<SiteReplan> done = new ArrayList<>();
        Iterator<SiteSummary> toCopy = order.iterator();
        Queue<Supplier<SiteCopy>> copies = new ArrayDeque<>();
        long viewersAhead = 0;
        IntStream.Builder otherRelease = IntStream.builder();
        IntStream.Builder unreported = IntStream.builder();
        for (SiteSummary site : order) {
            while (copies.size() < COPIES_AHEAD && viewersAhead < VIEWERS_AHEAD && toCopy.hasNext()) {
                SiteSummary next = toCopy.next();
                copies.add(shards.copies().vouched(next.getSite()));
                viewersAhead += next.getViewers();
            }
            viewersAhead -= site.getViewers();
            SiteCopy copy = copies.remove().get();
            if (copy.getState().getUnreported()) {
                unreported.add(site.getSite());
                continue;
            }
            if (isPlannedByAnotherRelease(copy.getState())) {
                otherRelease.add(site.getSite());
            }
            done.add(new SiteReplan(site, copy, index.lineup(), lineup, budget, backend.wallMs()));
        }
        return summarise(done)
                .setOtherRelease(named(otherRelease.build()))
                .setUnreported(named(unreported.build()))
                .build();
    }

    private static String named(IntStream sites) {
        SiteSet set = SiteSet.of(sites);
        return set.size() == 0 ? "" : set.toString();
    }

    static boolean isPlannedByAnotherRelease(SiteState site) {
        return site.getVitalsList().stream()
                .anyMatch(node ->
                        node.getRole().equals("agent") && !node.getVersion().equals(Release.VERSION));
    }

    private static Impact.Builder summarise(List<SiteReplan> done) {
        List<SiteImpact> sites =
                done.stream().map(SiteReplan::impact).sorted(WORST_FIRST).toList();
        Impact.Builder impact = Impact.newBuilder()
                .setSites(done.size())
                .setSitesReplanned(done.size())
                .addAllBySite(sites);
        impact.getTotalBuilder()
                .setViewers(sum(sites, SiteImpact::getViewers))
                .setMoved(sum(sites, SiteImpact::getMoved))
                .setLowered(sum(sites, SiteImpact::getLowered))
                .setRaised(sum(sites, SiteImpact::getRaised))
                .setForcedUp(sum(sites, SiteImpact::getForcedUp))
                .setParked(sum(sites, SiteImpact::getParked))
                .setBudgetKbps(sum(sites, SiteImpact::getBudgetKbps))
                .setBudgetNowKbps(sum(sites, SiteImpact::getBudgetNowKbps))
                .setUnmeasured(sum(sites, SiteImpact::getUnmeasured))
                .setCommittedNowKbps(sum(sites, SiteImpact::getCommittedNowKbps))
                .setCommittedKbps(sum(sites, SiteImpact::getCommittedKbps))
                .setRefused(sum(sites, SiteImpact::getRefused))
                .setNeedKbps(sum(sites, SiteImpact::getNeedKbps));
        for (int each = 0; each < Priorities.COUNT; each++) {
            int rank = each;
            impact.addByPriorityBuilder()
                    .setPriority(Priorities.ofRank(rank))
                    .setViewers(sum(done, site -> site.viewers(rank)))
                    .setLowered(sum(done, site -> site.lowered(rank)))
                    .setParked(sum(done, site -> site.parked(rank)));
        }
        return impact;
    }
}
