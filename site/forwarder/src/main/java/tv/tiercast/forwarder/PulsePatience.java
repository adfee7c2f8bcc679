package tv.tiercast.forwarder;

/**
 * For how many checks one lane's pulses may stay away. A healthy process stands still for some tenths of a second on a
 * busy machine, and a takeover would only add to the load. The figures are in journal/bugs/collector-pause-costs-the-site.md.
 */
final class PulsePatience {
    enum Verdict {
        PROMPT,
        /** A standby may fit a cut in its place. */
        LATE,
        /** A standby may take its sites. */
        SILENT
    }

    static final long CHECK_MS = 10;

    /** The second pulse in a row has failed to come. See journal/a-standbys-cut.md. */
    private static final int SOONEST_LATE_CHECKS = 5;

    /** For a lane whose pulses have had a gap, since a needless fallback makes it open the site again. */
    private static final int LATEST_LATE_CHECKS = 10;

    /** A pulse was at least 10 ms behind its turn. */
    private static final int HITCH_CHECKS = 4;

    private static final int USUAL_CHECKS = 50;

    /** A request may wait 2 s, and the standby needs some of that to answer. */
    private static final int MOST_CHECKS = 170;

    /** Two pulses have failed to come in their turns, which shows a starved machine or a crowded path. */
    private static final int GAP_CHECKS = 6;

    private static final int TIMES_THE_GAP = 8;
    private static final int REMEMBERED_CHECKS = 1_000;

    private int silentChecks;
    private int allowedChecks = USUAL_CHECKS;
    private int checksSinceGap;
    private int checksSinceHitch = REMEMBERED_CHECKS;

    void onPulse() {
        checksSinceHitch = silentChecks >= HITCH_CHECKS ? 0 : checksSinceHitch;
        if (silentChecks >= GAP_CHECKS) {
            allowedChecks = Math.max(allowedChecks, Math.min(MOST_CHECKS, TIMES_THE_GAP * silentChecks));
            checksSinceGap = 0;
        } else if (checksSinceGap >= REMEMBERED_CHECKS) {
            allowedChecks = USUAL_CHECKS;
        }
        silentChecks = 0;
    }

    /** Counts a check. */
    Verdict afterCheck() {
        checksSinceGap = Math.min(REMEMBERED_CHECKS, checksSinceGap + 1);
        silentChecks = Math.min(MOST_CHECKS, silentChecks + 1);
        checksSinceHitch = Math.min(REMEMBERED_CHECKS, checksSinceHitch + 1);
        int lateChecks = checksSinceHitch < REMEMBERED_CHECKS ? LATEST_LATE_CHECKS : SOONEST_LATE_CHECKS;
        return silentChecks >= allowedChecks
                ? Verdict.SILENT
                : silentChecks >= lateChecks ? Verdict.LATE : Verdict.PROMPT;
    }
}
