package tv.tiercast.core.chain;

import java.util.ArrayDeque;
import java.util.SplittableRandom;

/**
 * Paces one owner's appends by how they are answered, since the controllers' cost is the number of messages. A few may be
 * under way, however many requests come. Behind a late answer records gather, and repeats back off. The backlog so stays
 * at the sites, where requests keep their priorities and no measurement grows old.
 */
final class AppendWindow {
    /** So many go at once while answers are on time. Further ones are spread evenly over a round trip. */
    private static final int FREE_APPENDS = 3;

    /** A shorter gap saves next to nothing, and may last until the lane's next tick. */
    private static final long LEAST_GAP_MS = 5;

    /** A wait that is this much over twice the shortest is spent in a queue, which only fewer appends can shorten. */
    private static final long QUEUED_MS = 40;

    /** A wait that is no more than this over the shortest shows no queue. */
    private static final long SLACK_MS = 10;
    /** A gap costs a request half its length, and a queue all of it. So the gap is this many times the queue. */
    private static final int GAP_PER_QUEUE = 3;

    private static final long LONGEST_EASING_MS = 120;

    /** A wait that is usual gets no repeat, up to this. */
    private static final long LONGEST_USUAL_MS = 3_000;

    /** Repeats back off to this. With its jitter, that is a second. */
    private static final long LONGEST_PATIENCE_MS = 800;

    private static final int MOST_DOUBLINGS = 6;

    /** Sites that have missed the same answer repeat over this share of their patience, and not together. */
    private static final int JITTER_DIVISOR = 4;

    private record Sending(long version, long atMs) {}

    private final ArrayDeque<Sending> unanswered = new ArrayDeque<>();
    private final SplittableRandom jitter;

    // The smoothed wait for a receipt and its deviation, as in RFC 6298.
    private double usualMs = Double.NaN;
    private double deviationMs;

    private long lastWaitMs;
    private long shortestWaitMs;
    private long sentMs;
    private int repeats;

    AppendWindow(long seed) {
        this.jitter = new SplittableRandom(seed);
    }

    /** An append has brought new steps, up to this version. */
    void onSent(long version, long nowMs) {
        unanswered.add(new Sending(version, nowMs));
        sentMs = nowMs;
    }

    /** Returns how many there have been in a row. */
    int onRepeat() {
        return ++repeats;
    }

    /** Leaders that change again and again are most likely overloaded. */
    void onNewRoute() {
        repeats = Math.min(repeats, MOST_DOUBLINGS) / 2;
    }

    /** The controllers have taken something. */
    void onProgress() {
        repeats = 0;
    }

    void onReceipt(long storedVersion, long waitedMs) {
        while (!unanswered.isEmpty() && unanswered.getFirst().version <= storedVersion) {
            unanswered.removeFirst();
        }
        lastWaitMs = Math.min(waitedMs, LONGEST_USUAL_MS);
        if (Double.isNaN(usualMs)) {
            usualMs = lastWaitMs;
            shortestWaitMs = lastWaitMs;
        }
        shortestWaitMs = Math.min(shortestWaitMs, lastWaitMs);
        // One pause must not slow the repeats of the next seconds.
        double errorMs = Math.min(lastWaitMs - usualMs, 2.0 * lateAfterMs() + 1);
        usualMs += errorMs / 8;
        deviationMs += (Math.abs(errorMs) - deviationMs) / 4;
    }

    /**
     * The site time before which routine work should gather. Behind a late answer, each gap is twice the last.
     *
     * @param diskMs does not count, since a slow disk takes any number of appends in one sync, which gathering could only miss
     */
    long gathersUntilMs(long diskMs) {
        if (unanswered.isEmpty()) {
            return 0;
        }
        long lastMs = unanswered.getLast().atMs;
        long spanMs = lastMs - unanswered.getFirst().atMs;
        long waitMs = lastWaitMs - diskMs;
        long gapMs = Math.max(0, spanMs - Math.max(lateAfterMs(), shortestWaitMs + diskMs));
        if (waitMs > 2 * shortestWaitMs + QUEUED_MS) {
            gapMs = Math.max(gapMs, waitMs / 2);
        } else if (unanswered.size() >= FREE_APPENDS) {
            gapMs = Math.max(gapMs, Math.max(spanMs - diskMs, waitMs) / FREE_APPENDS);
        }
        return gapMs < LEAST_GAP_MS ? 0 : lastMs + gapMs;
    }

    /**
     * The site time before which a record that has room for more should gather, even if all are answered. Thousands of sites
     * that each have one append under way still overload their controllers. So all ease off as soon as a queue begins, which
     * keeps it short. See journal/a-records-way.md.
     */
    long easesUntilMs(long diskMs) {
        long queuedMs = Math.min((long) usualMs, lastWaitMs) - diskMs - shortestWaitMs - SLACK_MS;
        long gapMs = Math.min(LONGEST_EASING_MS, GAP_PER_QUEUE * queuedMs);
        return gapMs < LEAST_GAP_MS ? 0 : sentMs + gapMs;
    }

    /** How long to wait for a receipt before the next repeat. */
    long patienceMs(long leastMs) {
        long firstMs = Math.max(leastMs, Math.min(LONGEST_USUAL_MS, lateAfterMs()));
        long waitMs = Math.max(firstMs, Math.min(LONGEST_PATIENCE_MS, firstMs << Math.min(repeats, MOST_DOUBLINGS)));
        return waitMs + jitter.nextLong(waitMs / JITTER_DIVISOR + 1);
    }

    private long lateAfterMs() {
        return Double.isNaN(usualMs) ? 0 : (long) (usualMs + 4 * deviationMs);
    }
}
