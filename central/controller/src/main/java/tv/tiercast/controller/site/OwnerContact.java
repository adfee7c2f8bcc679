package tv.tiercast.controller.site;

import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tv.tiercast.controller.link.AgentLink;
import tv.tiercast.protocol.SiteProtocol;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.protocol.site.SiteSummary;

/**
 * Whether a site's present owner is alive, as one replica knows. An idle owner only asks its leader for signs of life, so
 * anything from its link counts, and so does the word of another replica that hears it.
 */
final class OwnerContact {
    /** A clock that stays further behind for this long has slept. */
    private static final long SLEPT_AFTER_MS = 5000;

    /** A lane may outlive its part at one site, so its link speaks for that only so long after the site's own word. */
    private static final long LINK_VOUCHES_MS = 5 * SiteProtocol.IDLE_SUMMARY_MS / 2;

    /** Far longer than an election, in which any owner may take a relay. */
    private static final long LASTING_DETOUR_MS = 10_000;

    /** What an agent said before its link closed may come this much later by another way. */
    private static final long LAST_WORD_MS = 100;

    private final SiteHost host;
    private final ClockOffset offset = new ClockOffset(SLEPT_AFTER_MS);
    private final MissedCuts missedCuts = new MissedCuts();
    private @Nullable MessageOrigin way;
    private @Nullable MessageOrigin relay;
    private boolean heard;
    private boolean spoke;
    private long heardMs;
    private long ownWordMs;
    private long relayedUntilMs = Long.MIN_VALUE;
    private long detourSinceMs = Long.MAX_VALUE;
    private long summarySiteMs = Long.MIN_VALUE;
    private SiteSummary summary = SiteSummary.getDefaultInstance();

    /** A leader that grants a claim has just heard its agent. */
    OwnerContact(SiteHost host, boolean justHeard) {
        this.host = host;
        this.heard = justHeard;
        this.heardMs = host.nowMs();
    }

    void onSignOfLife() {
        onHeardAgo(0);
    }

    /** Another replica has heard the owner. */
    void onHeardAgo(long agoMs) {
        heardMs = heard ? Math.max(heardMs, host.nowMs() - agoMs) : host.nowMs() - agoMs;
        heard = true;
    }

    /** An agent that is not the owner has greeted us on this link, so it does not speak for the owner. */
    void onStranger(AgentLink link) {
        if (way != null && link.equals(way.link())) {
            heardMs = lastHeardMs();
            way = null;
        }
    }

    /** How long ago this replica itself has heard the owner's link; {@link Long#MAX_VALUE} if it never has. */
    long directSilenceMs() {
        AgentLink link = way == null ? null : way.link();
        return link == null
                ? Long.MAX_VALUE
                : Math.max(0, host.nowMs() - Math.min(link.heardMs(), ownWordMs + LINK_VOUCHES_MS));
    }

    boolean isLinked() {
        AgentLink link = way == null ? null : way.link();
        return link != null && link.isLinked();
    }

    /** Whether its link to this replica has closed, and nobody has heard it since. That of a paused owner stays open. */
    boolean hasHungUp() {
        AgentLink link = way == null ? null : way.link();
        return link != null && link.hasClosedSince(lastHeardMs() - LAST_WORD_MS);
    }

    private long lastHeardMs() {
        long directMs = directSilenceMs();
        return directMs == Long.MAX_VALUE ? heardMs : Math.max(heardMs, host.nowMs() - directMs);
    }

    void onMessage(MessageOrigin origin, FromSite message) {
        onSignOfLife();
        offset.onSeen(message.getNowMs() - heardMs, heardMs);
        spoke = true;
        if (origin.link() != null) {
            way = origin;
            ownWordMs = heardMs;
            detourSinceMs = message.hasAppend() ? Long.MAX_VALUE : detourSinceMs;
        } else {
            detourSinceMs = isOnDetour() ? detourSinceMs : heardMs;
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

    /** Whether it has long written only through other replicas. */
    boolean avoidsThisReplica() {
        return isOnDetour() && host.nowMs() - detourSinceMs >= LASTING_DETOUR_MS;
    }

    /** An idle owner's messages are a summary apart. */
    private boolean isOnDetour() {
        return detourSinceMs != Long.MAX_VALUE && host.nowMs() < relayedUntilMs + SiteProtocol.IDLE_SUMMARY_MS;
    }

    boolean isHeard() {
        return heard;
    }

    long silentMs() {
        return isHeard() ? listenedInVainMs() : Long.MAX_VALUE;
    }

    long listenedInVainMs() {
        return host.nowMs() - lastHeardMs();
    }

    boolean isConnected() {
        return silentMs() <= OwnerPolicy.SILENCE_MS;
    }

    boolean hasForwarder() {
        return isHeard() && !summary.getForwarderDown();
    }

    long siteNowMs() {
        return spoke ? host.nowMs() + offset.ms() : 0;
    }
}
