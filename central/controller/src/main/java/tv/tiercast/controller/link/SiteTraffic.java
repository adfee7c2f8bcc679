package tv.tiercast.controller.link;

import tv.tiercast.core.chain.Steps;
import tv.tiercast.protocol.chain.SiteAppend;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.runtime.Allowance;

/** What one link has lately carried for one site that plans. It keeps a flood out of the inbox that all of a shard's sites share. */
final class SiteTraffic {
    /** Twice what the site may have logged, since it also sends repeats and summaries. */
    private static final long BYTES_PER_SECOND = 4 << 20;

    private static final long BURST_MS = 4_000;

    /** For all but its append. A summary's vitals go into every overview. */
    private static final int MAX_MESSAGE_BYTES = 2 << 20;

    // What else a message costs its replica, in bytes' worth.
    private static final int MESSAGE_COST = 1 << 10;
    private static final int ANSWER_WITH_KEYS_COST = 16 << 10;

    private final Allowance bytes = new Allowance(BYTES_PER_SECOND, BURST_MS);
    private final long startMs;
    private long savedRevision;

    SiteTraffic(long startMs) {
        this.startMs = startMs;
    }

    boolean admits(FromSite message, long nowMs) {
        int size = message.getSerializedSize();
        return size - message.getAppend().getSerializedSize() <= MAX_MESSAGE_BYTES
                && bytes.draw(
                        size + (long) (message.hasHello() || message.hasClaim() ? ANSWER_WITH_KEYS_COST : MESSAGE_COST),
                        nowMs - startMs);
    }

    /** Call it once for each. */
    boolean isUrgent(SiteAppend append) {
        long before = savedRevision;
        savedRevision = append.getSavedRevision();
        return savedRevision != before || Steps.changeBudget(append.getStepsList());
    }
}
