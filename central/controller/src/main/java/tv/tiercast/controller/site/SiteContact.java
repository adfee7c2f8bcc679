package tv.tiercast.controller.site;

import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.lineup.TierFacts;
import tv.tiercast.protocol.ledger.MonitorReading;
import tv.tiercast.protocol.ledger.SiteTiers;
import tv.tiercast.protocol.ledger.TableReading;
import tv.tiercast.protocol.site.Digest;
import tv.tiercast.protocol.site.FallbackNotice;
import tv.tiercast.protocol.site.FromSite;

/** What one replica has heard from a site's present owner, directly or through another replica. */
final class SiteContact {
    private static final int MAX_NAME_CHARS = 255;

    /** A clock that stays further behind for this long has slept, and what was measured before has expired since. */
    private static final long SLEPT_AFTER_MS = 5000;
    /** What waited while we slept is read within this time. If the site still seems behind, our wall clock was set. */
    private static final long STEPPED_AFTER_MS = 500;

    /** No message waits longer on a link. */
    private static final long LONGEST_DELAY_MS = 10_000;

    private final ClockOffset offset = new ClockOffset(SLEPT_AFTER_MS);
    private final ClockOffset wallOffset = new ClockOffset(STEPPED_AFTER_MS);
    private boolean heard;
    private long heardMs;
    private long firstHeardMs;
    private long firstOffsetMs;
    private long firstDelayMs;
    private long newestSiteMs;
    private long haveVersion;
    private long stamp;
    private long installedVersion;
    private long unsavedAfterVersion = Long.MAX_VALUE;

    private @Nullable FallbackNotice fallback;
    private long digestSeq;
    private @Nullable OptionalLong capacityKbps;
    private double linkShare;
    private String linkMonitor = "";
    private @Nullable List<MonitorReading> higherReadings;
    private long doubtedBelowVersion;
    private boolean forwarderDown;
    private long sentBytes;
    private long sentKbps;
    private @Nullable SiteTiers tiers;

    void onMessage(FromSite message, long nowMs, long wallMs) {
        offset.onSeen(message.getNowMs() - nowMs, nowMs);
        wallOffset.onSeen(message.getNowMs() - wallMs, nowMs);
        if (!heard) {
            firstHeardMs = nowMs;
            firstOffsetMs = offset.ms();
        } else if (nowMs - firstHeardMs <= LONGEST_DELAY_MS) {
            firstDelayMs = Math.max(firstDelayMs, offset.ms() - firstOffsetMs);
        }
        if (message.getNowMs() >= newestSiteMs) {
            unsavedAfterVersion = message.hasSavedVersion() ? message.getSavedVersion() : Long.MAX_VALUE;
            fallback = message.hasFallback() ? message.getFallback() : null;
            capacityKbps = fallback == null ? capacityKbps : null;
        }
        if (message.getNowMs() > newestSiteMs || !heard) {
            newestSiteMs = message.getNowMs();
            installedVersion = message.getInstalledVersion();
        } else if (message.getNowMs() == newestSiteMs) {
            installedVersion = Math.max(installedVersion, message.getInstalledVersion());
        }
        if (message.getHaveVersion() >= haveVersion) {
            haveVersion = message.getHaveVersion();
            stamp = message.getStamp();
        }
        heard = true;
        heardMs = nowMs;
    }

    /** Takes a digest's readings, and tells whether they were news. */
    boolean onDigest(Digest digest, OptionalLong committedKbps) {
        if (digest.getSeq() <= digestSeq) {
            return false;
        }
        digestSeq = digest.getSeq();
        forwarderDown = digest.getForwarderDown();
        sentBytes = digest.getSentBytes();
        sentKbps = digest.getSentKbps();
        tiers = digest.hasTiers() ? TierFacts.tidied(digest.getTiers()) : null;
        if (fallback != null) {
            return true; // a cut planned here would move the site's viewers a second time
        }
        linkShare = digest.getLinkShare();
        higherReadings = digest.getLinkAssumed() ? null : digest.getHigherReadingsList();
        if (digest.getLinkAssumed() && !replaces(digest, committedKbps)) {
            capacityKbps = null;
        } else if (digest.hasLinkCapacityKbps() && digest.getLinkCapacityKbps() >= 0) {
            capacityKbps = OptionalLong.of(digest.getLinkCapacityKbps());
            linkMonitor = digest.getLinkMonitor().length() <= MAX_NAME_CHARS ? digest.getLinkMonitor() : "";
        } else if (!forwarderDown) {
            capacityKbps = OptionalLong.empty();
        }
        return true;
    }

    /** A reading from the forwarder's disk counts only if the ledger has had no other since the one that it followed. */
    private static boolean replaces(Digest digest, OptionalLong committedKbps) {
        TableReading before = digest.getLinkReplaces();
        return digest.hasLinkReplaces()
                && committedKbps.equals(before.hasKbps() ? OptionalLong.of(before.getKbps()) : OptionalLong.empty());
    }

    /** Whose reading {@link #capacityKbps} is; empty if unknown. */
    String linkMonitor() {
        return linkMonitor;
    }

    /** The other monitors' readings; null if unknown. */
    @Nullable
    List<MonitorReading> higherReadings() {
        return higherReadings;
    }

    /** The part of the whole link that {@link #capacityKbps} is; 0 if unknown. */
    double linkShare() {
        return linkShare;
    }

    /**
     * Another leader has committed a link capacity. If ours differs it may be the older one, so it is set
     * aside until the site speaks again with that record in hand.
     */
    void onCapacityCommitted(OptionalLong committedKbps, long version) {
        doubtedBelowVersion = committedKbps.equals(capacityKbps) ? 0 : version;
    }

    /** Null if unknown; empty if the site has no link monitor. */
    @Nullable
    OptionalLong capacityKbps() {
        return haveVersion >= doubtedBelowVersion ? capacityKbps : null;
    }

    long siteNowMs(long nowMs) {
        return heard ? nowMs + offset.ms() : 0;
    }

    /** How late the first message has turned out to be. {@link #siteNowMs} has leapt by that much, with no time passing. */
    long firstDelayMs() {
        return firstDelayMs;
    }

    /** How far {@link #siteNowMs} has been set back, as for a site whose clock stood still. That time has passed all the same. */
    long setBackMs() {
        return offset.setBackMs();
    }

    /** The site time by which to age measurements. While this machine sleeps, only its wall clock runs. */
    long latestSiteMs(long nowMs, long wallMs) {
        return heard ? Math.max(nowMs + offset.ms(), wallMs + wallOffset.ms()) : 0;
    }

    boolean isHeard() {
        return heard;
    }

    long silentMs(long nowMs) {
        return heard ? nowMs - heardMs : Long.MAX_VALUE;
    }

    boolean isConnected(long nowMs) {
        return silentMs(nowMs) <= OwnerPolicy.SILENCE_MS;
    }

    long haveVersion() {
        return haveVersion;
    }

    /** Of the record {@link #haveVersion}. */
    long stamp() {
        return stamp;
    }

    long installedVersion() {
        return installedVersion;
    }

    /** What is installed and would also outlast a restart of the forwarder. */
    long savedVersion() {
        return Math.min(installedVersion, unsavedAfterVersion);
    }

    /** What the site last said of a fallback; null if it has none. */
    @Nullable
    FallbackNotice fallback() {
        return fallback;
    }

    boolean forwarderDown() {
        return forwarderDown;
    }

    @Nullable
    SiteTiers tiers() {
        return tiers;
    }

    long sentBytes() {
        return sentBytes;
    }

    long sentKbps() {
        return sentKbps;
    }
}
