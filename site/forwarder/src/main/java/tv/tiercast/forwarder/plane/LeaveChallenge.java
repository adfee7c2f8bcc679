package tv.tiercast.forwarder.plane;

/**
 * Proves that the upstream switch has fast leave. Silence after a leave does not, since the stream may have stalled. So the
 * site joins the silent flow again, and leaves it once it is back. Only a flow that stops, starts and stops on command
 * passes. That takes no room but the flow's own, and a slow switch fails before anything is sent. See journal/leave-time.md.
 */
final class LeaveChallenge {
    /** For a flow whose pauses are unknown, or may just have grown because the uplink drops packets. */
    static final long WARY_SILENCE_US = 250_000;

    private static final long LEAST_SILENCE_US = 25_000;
    private static final long LONGEST_JOIN_US = 1_000_000;

    /** One burst may be all that a stream sends which has just turned to a still picture. */
    private static final long STEADY_US = 20_000;

    private static final long NEVER = Long.MAX_VALUE;

    /** What a switch usually takes to act on a join or a leave. */
    private static final long REACTION_US = 15_000;

    enum Stage {
        LEFT,
        REJOINED,
        LEFT_AGAIN,
        PASSED,
        FAILED
    }

    final Flow flow;
    private Stage stage = Stage.LEFT;
    private long sinceUs;
    private long silenceUs;
    private long lastPacketUs;
    private long returnedUs = NEVER;

    /** @param silenceUs longer than the flow's own pauses */
    LeaveChallenge(Flow flow, long silenceUs, long leftUs) {
        this.flow = flow;
        this.silenceUs = Math.max(silenceUs, LEAST_SILENCE_US);
        this.sinceUs = leftUs;
    }

    /** How long it takes to pass, if the flow's packets are at most this far apart as a rule. */
    long likelyUs(long spacingUs) {
        long gapUs = silenceUs + REACTION_US + spacingUs;
        return REACTION_US + gapUs + STEADY_US + spacingUs + beyond(gapUs);
    }

    /** Of the flows that are left together, the steadiest answers soonest. */
    boolean yieldsTo(LeaveChallenge other) {
        return stage == Stage.LEFT && sinceUs == other.sinceUs && other.silenceUs < silenceUs;
    }

    Stage stage() {
        return stage;
    }

    /** Call it just after a reading of the meter. The caller joins the flow for as long as it is {@link Stage#REJOINED}. */
    void advance(UplinkMeter meter, boolean mayBeDropping, long nowUs) {
        long movedUs = meter.movedUs(flow);
        long silentUs = meter.countedUntilUs() - Math.max(movedUs, sinceUs);
        if (stage == Stage.REJOINED) {
            returnedUs = Math.min(returnedUs, movedUs > sinceUs ? movedUs : NEVER);
            if (returnedUs <= movedUs - STEADY_US) {
                // That gap may have been the stream's own, so the next must be longer.
                silenceUs = beyond(returnedUs - lastPacketUs);
                enter(Stage.LEFT_AGAIN, nowUs);
            } else if (silentUs > (returnedUs == NEVER ? LONGEST_JOIN_US : silenceUs)) {
                enter(Stage.FAILED, nowUs);
            }
        } else if (movedUs > sinceUs + LeaveTime.PROMPT_US) {
            enter(Stage.FAILED, nowUs);
        } else if (silentUs >= Math.max(silenceUs, mayBeDropping ? WARY_SILENCE_US : 0)) {
            lastPacketUs = movedUs;
            enter(stage == Stage.LEFT ? Stage.REJOINED : Stage.PASSED, nowUs);
        }
    }

    /** A silence that a pause of this length does not explain. */
    static long beyond(long pauseUs) {
        return pauseUs + pauseUs / 4;
    }

    private void enter(Stage next, long nowUs) {
        stage = next;
        sinceUs = nowUs;
    }
}
