package tv.tiercast.lab.compare;

import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import tv.tiercast.lab.audience.BudgetSchedule;
import tv.tiercast.lab.population.Population;
import tv.tiercast.lab.scenario.Action;
import tv.tiercast.lab.scenario.Event;
import tv.tiercast.lab.scenario.Scenario;

/** A comparison's simulated time, in ticks of half a second from the start of measuring. */
public final class ComparisonTimeline {
    public static final int TICKS_PER_S = 2;

    /** Played before measuring starts, so that no rule is judged on its first samples. */
    static final int WARM_UP_TICKS = 20 * TICKS_PER_S;

    /** Solving a site under shortage takes tens of milliseconds, so about this many are solved in all. */
    private static final int SOLVED_SITES = 600;

    private final Population population;
    private final List<Event> events;
    private final int ticks;
    private final int[] sampled;

    ComparisonTimeline(Population population) {
        Scenario scenario = population.scenario();
        this.population = population;
        events = scenario.events();
        ticks = (int) Math.ceil(scenario.durationS() * TICKS_PER_S);
        int samples = Math.min(
                ticks, Math.max(12, Math.min(60, SOLVED_SITES / scenario.sites().count())));
        sampled = IntStream.range(0, samples)
                .map(i -> (int) ((i + 0.5) * ticks / samples))
                .toArray();
    }

    public static double seconds(int tick) {
        return tick / (double) TICKS_PER_S;
    }

    public int ticks() {
        return ticks;
    }

    /** The moments at which the optimum is worked out. */
    public double[] sampledS() {
        return Arrays.stream(sampled).mapToDouble(ComparisonTimeline::seconds).toArray();
    }

    int samples() {
        return sampled.length;
    }

    /** Which sampled moment a tick is; negative if it is none. */
    int sampleAt(int tick) {
        return Arrays.binarySearch(sampled, tick);
    }

    /** Faults of processes, networks and clocks, which a comparison has no use for. */
    public long ignoredEvents() {
        return events.stream()
                .filter(event -> event.action() instanceof Action.OnNode
                        || event.action() instanceof Action.CutOff
                        || (event.action() instanceof Action.Budget budget
                                && !budget.link().isEmpty())
                        || event.action() instanceof Action.UpstreamLoss
                        || event.action() instanceof Action.Renew
                        || event.action() instanceof Action.Sleep)
                .count();
    }

    List<Event> eventsAt(int site) {
        return events.stream()
                .filter(event -> event.action() instanceof Action.OnSites action
                        && action.sites().contains(site))
                .toList();
    }

    /** A site's budget at each tick: the lower of the operator's figure and the link's, each the latest that holds. */
    long[] budgetKbps(int site) {
        long[] declared = kbpsBy(Action.Budget.By.OPERATOR, site, population.uplinkKbps(site));
        long[] link = kbpsBy(Action.Budget.By.LINK, site, Long.MAX_VALUE);
        long[] planned = kbpsBy(Action.Budget.By.PLAN, site, Long.MAX_VALUE);
        long[] unread = kbpsBy(Action.Budget.By.NOBODY, site, Long.MAX_VALUE);
        Arrays.setAll(declared, tick -> Longs.min(declared[tick], planned[tick], link[tick], unread[tick]));
        return declared;
    }

    private long[] kbpsBy(Action.Budget.By by, int site, long uncutKbps) {
        long[] kbps = new long[ticks];
        Arrays.fill(kbps, uncutKbps);
        for (BudgetSchedule.Step step : BudgetSchedule.of(events, site, population.needKbps(site))) {
            if (step.by() == by) {
                Arrays.fill(
                        kbps, tickFrom(step.atUs() / 1e6), ticks, step.kbps().orElse(uncutKbps));
            }
        }
        return kbps;
    }

    private int tickFrom(double timeS) {
        return (int) Math.min(ticks, Math.ceil(timeS * TICKS_PER_S));
    }
}
