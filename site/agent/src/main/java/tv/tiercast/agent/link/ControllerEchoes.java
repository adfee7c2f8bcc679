package tv.tiercast.agent.link;

import tv.tiercast.protocol.SiteProtocol;
import tv.tiercast.protocol.site.Echo;

/**
 * What one controller has been asked, and when it is proved to have been in reach. Only an echo of the lane's own time proves
 * that, since a frame may have waited anywhere for any time. One comes with each answer and each receipt.
 */
final class ControllerEchoes {
    static final long NEVER = Long.MAX_VALUE / 2;

    /** The longest that questions back off to. Controllers take a site for cut off after half as long again. */
    static final long LONGEST_GAP_MS = 1_000;

    /** A controller that has held our time for longer may no longer hear us. */
    static final long LONGEST_HOLD_MS = SiteProtocol.ASK_MS * 5 / 4;

    /** If the controller's clock has gained this much on ours, ours has stood still. */
    private static final long LEAST_SLEEP_MS = 200;

    /** An answer that is this much later than usual has been lost, or has waited for a lost segment. */
    private static final long STALL_MS = 150;

    final Queueing queueing = new Queueing();

    private final SiteClock clock;
    private final RoundTrips roundTrips = new RoundTrips();
    private long stampMs;
    private long provedMs;
    private long framesStampMs;
    private long framesSinceMs;
    private long controllerMs = Long.MIN_VALUE;
    private long spokeAfterMs;
    private long heardMs;
    private long stallEndedMs;

    private long askedMs;
    private long backOffMs;
    private long unansweredSinceMs = NEVER;

    ControllerEchoes(SiteClock clock) {
        this.clock = clock;
    }

    /** A new link may be to a new process, and has yet to carry anything. */
    void onNewLink() {
        controllerMs = Long.MIN_VALUE;
        askedMs = 0;
        backOffMs = 0;
        unansweredSinceMs = NEVER;
    }

    /** Until now, a former process's datagram may have come late, with a time on another clock. */
    void onNewKeys() {
        controllerMs = Long.MIN_VALUE;
    }

    /** Whether the last question is this old, and older still the longer the controller has been silent. */
    boolean mayAsk(long gapMs, long nowMs) {
        return nowMs - askedMs >= Math.max(Math.max(gapMs, backOffMs), queueing.questionGapMs(nowMs));
    }

    void onAsked(long nowMs) {
        askedMs = nowMs;
        unansweredSinceMs = Math.min(unansweredSinceMs, nowMs);
        backOffMs = clock.jitter(Math.min(LONGEST_GAP_MS, nowMs - unansweredSinceMs), 0.25);
    }

    /** Any frame has come. */
    void onHeard(long nowMs) {
        stallEndedMs = isSilentBetween(0, nowMs) ? nowMs : stallEndedMs;
        heardMs = nowMs;
        unansweredSinceMs = NEVER;
        backOffMs = 0;
    }

    /** Returns false if the controller has made a later frame that has come already. */
    boolean onEcho(Echo echo) {
        long nowMs = clock.nowMs();
        long agentMs = echo.getAgentMs();
        boolean newest = echo.getControllerMs() >= controllerMs;
        if (newest && agentMs != 0) {
            watchForSleep(echo, nowMs);
            roundTrips.add(Math.max(0, nowMs - agentMs - echo.getHeldMs()));
            queueing.onAnswer(agentMs, roundTrips.newestMs(), nowMs);
        }
        framesStampMs = agentMs;
        framesSinceMs = Math.min(agentMs + leastMs(Math.min(LONGEST_HOLD_MS, echo.getHeldMs())), nowMs);
        if (framesSinceMs > provedMs) {
            provedMs = framesSinceMs;
            stampMs = agentMs;
        }
        return newest;
    }

    /** The controller spoke no earlier than this; 0 if nothing proves that it has since the machine last slept. */
    long provedMs() {
        return clock.hasSleptSince(stampMs) ? 0 : provedMs;
    }

    /** The same for the frame that is being read. */
    long framesSinceMs() {
        return clock.hasSleptSince(framesStampMs) ? 0 : framesSinceMs;
    }

    /** The first question since it was last heard; {@link #NEVER} if there is none. */
    long unansweredSinceMs() {
        return unansweredSinceMs;
    }

    /** Whether an answer should have come in this time, and nothing has. */
    boolean isSilentBetween(long fromMs, long untilMs) {
        return untilMs - Math.max(fromMs, unansweredSinceMs) > roundTrips.usualMs() + STALL_MS;
    }

    /** Whether it has neither been asked nor heard for so long. */
    boolean isQuietFor(long spanMs, long nowMs) {
        return nowMs - Math.max(askedMs, heardMs) >= spanMs;
    }

    /** By its newest answer, or by the one that it owes. */
    boolean isSlowerThan(ControllerEchoes other, long nowMs) {
        return Math.max(roundTrips.newestMs(), nowMs - unansweredSinceMs) > other.roundTrips.newestMs();
    }

    /** Whether it owes an answer, and has not been asked since this time. */
    boolean isOwedSinceBefore(long atMs) {
        return unansweredSinceMs != NEVER && askedMs < atMs;
    }

    /** The controller's own time in its newest frame. */
    long controllerMs() {
        return controllerMs;
    }

    long heardMs() {
        return heardMs;
    }

    /** When it last spoke after such a silence. */
    long stallEndedMs() {
        return stallEndedMs;
    }

    RoundTrips roundTrips() {
        return roundTrips;
    }

    /** A frozen machine's clocks may all stand still, so only another's can show it. */
    private void watchForSleep(Echo echo, long nowMs) {
        long earliestMs = echo.getAgentMs() + leastMs(echo.getHeldMs());
        long sinceLastMs = controllerMs == Long.MIN_VALUE ? 0 : leastMs(echo.getControllerMs() - controllerMs);
        if (Math.max(earliestMs, spokeAfterMs + sinceLastMs) > nowMs + LEAST_SLEEP_MS) {
            clock.noteSleep();
        }
        controllerMs = echo.getControllerMs();
        spokeAfterMs = Math.min(earliestMs, nowMs);
    }

    /** A span is on the controller's clock, which may run a little fast. */
    private static long leastMs(long spanMs) {
        return spanMs * 7 / 8;
    }
}
