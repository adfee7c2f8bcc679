package tv.tiercast.agent.link;

import tv.tiercast.protocol.SiteProtocol;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.protocol.site.SiteSummary;

/** Leaves out a site's summaries that say nothing new. Its agent's questions show that it is alive. */
public final class SummaryPace {
    /** A rate that has changed by less than one part in this many is no news. */
    private static final long RATE_DIVISOR = 20;

    private static final long IDLE_AFTER_MS = SiteProtocol.IDLE_SUMMARY_MS - SiteProtocol.SUMMARY_MS / 2;

    private FromSite last = FromSite.getDefaultInstance();
    private long lastKbps;
    private long routineMs = Long.MIN_VALUE / 2;

    /** Whether it is time for the summary that goes in any case, and has the nodes' vitals. If so, that counts as sent. */
    public boolean takeRoutine(long nowMs) {
        boolean due = nowMs - routineMs >= IDLE_AFTER_MS;
        routineMs = due ? nowMs : routineMs;
        return due;
    }

    /** Whether to send this one. If so, it counts as sent. */
    public boolean take(FromSite message) {
        SiteSummary summary = message.getSummary();
        FromSite gist = message.toBuilder()
                .clearNowMs()
                .setSummary(summary.toBuilder()
                        .clearSentBytes()
                        .clearSentKbps()
                        .clearVitals()
                        .clearDark()
                        .clearLocalRefusals())
                .build();
        boolean news = !gist.equals(last)
                || summary.getVitalsCount() > 0
                || summary.getLocalRefusalsCount() > 0
                || Math.abs(summary.getSentKbps() - lastKbps) > lastKbps / RATE_DIVISOR;
        if (news) {
            last = gist;
            lastKbps = summary.getSentKbps();
        }
        return news;
    }
}
