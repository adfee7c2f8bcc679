package tv.tiercast.core.plan.hold;

import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.ledger.Reason;

/** When a site's plan is next looked over as a whole, and which of its records are no longer recent. */
final class ReviewClock {
    private static final long PERIOD_MS = 5_000;

    /** A record is no longer recent once it is this many reviews old. */
    private static final int REVIEWS_TO_SETTLE = 2;

    /** With the spread, it stays within the 2 s for which a viewer may be passed over. */
    private static final long AFTER_CUT_MS = 1_000;

    private static final long NOT_STARTED = Long.MAX_VALUE - 1;

    private final double phase;
    private final long[] versionAtReview = new long[REVIEWS_TO_SETTLE];
    private long settledAtLastReview;
    private long dueMs = NOT_STARTED;
    private boolean linksChanged = true;
    private long restUntilMs;

    /** {@code phase}, from 0 to 1, spreads the reviews of sites that start together. */
    ReviewClock(double phase) {
        this.phase = phase;
    }

    /** Only the first call counts. A successor rests at first, since it has measured nobody, and requests have waited for it. */
    void startAt(long nowMs, long restMs) {
        if (dueMs == NOT_STARTED) {
            dueMs = nowMs + (long) (PERIOD_MS * (0.2 + 0.8 * phase));
            restUntilMs = nowMs + restMs;
        }
    }

    long dueMs(long version) {
        return linksChanged || version != settledAtLastReview ? dueMs : Long.MAX_VALUE;
    }

    void hurry() {
        dueMs = 0;
        linksChanged = true;
    }

    /** Its viewers are switching groups, and all the sites of a storm should not be reviewed together. */
    void noteCut(long nowMs) {
        restUntilMs = nowMs + (long) (AFTER_CUT_MS * (1 + phase / 2));
    }

    /** As {@link #hurry}, but a cut or a takeover is left to settle first. */
    void hurryAfterRest() {
        dueMs = Math.min(dueMs, restUntilMs);
        linksChanged = true;
    }

    void noteLinkChanges() {
        linksChanged = true;
    }

    /** The ledger's version at least two periods ago. */
    long settledVersion() {
        return versionAtReview[0];
    }

    /** Whether over a seventh of the viewers were placed at their own request since the last review. */
    boolean isRestless(Ledger ledger) {
        long lastVersion = versionAtReview[REVIEWS_TO_SETTLE - 1];
        int placed = 0;
        for (int slot = 0; slot < ledger.size() && lastVersion > 0; slot++) {
            placed += ledger.number(slot) > lastVersion && ledger.reason(slot) == Reason.REQUESTED ? 1 : 0;
        }
        return placed > ledger.size() / 7;
    }

    /** {@code wasteLeft} says that some regrouping waits for its viewers to settle. */
    void reviewed(long version, boolean wasteLeft, long nowMs) {
        settledAtLastReview = wasteLeft ? settledVersion() : version;
        System.arraycopy(versionAtReview, 1, versionAtReview, 0, REVIEWS_TO_SETTLE - 1);
        versionAtReview[REVIEWS_TO_SETTLE - 1] = version;
        linksChanged = false;
        dueMs = nowMs + PERIOD_MS;
    }
}
