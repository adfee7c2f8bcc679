package tv.tiercast.controller.site;

import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tv.tiercast.controller.link.AgentLink;
import tv.tiercast.controller.wire.PeerMessage;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Owner;
import tv.tiercast.protocol.site.AppliedBudget;
import tv.tiercast.protocol.site.Attach;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.protocol.site.ToSite;

/** Agents that want to own a site. */
final class OwnershipClaims {

    /** A claimant repeats itself, so one that has fallen silent is forgotten. */
    private static final long HOLD_MS = 1000;

    record Claim(MessageOrigin origin, FromSite message, long atMs, boolean grantable) {}

    private final SiteLog log;
    private final SiteHost host;
    private final LedgerAdoption adoption;
    private final Set<AgentLink> standbys = new LinkedHashSet<>(0);
    private @Nullable Claim claim;
    private final OwnerPolicy policy;

    OwnershipClaims(SiteLog log, SiteHost host, LedgerAdoption adoption) {
        this.adoption = adoption;
        this.log = log;
        this.host = host;
        this.policy = new OwnerPolicy(host);
    }

    void onOwner(FromSite message) {
        policy.onOwnersVitals(message.getDigest().getVitalsList());
    }

    /** Takes a message from an agent that does not own the site. */
    void onStranger(
            MessageOrigin origin,
            FromSite message,
            long ownerSilentMs,
            boolean ownerHasForwarder,
            @Nullable AppliedBudget appliedBudget) {
        boolean wantsIt = message.hasAttach() && !log.wasOwner(message.getClockId());
        Attach attach = message.getAttach();
        Owner present = log.ledger().owner();
        String objection = wantsIt ? policy.objection(attach, present) : null;
        if (objection != null) {
            reply(origin, ToSite.newBuilder().setError(objection));
            return;
        }
        boolean vacant = wantsIt
                ? policy.allows(attach, present, ownerSilentMs, ownerHasForwarder)
                : OwnerPolicy.isVacantFor(attach, present, ownerSilentMs, ownerHasForwarder);
        if (wantsIt) {
            policy.noteClaimant(attach, present);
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
        return policy.hasLostStandby()
                        && !budget.getLostStandby()
                        && !log.ledger().owner().getHadSecondAgent()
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
        return policy.successor(
                        attach,
                        claim.message.getClockId(),
                        present,
                        log.ledger().budget())
                .setEpoch(Math.max(present.getEpoch(), attach.getForwarderEpoch()) + 1)
                .build();
    }

    /** Returns the waiting claim if it is the one that was granted. Any other must be made again. */
    @Nullable
    Claim onOwnerChanged() {
        Claim waiting = claim;
        claim = null;
        if (waiting != null && log.isOwner(waiting.message.getClockId())) {
            policy.onGranted(log.ledger().site(), log.ledger().owner());
        }
        // A follower may still hold an earlier, refused claim, whose version is long past.
        return waiting != null && waiting.grantable && log.isOwner(waiting.message.getClockId()) ? waiting : null;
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

    private void reply(MessageOrigin origin, ToSite.Builder message) {
        message.setSite(log.ledger().site());
        AgentLink link = origin.link();
        if (link != null) {
            host.outbox().add(link, message);
        }
    }
}
