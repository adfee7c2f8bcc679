package tv.tiercast.lab.summary;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import tv.tiercast.checker.history.RunEvent;

/** Judges whether a run's figures measure the product, or the lab. */
final class LabDoubts {
    private static final double MOST_LAG_MS = 20;

    /** A wait includes the lab's lateness. Beyond {@link #MOST_LAG_MS}, that may be at most this share of it. */
    private static final double MOST_SHARE_OF_A_WAIT = 0.1;

    private LabDoubts() {}

    /** Empty if the run is a measurement. */
    static List<String> of(Figures figures, List<RunEvent> events) {
        List<String> doubts = new ArrayList<>();
        double lagMs = figures.generatorLag.percentileMs(99);
        if (lagMs > MOST_LAG_MS) {
            doubts.add(String.format(Locale.ROOT, "the lab's viewers ran %,.0f ms late at p99", lagMs));
        }
        double requestLagMs = figures.requestLag.percentileMs(99);
        if (requestLagMs > Math.max(MOST_LAG_MS, MOST_SHARE_OF_A_WAIT * figures.tune.percentileMs(99))) {
            doubts.add(String.format(Locale.ROOT, "the lab made its requests %,.0f ms late at p99", requestLagMs));
        }
        long timed = figures.tune.count()
                + figures.cutsByDueUs.values().stream()
                        .mapToLong(cut -> cut.timeToFit.count())
                        .sum();
        if (figures.droppedAtViewers * 100 > timed) {
            doubts.add(String.format(
                    Locale.ROOT,
                    "the lab's sockets dropped %,d datagrams, which is enough to move a p99",
                    figures.droppedAtViewers));
        }
        if (events.stream().anyMatch(event -> event.getUsage().getPartial())) {
            doubts.add("the cores leave out a machine that did not report its own");
        }
        return doubts;
    }
}
