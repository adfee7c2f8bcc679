package tv.tiercast.controller.site;

import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.site.Digest;
import tv.tiercast.protocol.site.FromSite;

/** What one replica has heard from a site's present owner, directly or through another replica. */
final class SiteContact {
    /** A site that has been silent for longer counts as cut off. */
    static final long SILENCE_MS = 1500;

    /** The site's clock is assumed to lose at most 1 ms in this many against ours. */
    private static final long DRIFT_DIVISOR = 1000;

    private boolean heard;
    private long heardMs;
    private long newestSiteMs;
    private long offsetMs;
    private long offsetAtMs;
    private long haveVersion;
    private long installedVersion;

    private long digestSeq;
    private @Nullable OptionalLong capacityKbps;

    private boolean forwarderDown;
    private long sentBytes;
    private long sentKbps;

    void onMessage(FromSite message, long nowMs) {
        // Delay only ever makes the site's clock look slow, so the highest offset is the truest.
        long seenOffsetMs = message.getNowMs() - nowMs;
        if (!heard || seenOffsetMs >= offsetMs - (nowMs - offsetAtMs) / DRIFT_DIVISOR) {
            offsetMs = seenOffsetMs;
            offsetAtMs = nowMs;
        }
        if (message.getNowMs() > newestSiteMs || !heard) {
            newestSiteMs = message.getNowMs();
            installedVersion = message.getInstalledVersion();
        } else if (message.getNowMs() == newestSiteMs) {
            installedVersion = Math.max(installedVersion, message.getInstalledVersion());
        }
        haveVersion = Math.max(haveVersion, message.getHaveVersion());
        heard = true;
        heardMs = nowMs;
    }

    /** Takes a digest's readings, and tells whether they were news. */
    boolean onDigest(Digest digest) {
        if (digest.getSeq() <= digestSeq) {
            return false;
        }
        digestSeq = digest.getSeq();
        forwarderDown = digest.getForwarderDown();
        sentBytes = digest.getSentBytes();
        sentKbps = digest.getSentKbps();
        if (digest.hasLinkCapacityKbps() && digest.getLinkCapacityKbps() >= 0) {
            capacityKbps = OptionalLong.of(digest.getLinkCapacityKbps());
        } else if (!forwarderDown) {
            capacityKbps = OptionalLong.empty();
        }
        return true;
    }

    /** Null if unknown; empty if the site has no link monitor. Digests and writes share a link, so it is never older than the ledger. */
    @Nullable
    OptionalLong capacityKbps() {
        return capacityKbps;
    }

    long siteNowMs(long nowMs) {
        return heard ? nowMs + offsetMs : 0;
    }

    long silentMs(long nowMs) {
        return heard ? nowMs - heardMs : Long.MAX_VALUE;
    }

    boolean isConnected(long nowMs) {
        return silentMs(nowMs) <= SILENCE_MS;
    }

    long haveVersion() {
        return haveVersion;
    }

    long installedVersion() {
        return installedVersion;
    }

    boolean forwarderDown() {
        return forwarderDown;
    }

    long sentBytes() {
        return sentBytes;
    }

    long sentKbps() {
        return sentKbps;
    }
}
