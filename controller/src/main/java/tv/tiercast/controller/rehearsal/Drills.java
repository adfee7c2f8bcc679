package tv.tiercast.controller.rehearsal;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.controller.node.Counter;
import tv.tiercast.controller.node.Counters;
import tv.tiercast.controller.shard.Shard;
import tv.tiercast.controller.site.Specimen;
import tv.tiercast.runtime.Loop;

/**
 * Keeps the code for a budget cut compiled, by rehearsing cuts on copies of live sites. A controller may run for weeks
 * before its first storm, and the JIT compiler meanwhile throws away code that the daily work does not use.
 */
public final class Drills {
    private static final Logger LOG = LoggerFactory.getLogger(Drills.class);

    /** These follow each other closely, to get the code compiled in the first place. */
    private static final int FIRST_ROUNDS = 400;

    /** A smaller machine needs its cores for serving, and takes the slow pace from the start. */
    private static final int LEAST_CORES_TO_HURRY = 4;

    /** A pause is this many times as long as the rehearsal before it, which bounds their share of a core. */
    private static final int FIRST_REST = 2;

    private static final int LATER_REST = 100;
    private static final long LEAST_FIRST_PAUSE_NANOS = MILLISECONDS.toNanos(5);
    private static final long LEAST_LATER_PAUSE_NANOS = MILLISECONDS.toNanos(250);
    private static final long LONGEST_PAUSE_NANOS = MILLISECONDS.toNanos(5000);

    /** The compiler is busy for about this long after the first rounds. */
    private static final long COMPILING_NANOS = MILLISECONDS.toNanos(10_000);

    private final Loop loop;
    private final Map<Integer, Shard> shards;
    private final Counters counters;
    private int attempts;
    private int rounds;
    private volatile long warmAtNanos = Long.MIN_VALUE;

    /** {@code loop} should do nothing else. */
    public Drills(Loop loop, Map<Integer, Shard> shards, Counters counters, int cores) {
        this.rounds = cores < LEAST_CORES_TO_HURRY ? FIRST_ROUNDS : 0;
        this.loop = loop;
        this.shards = shards;
        this.counters = counters;
    }

    public void start() {
        loop.execute(this::fetch);
    }

    /** Whether the first rounds' code is still being compiled, so that a cut would be slow. Any thread may ask. */
    public boolean isWarmingUp() {
        return loop.nowNanos() < warmAtNanos;
    }

    private void fetch() {
        List<Shard> held = List.copyOf(shards.values());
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
                    Counter.REHEARSED_CHANGES,
                    Rehearsal.play(specimen, attempts).get(Counter.CHANGES_APPLIED));
            counters.count(Counter.CUTS_REHEARSED);
        } catch (RuntimeException e) {
            LOG.error(
                    "A rehearsal on a copy of site {} failed; there will be no more",
                    specimen.ledger().site(),
                    e);
            return;
        }
        long tookNanos = loop.nowNanos() - startNanos;
        if (rounds < FIRST_ROUNDS) {
            rounds++;
            warmAtNanos = loop.nowNanos() + COMPILING_NANOS;
        }
        fetchAfter(
                rounds < FIRST_ROUNDS
                        ? Math.max(LEAST_FIRST_PAUSE_NANOS, FIRST_REST * tookNanos)
                        : Math.max(LEAST_LATER_PAUSE_NANOS, LATER_REST * tookNanos));
    }

    private void fetchAfter(long nanos) {
        loop.schedule(Math.min(nanos, LONGEST_PAUSE_NANOS), NANOSECONDS, this::fetch);
    }
}
