package tv.tiercast.controller.link;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import tv.tiercast.runtime.Loop;

/**
 * Visits every link once a period, a few at a time and evenly over it. Thousands of writes in a row would hold up the
 * requests on those links for as long as a round trip.
 */
final class LinkRounds<T> {
    static final int LINKS_PER_STEP = 32;

    private final Loop loop;
    private final long periodNanos;
    private final Collection<T> links;
    private final Consumer<List<T>> visit;
    private List<T> round = List.of();
    private int visited;
    private long startNanos;

    /** {@code links} is read anew for each round. */
    LinkRounds(Loop loop, long periodMs, Collection<T> links, Consumer<List<T>> visit) {
        this.loop = loop;
        this.periodNanos = MILLISECONDS.toNanos(periodMs);
        this.links = links;
        this.visit = visit;
        loop.schedule(periodNanos, NANOSECONDS, this::begin);
    }

    private void begin() {
        round = List.copyOf(links);
        visited = 0;
        startNanos = loop.nowNanos();
        step();
    }

    private void step() {
        int from = visited;
        visited = Math.min(round.size(), from + LINKS_PER_STEP);
        visit.accept(round.subList(from, visited));
        boolean done = visited == round.size();
        long dueNanos = startNanos + (done ? periodNanos : periodNanos * visited / round.size());
        loop.schedule(Math.max(0, dueNanos - loop.nowNanos()), NANOSECONDS, done ? this::begin : this::step);
    }
}
