package tv.tiercast.lab.optimum;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Locale;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tv.tiercast.core.fit.ViewerFit;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.GroupSet;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.core.sharing.CensusTaker;
import tv.tiercast.core.sharing.LinkAudience;
import tv.tiercast.core.sharing.LinkHoldings;
import tv.tiercast.core.sharing.LinkPlanner;
import tv.tiercast.lab.population.Population;
import tv.tiercast.lab.population.ViewerProfile;
import tv.tiercast.lab.scenario.Scenario;
import tv.tiercast.protocol.config.LinkConfig;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.LinkGrant;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.sharing.LinkCensus;
import tv.tiercast.protocol.sharing.SiteOnLink;

/** Holds a shared link's plan against the optimum for that link and a split by need, for the lab's usual audience. It prints each case. */
class SharedLinkQualityTest {
    private static final int REVIEWS = 12;

    /** Each site's own budget. The optimum knows only the link's. */
    private static final long AMPLE_KBPS = 10_000_000;

    private final Population population = new Population(
            Scenario.parse("{name: link, seed: " + Long.getLong("seed", 1) + ", duration_s: 1, sites: {count: 60}}"));
    private final Lineup lineup = population.lineup();

    @ParameterizedTest
    @CsvSource({"2, 5.1", "10, 2.2", "60, 2.7"})
    void theShareAtGoalIsWithinTwoPointsOfTheBestPlanThatKeepsLowestTiersOpen(int siteCount, double mostBehindOptimum) {
        double behind = 0;
        double behindOptimum = 0;
        double[] shares = {1, 0.9, 0.75, 0.6, 0.5, 0.35, 0.25};
        List<List<ViewerProfile>> last = audience(siteCount, REVIEWS);
        List<Demand> all = last.stream()
                .flatMap(List::stream)
                .map(viewer -> demand(viewer, -1))
                .toList();
        Optimum whole = new Optimum(all, Ladder.MAX_TIERS);
        List<Optimum> alone = last.stream()
                .map(site -> new Optimum(
                        site.stream().map(viewer -> demand(viewer, -1)).toList(), lineup.maxGroups()))
                .toList();
        long needsKbps = alone.stream().mapToLong(Optimum::needKbps).sum();
        List<LinkCensus> censuses = IntStream.rangeClosed(0, REVIEWS)
                .mapToObj(review -> census(audience(siteCount, review)))
                .toList();
        for (double share : shares) {
            long budgetKbps = Math.round(share * (double) whole.needKbps());
            Optimum.Plan best = whole.within(budgetKbps);
            GroupSet open = followed(censuses, siteCount, budgetKbps);
            double optimum = percentAtGoal(last, site -> best);
            Optimum.Plan floored = keepingLowestTiers(whole, best, budgetKbps);
            double safe = percentAtGoal(last, site -> floored);
            double split = percentAtGoal(
                    last,
                    site -> alone.get(site).within(budgetKbps * alone.get(site).needKbps() / needsKbps));
            double granted = percentAtGoal(last, site -> within(open, last.get(site)));
            System.out.printf(
                    Locale.ROOT,
                    "%d sites, %.2f of need: optimum %.1f, with lowest tiers %.1f, granted %.1f, split %.1f%n",
                    siteCount,
                    share,
                    optimum,
                    safe,
                    granted,
                    split);
            assertThat(granted).isGreaterThan(split);
            behind += (safe - granted) / shares.length;
            behindOptimum += (optimum - granted) / shares.length;
        }
        assertThat(behind).isLessThan(2);
        assertThat(behindOptimum).as("the gap that the manual gives").isLessThan(mostBehindOptimum);
    }

    /** The optimum for the budget less the watched channels' lowest tiers that it would leave closed, which a fading line needs at once. */
    private Optimum.Plan keepingLowestTiers(Optimum whole, Optimum.Plan best, long budgetKbps) {
        Optimum.Plan plan = best;
        for (int round = 0; round < 3; round++) {
            plan = whole.within(budgetKbps
                    - plan.tiersByChannel().entrySet().stream()
                            .filter(channel -> (channel.getValue() & 1) == 0)
                            .mapToLong(
                                    channel -> lineup.ladder(channel.getKey()).kbps(0))
                            .sum());
        }
        return plan;
    }

    /** What is open after a review of each census. */
    private GroupSet followed(List<LinkCensus> censuses, int siteCount, long budgetKbps) {
        LinkConfig link = LinkConfig.newBuilder()
                .setName("ring")
                .addAllSites(IntStream.range(0, siteCount).boxed().toList())
                .build();
        LinkGrant grant = LinkGrant.getDefaultInstance();
        for (LinkCensus census : censuses) {
            LinkAudience audience = new LinkAudience(
                    lineup, census.toBuilder().addCarried(grant.getShared()).build());
            grant = LinkPlanner.plan(
                            audience,
                            new LinkHoldings(
                                    link,
                                    List.of(SiteOnLink.newBuilder()
                                            .setGrant(grant)
                                            .build())),
                            budgetKbps,
                            budgetKbps)
                    .toGrant();
        }
        GroupSet shared = GroupSet.of(grant.getShared());
        assertThat(shared.stream().map(GroupSet::kbps).sum() + siteCount * grant.getRoomKbps())
                .isLessThanOrEqualTo(budgetKbps);
        return shared;
    }

    /** Between two reviews, one viewer in 36 is replaced, as at 20 channel changes an hour. */
    private List<List<ViewerProfile>> audience(int siteCount, int review) {
        return IntStream.range(0, siteCount)
                .mapToObj(site -> IntStream.range(0, population.viewerCount(site))
                        .mapToObj(index ->
                                population.viewer(site, index + 100_000 * Math.floorDiv(review + index % 36, 36)))
                        .toList())
                .toList();
    }

    private LinkCensus census(List<List<ViewerProfile>> sites) {
        CensusTaker taker = new CensusTaker(lineup);
        for (List<ViewerProfile> site : sites) {
            SiteRecord.Builder joins = SiteRecord.newBuilder()
                    .setVersion(1)
                    .setConfigVersion(lineup.version())
                    .setBudget(Budgets.of(AMPLE_KBPS));
            for (ViewerProfile viewer : site) {
                joins.addChanges(Change.newBuilder()
                        .setViewer(joins.getChangesCount() + 1L)
                        .setChannel(viewer.channel())
                        .setRequestKey(1)
                        .setPriority(viewer.priority())
                        .setDevice(viewer.device())
                        .setReason(Reason.REQUESTED));
            }
            Ledger ledger = new Ledger(0);
            ledger.apply(joins.build());
            taker.add(
                    ledger,
                    viewer -> LinkState.of(site.get((int) viewer - 1).link().medianKbps(), 0),
                    Stream.empty());
        }
        return taker.census();
    }

    private Optimum.Plan within(GroupSet open, List<ViewerProfile> site) {
        return new Optimum(
                        site.stream()
                                .map(viewer -> demand(
                                        viewer,
                                        open.ofChannel(viewer.channel())
                                                .mapToInt(
                                                        group -> ladder(viewer).bitOf(GroupSet.kbps(group)))
                                                .sum()))
                                .toList(),
                        lineup.maxGroups())
                .within(Long.MAX_VALUE);
    }

    private double percentAtGoal(List<List<ViewerProfile>> sites, IntFunction<Optimum.Plan> planAt) {
        return IntStream.range(0, sites.size())
                .flatMap(site -> {
                    Optimum.Plan plan = planAt.apply(site);
                    return sites.get(site).stream()
                            .map(viewer -> demand(viewer, -1))
                            .mapToInt(viewer -> plan.tierOf(viewer) >= 0
                                            && ViewerFit.reaches(viewer.score(plan.tierOf(viewer)), viewer.goal())
                                    ? 100
                                    : 0);
                })
                .average()
                .orElseThrow();
    }

    private Demand demand(ViewerProfile viewer, int openTiers) {
        Demand whole = Demand.of(
                lineup,
                ladder(viewer),
                Priorities.rank(viewer.priority()),
                lineup.device(viewer.device()),
                viewer.link().medianKbps(),
                0);
        return new Demand(whole.ladder(), whole.rank(), whole.device(), whole.options() & openTiers, 0, whole.goal());
    }

    private Ladder ladder(ViewerProfile viewer) {
        return requireNonNull(lineup.ladder(viewer.channel()));
    }
}
