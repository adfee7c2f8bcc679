package tv.tiercast.agent.link;

import static tv.tiercast.agent.link.ControllerEchoes.NEVER;

import tv.tiercast.protocol.SiteProtocol;
import tv.tiercast.protocol.site.Echo;

/**
 * Whether one connection to a controller keeps up, in both directions. Datagrams overtake it, so their answers alone do not
 * show that a site has its newest keys and catalog. Each says how far the link has come, so an idle one needs next to no traffic.
 */
final class LinkProgress {
    /** A controller takes a link for stalled after 1 s. */
    private static final long LONGEST_LAGGING_GAP_MS = 800;

    private final SiteClock clock;
    private long lagsSinceMs = NEVER;
    private long laggingAskAtMs;
    private long idleAskAtMs;
    private long askedMs;
    private long frames;
    private long behindSinceMs = NEVER;
    private boolean overtaken;
    private long provedMs;
    private long unansweredSinceMs = NEVER;

    // The newest frame that the controller has read, the newest that it should, and the first of those since it had
    // read all.
    private long readMs;
    private long expectedMs;
    private long expectingSinceMs;

    LinkProgress(SiteClock clock) {
        this.clock = clock;
    }

    /** It has been given a question, an append or a claim. */
    void onSent(long nowMs) {
        expectingSinceMs = expectedMs > readMs ? expectingSinceMs : nowMs;
        expectedMs = nowMs;
    }

    void onAsked(long nowMs) {
        onSent(nowMs);
        askedMs = nowMs;
        unansweredSinceMs = Math.min(unansweredSinceMs, nowMs);
        long gapMs = Math.min(LONGEST_LAGGING_GAP_MS, Math.max(SiteProtocol.ASK_MS, (nowMs - lagsSinceMs) / 4));
        laggingAskAtMs = nowMs + clock.jitter(gapMs, 0.125);
        idleAskAtMs = nowMs + clock.jitter(SiteProtocol.IDLE_LINK_MS, 0.125);
    }

    void onFrame() {
        frames++;
        unansweredSinceMs = NEVER;
    }

    /** @param spokeMs the earliest that the controller can have made it */
    void onEcho(Echo echo, boolean byDatagram, boolean ofAnswer, long spokeMs, long nowMs) {
        readMs = Math.max(readMs, echo.getAgentMs() - echo.getLinkLagMs());
        overtaken = ofAnswer ? echo.getOvertakes() : overtaken;
        boolean behind = frames < echo.getLinkFrames();
        behindSinceMs = behind ? Math.min(behindSinceMs, nowMs) : NEVER;
        if (!behind || !byDatagram) {
            long keptUpMs = expectedMs > readMs ? Math.max(readMs, expectingSinceMs) : spokeMs;
            provedMs = Math.max(provedMs, Math.min(spokeMs, keptUpMs));
        }
    }

    /** Until when it is proved to have carried all that it had to, or to have been moving. */
    long provedMs() {
        return provedMs;
    }

    /** Whether to ask on the link itself, which shows if it moves: often when it begins to lag, and seldom while it is idle. */
    boolean isQuestionDue(boolean owesCatalog, long patienceMs, long nowMs) {
        boolean awaitsBacklog = owesCatalog || overtaken;
        boolean lags = awaitsBacklog || nowMs - behindSinceMs > patienceMs || lagMs(nowMs) > patienceMs;
        lagsSinceMs = lags ? Math.min(lagsSinceMs, nowMs) : NEVER;
        // An unread question is a lag too, so on a slow link each would draw the next for ever.
        boolean answered = unansweredSinceMs == NEVER && hasRead(askedMs);
        return nowMs >= (lags && (awaitsBacklog || answered) ? laggingAskAtMs : idleAskAtMs);
    }

    /** Whether the newest answer came ahead of frames that the controller has for us. */
    boolean isOvertaken() {
        return overtaken;
    }

    boolean hasRead(long sentMs) {
        return readMs >= sentMs;
    }

    /** For how long the controller has not said that it reads what it is sent. */
    long lagMs(long nowMs) {
        return expectedMs > readMs ? nowMs - Math.max(readMs, expectingSinceMs) : 0;
    }

    long askedMs() {
        return askedMs;
    }

    /** The first question on it since its last frame. */
    long unansweredSinceMs() {
        return unansweredSinceMs;
    }
}
