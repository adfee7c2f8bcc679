package tv.tiercast.core.link;

/**
 * A viewer's newest four reports, each packed into a long. Nothing else is kept of its measurements, so a decision
 * cannot rest on an old one. {@link LinkFilter} extends it only to keep a viewer in one small object.
 */
class ReportWindow {
    static final int SIZE = 4;

    /** Leaves 1.1 s of the 5 s rule for the digest to be used and its record to reach the site. */
    static final long MAX_AGE_MS = 3_900;

    /** Marks a report whose rate is what the link could carry. */
    static final long CAPACITY = 1L << 60;

    /** Marks one whose rate is what the link did carry, of a stream that did not fit. */
    static final long OVERFLOW = 1L << 61;

    /** Reports closer together than this replace each other, so that a chatty viewer's window still spans seconds. */
    private static final long MIN_SPACING_MS = 700;

    /** A viewer whose last three reports each came after such a gap is slow: its window may never hold three. */
    private static final long SLOW_GAP_MS = 1_400;

    private static final int MAX_KBPS = (1 << 24) - 1;
    private static final long PRESENT = 1L << 62;

    private long newestMs = Long.MIN_VALUE;
    private long first;
    private long second;
    private long third;
    private long fourth;
    private byte slowGaps;

    /** Returns false, and keeps nothing, unless it is newer than all before. */
    final boolean add(long measuredMs, long marks, int kbps, int lossPpm) {
        if (measuredMs <= newestMs) {
            return false;
        }
        int kept = count(measuredMs);
        if (kept < 2 || measuredMs(0) - measuredMs(1) >= MIN_SPACING_MS) {
            fourth = kept > 2 ? third : 0;
            third = kept > 1 ? second : 0;
            second = kept > 0 ? first : 0;
        } else {
            fourth = kept > 3 ? fourth : 0;
            third = kept > 2 ? third : 0;
        }
        first = PRESENT | marks | (long) lossPpm << 40 | (long) Math.min(MAX_KBPS, kbps) << 16 | (measuredMs & 0xFFFF);
        slowGaps = (byte) (measuredMs - SLOW_GAP_MS < newestMs ? 0 : Math.min(3, slowGaps + 1));
        newestMs = measuredMs;
        return true;
    }

    /** Drops the reports that were measured before this time. */
    public final void forgetBefore(long measuredMs) {
        int kept = count(measuredMs + MAX_AGE_MS);
        first = kept > 0 ? first : 0;
        second = kept > 1 ? second : 0;
        third = kept > 2 ? third : 0;
        fourth = kept > 3 ? fourth : 0;
    }

    /** How many reports are fresh at {@code nowMs}. They have the indexes from 0, the newest first. */
    final int count(long nowMs) {
        // Without a loop or a branch, as every viewer is counted for every digest. No report is older than the next.
        long spareMs = MAX_AGE_MS - (nowMs - newestMs);
        return freshBit(first, spareMs)
                + freshBit(second, spareMs)
                + freshBit(third, spareMs)
                + freshBit(fourth, spareMs);
    }

    /** Whether so many fresh reports are enough to move the viewer. A slow viewer's each stand for seconds. */
    final boolean isEnough(int count) {
        return count >= 3 || isSlow();
    }

    final boolean isSlow() {
        return slowGaps == 3;
    }

    final long measuredMs(int index) {
        return newestMs - beforeNewestMs(packed(index));
    }

    final boolean has(int index, long mark) {
        return (packed(index) & mark) != 0;
    }

    final boolean anyHas(int count, long marks) {
        for (int i = 0; i < count; i++) {
            if (has(i, marks)) {
                return true;
            }
        }
        return false;
    }

    final int kbps(int index) {
        return (int) (packed(index) >>> 16) & MAX_KBPS;
    }

    final int lossPpm(int index) {
        return (int) (packed(index) >>> 40) & 0xFFFFF;
    }

    /** The lowest rate of the newest reports, leaving out those below a floor. */
    final int leastKbps(int count, double floorKbps) {
        int least = Integer.MAX_VALUE;
        for (int i = 0; i < count; i++) {
            least = kbps(i) >= floorKbps ? Math.min(least, kbps(i)) : least;
        }
        return least;
    }

    final int mostKbps(int count) {
        int most = 0;
        for (int i = 0; i < count; i++) {
            most = Math.max(most, kbps(i));
        }
        return most;
    }

    /** 0 for a lone report. */
    final int secondMostKbps(int count) {
        int most = 0;
        int next = 0;
        for (int i = 0; i < count; i++) {
            next = Math.max(next, Math.min(most, kbps(i)));
            most = Math.max(most, kbps(i));
        }
        return next;
    }

    /** The loss that every one of the newest reports shows. */
    final int leastLossPpm(int count) {
        int least = Integer.MAX_VALUE;
        for (int i = 0; i < count; i++) {
            least = Math.min(least, lossPpm(i));
        }
        return least;
    }

    /** 1 if there is a report, and it is at most {@code spareMs} older than the newest; else 0. */
    private int freshBit(long report, long spareMs) {
        return (int) ((-report & (beforeNewestMs(report) - spareMs - 1)) >>> 63);
    }

    private long beforeNewestMs(long report) {
        return (newestMs - report) & 0xFFFF;
    }

    private long packed(int index) {
        return switch (index) {
            case 0 -> first;
            case 1 -> second;
            case 2 -> third;
            default -> fourth;
        };
    }
}
