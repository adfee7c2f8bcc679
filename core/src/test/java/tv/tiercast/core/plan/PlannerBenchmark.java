package tv.tiercast.core.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.FallbackOverlay;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.FavouredChannels;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.plan.solve.Knapsack;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.FavouredChannel;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.site.SiteRequest;
import tv.tiercast.protocol.site.Survey;

/**
 * The figures of journal/planner-speed.md; it runs only when named with {@code -Dtest}. Each timing is of one call to the planner,
 * record included. The calls go round 200,000 viewers' sites, so that they find the caches as cold as a controller does.
 */
@TestMethodOrder(MethodOrderer.MethodName.class)
class PlannerBenchmark {
    private static final int VIEWERS = 200_000;

    private final Lineup lineup = Lineup.builtIn();
    private final Crowd crowd = new Crowd(lineup, 1);

    @Test
    void cuts() {
        for (int size : new int[] {667, 5000}) {
            List<TestSite> sites = sitesOf(size);
            long[] needKbps = sites.stream().mapToLong(TestSite::needKbps).toArray();
            for (int percent : new int[] {30, 3}) {
                String name = size + " viewers, cut to " + percent + "%";
                Function<TestSite, Work> firstPlan = site -> {
                    site.planner = new SitePlanner();
                    return Work.of(Budgets.of(needKbps[site.ledger.site()] * percent / 100));
                };
                measure(name, sites, 3_000_000 / size, false, site -> {
                    Work cut = firstPlan.apply(site);
                    site.plan(Work.NONE);
                    return cut;
                });
                measure("  as a new leader's first plan", sites, 3_000_000 / size, false, firstPlan);
                measureApplying(sites, firstPlan);
            }
        }
    }

    @Test
    void fallbacks() {
        for (int size : new int[] {667, 5000, 50_000}) {
            List<TestSite> sites = sitesOf(size);
            List<Budget> budgets = sites.stream()
                    .map(site -> Budgets.of(site.needKbps() * 3 / 10))
                    .toList();

            Timings timings = new Timings();
            for (int round = -15; round < 15; round++) {
                timings = round == 0 ? new Timings() : timings;
                for (int i = 0; i < sites.size(); i++) {
                    timings.start();
                    SiteRecord rules = FallbackPlanner.plan(sites.get(i).ledger, lineup, budgets.get(i));
                    timings.stop();
                    SiteRecord fallback = new FallbackOverlay(sites.get(i).ledger, rules)
                            .inRows()
                            .getRecords(0);
                    timings.decided(fallback);
                }
            }
            timings.print(size + " viewers, fallback to 30%");
        }
    }

    @Test
    void steadyState() {
        List<TestSite> sites = sitesOf(667);
        measureRoutine(sites);
        measureSurveys(sites);
        long[] needKbps = sites.stream().mapToLong(TestSite::needKbps).toArray();
        sites.forEach(site -> site.budget(needKbps[site.ledger.site()] / 2));
        measure("channel change at half of need", sites, 60_000, true, site -> Work.of(List.of(crowd.zap(site))));
        sites.forEach(site -> {
            site.budget(100 * needKbps[site.ledger.site()]);
            site.run(15_000);
        });
        measure("channel change after recovery", sites, 60_000, true, site -> Work.of(List.of(crowd.zap(site))));
    }

    @Test
    void steadyStateWithAFavouredChannel() {
        List<TestSite> sites = sitesOf(667);
        FavouredChannels cupFinal = new FavouredChannels(
                List.of(FavouredChannel.newBuilder()
                        .setChannel(3)
                        .setPriority(Priority.CRITICAL)
                        .setReserveKbps(4_500)
                        .build()),
                0,
                0);
        sites.forEach(site -> site.commit(Work.of(cupFinal.applyTo(Budgets.of(site.needKbps() / 2)))));
        measure(
                "channel change at half of need, with a reserve",
                sites,
                60_000,
                true,
                site -> Work.of(List.of(crowd.zap(site))));
    }

    @Test
    void solvers() {
        System.out.println("viewers  plans  worse than the optimum for 1% less: greedy, greedy with search");
        for (int size : new int[] {50, 200, 667, 5000}) {
            int plans = size < 1000 ? 300 : 40;
            int[] worse = new int[2];
            List<Timings> timings = List.of(new Timings(), new Timings(), new Timings());
            for (int i = 0; i < plans; i++) {
                Judge judge = new Judge(lineup, crowd.viewers(size));
                Offline site = Offline.of(lineup, judge.audience());
                long budgetKbps = (long) (site.needKbps() * (0.05 + 0.9 * crowd.random.nextDouble()));
                List<Function<Knapsack, int[]>> planners = List.of(
                        knapsack -> knapsack.fill(budgetKbps),
                        knapsack -> knapsack.solve(budgetKbps, budgetKbps / 100, 4000),
                        knapsack -> knapsack.solve(budgetKbps, 0, Long.MAX_VALUE));
                double[] bar = judge.penalty(site.optimum(budgetKbps - budgetKbps / 100)::kbps);
                for (int planner = 0; planner < planners.size(); planner++) {
                    timings.get(planner).start();
                    int[] items = planners.get(planner).apply(site.knapsack());
                    timings.get(planner).stop();
                    if (Judge.compare(judge.penalty(site.planOf(items)::kbps), bar) > 0) {
                        assertThat(planner).as("the exact planner").isLessThan(2);
                        worse[planner]++;
                    }
                }
            }
            System.out.printf("%7d %6d  %d, %d%n", size, plans, worse[0], worse[1]);
            timings.get(0).print("  greedy");
            timings.get(1).print("  greedy with search");
            timings.get(2).print("  exact");
        }
    }

    private List<TestSite> sitesOf(int size) {
        return IntStream.range(0, VIEWERS / size)
                .mapToObj(site -> crowd.site(site, size))
                .toList();
    }

    private void measureRoutine(List<TestSite> sites) {
        long[] nextViewer = {1_000_000};
        sites.forEach(site -> site.planner = new SitePlanner());
        measure("join", sites, 60_000, true, site -> {
            if (site.ledger.contains(nextViewer[0] - sites.size() + 1)) {
                site.commit(Work.of(List.of(site.leaving(nextViewer[0] - sites.size() + 1))));
            }
            return Work.of(List.of(crowd.join(site, ++nextViewer[0])));
        });
        sites.forEach(site ->
                site.commit(Work.of(List.of(site.leaving(nextViewer[0] - sites.size() + 1 + site.ledger.site())))));
        measure("channel change", sites, 60_000, true, site -> Work.of(List.of(crowd.zap(site))));
        measure("review", sites, 3000, true, site -> {
            site.commit(Work.of(List.of(crowd.zap(site))));
            site.nowMs += 60_000;
            site.takeSurvey();
            return Work.NONE;
        });
        measure("a new leader's first look", sites, 3000, true, site -> {
            site.planner = new SitePlanner();
            return Work.NONE;
        });
        measure("667 joins in one record", sites, 3000, false, this::manyJoins);
    }

    /** Each lists 20 viewers again, with the links that they had. */
    private void measureSurveys(List<TestSite> sites) {
        Timings timings = new Timings();
        for (int round = -200; round < 200; round++) {
            timings = round == 0 ? new Timings() : timings;
            List<Survey> listings =
                    sites.stream().map(site -> relist(site).nextSurvey()).toList();
            for (int i = 0; i < sites.size(); i++) {
                timings.start();
                sites.get(i).measurements.accept(0, listings.get(i));
                timings.stop();
            }
            sites.forEach(site -> site.commit(Work.NONE));
        }
        timings.print("taking a survey");
        measure("planning after it", sites, 60_000, true, site -> {
            relist(site).takeSurvey();
            return Work.NONE;
        });
    }

    private TestSite relist(TestSite site) {
        for (int i = 0; i < 20; i++) {
            long viewer = site.ledger.viewer(crowd.random.nextInt(site.ledger.size()));
            site.report(viewer, site.links.get(viewer));
        }
        return site;
    }

    private Work manyJoins(TestSite site) {
        List<SiteRequest> joins = new ArrayList<>();
        for (long id = 2_000_000; joins.size() < 667; id++) {
            joins.add(crowd.join(site, id));
        }
        site.planner = new SitePlanner();
        site.plan(Work.NONE);
        return Work.of(joins);
    }

    /** As many rounds again go first, to warm the compiler up. */
    private static void measure(
            String name, List<TestSite> sites, int calls, boolean apply, Function<TestSite, Work> work) {
        int rounds = Math.max(1, calls / sites.size());
        Timings timings = new Timings();
        for (int round = -rounds; round < rounds; round++) {
            timings = round == 0 ? new Timings() : timings;
            List<Work> works = sites.stream().map(work).toList();
            for (int i = 0; i < sites.size(); i++) {
                timings.start();
                SiteRecord.Builder planned = sites.get(i).plan(works.get(i));
                SiteRecord record = planned == null ? null : planned.build();
                while (apply && !works.get(i).requests().isEmpty() && record.getThroughSeq() == 0) {
                    sites.get(i).ledger.apply(record); // it raised others first, which the request pays for
                    record = sites.get(i).plan(works.get(i)).build();
                }
                timings.stop();
                if (record != null) {
                    timings.decided(record);
                    if (apply) {
                        sites.get(i).ledger.apply(record);
                    }
                }
                sites.get(i).records.clear();
            }
        }
        timings.print(name);
    }

    private static void measureApplying(List<TestSite> sites, Function<TestSite, Work> work) {
        List<SiteRecord> records =
                sites.stream().map(site -> site.plan(work.apply(site)).build()).toList();
        Timings timings = new Timings();
        for (int round = -10; round < 10; round++) {
            timings = round == 0 ? new Timings() : timings;
            List<Ledger> copies = sites.stream()
                    .map(site -> Ledger.fromSnapshot(site.ledger.snapshot()))
                    .toList();
            for (int i = 0; i < copies.size(); i++) {
                timings.start();
                copies.get(i).apply(records.get(i));
                timings.stop();
            }
        }
        timings.print("  checked and applied");
    }
}
