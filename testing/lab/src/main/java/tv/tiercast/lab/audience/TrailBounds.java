package tv.tiercast.lab.audience;

import tv.tiercast.checker.history.ReportBounds;

/**
 * Decides what the history says of a viewer's reports: {@link ReportBounds}, packed in one {@code long}. They are rounded
 * outwards, and are narrowed only when that could matter, so that most viewers write almost nothing.
 */
final class TrailBounds {
    /** Nothing has been recorded yet. */
    static final long NONE = -1;

    /** In place of the tier held, for a viewer that is below its minimum score. */
    static final int SHORT = -1;
    /** The same for a screen on a shared line. Its rates are exact, since its mates may take nearly all of them. */
    static final int SHARED = -2;

    private static final int REPORTS = 6;
    private static final int ON_TIME_MS = 100;
    private static final int FRESH_MS = 5_000;
    private static final int LEAST_LOSS_PPM = 16;
    private static final int HEAVY_LOSS_PPM = 4_096;
    private static final int ALL_MISSED = 3;

    /** Rates from here up are not told apart. */
    private static final int AMPLE_KBPS = 24_576;

    /** A link that has reached this is not what keeps a viewer low. */
    private static final int STRONG_KBPS = 6_144;

    private static final int BITS = 20;
    private static final int FIELD = (1 << BITS) - 1;

    private TrailBounds() {}

    /** What should stand recorded from now on, given what does. */
    static long next(long recorded, long[] trail, long newestUs, boolean paced, int heldKbps) {
        int least = AMPLE_KBPS;
        int most = 0;
        int loss = 0;
        int missed = 0;
        int slot = ReportTrail.slot(newestUs);
        for (int age = 0, lateBits = 0; age < REPORTS; age++) {
            long entry = ReportTrail.before(trail, slot, age);
            int delayMs = ReportTrail.delayMs(entry);
            lateBits = (lateBits << 1) | (delayMs >= 0 && delayMs <= ON_TIME_MS ? 0 : 1);
            missed = Math.max(missed, Integer.bitCount(lateBits & 0b111));
            least = entry == 0 ? least : Math.min(least, ReportTrail.kbps(entry));
            loss = Math.max(loss, ReportTrail.lossPpm(entry));
            if (delayMs >= 0 && delayMs <= FRESH_MS) {
                most = Math.max(most, paced ? AMPLE_KBPS : Math.max(1, ReportTrail.kbps(entry)));
            }
        }
        if (heldKbps == SHARED) {
            most = Math.min(most, AMPLE_KBPS);
        } else {
            least = paced ? least : roundDown(least);
            most = most == 0 ? 0 : most >= STRONG_KBPS ? AMPLE_KBPS : roundDown(most) * 3 / 2 + 1;
        }
        loss = loss == 0
                ? 0
                : Math.min(
                        FIELD,
                        Math.max(LEAST_LOSS_PPM, loss < HEAVY_LOSS_PPM ? Integer.highestOneBit(loss) * 2 : FIELD));
        missed = missed <= 1 ? missed : ALL_MISSED;
        missed = least == AMPLE_KBPS && !paced ? Math.max(missed, 1) : missed;
        if (recorded == NONE || most == 0 || heldKbps == SHARED || (paced && heldKbps == SHORT)) {
            return pack(least, most, loss, missed);
        }
        loss = loss == 0 ? 0 : Math.max(loss, loss(recorded));
        if (heldKbps == SHORT) {
            return pack(
                    least >= 2 * least(recorded) || least == AMPLE_KBPS ? least : Math.min(least, least(recorded)),
                    2 * most <= most(recorded) ? most : Math.max(most, most(recorded)),
                    loss,
                    missed);
        }
        // Of a viewer that has enough, the checker asks only whether it could have kept its tier.
        boolean troubleIsOver = least(recorded) < heldKbps && least >= heldKbps;
        return pack(
                troubleIsOver ? least : Math.min(least, least(recorded)),
                least >= heldKbps ? AMPLE_KBPS : Math.max(most, most(recorded)),
                loss,
                ALL_MISSED);
    }

    static ReportBounds.Builder describe(long bounds, boolean paced) {
        ReportBounds.Builder described = ReportBounds.newBuilder()
                .setLeastKbps(least(bounds))
                .setLossPpm(loss(bounds))
                .setMissed((int) (bounds >>> (3 * BITS)))
                .setPaced(paced);
        return most(bounds) == AMPLE_KBPS ? described : described.setMostKbps(most(bounds));
    }

    /** To 2 or 3 times a power of two. */
    private static int roundDown(int kbps) {
        int top = Integer.highestOneBit(kbps);
        return kbps & (top | (top >> 1));
    }

    private static long pack(long least, long most, long loss, long missed) {
        return least | (most << BITS) | (loss << (2 * BITS)) | (missed << (3 * BITS));
    }

    private static int least(long bounds) {
        return (int) bounds & FIELD;
    }

    private static int most(long bounds) {
        return (int) (bounds >>> BITS) & FIELD;
    }

    private static int loss(long bounds) {
        return (int) (bounds >>> (2 * BITS)) & FIELD;
    }
}
