package tv.tiercast.lab.summary;

import java.util.SortedMap;
import java.util.TreeMap;
import tv.tiercast.checker.history.Tally;
import tv.tiercast.lab.table.wire.PartTimes;

/** Keeps one part's waits apart, by the second and by the stage, so that a table can say where and when the time went. */
final class PartTimer {
    private static final class Second {
        final Waits whole = Waits.coarse();
        final Waits untilSent = Waits.coarse();
        final Waits untilDelivered = Waits.coarse();
        final Waits untilAnswered = Waits.coarse();
        long lastAnswerUs = Long.MIN_VALUE;
    }

    private final long startUs;
    private final SortedMap<Integer, Second> seconds = new TreeMap<>();
    private long firstRequests;

    PartTimer(long windowStartUs) {
        this.startUs = windowStartUs;
    }

    /** A request that needed no delivery, or never got one, counts as delivered when its wait ended. */
    void onTune(long dueUs, long sentUs, long deliveredUs, long endUs) {
        Second second = seconds.computeIfAbsent((int) Math.floorDiv(dueUs - startUs, 1_000_000), at -> new Second());
        long heldUs = Math.min(deliveredUs, endUs);
        second.whole.record(endUs - dueUs);
        second.untilSent.record(sentUs - dueUs);
        second.untilDelivered.record(heldUs - sentUs);
        second.untilAnswered.record(endUs - heldUs);
        second.lastAnswerUs = Math.max(second.lastAnswerUs, endUs);
    }

    void onRequestDue(long dueUs) {
        firstRequests += dueUs < startUs ? 1 : 0;
    }

    PartTimes finish(String part, Figures figures, Tally tally) {
        PartTimes.Builder times = PartTimes.newBuilder().setPart(part).setFirstRequests(firstRequests);
        if (tally.getAllJoinedUs() > tally.getFirstWelcomeUs()) {
            times.setFirstWelcomeUs(tally.getFirstWelcomeUs() - startUs)
                    .setAllJoinedUs(tally.getAllJoinedUs() - startUs);
        }
        seconds.forEach((at, second) -> times.addRequestsBuilder()
                .setSecond(at)
                .setWhole(second.whole.encode())
                .setUntilSent(second.untilSent.encode())
                .setUntilDelivered(second.untilDelivered.encode())
                .setUntilAnswered(second.untilAnswered.encode())
                .setLastAnswerUs(second.lastAnswerUs - startUs));
        figures.cutsByDueUs.forEach((dueUs, cut) -> {
            addStorm(times, dueUs, true, cut.overBudgetByLink, cut.timeToFitByLink);
            addStorm(times, dueUs, false, cut.overBudgetByOperator, cut.timeToFitByOperator);
        });
        return times.build();
    }

    private void addStorm(PartTimes.Builder times, long dueUs, boolean byLink, Waits overBudget, Waits timeToFit) {
        if (overBudget.count() > 0) {
            times.addStormsBuilder()
                    .setDueUs(dueUs - startUs)
                    .setByLink(byLink)
                    .setFittedAfterUs(Math.round(overBudget.percentileMs(100) * 1000))
                    .setTimeToFit(timeToFit.encode());
        }
    }
}
