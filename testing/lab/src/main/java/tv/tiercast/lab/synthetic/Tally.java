package tv.tiercast.lab.synthetic;

import java.util.Map;
import java.util.TreeMap;
import tv.tiercast.lab.summary.Waits;

/** What the sites of one lane have seen. */
final class Tally {
    final Waits tune = new Waits();
    final Waits fit = new Waits();

    /** For each cut, by when it began: how long its slowest site took. */
    final Map<Long, Long> slowestUsByCut = new TreeMap<>();

    long refused;
    long moves;
    long openings;
    long appends;
    long repeats;

    void add(Tally other) {
        tune.add(other.tune);
        fit.add(other.fit);
        other.slowestUsByCut.forEach((cut, us) -> slowestUsByCut.merge(cut, us, Math::max));
        refused += other.refused;
        moves += other.moves;
        openings += other.openings;
        appends += other.appends;
        repeats += other.repeats;
    }
}
