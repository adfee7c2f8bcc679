package tv.tiercast.core.link;

import java.util.stream.LongStream;

/**
 * A viewer's newest four reports, each packed into a long. Only the fresh ones are ground for a move.
 * {@link LossWindow} and {@link LinkFilter} extend it to share its row.
 */
abstract class ReportWindow extends PackedRow {
    static final int SIZE = 4;

    /** Leaves 1.1 s of the 5 s rule for the survey to be used and its record to reach the site. */
    static final long MAX_AGE_MS = 3_900;

    /** Marks a report whose rate is what the link could carry. */
    static final long CAPACITY = 1L << 60;

    /** Marks one whose rate is what the link did carry, of a stream that did not fit. */
    static final long OVERFLOW = 1L << 61;

    /** Reports closer together than this replace each other, so that a chatty viewer's window still spans seconds. */
    private static final long MIN_SPACING_MS = 700;

    /** A viewer whose last three reports each came after such a gap is slow: its window may never hold three. */
    private static final long SLOW_GAP_MS = 1_400;

    /** With less delay than this, the window of a viewer that reports every second still holds three reports. */
    private static final long HARMLESS_DELAY_MS = 600;

    private static final int MAX_KBPS = (1 << 24) - 1;
    private static final int MAX_BURST = 0xFFFF;
    private static final long PRESENT = 1L << 62;
    private static final int SAVED_PER_REPORT = 5;

    static final Layout LAYOUT = new Layout();
    private static final int NEWEST_MS = LAYOUT.addCells(1);
    private static final int REPORTS = LAYOUT.addCells(SIZE);
    /** The mean length of each report's loss bursts, in 16 bits, the newest lowest. */
    private static final int BURSTS = LAYOUT.addCells(1);

    private static final Column SLOW_GAPS = LAYOUT.add(3);
    /** How old the newest report was when it came. */
    private static final Column ARRIVAL_AGE_MS = LAYOUT.add(13);
    /** At the last survey, only delays kept the window from holding three reports. */
    private static final Column CUT_SHORT = LAYOUT.add(1);
    /** At the last survey, only its being dated ahead left a punctual viewer with a lone report. */
    private static final Column LEFT_ALONE = LAYOUT.add(1);

    /** Or with none. */
    private static final Column LEFT_OUT = LAYOUT.add(1);

    ReportWindow(long[] cells, int at) {
        super(cells, at);
    }

    /** Readies a row of zeros. */
    public void begin() {
        setCell(NEWEST_MS, Long.MIN_VALUE);
    }

    /** Returns false, and keeps nothing, unless it is newer than all before. */
    final boolean add(long measuredMs, long nowMs, long marks, int kbps, int lossPpm, int burstPackets) {
        if (measuredMs <= cell(NEWEST_MS)) {
            return false;
        }
        int kept = count(measuredMs);
        if (kept < 2 || measuredMs(0) - measuredMs(1) >= MIN_SPACING_MS) {
            setCell(REPORTS + 3, kept > 2 ? packed(2) : 0);
            setCell(REPORTS + 2, kept > 1 ? packed(1) : 0);
            setCell(REPORTS + 1, kept > 0 ? packed(0) : 0);
            setCell(BURSTS, cell(BURSTS) << Short.SIZE);
        } else {
            keep(kept);
        }
        setCell(
                REPORTS,
                PRESENT | marks | (long) lossPpm << 40 | (long) Math.min(MAX_KBPS, kbps) << 16 | (measuredMs & 0xFFFF));
        setCell(BURSTS, (cell(BURSTS) & ~MAX_BURST) | Math.min(MAX_BURST, Math.max(1, burstPackets)));
        set(SLOW_GAPS, measuredMs - SLOW_GAP_MS < cell(NEWEST_MS) ? 0 : Math.min(3, get(SLOW_GAPS) + 1));
        setCell(NEWEST_MS, measuredMs);
        set(ARRIVAL_AGE_MS, (int) (nowMs - measuredMs));
        return true;
    }

    /** Starts a survey that is dated {@code aheadMs} into the future, and returns how many reports are fresh then. */
    final int countForSurvey(long datedMs, long aheadMs) {
        int count = count(datedMs);
        long delayMs = aheadMs + get(ARRIVAL_AGE_MS);
        set(CUT_SHORT, count < 3 && delayMs > HARMLESS_DELAY_MS && count(datedMs - delayMs) >= 3);
        set(LEFT_ALONE, count == 1 && count(datedMs - aheadMs) > 1);
        set(LEFT_OUT, count == 0 && count(datedMs - aheadMs) > 0);
        return count;
    }

    /** Drops the reports that were measured before this time. */
    public final void forgetBefore(long measuredMs) {
        keep(count(measuredMs + MAX_AGE_MS));
    }

    /** The fresh reports from after {@code sinceMs}, for {@link #restoreReports} on another clock. */
    public final long[] saveReports(long sinceMs, long nowMs) {
        LongStream.Builder saved = LongStream.builder().add(get(SLOW_GAPS)).add(get(ARRIVAL_AGE_MS));
        for (int i = count(Math.max(nowMs, sinceMs + 1 + MAX_AGE_MS)) - 1; i >= 0; i--) {
            saved.add(nowMs - measuredMs(i)).add(packed(i) & (CAPACITY | OVERFLOW));
            saved.add(kbps(i)).add(lossPpm(i)).add(burstPackets(i));
        }
        return saved.build().toArray();
    }

    /** Takes what {@link #saveReports} gave at that time, unless it has a later report already. */
    public final void restoreReports(long[] saved, long savedMs) {
        for (int at = 2; at + SAVED_PER_REPORT <= saved.length; at += SAVED_PER_REPORT) {
            long atMs = savedMs - saved[at];
            if (add(atMs, atMs + saved[1], saved[at + 1], (int) saved[at + 2], (int) saved[at + 3], (int)
                    saved[at + 4])) {
                set(SLOW_GAPS, (int) saved[0]);
            }
        }
    }

    private void keep(int count) {
        for (int i = count; i < SIZE; i++) {
            setCell(REPORTS + i, 0);
        }
    }

    /** How many reports are fresh at {@code nowMs}. They have the indexes from 0, the newest first. */
    final int count(long nowMs) {
        // Without a loop or a branch, as every viewer is counted for every survey. No report is older than the next.
        long spareMs = MAX_AGE_MS - (nowMs - cell(NEWEST_MS));
        return freshBit(packed(0), spareMs)
                + freshBit(packed(1), spareMs)
                + freshBit(packed(2), spareMs)
                + freshBit(packed(3), spareMs);
    }

    /** Whether so many fresh reports are enough to move the viewer. They are if no more can be had. */
    final boolean isEnough(int count) {
        return count >= 3 || isSlow() || is(CUT_SHORT);
    }

    /** Whether a lone report would have had a fellow, were the site's path to its leader not slow. */
    final boolean isLeftAlone() {
        return is(LEFT_ALONE) && !isSlow();
    }

    final boolean isLeftOut() {
        return is(LEFT_OUT);
    }

    final boolean hasEverReported() {
        return cell(NEWEST_MS) != Long.MIN_VALUE;
    }

    final boolean isSlow() {
        return get(SLOW_GAPS) == 3;
    }

    final long measuredMs(int index) {
        return cell(NEWEST_MS) - beforeNewestMs(packed(index));
    }

    final long newestArrivedMs() {
        return cell(NEWEST_MS) + get(ARRIVAL_AGE_MS);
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

    final int burstPackets(int index) {
        return Math.max(1, (int) (cell(BURSTS) >>> (index * Short.SIZE)) & MAX_BURST);
    }

    /** The share of its packets that the viewer lost. */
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

    /** 1 if there is a report, and it is at most {@code spareMs} older than the newest; else 0. */
    private int freshBit(long report, long spareMs) {
        return (int) ((-report & (beforeNewestMs(report) - spareMs - 1)) >>> 63);
    }

    private long beforeNewestMs(long report) {
        return (cell(NEWEST_MS) - report) & 0xFFFF;
    }

    private long packed(int index) {
        return cell(REPORTS + index);
    }
}
