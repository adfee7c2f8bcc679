package tv.tiercast.agent.viewer;

import tv.tiercast.core.link.LinkFilter;
import tv.tiercast.core.link.PackedRow;

/**
 * How far one viewer's idea of site time can be trusted. Either side's clock may be slewed, and a device's stands still
 * while it sleeps. A viewer that is out of step is asked for a Hello. If it may be ahead, its Welcome names a new
 * <em>reading</em> of the site's clock. That makes any client start its estimate afresh, and shows which estimate a message is dated by.
 *
 * <p>A clock that gains as its path slows looks prompt, so only a round trip bounds a report's age. A report is dated by a time that
 * its viewer was told, in a Tick or else in its reading, plus the least that can have passed since.
 */
final class ClockSync extends PackedRow {
    /** A viewer that is further ahead of site time must say Hello again. */
    static final long MAX_LEAD_MS = 40;

    /** Up to this lead, which a slewed clock builds between two reports, the report still counts. */
    private static final long MAX_REPORT_LEAD_MS = 250;

    /** Two clocks may differ in rate by one part in this many. It is the fastest that chrony slews. */
    private static final long SLEW_DIVISOR = 12;

    /** What our own clock, if it is the slow one, can fail to count of a measurement's 5 s. */
    private static final long SLOW_CLOCK_MS = 5_000 / SLEW_DIVISOR;

    /** A report this late was held up, or dated by a clock that has slept. Only a Hello can tell. */
    static final long LATE_MS = 1_000;

    /** How long a reading lasts without Ticks, and how long a viewer counts as ahead after it was seen so. */
    private static final long SETTLE_MS = 10_000;

    /** Congestion makes reports late too, so a viewer that is still late after a Hello is asked for one ever more rarely. */
    private static final long FIRST_RECALL_GAP_MS = 2_000;

    private static final int MAX_RECALL_DOUBLINGS = 3;
    private static final long LONG_AGO = Long.MIN_VALUE / 2;

    // Those that every report needs come first.
    private static final Layout LAYOUT = new Layout();
    private static final Column READING = LAYOUT.add(Integer.SIZE);
    /** The number of the Hello that it is next asked for, in a spell of late reports; 0 outside one. */
    private static final Column RECALLS = LAYOUT.add(Byte.SIZE);

    private static final Column DOUBTED = LAYOUT.add(1);
    // The present reading, or the one before it, was taken before our own sleep.
    private static final Column STALE = LAYOUT.add(1);
    private static final Column FORMER_STALE = LAYOUT.add(1);
    private static final Column MAY_HAVE_SLEPT = LAYOUT.add(1);
    private static final Column NEEDS_HELLO = LAYOUT.add(1);
    /** Its reports are late, but young enough to count if the allowance for slew stays small. */
    private static final Column LAGS = LAYOUT.add(1);

    /** When it took its reading, or last sent a report of use that a Tick dates. */
    private static final int IN_STEP_MS = LAYOUT.addCells(1);

    private static final int READ_MS = LAYOUT.addCells(1);
    private static final int AHEAD_MS = LAYOUT.addCells(1);
    private static final int FORMER_IN_STEP_MS = LAYOUT.addCells(1);
    private static final int DOUBTED_MS = LAYOUT.addCells(1);
    private static final int TOLD_MS = LAYOUT.addCells(1);
    private static final int RECALL_AT_MS = LAYOUT.addCells(1);

    static final int CELLS = LAYOUT.cells();

    ClockSync(long[] cells, int at) {
        super(cells, at);
    }

    /** Readies a row of zeros. */
    void begin() {
        setCell(IN_STEP_MS, LONG_AGO);
        setCell(READ_MS, LONG_AGO);
        setCell(AHEAD_MS, LONG_AGO);
        setCell(FORMER_IN_STEP_MS, LONG_AGO);
        setCell(DOUBTED_MS, LONG_AGO);
    }

    /** The clock id that this viewer should use. */
    long clockId(long siteClockId) {
        return ViewerClock.withReading(siteClockId, get(READING));
    }

    /** A Hello in a datagram. It may be a replay, so it starts a new reading only if the last one is in doubt or has aged. */
    void onHello(long nowMs) {
        if (cell(IN_STEP_MS) == LONG_AGO) {
            onTold(nowMs);
        } else if (needsNewReading(nowMs)) {
            int recalls = is(DOUBTED) ? 0 : get(RECALLS);
            set(READING, get(READING) + 1);
            setCell(FORMER_IN_STEP_MS, cell(IN_STEP_MS));
            set(FORMER_STALE, is(STALE));
            setCell(READ_MS, nowMs);
            onTold(nowMs);
            set(RECALLS, recalls);
        } else if (is(MAY_HAVE_SLEPT)) {
            // Any client sets its estimate forward, and a new reading would cost its request a round trip.
            setCell(READ_MS, nowMs);
        }
        set(MAY_HAVE_SLEPT, false);
        set(NEEDS_HELLO, false);
        if (get(RECALLS) > 0 && nowMs >= cell(RECALL_AT_MS)) { // or else it is a repeat
            setCell(RECALL_AT_MS, nowMs + (FIRST_RECALL_GAP_MS << (get(RECALLS) - 1)));
            set(RECALLS, Math.min(MAX_RECALL_DOUBLINGS + 1, get(RECALLS) + 1));
        }
    }

    /** A sleep ends with the first Hello. Later ones point to congestion, in which new readings would overtake requests. */
    private boolean needsNewReading(long nowMs) {
        boolean hasAged = nowMs - cell(IN_STEP_MS) > SETTLE_MS;
        return is(DOUBTED) || (get(RECALLS) == 1 && is(MAY_HAVE_SLEPT)) || (hasAged && (get(RECALLS) <= 1 || is(LAGS)));
    }

    /** After our own sleep every estimate is ahead by its length, which a delay as long would hide. */
    void noteSleep(long sleptUntilMs) {
        if (sleptUntilMs > 0 && cell(TOLD_MS) <= sleptUntilMs) {
            set(DOUBTED, true);
            set(STALE, true);
            set(FORMER_STALE, true);
        }
    }

    /** The viewer surely hears the time now, and takes it as it is. */
    void onTold(long nowMs) {
        setCell(IN_STEP_MS, nowMs);
        setCell(TOLD_MS, nowMs);
        set(DOUBTED, false);
        set(STALE, false);
        set(RECALLS, 0);
    }

    /** Whether a request or Confirm with this id and stamp can be taken. If not, its viewer must say Hello. */
    boolean admits(long siteClockId, long clockId, long stampMs, long nowMs) {
        return clockId == clockId(siteClockId)
                && admitsReport(siteClockId, clockId, stampMs, nowMs)
                && stampMs <= nowMs + MAX_LEAD_MS;
    }

    /** A report may also be a little ahead, or have been on its way since the last reading. */
    boolean admitsReport(long siteClockId, long clockId, long stampMs, long nowMs) {
        set(NEEDS_HELLO, is(STALE));
        if (clockId != clockId(siteClockId)) {
            if (stampMs > cell(READ_MS) + LATE_MS) {
                recall(nowMs); // the Hello behind the present reading was not its own
            }
            return clockId == ViewerClock.withReading(siteClockId, get(READING) - 1)
                    && cell(FORMER_IN_STEP_MS) != LONG_AGO
                    && stampMs >= 0
                    && stampMs <= nowMs + MAX_LEAD_MS;
        }
        if (stampMs > nowMs + MAX_LEAD_MS) {
            setCell(AHEAD_MS, nowMs);
            doubt(nowMs);
        }
        return stampMs >= 0 && stampMs <= nowMs + MAX_REPORT_LEAD_MS;
    }

    /** By how much a slew may have put a report's stamp ahead. {@code notBeforeMs} is 0 if its viewer takes no Ticks. */
    long leadMs(boolean onPresentReading, long stampMs, long notBeforeMs) {
        long countedMs = stampMs - cell(onPresentReading ? IN_STEP_MS : FORMER_IN_STEP_MS);
        return Math.max(0, notBeforeMs > 0 ? stampMs - notBeforeMs : (countedMs + SLEW_DIVISOR) / (SLEW_DIVISOR + 1));
    }

    /** The earliest site time at which a report with such a {@link #leadMs lead} can have been measured. */
    long date(boolean onPresentReading, long stampMs, long leadMs, long nowMs) {
        // A viewer that has dated it anew may have slept since it measured.
        if (onPresentReading ? is(STALE) || stampMs < cell(READ_MS) : is(FORMER_STALE)) {
            return LONG_AGO;
        }
        return Math.min(stampMs - leadMs, nowMs) - (nowMs - cell(AHEAD_MS) < SETTLE_MS ? SLOW_CLOCK_MS : 0);
    }

    /** Takes the newest report on the present reading, and works out whether a Hello is needed. */
    void follow(long stampMs, boolean takesTicks, long nowMs) {
        long lateMs = nowMs - stampMs;
        if (stampMs < cell(READ_MS) || lateMs < -MAX_LEAD_MS) {
            return;
        }
        if (lateMs >= LATE_MS) {
            set(LAGS, lateMs <= LinkFilter.WINDOW_MS);
            set(MAY_HAVE_SLEPT, (recall(nowMs) && !is(LAGS)) || is(MAY_HAVE_SLEPT));
        } else if (is(STALE) || (!takesTicks && nowMs - cell(IN_STEP_MS) > SETTLE_MS)) {
            doubt(nowMs);
        } else {
            set(RECALLS, 0);
        }
        if (takesTicks && lateMs <= LinkFilter.WINDOW_MS) {
            setCell(IN_STEP_MS, nowMs);
        }
    }

    void doubt(long nowMs) {
        setCell(DOUBTED_MS, is(DOUBTED) ? cell(DOUBTED_MS) : nowMs);
        set(DOUBTED, true);
        set(NEEDS_HELLO, true);
    }

    /** Returns whether a Hello is due. It stays due until it comes, since the lane may be too busy to ask for it. */
    private boolean recall(long nowMs) {
        if (get(RECALLS) == 0) {
            set(RECALLS, 1);
            setCell(RECALL_AT_MS, cell(TOLD_MS) + FIRST_RECALL_GAP_MS);
        }
        set(NEEDS_HELLO, nowMs >= cell(RECALL_AT_MS));
        return is(NEEDS_HELLO);
    }

    /** Whether its newest message should be answered with a call for a Hello. */
    boolean needsHello() {
        return is(NEEDS_HELLO);
    }

    /** Whether its reports are dated ever earlier until it says Hello, so that it soon counts as unmeasured. */
    boolean isDoubted() {
        return is(DOUBTED);
    }

    /** Whether its Hello should be on the way. */
    boolean wasJustDoubted(long nowMs) {
        return is(DOUBTED) && nowMs - cell(DOUBTED_MS) < LATE_MS;
    }
}
