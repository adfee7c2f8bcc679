package tv.tiercast.controller.site;

import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tv.tiercast.controller.link.AgentLink;
import tv.tiercast.controller.operator.Takeover;
import tv.tiercast.controller.wire.PeerMessage;
import tv.tiercast.core.ledger.CountLimit;
import tv.tiercast.protocol.Concerns;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Owner;
import tv.tiercast.protocol.site.AppliedBudget;
import tv.tiercast.protocol.site.Attach;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.protocol.site.ToSite;
import tv.tiercast.protocol.vitals.NodeVitals;

/** Agents that want to own a site. */
final class OwnershipClaims {
    static final long STANDBY_SILENCE_MS = 3000;

    /** A claimant repeats itself, so one that has fallen silent is forgotten. */
    private static final long HOLD_MS = 1000;

    private static final long LONGEST_BID_GAP_MS = 2_500;
    private static final int MAX_ADDRESS_CHARS = 300;

    record Claim(ReplicatedSite.Origin origin, FromSite message, long atMs, boolean grantable) {}

    private final SiteLog log;
    private final SiteHost host;
    private final LedgerAdoption adoption;
    private final Set<AgentLink> standbys = new LinkedHashSet<>(0);
    private @Nullable Claim claim;
    private boolean heardSecondAgent;
    private boolean lostStandby;
    private long firstBidMs = Long.MIN_VALUE / 2;
    private long lastBidMs = Long.MIN_VALUE / 2;

    OwnershipClaims(SiteLog log, SiteHost host, LedgerAdoption adoption) {
        this.adoption = adoption;
        this.log = log;
        this.host = host;
    }

    void onOwner(FromSite message) {
        // The owner may know of a standby that died before this controller started.
        for (NodeVitals node : message.getDigest().getVitalsList()) {
            lostStandby |= node.getConcernsList().stream()
                    .anyMatch(concern -> concern.getName().equals(Concerns.NO_STANDBY) && !concern.getAdvice());
        }
    }

    /** Takes a message from an agent that does not own the site. */
    void onStranger(
            ReplicatedSite.Origin origin,
            FromSite message,
            long ownerSilentMs,
            boolean ownerHasForwarder,
            @Nullable AppliedBudget appliedBudget) {
        boolean wantsIt = message.hasAttach() && !log.wasOwner(message.getClockId());
        Attach attach = message.getAttach();
        if (wantsIt
                && (attach.getViewerAddress().length() > MAX_ADDRESS_CHARS
                        || !isPossible(
                                attach.getForwarderEpoch(), log.ledger().owner().getEpoch()))) {
            reply(origin, ToSite.newBuilder().setError("the viewer address or the forwarder's epoch is out of range"));
            return;
        }
        // Agents behind two forwarders would otherwise take the site from each other for ever.
        boolean isWellElsewhere = attach.getNeverMet() && ownerHasForwarder && ownerSilentMs <= SiteContact.SILENCE_MS;
        boolean vacant = !attach.getStandby()
                || (log.ledger().owner().getEpoch() <= attach.getFailedEpoch() && !isWellElsewhere)
                || (wantsIt && isWitnessed(ownerSilentMs));
        if (wantsIt) {
            heardSecondAgent |= log.isOwned() && isSecondAgent(attach);
            noteStandby(origin.link());
            hold(new Claim(origin, message, host.nowMs(), vacant && !adoption.mustPrecede(message)));
        }
        if (log.isOwned() && !(wantsIt && vacant)) {
            ToSite.Builder answer = ToSite.newBuilder().setFencedBy(log.ledger().owner());
            if (appliedBudget != null) {
                answer.setAppliedBudget(appliedBudget);
            }
            reply(origin, answer);
        }
        if (origin.link() != null && message.getRelay()) {
            host.tellLeader(PeerMessage.newBuilder().setPassedOn(message));
        }
    }

    /** Sends it to the agents that have asked for the site, one of which may have to act for an owner that has failed. */
    void tellStandbys(ToSite.Builder message) {
        standbys.stream()
                .filter(AgentLink::isOpen)
                .forEach(link -> host.outbox().add(link, message));
    }

    boolean hasWork() {
        if (claim != null && host.nowMs() - claim.atMs > HOLD_MS) {
            claim = null;
        }
        return claim != null && claim.grantable;
    }

    /** Notes a lost standby, so that its alarm outlasts the owner and the controllers. Only a claim can change the owner. */
    Budget withLostStandby(Budget budget) {
        return lostStandby && !budget.getLostStandby() && !log.ledger().owner().getHadSecondAgent()
                ? budget.toBuilder().setLostStandby(true).build()
                : budget;
    }

    /** The owner that the waiting claim would make. */
    @Nullable
    Owner nextOwner() {
        if (claim != null && claim.grantable && adoption.mustPrecede(claim.message)) {
            claim = null; // a generation has begun since it was made
        }
        if (claim == null || !claim.grantable) {
            return null;
        }
        Attach attach = claim.message.getAttach();
        Owner present = log.ledger().owner();
        boolean sameAgent = present.getViewerAddress().equals(attach.getViewerAddress())
                && (present.getCertificate().isEmpty()
                        || present.getCertificate().equals(attach.getCertificate()));
        String replaced = present.getCertificate().isEmpty() ? present.getViewerAddress() : present.getCertificate();
        Owner.Builder next = Owner.newBuilder();
        if (sameAgent) {
            Takeover last = Takeover.lastOf(present);
            next.setEarlierReplaced(last.replaced()).setEarlierSinceWallMs(last.wallMs());
        }
        boolean lost = withLostStandby(log.ledger().budget()).getLostStandby();
        return next.setHadSecondAgent(present.getHadSecondAgent() || heardSecondAgent || lost)
                .setCertificate(attach.getCertificate())
                .setCertificateEndsWallS(attach.getCertificateEndsWallS())
                .setReplaced(sameAgent ? "" : replaced)
                .setFormerAddress(present.getViewerAddress())
                .setSinceWallMs(host.node().wallMs().getAsLong())
                .setEpoch(Math.max(present.getEpoch(), attach.getForwarderEpoch()) + 1)
                .setClockId(claim.message.getClockId())
                .setViewerAddress(attach.getViewerAddress())
                .build();
    }

    /** Returns the waiting claim if it is the one that was granted. Any other must be made again. */
    @Nullable
    Claim onOwnerChanged() {
        Claim waiting = claim;
        claim = null;
        Owner owner = log.ledger().owner();
        if (waiting != null
                && host.isLeading()
                && log.isOwner(waiting.message.getClockId())
                && !owner.getReplaced().isEmpty()) {
            host.siteLog()
                    .warn(
                            log.ledger().site(),
                            "taken over by " + owner.getCertificate() + " at " + owner.getViewerAddress() + ", from "
                                    + owner.getReplaced());
        }
        // A follower may still hold an earlier, refused claim, whose version is long past.
        return waiting != null && waiting.grantable && log.isOwner(waiting.message.getClockId()) ? waiting : null;
    }

    /**
     * Whether the owner has long been silent, for some of that time while its rivals got through. After our own pause, or a
     * cut-off of the whole site, a rival's old claim may simply be the first message that we read.
     */
    private boolean isWitnessed(long ownerSilentMs) {
        long nowMs = host.nowMs();
        if (nowMs - firstBidMs > ownerSilentMs || nowMs - lastBidMs > LONGEST_BID_GAP_MS) {
            firstBidMs = nowMs;
        }
        lastBidMs = nowMs;
        return ownerSilentMs >= STANDBY_SILENCE_MS && nowMs - firstBidMs >= HOLD_MS;
    }

    /** A lone agent that moves keeps its certificate, and one that is renewed keeps its address. */
    private boolean isSecondAgent(Attach attach) {
        Owner owner = log.ledger().owner();
        return !attach.getViewerAddress().equals(owner.getViewerAddress())
                && !attach.getCertificate().equals(owner.getCertificate());
    }

    private void noteStandby(@Nullable AgentLink link) {
        if (link != null && standbys.add(link)) {
            standbys.removeIf(other -> !other.isOpen());
        }
    }

    private void hold(Claim next) {
        boolean copyOfDirect =
                claim != null && next.origin.link() == null && claim.message.getClockId() == next.message.getClockId();
        if (claim != null && copyOfDirect) {
            claim = new Claim(claim.origin, next.message, next.atMs, next.grantable);
        } else if (claim == null || next.grantable || !claim.grantable) {
            claim = next;
        }
    }

    private boolean isPossible(long number, long known) {
        return CountLimit.allows(number, known, host.node().wallMs().getAsLong());
    }

    private void reply(ReplicatedSite.Origin origin, ToSite.Builder message) {
        message.setSite(log.ledger().site());
        AgentLink link = origin.link();
        if (link != null) {
            host.outbox().add(link, message);
        }
    }
}
