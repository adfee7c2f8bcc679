package tv.tiercast.controller.site;

import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.protocol.site.SiteSummary;

/** What one replica has heard from a site's present owner, directly or through another replica. */
final class OwnerContact {
    /** A clock that stays further behind for this long has slept. */
    private static final long SLEPT_AFTER_MS = 5000;

    private final SiteHost host;
    private final ClockOffset offset = new ClockOffset(SLEPT_AFTER_MS);
    private final MissedCuts missedCuts = new MissedCuts();
    private @Nullable MessageOrigin way;
    private @Nullable MessageOrigin relay;
    private boolean heard;
    private long heardMs;
    private long relayedUntilMs = Long.MIN_VALUE;
    private long summarySiteMs = Long.MIN_VALUE;
    private SiteSummary summary = SiteSummary.getDefaultInstance();

    /** A leader that grants a claim has just heard its agent. */
    OwnerContact(SiteHost host, boolean justHeard) {
        this.host = host;
        this.heard = justHeard;
        this.heardMs = host.nowMs();
    }

    void onSignOfLife() {
        heard = true;
        heardMs = host.nowMs();
    }

    void onMessage(MessageOrigin origin, FromSite message) {
        onSignOfLife();
        offset.onSeen(message.getNowMs() - heardMs, heardMs);
        if (origin.link() != null) {
            way = origin;
        } else {
            relay = origin;
            relayedUntilMs = heardMs + AgentFeeds.RELAY_MS;
        }
        if (message.hasSummary() && message.getNowMs() >= summarySiteMs) {
            summarySiteMs = message.getNowMs();
            summary = message.getSummary();
            missedCuts.count(summary.getMissedCutsList(), host.node().counters());
        }
    }

    /** The newest; empty until one has come. */
    SiteSummary summary() {
        return summary;
    }

    /** Its own link, and the replica that is relaying for it. */
    Stream<MessageOrigin> ways() {
        return Stream.concat(Stream.ofNullable(way), Stream.ofNullable(isRelayed() ? relay : null));
    }

    boolean isRelayed() {
        return host.nowMs() < relayedUntilMs;
    }

    boolean isHeard() {
        return heard;
    }

    long silentMs() {
        return isHeard() ? host.nowMs() - heardMs : Long.MAX_VALUE;
    }

    long listenedInVainMs() {
        return host.nowMs() - heardMs;
    }

    boolean isConnected() {
        return silentMs() <= OwnerPolicy.SILENCE_MS;
    }

    boolean hasForwarder() {
        return isHeard() && !summary.getForwarderDown();
    }

    long siteNowMs() {
        return isHeard() ? host.nowMs() + offset.ms() : 0;
    }
}
