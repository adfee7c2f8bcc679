package tv.tiercast.agent.link;

import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.SiteProtocol;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.protocol.site.SiteSummary;

/** Decides which replicas get a site's summary. Its agent's questions show that it is alive, so most say nothing new. */
public final class SummaryPace {
    /** Who needs a summary. */
    public enum Readers {
        NOBODY,
        /** Only figures have changed, and the leader answers the queries. */
        LEADER,
        ALL;

        public boolean include(ControllerLink replica, ShardRoute.@Nullable Route route) {
            return this == ALL
                    || (this == LEADER && route != null && route.link().equals(replica));
        }
    }

    /** A rate that has changed by less than one part in this many is no news. */
    private static final long RATE_DIVISOR = 20;

    private static final long IDLE_AFTER_MS = SiteProtocol.IDLE_SUMMARY_MS - SiteProtocol.SUMMARY_MS / 2;

    private FromSite lastGist = FromSite.getDefaultInstance();
    private SiteSummary last = SiteSummary.getDefaultInstance();
    private long routineMs = Long.MIN_VALUE / 2;

    /** Whether it is time for the summary that goes in any case, and has the nodes' vitals. If so, that counts as sent. */
    public boolean takeRoutine(long nowMs) {
        boolean due = nowMs - routineMs >= IDLE_AFTER_MS;
        routineMs = due ? nowMs : routineMs;
        return due;
    }

    /** It counts as sent to them. */
    public Readers take(FromSite message) {
        SiteSummary summary = message.getSummary();
        FromSite gist = message.toBuilder()
                .clearNowMs()
                .setSummary(summary.toBuilder()
                        .clearSentBytes()
                        .clearSentKbps()
                        .clearShortage()
                        .clearUntold()
                        .clearVitals()
                        .clearDark()
                        .clearLocalRefusals())
                .build();
        boolean news = !gist.equals(lastGist) || summary.getVitalsCount() > 0 || summary.getLocalRefusalsCount() > 0;
        if (!news && hasSameFigures(summary)) {
            return Readers.NOBODY;
        }
        lastGist = gist;
        last = summary;
        return news ? Readers.ALL : Readers.LEADER;
    }

    private boolean hasSameFigures(SiteSummary summary) {
        return Math.abs(summary.getSentKbps() - last.getSentKbps()) <= last.getSentKbps() / RATE_DIVISOR
                && summary.getShortage().equals(last.getShortage())
                && summary.getUntoldList().equals(last.getUntoldList());
    }
}
