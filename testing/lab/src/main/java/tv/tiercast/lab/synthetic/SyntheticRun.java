package tv.tiercast.lab.synthetic;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tv.tiercast.agent.link.ControllerPort;
import tv.tiercast.api.client.OperatorClient;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.lab.population.Population;
import tv.tiercast.lab.scenario.Action;
import tv.tiercast.lab.scenario.Event;
import tv.tiercast.lab.scenario.Scenario;
import tv.tiercast.lab.summary.Waits;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Platform;
import tv.tiercast.runtime.SiteSet;

/**
 * Loads running controllers with a share of a scenario's sites, without viewers, agents or forwarders: it sends
 * the records and summaries that agents would. It plays channel changes and the {@code budget} and {@code tune}
 * events. Its times end when the site could deliver the record, and it checks no promise.
 */
public final class SyntheticRun {
    private static final long POLL_NANOS = 50_000_000;
    private static final double DRAIN_S = 1;

    private final Platform platform;
    private final Scenario scenario;
    private final Population population;
    private final SiteSet share;
    private final @Nullable OperatorClient operator;
    private final Loop loop;
    private final List<SyntheticLane> lanes;
    private final List<Runnable> script = new ArrayList<>();
    private final Map<String, Object> figures = new LinkedHashMap<>();
    private final CompletableFuture<Map<String, Object>> result = new CompletableFuture<>();

    /** Without an {@code operator}, every cut is reported by the site's link monitor. */
    public SyntheticRun(
            Platform platform, Scenario scenario, SiteSet share, int laneCount, @Nullable OperatorClient operator) {
        this.platform = platform;
        this.scenario = scenario;
        this.population = new Population(scenario);
        this.share = share.clip(scenario.sites().count());
        this.operator = operator;
        this.loop = platform.newLoop("synthetic");
        int[] sites = this.share.stream().toArray();
        if (sites.length == 0 || laneCount < 1) {
            throw new BadInputException("there must be at least one of the scenario's sites, and one lane");
        }
        int count = Math.min(laneCount, sites.length);
        List<Loop> loops = IntStream.range(0, Math.min(count, platform.cores()))
                .mapToObj(i -> platform.newLoop("synthetic-" + i))
                .toList();
        List<Map<Long, Lineup>> catalogs = Stream.<Map<Long, Lineup>>generate(HashMap::new)
                .limit(loops.size())
                .toList();
        List<ControllerPort> ports = loops.stream()
                .map(each -> new ControllerPort(platform.network(), each))
                .toList();
        this.lanes = IntStream.range(0, count)
                .mapToObj(i -> new SyntheticLane(
                        platform,
                        loops.get(i % loops.size()),
                        ports.get(i % loops.size()),
                        catalogs.get(i % loops.size()),
                        population,
                        IntStream.iterate(i, at -> at < sites.length, at -> at + count)
                                .map(at -> sites[at])
                                .toArray()))
                .toList();
        scenario.events().forEach(this::prepare);
    }

    /**
     * Joins the audience, waits {@code settleS} and for the time of day {@code notBeforeWallMs}, and plays.
     *
     * @return the figures, by name
     */
    public CompletableFuture<Map<String, Object>> play(
            List<Address> controllers, int standbys, double settleS, long notBeforeWallMs, Consumer<String> progress) {
        long startNanos = loop.nowNanos();
        lanes.forEach(lane -> lane.start(controllers, standbys));
        figures.put("sites", share.size());
        figures.put("viewers", share.stream().mapToLong(population::viewerCount).sum());
        awaitJoined(() -> {
            figures.put("cold_start_s", NANOSECONDS.toMillis(loop.nowNanos() - startNanos) / 1000.0);
            progress.accept(figures.get("viewers") + " viewers joined in " + figures.get("cold_start_s") + " s");
            double waitS = Math.max(settleS, (notBeforeWallMs - platform.wallMs()) / 1000.0);
            double zappingS = waitS + scenario.durationS();
            double perViewer = scenario.zapsPerHour() * zappingS / 3600;
            lanes.forEach(lane -> lane.startZaps(share, perViewer, zappingS, Action.ANY_CHANNEL));
            after(waitS, () -> {
                progress.accept("measuring for " + scenario.durationS() + " s");
                measure();
            });
        });
        return result;
    }

    private void measure() {
        Tally unused = tally();
        figures.put(
                "links",
                askAll((lane, sites) -> lane.linkCount()).stream()
                        .mapToInt(Integer::intValue)
                        .sum());
        script.forEach(Runnable::run);
        after(scenario.durationS() + DRAIN_S, () -> {
            Tally total = tally();
            figures.put("tune_ms", percentiles(total.tune));
            figures.put("time_to_record_ms", percentiles(total.fit));
            figures.put(
                    "slowest_site_by_cut_ms",
                    total.slowestUsByCut.values().stream().map(us -> us / 1000).toList());
            putStores(total);
            figures.put("refused", total.refused);
            figures.put("unanswered", sum(SyntheticSite::unanswered));
            figures.put("cuts_unanswered", sum(site -> site.awaitsFit() ? 1 : 0));
            figures.put("moves", total.moves);
            figures.put("snapshots", total.openings);
            figures.put("appends", total.appends);
            figures.put("repeated_appends", total.repeats);
            result.complete(figures);
        });
    }

    private void putStores(Tally total) {
        List<Long> seconds =
                LongStream.range(0, (long) scenario.durationS()).boxed().toList();
        Map<Boolean, List<Long>> byBurst = seconds.stream().collect(Collectors.partitioningBy(this::isInABurst));
        figures.put("calm", storesIn(total, byBurst.getOrDefault(false, List.of())));
        figures.put("burst", storesIn(total, byBurst.getOrDefault(true, List.of())));
        for (int percentile : List.of(50, 99)) {
            figures.put(
                    "store_p" + percentile + "_by_second_ms",
                    seconds.stream()
                            .map(second -> total.storesIn(second).percentileMs(percentile))
                            .toList());
        }
        figures.put("unstored", sum(SyntheticSite::unstored));
    }

    private boolean isInABurst(long second) {
        return scenario.events().stream()
                .anyMatch(event -> event.action() instanceof Action.Tune tune
                        && second + 1 > event.atS()
                        && second < event.atS() + Math.max(tune.overS(), 0.001));
    }

    private static Map<String, Object> storesIn(Tally total, List<Long> seconds) {
        Waits stores = new Waits();
        seconds.forEach(second -> stores.add(total.storesIn(second)));
        return new TreeMap<>(
                Map.of("records_per_s", stores.count() / Math.max(1, seconds.size()), "store_ms", percentiles(stores)));
    }

    private void prepare(Event event) {
        if (event.action() instanceof Action.Tune tune) {
            at(
                    event.atS(),
                    () -> lanes.forEach(
                            lane -> lane.startZaps(tune.sites(), tune.share(), tune.overS(), tune.channel())));
        } else if (event.action() instanceof Action.Budget budget) {
            if (!budget.link().isEmpty()) {
                throw new BadInputException("synthetic sites have no links below their uplinks");
            }
            if (budget.by() == Action.Budget.By.NOBODY) {
                throw new BadInputException("synthetic sites lose no packets, so they cannot play 'by: nobody'");
            }
            SiteSet sites = SiteSet.of(budget.sites().stream().filter(share::contains));
            Map<Integer, Long> kbps = sites.stream()
                    .boxed()
                    .collect(Collectors.toMap(site -> site, site -> population.budgetKbps(budget, site)));
            OperatorClient by = budget.by() == Action.Budget.By.LINK ? null : operator;
            String source = "synthetic-" + script.size();
            if (sites.size() > 0) {
                at(event.atS(), () -> cut(sites, kbps, by, source));
            }
            if (sites.size() > 0 && event.untilS() <= scenario.durationS()) {
                at(event.untilS(), () -> undoCut(sites, by, source));
            }
        }
    }

    private void cut(SiteSet sites, Map<Integer, Long> kbps, @Nullable OperatorClient by, String source) {
        long nowNanos = loop.nowNanos();
        lanes.forEach(lane -> lane.atSites(sites, site -> {
            long siteKbps = kbps.getOrDefault(site.id, 0L);
            site.expectCut(siteKbps, nowNanos);
            if (by == null) {
                site.setCapacity(OptionalLong.of(siteKbps));
            }
        }));
        if (by != null) {
            failIfFails(by.declare(source, platform.wallMs(), kbps));
        }
    }

    private void undoCut(SiteSet sites, @Nullable OperatorClient by, String source) {
        if (by == null) {
            lanes.forEach(lane -> lane.atSites(sites, site -> site.setCapacity(OptionalLong.empty())));
        } else {
            failIfFails(by.withdraw(source, platform.wallMs(), sites));
        }
    }

    private void failIfFails(CompletableFuture<?> call) {
        CompletableFuture<?> unused = call.exceptionally(error -> {
            result.completeExceptionally(error);
            return null;
        });
    }

    private void awaitJoined(Runnable then) {
        loop.schedule(POLL_NANOS, NANOSECONDS, () -> {
            if (sum(site -> site.hasJoined() ? 0 : 1) == 0) {
                then.run();
            } else {
                awaitJoined(then);
            }
        });
    }

    private void at(double seconds, Runnable action) {
        script.add(() -> after(seconds, action));
    }

    private void after(double seconds, Runnable action) {
        loop.schedule((long) (seconds * SECONDS.toNanos(1)), NANOSECONDS, action);
    }

    /** Blocks, which is why the run has a loop to itself. */
    private int sum(ToIntFunction<SyntheticSite> value) {
        return askAll((lane, sites) -> sites.stream().mapToInt(value).sum()).stream()
                .mapToInt(Integer::intValue)
                .sum();
    }

    private Tally tally() {
        long nowNanos = loop.nowNanos();
        Tally total = new Tally(nowNanos);
        askAll((lane, sites) -> lane.takeTally(nowNanos)).forEach(total::add);
        return total;
    }

    private <T> List<T> askAll(BiFunction<SyntheticLane, List<SyntheticSite>, T> question) {
        List<CompletableFuture<T>> answers = lanes.stream()
                .map(lane -> lane.ask(sites -> question.apply(lane, sites)))
                .toList();
        return answers.stream().map(CompletableFuture::join).toList();
    }

    private static Map<String, Object> percentiles(Waits waits) {
        Map<String, Object> values = new LinkedHashMap<>();
        values.put("n", waits.count());
        values.put("p50", waits.percentileMs(50));
        values.put("p99", waits.percentileMs(99));
        values.put("p999", waits.percentileMs(99.9));
        values.put("max", waits.percentileMs(100));
        return values;
    }
}
