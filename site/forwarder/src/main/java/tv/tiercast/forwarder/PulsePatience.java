package tv.tiercast.forwarder;

/**
 * For how many checks one lane's pulses may stay away. Pulses that have lately come late show a starved machine or a
 * crowded path, where a takeover would only add to the load. The figures are in journal/overload-is-no-failure.md.
 */
final class PulsePatience {
    static final long CHECK_MS = 10;

    private static final int USUAL_CHECKS = 10;

    /** A request may wait 2 s, and the standby needs some of that to take over and answer. */
    private static final int MOST_CHECKS = 170;

    /** Two pulses have failed to come in their turns. */
    private static final int LATE_CHECKS = 6;

    private static final int TIMES_THE_GAP = 8;
    private static final int REMEMBERED_CHECKS = 1_000;

    private int silentChecks;
    private int allowedChecks = USUAL_CHECKS;
    private int checksSinceLate;

    void onPulse() {
        if (silentChecks >= LATE_CHECKS) {
            allowedChecks = Math.max(allowedChecks, Math.min(MOST_CHECKS, TIMES_THE_GAP * silentChecks));
            checksSinceLate = 0;
        } else if (checksSinceLate >= REMEMBERED_CHECKS) {
            allowedChecks = USUAL_CHECKS;
        }
        silentChecks = 0;
    }

    /** Counts a check, and returns whether the lane has now been silent for too long. */
    boolean isOverAfterCheck() {
        checksSinceLate = Math.min(REMEMBERED_CHECKS, checksSinceLate + 1);
        silentChecks = Math.min(MOST_CHECKS, silentChecks + 1);
        return silentChecks >= allowedChecks;
    }
}
