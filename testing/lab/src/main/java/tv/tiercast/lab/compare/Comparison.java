package tv.tiercast.lab.compare;

import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.lab.compare.rules.ComparedViewer;
import tv.tiercast.lab.compare.rules.Contender;
import tv.tiercast.lab.compare.rules.GroupingRule;
import tv.tiercast.lab.compare.rules.Load;
import tv.tiercast.lab.optimum.Demand;
import tv.tiercast.lab.optimum.LineOptimum;
import tv.tiercast.lab.optimum.Optimum;
import tv.tiercast.lab.population.Population;
import tv.tiercast.lab.scenario.Scenario;
import tv.tiercast.runtime.BadInputException;

/** Plays rules on the same audience and links in simulated time, beside the optimum at sampled moments. */
public final class Comparison {
    /** Sites are played this many at a time, in parallel, and summed in order, so that results repeat exactly. */
    private static final int BATCH_SITES = 32;

    private record SiteResult(Map<Contender, RuleOutcome> outcomes, Picture optimum) {}

    private final Population population;
    private final ComparisonTimeline timeline;
    private final Map<Contender, RuleOutcome> outcomes = new EnumMap<>(Contender.class);
    private final Picture optimum;
    private final double[] budgetMbps;

    private Comparison(Scenario scenario, Set<Contender> contenders) {
        if (scenario.sites().linesPerPort() > 0) {
            throw new BadInputException(
                    "compare knows no ports around lines; leave out 'lines_per_port' and 'port_mbps'");
        }
        population = new Population(scenario);
        timeline = new ComparisonTimeline(population);
        int devices = population.lineup().deviceCount();
        contenders.forEach(contender -> outcomes.put(contender, new RuleOutcome(devices, timeline, 0)));
        optimum = new Picture(devices, timeline.samples(), 0);
        budgetMbps = new double[timeline.ticks()];
    }

    public static Comparison run(Scenario scenario) {
        return run(scenario, EnumSet.allOf(Contender.class), sites -> {});
    }

    /** Plays only these rules, and tells {@code progress} how many sites are done. */
    public static Comparison run(Scenario scenario, Set<Contender> contenders, IntConsumer progress) {
        return run(scenario, contenders, progress, UnaryOperator.identity());
    }

    /** The same with a variant of each rule. */
    static Comparison run(
            Scenario scenario, Set<Contender> contenders, IntConsumer progress, UnaryOperator<GroupingRule> variant) {
        Comparison comparison = new Comparison(scenario, contenders);
        int count = scenario.sites().count();
        for (int first = 0; first < count; first += BATCH_SITES) {
            int end = Math.min(count, first + BATCH_SITES);
            IntStream.range(first, end)
                    .parallel()
                    .mapToObj(site -> comparison.play(site, variant))
                    .toList()
                    .forEach(comparison::add);
            IntStream.range(first, end).forEach(comparison::addBudget);
            progress.accept(end);
        }
        return comparison;
    }

    public Population population() {
        return population;
    }

    public ComparisonTimeline timeline() {
        return timeline;
    }

    public Map<Contender, RuleOutcome> outcomes() {
        return Collections.unmodifiableMap(outcomes);
    }

    public RuleOutcome of(Contender contender) {
        return Objects.requireNonNull(outcomes.get(contender));
    }

    /** At the sampled moments. */
    public Picture optimum() {
        return optimum;
    }

    /** The mean over sites, at each tick. */
    public double[] budgetMbps() {
        return budgetMbps.clone();
    }

    private SiteResult play(int site, UnaryOperator<GroupingRule> variant) {
        Map<Contender, RuleOutcome> played = new EnumMap<>(Contender.class);
        Picture best = new Picture(population.lineup().deviceCount(), timeline.samples(), 1);
        for (Contender contender : outcomes.keySet()) {
            SiteRun run = new SiteRun(population, timeline, site, variant.apply(contender.start(population, site)));
            played.put(contender, run.play(played.isEmpty() ? sample -> solve(run, sample, best) : sample -> {}));
        }
        return new SiteResult(played, best);
    }

    /** The optimum gives every viewer the channel that it wants, whatever the rule being played has done. */
    private void solve(SiteRun run, int sample, Picture best) {
        List<List<ComparedViewer>> lines =
                run.viewers().stream().map(ComparedViewer::line).distinct().toList();
        List<List<Demand>> demands = lines.stream().map(this::demandsOf).toList();
        List<Demand> all = demands.stream().flatMap(List::stream).toList();
        Optimum.Plan plan = new Optimum(all, population.lineup().maxGroups()).within(run.budgetKbps());
        best.carried(sample, plan.kbps());
        for (int i = 0; i < lines.size(); i++) {
            look(lines.get(i), demands.get(i), plan, best);
        }
    }

    private List<Demand> demandsOf(List<ComparedViewer> line) {
        List<Demand> alone = line.stream()
                .map(viewer -> viewer.demand(viewer.wanted(), viewer.linkKbps()))
                .toList();
        if (line.size() == 1) {
            return alone;
        }
        int lineKbps = line.stream().mapToInt(ComparedViewer::linkKbps).min().orElseThrow();
        int[] ceilingsKbps =
                LineOptimum.ceilingsKbps(alone, lineKbps, population.lineup().maxGroups());
        return IntStream.range(0, line.size())
                .mapToObj(i -> line.get(i).demand(line.get(i).wanted(), ceilingsKbps[i]))
                .toList();
    }

    /** As for the rules, a screen's goal is what the others leave room for. */
    private static void look(List<ComparedViewer> line, List<Demand> demands, Optimum.Plan plan, Picture best) {
        Load load = new Load();
        demands.forEach(demand -> load.add(demand.ladder(), plan.tierOf(demand)));
        for (int i = 0; i < line.size(); i++) {
            Ladder ladder = demands.get(i).ladder();
            int tier = plan.tierOf(demands.get(i));
            int roomKbps = (int) Math.max(0, line.get(i).linkKbps() - load.kbps() + (tier < 0 ? 0 : ladder.kbps(tier)));
            Demand seen = line.get(i).demand(ladder, roomKbps);
            best.look(seen, tier, Viewing.score(seen, tier, roomKbps));
        }
    }

    private void add(SiteResult site) {
        site.outcomes.forEach((contender, outcome) -> of(contender).add(outcome));
        optimum.add(site.optimum);
    }

    private void addBudget(int site) {
        long[] kbps = timeline.budgetKbps(site);
        int sites = population.scenario().sites().count();
        Arrays.setAll(budgetMbps, tick -> budgetMbps[tick] + kbps[tick] / 1000.0 / sites);
    }
}
