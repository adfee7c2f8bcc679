package tv.tiercast.controller.rehearsal;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static tv.tiercast.runtime.DrillPace.LEAST_FIRST_PAUSE_NANOS;
import static tv.tiercast.runtime.DrillPace.LEAST_LATER_PAUSE_NANOS;

import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.controller.node.Counter;
import tv.tiercast.controller.node.Counters;
import tv.tiercast.controller.shard.PlanningShard;
import tv.tiercast.controller.shard.ShardStateMachine;
import tv.tiercast.controller.site.Specimen;
import tv.tiercast.runtime.DrillPace;
import tv.tiercast.runtime.Loop;

/** Keeps the code for a budget cut compiled, by rehearsing cuts on copies of live sites. */
public final class Drills {
    private static final Logger LOG = LoggerFactory.getLogger(Drills.class);

    private static final int FIRST_ROUNDS = 400;

    /** The compiler is busy for about this long after the first rounds. */
    private static final long COMPILING_NANOS = MILLISECONDS.toNanos(10_000);

    private final Loop loop;
    private final Map<Integer, ShardStateMachine<?, ?>> shards;
    private final Counters counters;
    private int attempts;
    private final DrillPace pace;
    private volatile long warmAtNanos;

    /** {@code loop} should do nothing else. */
    public Drills(Loop loop, Map<Integer, ShardStateMachine<?, ?>> shards, Counters counters, int cores) {
        this.pace = new DrillPace(FIRST_ROUNDS, cores);
        this.loop = loop;
        this.shards = shards;
        this.counters = counters;
        this.warmAtNanos = loop.nowNanos() + COMPILING_NANOS;
    }

    public void start() {
        loop.execute(this::fetch);
    }

    /** Whether the process is new or the first rounds' code is still being compiled, so that a cut would be slow. Any thread may ask. */
    public boolean isWarmingUp() {
        return loop.nowNanos() < warmAtNanos;
    }

    private void fetch() {
        List<PlanningShard> held =
                shards.values().stream().map(PlanningShard.class::cast).toList();
        if (held.isEmpty()) {
            fetchAfter(LEAST_LATER_PAUSE_NANOS);
            return;
        }
        attempts = (attempts + 1) & Integer.MAX_VALUE;
        held.get(attempts % held.size())
                .copySite(
                        attempts / held.size(),
                        specimen -> loop.execute(() -> specimen.ifPresentOrElse(
                                this::rehearse,
                                () -> fetchAfter(
                                        isWarmingUp()
                                                ? LEAST_FIRST_PAUSE_NANOS
                                                : LEAST_LATER_PAUSE_NANOS / held.size()))));
    }

    private void rehearse(Specimen specimen) {
        long startNanos = loop.nowNanos();
        try {
            counters.add(
                    Counter.REHEARSED_CHANGES, CutDrill.play(specimen, attempts).get(Counter.CHANGES_APPLIED));
            counters.count(Counter.CUTS_REHEARSED);
        } catch (RuntimeException e) {
            LOG.error(
                    "A rehearsal on a copy of site {} failed; there will be no more",
                    specimen.ledger().site(),
                    e);
            return;
        }
        long tookNanos = loop.nowNanos() - startNanos;
        if (pace.isHurrying()) {
            warmAtNanos = loop.nowNanos() + COMPILING_NANOS;
        }
        fetchAfter(pace.pauseNanosAfter(tookNanos));
    }

    private void fetchAfter(long nanos) {
        loop.schedule(nanos, NANOSECONDS, this::fetch);
    }
}
