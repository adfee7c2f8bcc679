package tv.tiercast.api.service;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import tv.tiercast.api.model.Impact;
import tv.tiercast.api.model.SiteImpact;
import tv.tiercast.api.model.SiteSummary;
import tv.tiercast.api.model.WhatIfRequest;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Declaration;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.SiteSet;

/**
 * Works out what other budgets or another configuration would do to the live audience. It plans copies
 * of the sites on the calling thread, one at a time, so shards and viewers do not notice.
 */
public final class Replanner {
    private static final long TIME_ALLOWED_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final int ALWAYS_REPLANNED = 30;
    private static final int COPIES_AHEAD = 8;
    private static final Comparator<SiteImpact> WORST_FIRST = Comparator.comparingLong(SiteImpact::getParked)
            .thenComparingLong(SiteImpact::getLowered)
            .thenComparingLong(SiteImpact::getMoved)
            .reversed()
            .thenComparingInt(SiteImpact::getSite);

    /** A site's budget under the change, given the one that it has. */
    interface NextBudget {
        long kbps(int site, Budget present);
    }

    private final Backend backend;
    private final FleetQueries fleet;
    private final ShardQueries shards;

    public Replanner(Backend backend, FleetQueries fleet) {
        this.backend = backend;
        this.fleet = fleet;
        this.shards = new ShardQueries(backend);
    }

    /** With a source, the figures are its declarations. Without, they stand for the sites' whole budgets. */
    public Impact whatIf(WhatIfRequest request) {
        SiteIndex index = backend.index();
        Map<Integer, OptionalLong> figures = BudgetTargets.resolve(request.getBudgetsList(), index);
        if (figures.isEmpty()) {
            throw new BadInputException("'budgets' needs at least one entry");
        }
        BudgetTargets.checkSource(request.getSource());
        figures.forEach((site, kbps) -> {
            String objection = BudgetTargets.objection(index.site(site), kbps);
            if (objection != null && !request.getSource().isEmpty()) {
                throw new BadInputException("site " + site + ": " + objection);
            }
        });
        NextBudget budget = (site, present) -> {
            OptionalLong kbps = figures.getOrDefault(site, OptionalLong.empty());
            Budget beside = request.getSource().isEmpty() ? Budgets.of(present.getBaseKbps()) : present;
            Declaration declaration = Declaration.newBuilder()
                    .setSource(request.getSource())
                    .setSequence(Long.MAX_VALUE)
                    .setKbps(kbps.orElse(0))
                    .setWithdrawn(kbps.isEmpty())
                    .build();
            long declaredKbps = Budgets.effectiveKbps(Budgets.take(beside, declaration));
            // Without a source, the question may be what a larger uplink would do.
            return request.getSource().isEmpty()
                    ? declaredKbps
                    : Math.min(declaredKbps, index.site(site).getUplinkKbps());
        };
        Impact impact = impact(index, figures.keySet(), index.lineup(), budget, request.getEverySite());
        // A site outside the sample is judged by its figure alone.
        impact.getBySiteList().forEach(site -> figures.put(site.getSite(), OptionalLong.of(site.getBudgetKbps())));
        int[] aboveNormal = figures.entrySet().stream()
                .filter(figure -> figure.getValue().orElse(0) > Budgets.baseKbps(index.site(figure.getKey())))
                .mapToInt(Map.Entry::getKey)
                .toArray();
        return impact.toBuilder()
                .setAboveNormal(
                        aboveNormal.length == 0
                                ? ""
                                : SiteSet.of(Arrays.stream(aboveNormal)).toString())
                .build();
    }

    /** Replans the sites in a shuffled order, until time is up unless {@code everySite}, and scales the totals up. */
    Impact impact(SiteIndex index, Set<Integer> sites, Lineup lineup, NextBudget budget, boolean everySite) {
        List<SiteSummary> order = new ArrayList<>(fleet.view().sites());
        order.removeIf(site -> !sites.contains(site.getSite()));
        order.sort(Comparator.comparingInt(SiteSummary::getSite));
        Collections.shuffle(order, new Random(0));
        // Sites with an audience come first: the others have nothing to move.
        order.sort(Comparator.comparing(site -> site.getViewers() == 0));
        long startNanos = System.nanoTime();
        List<SiteReplan> done = new ArrayList<>();
        Iterator<SiteSummary> toCopy = order.iterator();
        Queue<Supplier<ShardQueries.Answer>> copies = new ArrayDeque<>();
        for (SiteSummary site : order) {
            if (!everySite && done.size() >= ALWAYS_REPLANNED && System.nanoTime() - startNanos > TIME_ALLOWED_NANOS) {
                break;
            }
            while (copies.size() < COPIES_AHEAD && toCopy.hasNext()) {
                copies.add(shards.copy(toCopy.next().getSite(), false));
            }
            ShardQueries.Answer copy = copies.remove().get();
            if (copy.stale()) {
                throw ApiException.unavailable(
                        "site " + site.getSite() + " has no leader with a quorum, so its audience is unknown");
            }
            done.add(new SiteReplan(site, copy.reply().getCopy(), index.lineup(), lineup, budget));
        }
        return summarise(done, order);
    }

    private static Impact summarise(List<SiteReplan> done, List<SiteSummary> all) {
        List<SiteImpact> sites =
                done.stream().map(SiteReplan::impact).sorted(WORST_FIRST).toList();
        double scale = (double) Math.max(1, viewers(all)) / (double) Math.max(1, viewers(all.subList(0, done.size())));
        double siteScale = (double) all.size() / Math.max(1, done.size());
        Impact.Builder impact = Impact.newBuilder()
                .setSites(all.size())
                .setSitesReplanned(done.size())
                .addAllBySite(sites);
        impact.getTotalBuilder()
                .setViewers(sum(sites, SiteImpact::getViewers, scale))
                .setMoved(sum(sites, SiteImpact::getMoved, scale))
                .setLowered(sum(sites, SiteImpact::getLowered, scale))
                .setRaised(sum(sites, SiteImpact::getRaised, scale))
                .setParked(sum(sites, SiteImpact::getParked, scale))
                .setBudgetKbps(sum(sites, SiteImpact::getBudgetKbps, siteScale))
                .setBudgetNowKbps(sum(sites, SiteImpact::getBudgetNowKbps, siteScale))
                .setUnmeasured(sum(sites, SiteImpact::getUnmeasured, scale))
                .setCommittedNowKbps(sum(sites, SiteImpact::getCommittedNowKbps, scale))
                .setCommittedKbps(sum(sites, SiteImpact::getCommittedKbps, scale))
                .setNeedKbps(sum(sites, SiteImpact::getNeedKbps, scale));
        for (int each = 0; each < Priorities.COUNT; each++) {
            int rank = each;
            impact.addByPriorityBuilder()
                    .setPriority(Priorities.ofRank(rank))
                    .setViewers(sum(done, site -> site.viewers(rank), scale))
                    .setLowered(sum(done, site -> site.lowered(rank), scale))
                    .setParked(sum(done, site -> site.parked(rank), scale));
        }
        return impact.build();
    }

    private static long viewers(List<SiteSummary> sites) {
        return sum(sites, SiteSummary::getViewers, 1);
    }

    private static <T> long sum(List<T> items, ToLongFunction<T> figure, double scale) {
        return Math.round((double) items.stream().mapToLong(figure).sum() * scale);
    }
}
