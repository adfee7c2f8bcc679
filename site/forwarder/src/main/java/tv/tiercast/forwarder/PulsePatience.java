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

    private static final int LATE_CHECKS = 10;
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

    void onPulse() {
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
        return silentChecks >= allowedChecks
                ? Verdict.SILENT
                : silentChecks >= LATE_CHECKS ? Verdict.LATE : Verdict.PROMPT;
    }
}
