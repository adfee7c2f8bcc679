package tv.tiercast.agent.site;

import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tv.tiercast.agent.fallback.SiteFallback;
import tv.tiercast.agent.gate.InstallBacklog;
import tv.tiercast.agent.gate.InstallGate;
import tv.tiercast.agent.link.ControllerLink;
import tv.tiercast.agent.link.ShardRoute;
import tv.tiercast.agent.viewer.Audience;
import tv.tiercast.protocol.forwarder.ForwarderEvent;
import tv.tiercast.protocol.site.Attach;
import tv.tiercast.protocol.site.FallbackNotice;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.protocol.site.KeyNote;
import tv.tiercast.protocol.site.Mend;
import tv.tiercast.protocol.site.SiteKeys;

/**
 * Carries one site's questions to its shard's leader until they are answered. It sends them all again at once when the
 * route changes, and through another replica when an answer is late. No copy queues behind an unread one, where it could
 * only add to the work of a controller that is already behind.
 */
final class LeaderClient {
    private static final long LONGEST_HEDGE_MS = 1_000;
    /** How fast a leader takes in a mend's table: 15 ms for 5,000 viewers. A copy sent sooner would only hold it up. */
    private static final int TABLE_BYTES_PER_MS = 10_000;

    private static final long NEVER = Long.MAX_VALUE;
    private static final long ALL_SAVED = Long.MAX_VALUE;

    private final int site;
    private final SiteOwnership ownership;
    private final InstallBacklog backlog;
    private final InstallGate gate;
    private final Audience audience;
    private final Digests digests;
    private final SiteFallback fallback;
    private final MendCopies mendCopies = new MendCopies();
    /** When each link last carried a mend or a repeat. */
    private final Map<ControllerLink, Long> copiedMs = new LinkedHashMap<>(4);

    private ShardRoute.@Nullable Route route;
    private boolean repeatDue;
    private long sentSeq;
    private long mendSinceMs = NEVER;
    private long overCapacitySinceMs = NEVER;
    private long answeredSeq;
    private long answeredMs;
    private long hedgedMs;
    private int hedges;
    private long keysVersion;
    private boolean catchUpDue;
    private boolean installedDue;
    private boolean wasFallingBack;
    private long savedVersion = ALL_SAVED;

    LeaderClient(
            int site,
            SiteOwnership ownership,
            InstallBacklog backlog,
            InstallGate gate,
            Audience audience,
            Digests digests,
            SiteFallback fallback) {
        this.site = site;
        this.ownership = ownership;
        this.backlog = backlog;
        this.gate = gate;
        this.audience = audience;
        this.digests = digests;
        this.fallback = fallback;
    }

    /** We have missed records. */
    void catchUp() {
        catchUpDue = true;
    }

    /** A budget is in force, which an operator may be waiting to hear from any replica. */
    void reportInstalled() {
        installedDue = true;
    }

    /** An operator may be waiting to hear that an override holds. */
    void noteKeys(long version) {
        installedDue |= version != keysVersion;
        keysVersion = version;
    }

    /** Takes what a forwarder's event says of its disk. */
    void noteSaved(ForwarderEvent event) {
        savedVersion = event.hasSavedVersion() ? event.getSavedVersion() : ALL_SAVED;
    }

    void onNewClock() {
        route = null;
        sentSeq = 0;
    }

    FromSite.Builder header(long nowMs) {
        FromSite.Builder header = FromSite.newBuilder()
                .setSite(site)
                .setKeysVersion(keysVersion)
                .setClockId(ownership.clockId())
                .setNowMs(nowMs)
                .setHaveVersion(backlog.version())
                .setStamp(backlog.stamp())
                .setInstalledVersion(backlog.installed().version());
        FallbackNotice notice = fallback.notice();
        if (notice != null) {
            header.setFallback(notice);
        }
        return savedVersion == ALL_SAVED ? header : header.setSavedVersion(savedVersion);
    }

    /** Claims the site, or asks for its keys. Every other attempt goes through a relay. Returns whether it went. */
    boolean attach(ShardRoute shard, Attach attach, SiteKeys kept, int attempt, long nowMs) {
        ShardRoute.Route way = shard.route();
        if (way == null) {
            return false;
        }
        ControllerLink relay = attempt % 2 == 1 ? shard.relay(attempt / 2) : null;
        FromSite.Builder message =
                header(nowMs).setAttach(attach).setKeptKeys(kept).setRelay(relay != null || way.relay());
        ControllerLink first = relay != null ? relay : way.link();
        first.send(message.build());
        if (!ownership.owned() && attach.getStandby() && attach.getFailedEpoch() == 0) {
            // Each replica times the owner's silence against these claims, so that a new leader need not start again.
            FromSite copy = message.setRelay(false).build();
            shard.replicas().stream().filter(other -> !other.equals(first)).forEach(other -> other.send(copy));
        }
        return true;
    }

    void tellReplicas(ShardRoute shard, KeyNote keys, long nowMs) {
        FromSite message = header(nowMs).setKeyNote(keys).build();
        shard.replicas().forEach(replica -> replica.send(message));
    }

    /** Sends what is due from the site's owner. */
    @SuppressWarnings("ReferenceEquality")
    void advance(ShardRoute shard, boolean forwarderDown, long nowMs) {
        ShardRoute.Route way = shard.route();
        boolean rerouted = way != route;
        route = way;
        if (way == null) {
            return;
        }
        Mend mend = gate.mend();
        boolean newMend = mend != null && mendCopies.isNew(mend);
        mendSinceMs = mend == null ? NEVER : newMend ? nowMs : mendSinceMs;
        if (mend != null && newMend && mend.getFallen()) {
            audience.repeatRequests(nowMs);
        }
        boolean fallingBack = fallback.notice() != null;
        boolean overCapacity = !fallingBack && digests.capacityKbps() < backlog.budgetKbps();
        boolean newlyOver = overCapacity && overCapacitySinceMs == NEVER;
        overCapacitySinceMs = overCapacity ? Math.min(nowMs, overCapacitySinceMs) : NEVER;
        boolean late = !rerouted && isLate(shard, nowMs);

        // A cut takes both ways from the start: it is rare, and it is what viewers wait for.
        ControllerLink relay = late || newlyOver ? shard.relay(hedges - 1) : null;
        if (audience.noticeSleep() || (newMend && !fallingBack)) {
            digests.survey();
        } else if ((overCapacity && (late || rerouted)) || (wasFallingBack && !fallingBack)) {
            digests.repeat();
        }
        wasFallingBack = fallingBack;
        sendDigest(shard, way.relay() ? way.link() : null, relay, forwarderDown, nowMs);
        if (late && relay != null && takesCopy(relay)) {
            ask(shard, relay, true, true, nowMs);
        }
        repeatDue |= rerouted;
        boolean again = (repeatDue || (late && (relay == null || hedges > 1))) && takesCopy(way.link());
        repeatDue &= !again;
        ask(shard, way.link(), way.relay(), again, nowMs);
    }

    private boolean takesCopy(ControllerLink link) {
        return !link.stillHolds(copiedMs.getOrDefault(link, Long.MIN_VALUE));
    }

    private void sendDigest(
            ShardRoute shard,
            @Nullable ControllerLink usualRelay,
            @Nullable ControllerLink relay,
            boolean forwarderDown,
            long nowMs) {
        if (digests.due()) {
            digests.send(
                    shard,
                    gate.blind(),
                    aheadMs(shard, nowMs),
                    forwarderDown,
                    nowMs,
                    (replica, digest) -> shard.sendDigest(
                            replica,
                            header(nowMs)
                                    .setDigest(digest)
                                    .addAllMissedFallbacks(fallback.missed())
                                    .setRelay(replica.equals(usualRelay) || replica.equals(relay))
                                    .build()));
        } else if (installedDue) {
            FromSite report = header(nowMs).build();
            shard.replicas().forEach(replica -> replica.send(report));
        }
        installedDue = false;
    }

    /** Sends the new questions, or with {@code again} all that are unanswered. */
    private void ask(ShardRoute shard, ControllerLink link, boolean relay, boolean again, long nowMs) {
        Mend mend = gate.mend();
        boolean withMend = mend != null && mendCopies.take(mend, again, nowMs);
        if (!again && !withMend && !catchUpDue && audience.lastSeq() == sentSeq) {
            return;
        }
        FromSite.Builder message = header(nowMs)
                .setRelay(relay)
                .setCatchUp(again || catchUpDue)
                .addAllRequests(
                        audience.requestsAfter(again ? backlog.throughSeq() : sentSeq, nowMs + aheadMs(shard, nowMs)));
        if (mend != null && withMend) {
            message.setMend(mend.toBuilder().setLinkAssumed(digests.isCapacityAssumed()));
        }
        link.send(message.build());
        if (again || withMend) {
            copiedMs.keySet().retainAll(shard.replicas());
            copiedMs.put(link, nowMs);
        }
        sentSeq = audience.lastSeq();
        catchUpDue = false;
    }

    private long aheadMs(ShardRoute shard, long nowMs) {
        return shard.surveyAheadMs(gate.isPathSlow(nowMs));
    }

    /** Whether to hedge now. The wait doubles for as long as the same question stays unanswered. */
    private boolean isLate(ShardRoute shard, long nowMs) {
        if (backlog.throughSeq() != answeredSeq) {
            answeredSeq = backlog.throughSeq();
            answeredMs = nowMs;
        }
        // A leader that is working through the requests has them, and copies would only slow it down.
        long requestedMs = Math.max(answeredMs, audience.sentMsAfter(answeredSeq));
        long askedMs = Math.min(requestedMs, Math.min(mendSinceMs, overCapacitySinceMs));
        if (askedMs >= hedgedMs) {
            hedges = 0;
        }
        long waitMs = Math.min(LONGEST_HEDGE_MS, shard.hedgeAfterMs() << Math.min(hedges, 5));
        Mend mend = gate.mend();
        waitMs += mend == null ? 0 : mend.getTable().size() / TABLE_BYTES_PER_MS;
        if (askedMs == NEVER || nowMs - Math.max(askedMs, hedgedMs) < waitMs) {
            return false;
        }
        hedgedMs = nowMs;
        hedges++;
        return true;
    }
}
