package tv.tiercast.agent.viewer;

import tv.tiercast.core.link.LinkFilter;

/**
 * How far one viewer's idea of site time can be trusted. Either side's clock may be slewed, and a device's stands still
 * while it sleeps. A viewer that is out of step is asked for a Hello. If it may be ahead, its Welcome names a new
 * <em>reading</em> of the site's clock. That makes any client start its estimate afresh, and shows which estimate a message is dated by.
 */
final class ClockSync {
    /** A viewer that is further ahead of site time must say Hello again. */
    static final long MAX_LEAD_MS = 40;

    /** Up to this lead, which a slewed clock builds between two reports, the report still counts. */
    private static final long MAX_REPORT_LEAD_MS = 250;

    /** Two clocks may differ in rate by one part in this many. It is the fastest that chrony slews. */
    private static final long SLEW_DIVISOR = 12;

    /** What our own clock, if it is the slow one, can fail to count of a measurement's 5 s. */
    private static final long SLOW_CLOCK_MS = 5_000 / SLEW_DIVISOR;

    /** A report this late was held up, or dated by a clock that has slept. Only a Hello can tell. */
    private static final long LATE_MS = 1_000;

    /** How long a viewer counts as in step, or as ahead, after it was seen so. */
    private static final long SETTLE_MS = 10_000;

    /** Congestion makes reports late too, so a viewer that stays late is asked for a Hello ever more rarely. */
    private static final long FIRST_RECALL_GAP_MS = 2_000;

    private static final int MAX_RECALL_DOUBLINGS = 3;
    private static final long LONG_AGO = Long.MIN_VALUE / 2;

    private int reading;
    private long inStepMs = LONG_AGO;
    private long formerInStepMs = LONG_AGO;
    private long readMs = LONG_AGO;
    private long aheadMs = LONG_AGO;
    private long doubtedMs = LONG_AGO;
    private long toldMs;
    private boolean doubted;
    private boolean stale;
    private boolean mayHaveSlept;
    private long recallAtMs;
    private byte recalls;
    private boolean needsHello;

    /** The clock id that this viewer should use. */
    long clockId(long siteClockId) {
        return ViewerClock.withReading(siteClockId, reading);
    }

    /** A Hello in a datagram. It may be a replay, so it starts a new reading only if the last one is in doubt. */
    void onHello(long nowMs) {
        if (inStepMs == LONG_AGO) {
            onTold(nowMs);
        } else if (doubted || (recalls == 0 && nowMs - inStepMs > SETTLE_MS)) {
            reading++;
            formerInStepMs = inStepMs;
            readMs = nowMs;
            onTold(nowMs);
        } else if (mayHaveSlept) {
            readMs = nowMs; // any client sets its estimate forward, and a new reading would cost its request a round
            // trip
        }
        mayHaveSlept = false;
    }

    /** After our own sleep every estimate is ahead by its length, which a delay as long would hide. */
    void noteSleep(long sleptUntilMs) {
        if (toldMs <= sleptUntilMs && sleptUntilMs > 0) {
            doubted = true;
            stale = true;
            inStepMs = sleptUntilMs - SLEW_DIVISOR * LinkFilter.WINDOW_MS; // no report on this reading can count
        }
    }

    /** The viewer surely hears the time now, and takes it as it is. */
    void onTold(long nowMs) {
        inStepMs = nowMs;
        toldMs = nowMs;
        doubted = false;
        stale = false;
        recalls = 0;
    }

    /** Whether a request or Confirm with this id and stamp can be taken. If not, its viewer must say Hello. */
    boolean admits(long siteClockId, long clockId, long stampMs, long nowMs) {
        return clockId == clockId(siteClockId)
                && admitsReport(siteClockId, clockId, stampMs, nowMs)
                && stampMs <= nowMs + MAX_LEAD_MS;
    }

    /** A report may also be a little ahead, or have been on its way since the last reading. */
    boolean admitsReport(long siteClockId, long clockId, long stampMs, long nowMs) {
        needsHello = false;
        if (clockId != clockId(siteClockId)) {
            if (stampMs > readMs + LATE_MS) {
                recall(nowMs); // the Hello behind the present reading was not its own
            }
            return clockId == ViewerClock.withReading(siteClockId, reading - 1)
                    && formerInStepMs != LONG_AGO
                    && stampMs >= 0
                    && stampMs <= nowMs + MAX_LEAD_MS;
        }
        if (stampMs > nowMs + MAX_LEAD_MS) {
            aheadMs = nowMs;
            doubt(nowMs);
        }
        return stampMs >= 0 && stampMs <= nowMs + MAX_REPORT_LEAD_MS;
    }

    /**
     * The earliest site time at which the viewer's newest report can have been measured. A lead that has grown since the
     * viewer was last seen in step could hide behind a delay.
     */
    long date(boolean onPresentReading, long stampMs, long nowMs) {
        long sinceInStepMs = nowMs - (onPresentReading ? inStepMs : formerInStepMs);
        if (onPresentReading && stampMs < readMs) {
            return 0; // the viewer has dated it anew, and may have slept since it measured
        }
        if (onPresentReading && stampMs <= nowMs + MAX_LEAD_MS) {
            if (nowMs - stampMs >= LATE_MS) {
                mayHaveSlept |= recall(nowMs) && nowMs - stampMs > LinkFilter.WINDOW_MS;
            } else if (stale || (recalls > 0 && sinceInStepMs > SETTLE_MS)) {
                doubt(nowMs); // its delay has ended, or its lead has caught up with it
            } else {
                inStepMs = nowMs;
                recalls = 0;
            }
        }
        return Math.min(stampMs, nowMs)
                - sinceInStepMs / SLEW_DIVISOR
                - (nowMs - aheadMs < SETTLE_MS ? SLOW_CLOCK_MS : 0);
    }

    void doubt(long nowMs) {
        doubtedMs = doubted ? doubtedMs : nowMs;
        doubted = true;
        needsHello = true;
    }

    private boolean recall(long nowMs) {
        if (nowMs < recallAtMs) {
            return false;
        }
        recallAtMs = nowMs + (FIRST_RECALL_GAP_MS << recalls);
        recalls = (byte) Math.min(MAX_RECALL_DOUBLINGS, recalls + 1);
        needsHello = true;
        return true;
    }

    /** Whether its newest message should be answered with a call for a Hello. */
    boolean needsHello() {
        return needsHello;
    }

    /** Whether its reports are dated ever earlier until it says Hello, so that it soon counts as unmeasured. */
    boolean isDoubted() {
        return doubted;
    }

    /** Whether its Hello should be on the way. */
    boolean wasJustDoubted(long nowMs) {
        return doubted && nowMs - doubtedMs < LATE_MS;
    }
}
