package tv.tiercast.lab.synthetic;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.Map;
import java.util.TreeMap;
import tv.tiercast.lab.summary.Waits;

/** What the sites of one lane have seen. */
final class Tally {
    final Waits tune = new Waits();
    final Waits fit = new Waits();

    /** For each cut, by when it began: how long its slowest site took. */
    final Map<Long, Long> slowestUsByCut = new TreeMap<>();

    /** How long steps took to be stored, by the second in which they were sent. */
    final Map<Long, Waits> storesBySecond = new TreeMap<>();

    private final long startNanos;
    long refused;
    long moves;
    long openings;
    long appends;
    long repeats;

    Tally(long startNanos) {
        this.startNanos = startNanos;
    }

    void stored(long sentNanos, long nowNanos) {
        if (sentNanos >= startNanos) {
            storesIn(NANOSECONDS.toSeconds(sentNanos - startNanos)).record((nowNanos - sentNanos) / 1000);
        }
    }

    Waits storesIn(long second) {
        return storesBySecond.computeIfAbsent(second, unused -> new Waits());
    }

    void add(Tally other) {
        tune.add(other.tune);
        fit.add(other.fit);
        other.slowestUsByCut.forEach((cut, us) -> slowestUsByCut.merge(cut, us, Math::max));
        other.storesBySecond.forEach((second, waits) -> storesIn(second).add(waits));
        refused += other.refused;
        moves += other.moves;
        openings += other.openings;
        appends += other.appends;
        repeats += other.repeats;
    }
}
