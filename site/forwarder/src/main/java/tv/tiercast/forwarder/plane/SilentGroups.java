package tv.tiercast.forwarder.plane;

import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import tv.tiercast.forwarder.plane.UplinkLossMeter.Membership;

/**
 * Times the silence of each joined group. It goes by packets and never by rate, since a still picture or a pause in a
 * programme sends few, but goes on sending. A silence is judged only beside another tier of the same channel, which has the
 * same pauses and the same uplink. See journal/dead-tiers.md.
 */
final class SilentGroups {
    /** MPEG-TS carries a clock reference at least every 100 ms. */
    private static final long LEAST_PATIENCE_US = 300_000;

    /** For a group that was just joined, whose pauses are not known, and which may have far to come. */
    private static final long FIRST_PATIENCE_US = 1_500_000;

    /** Another tier must have arrived at so many looks, so that one burst of it proves nothing. */
    static final int LOOKS_OUTLIVED = 4;

    /** An uplink that has brought nothing for this long was cut, and its groups may return one by one. */
    private static final long CUT_US = 1_000_000;

    /** For a group that is joined again after it has lent its room. */
    private static final long AFTER_LOAN_US = 1_000_000;

    /** One group that is joined or has lent its room, and what has happened since its last packet. */
    static final class Silence {
        final Feed feed;
        boolean wasHeard;
        long lastedUs;
        /** For how much of that time the uplink has brought others. */
        long uplinkLivedUs;
        /** For how long its room has been lent to {@link TierProbes}. */
        long lentUs;
        /** For how long that room has been too small for some other tier in service. */
        long crampedUs;
        /** A tier that has arrived in that room. */
        @Nullable
        Feed borrower;

        /** For how much longer it must be joined before it is judged. */
        private long owedUs;

        private long patienceUs = FIRST_PATIENCE_US;
        private int looksOutlived;
        private boolean doubtful;

        Silence(Feed feed) {
            this.feed = feed;
        }

        /** Long enough to start looking for a tier that lives. */
        boolean isSuspect() {
            return 2 * lastedUs >= patienceUs;
        }

        boolean isTooLong() {
            return lastedUs >= patienceUs;
        }

        boolean isOutlived() {
            return looksOutlived >= LOOKS_OUTLIVED;
        }

        boolean isDeath() {
            return isTooLong()
                    && isOutlived()
                    && owedUs == 0
                    && (!doubtful || borrower != null || uplinkLivedUs >= Pauses.OUTAGE_US);
        }

        private void end() {
            wasHeard = true;
            lastedUs = 0;
            uplinkLivedUs = 0;
            lentUs = 0;
            crampedUs = 0;
            borrower = null;
            looksOutlived = 0;
            doubtful = false;
        }
    }

    private final UplinkMeter meter;
    private final ToLongFunction<Feed> pauses;
    private Map<Feed, Silence> byFeed = Map.of();
    private long lookedUs;

    SilentGroups(UplinkMeter meter, ToLongFunction<Feed> pauses) {
        this.meter = meter;
        this.pauses = pauses;
    }

    /**
     * Call it just after each regular reading of the meter. It counts time by those, so the forwarder's own pause is none.
     *
     * @param awaitsRoom whether a group is wanted and not joined
     * @param overfull the uplink drops so much that a group may lose every packet for a while
     */
    void look(List<Membership> joined, Predicate<Feed> awaitsRoom, boolean overfull, long nowUs) {
        Map<Feed, Silence> next = new LinkedHashMap<>();
        for (Membership membership : joined) {
            Silence known = byFeed.get(membership.feed());
            Silence silence = known == null ? new Silence(membership.feed()) : known;
            silence.owedUs = Math.max(0, silence.owedUs - UplinkMeter.EVERY_US);
            next.put(silence.feed, silence);
        }
        for (Silence silence : byFeed.values()) {
            if (awaitsRoom.test(silence.feed)) {
                silence.owedUs = AFTER_LOAN_US;
                next.put(silence.feed, silence);
            }
        }
        Map<Integer, Feed> arriving = new HashMap<>();
        for (Silence silence : next.values()) {
            silence.lastedUs += UplinkMeter.EVERY_US;
            if (meter.hasMovedSince(silence.feed.flow(), lookedUs)) {
                silence.end();
                arriving.put(silence.feed.channel(), silence.feed);
            }
        }
        boolean cut = meter.movedUs() < nowUs - CUT_US;
        for (Silence silence : next.values()) {
            if (silence.lastedUs > 0) {
                silence.patienceUs = patienceUs(pauses.applyAsLong(silence.feed));
                silence.uplinkLivedUs = cut ? 0 : silence.uplinkLivedUs + UplinkMeter.EVERY_US;
                Feed other = arriving.get(silence.feed.channel());
                silence.looksOutlived += other == null ? 0 : 1;
                silence.borrower = other != null && silence.owedUs == AFTER_LOAN_US ? other : silence.borrower;
                silence.doubtful |= (cut && silence.lastedUs > CUT_US) || overfull;
            }
        }
        byFeed = next;
        lookedUs = nowUs;
    }

    Collection<Silence> all() {
        return byFeed.values();
    }

    /** Null unless the group was joined at the last look, or had lent its room. */
    @Nullable
    Silence of(Feed feed) {
        return byFeed.get(feed);
    }

    private static long patienceUs(long pauseUs) {
        return pauseUs == Pauses.UNKNOWN_US
                ? FIRST_PATIENCE_US
                : Math.min(Pauses.OUTAGE_US, Math.max(LEAST_PATIENCE_US, 3 * pauseUs));
    }
}
