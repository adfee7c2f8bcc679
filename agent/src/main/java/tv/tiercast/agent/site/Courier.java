package tv.tiercast.agent.site;

import org.jspecify.annotations.Nullable;
import tv.tiercast.agent.gate.Backlog;
import tv.tiercast.agent.gate.Gate;
import tv.tiercast.agent.link.ControllerLink;
import tv.tiercast.agent.link.Shard;
import tv.tiercast.agent.viewer.Audience;
import tv.tiercast.protocol.site.Attach;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.protocol.site.Mend;

/**
 * Carries one site's questions to its planner until a record is taken for them. It sends them all again when the
 * planner changes, and to another replica when an answer is late.
 */
final class Courier {
    private static final long LONGEST_HEDGE_MS = 1_000;
    private static final long NEVER = Long.MAX_VALUE;

    private final int site;
    private final Claim claim;
    private final Backlog backlog;
    private final Sequencer sequencer;
    private final Gate gate;
    private final Audience audience;
    private final Digests digests;
    private Shard.@Nullable Route route;
    private long sentSeq;
    private long sentMendId;
    private long mendSinceMs = NEVER;
    private long cutLateFromMs = NEVER;
    private long hedgedSeq;
    private long hedgedMs;
    private int hedges;

    private boolean installedDue;

    Courier(
            int site,
            Claim claim,
            Backlog backlog,
            Sequencer sequencer,
            Gate gate,
            Audience audience,
            Digests digests) {
        this.sequencer = sequencer;
        this.site = site;
        this.claim = claim;
        this.backlog = backlog;
        this.gate = gate;
        this.audience = audience;
        this.digests = digests;
    }

    /** A budget is in force, which an operator may be waiting to hear from any replica. */
    void reportInstalled() {
        installedDue = true;
    }

    void onNewClock() {
        route = null;
        sentSeq = 0;
        digests.restart();
    }

    FromSite.Builder header(Shard shard, long nowMs) {
        FromSite.Builder header = FromSite.newBuilder()
                .setSite(site)
                .setClockId(claim.clockId())
                .setNowMs(nowMs)
                .setHaveVersion(backlog.version())
                .setInstalledVersion(backlog.installed().version());
        Shard.Route way = shard.route();
        ControllerLink backup = shard.relay(0);
        if (way != null) {
            header.setPlanner(way.link().id());
        }
        return backup == null ? header : header.setBackup(backup.id());
    }

    /** Claims the site, or asks for its keys. Every other attempt goes to another replica. Returns whether it went. */
    boolean attach(Shard shard, Attach attach, int attempt, long nowMs) {
        Shard.Route way = shard.route();
        if (way == null) {
            return false;
        }
        ControllerLink other = attempt % 2 == 1 ? shard.relay(attempt / 2) : null;
        (other != null ? other : way.link())
                .send(header(shard, nowMs).setAttach(attach).build());
        return true;
    }

    /** Sends what is due from the site's owner. */
    @SuppressWarnings("ReferenceEquality")
    void advance(Shard shard, boolean forwarderDown, long nowMs) {
        Shard.Route way = shard.route();
        boolean rerouted = way != route;
        route = way;
        if (way == null) {
            return;
        }
        Mend mend = gate.mend();
        boolean newMend = mend != null && mend.getId() != sentMendId;
        mendSinceMs = mend == null ? NEVER : newMend ? nowMs : mendSinceMs;
        boolean overCapacity = digests.capacityKbps() < sequencer.budgetKbps();
        // Every replica has the new capacity, and the backup acts on it unasked, so a cut is given twice the time.
        cutLateFromMs = overCapacity ? Math.min(nowMs + shard.hedgeAfterMs(), cutLateFromMs) : NEVER;
        boolean late = !rerouted && isLate(shard, way.link(), nowMs);
        if (newMend) {
            digests.survey();
        } else if (overCapacity && rerouted) {
            digests.repeat();
        }
        installedDue |= rerouted; // every replica hears who plans now
        sendDigest(shard, forwarderDown, nowMs);
        ControllerLink other = late ? shard.relay(hedges - 1) : null;
        boolean news = rerouted || newMend || audience.lastSeq() != sentSeq;
        boolean again = rerouted || (late && (other == null || hedges > 1));
        if (other != null) {
            other.send(questions(shard, true, nowMs).setStandIn(true).build());
        }
        if (news || again) {
            way.link().send(questions(shard, again, nowMs).build());
            sentSeq = audience.lastSeq();
            sentMendId = mend == null ? sentMendId : mend.getId();
        }
    }

    private void sendDigest(Shard shard, boolean forwarderDown, long nowMs) {
        if (digests.due()) {
            digests.send(
                    shard,
                    gate.blind(),
                    forwarderDown,
                    nowMs,
                    (replica, digest) ->
                            replica.send(header(shard, nowMs).setDigest(digest).build()));
        } else if (installedDue) {
            FromSite report = header(shard, nowMs).build();
            shard.replicas().forEach(replica -> replica.send(report));
        }
        installedDue = false;
    }

    /** The new questions, or with {@code all} every one that is unanswered. */
    private FromSite.Builder questions(Shard shard, boolean all, long nowMs) {
        Mend mend = gate.mend();
        FromSite.Builder message = header(shard, nowMs)
                .addAllRequests(audience.requestsAfter(all ? sequencer.throughSeq() : sentSeq, nowMs));
        return mend != null && (all || mend.getId() != sentMendId) ? message.setMend(mend) : message;
    }

    /**
     * Whether to hedge now: at once if the planner has left the lane's writes unconfirmed for too long. The wait doubles
     * for as long as the same question stays unanswered.
     */
    private boolean isLate(Shard shard, ControllerLink planner, long nowMs) {
        long requestMs = audience.sentMsAfter(sequencer.throughSeq());
        long askedMs = Math.min(requestMs, Math.min(mendSinceMs, cutLateFromMs));
        if (askedMs == NEVER) {
            hedges = 0;
            return false;
        }
        if (askedMs > hedgedMs) {
            hedges = 0;
        }
        boolean silent = nowMs - planner.awaitedSinceMs() >= shard.hedgeAfterMs();
        boolean unhedged = hedges == 0 || (requestMs != NEVER && audience.lastSeq() != hedgedSeq);
        long waitMs = Math.min(LONGEST_HEDGE_MS, shard.hedgeAfterMs() << Math.min(hedges, 5));
        if (silent && unhedged) {
            hedges = 0;
        } else if (nowMs - Math.max(askedMs, hedgedMs) < waitMs) {
            return false;
        }
        hedgedMs = nowMs;
        hedgedSeq = audience.lastSeq();
        hedges++;
        return true;
    }
}
