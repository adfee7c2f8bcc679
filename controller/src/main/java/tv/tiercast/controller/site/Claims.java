package tv.tiercast.controller.site;

import org.jspecify.annotations.Nullable;
import tv.tiercast.controller.link.AgentLink;
import tv.tiercast.protocol.ledger.Owner;
import tv.tiercast.protocol.site.Attach;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.protocol.site.ToSite;

/** Agents that want to own a site. */
final class Claims {
    static final long STANDBY_SILENCE_MS = 3000;

    /** A claimant repeats itself, so one that has fallen silent is forgotten. */
    private static final long HOLD_MS = 1000;

    private static final long MAX_EPOCH = 1L << 53;
    private static final int MAX_ADDRESS_CHARS = 300;

    record Claim(AgentLink origin, FromSite message, long atMs, boolean grantable) {}

    private final SiteLog log;
    private final SiteHost host;
    private @Nullable Claim claim;

    Claims(SiteLog log, SiteHost host) {
        this.log = log;
        this.host = host;
    }

    /** Takes a message from an agent that does not own the site. */
    void onStranger(AgentLink origin, FromSite message, long ownerSilentMs) {
        boolean wantsIt = message.hasAttach() && !log.wasOwner(message.getClockId());
        Attach attach = message.getAttach();
        if (wantsIt
                && (attach.getViewerAddress().length() > MAX_ADDRESS_CHARS
                        || Long.compareUnsigned(attach.getForwarderEpoch(), MAX_EPOCH) > 0)) {
            reply(origin, ToSite.newBuilder().setError("the viewer address or the forwarder's epoch is out of range"));
            return;
        }
        boolean vacant = !attach.getStandby() || !log.isOwned() || ownerSilentMs >= STANDBY_SILENCE_MS;
        if (wantsIt) {
            boolean mayHoldMore = isAhead(message) || (attach.getTableUnread() && !log.isOwned());
            hold(new Claim(origin, message, host.nowMs(), vacant && !mayHoldMore));
        }
        if (log.isOwned() && !(wantsIt && vacant)) {
            reply(origin, ToSite.newBuilder().setFencedBy(log.ledger().owner()));
        }
    }

    boolean hasWork() {
        if (claim != null && host.nowMs() - claim.atMs > HOLD_MS) {
            claim = null;
        }
        return claim != null && claim.grantable;
    }

    /** The link of the agent whose claim would be granted. */
    @Nullable
    AgentLink claimant() {
        return claim != null && claim.grantable ? claim.origin : null;
    }

    /** The owner that the waiting claim would make. */
    @Nullable
    Owner nextOwner() {
        if (claim == null || !claim.grantable) {
            return null;
        }
        Attach attach = claim.message.getAttach();
        return Owner.newBuilder()
                .setEpoch(Math.max(log.ledger().owner().getEpoch(), attach.getForwarderEpoch()) + 1)
                .setClockId(claim.message.getClockId())
                .setViewerAddress(attach.getViewerAddress())
                .build();
    }

    /** Returns the waiting claim if it is the one that was granted. Any other must be made again. */
    @Nullable
    Claim onOwnerChanged() {
        Claim waiting = claim;
        claim = null;
        return waiting != null && log.isOwner(waiting.message.getClockId()) ? waiting : null;
    }

    private void hold(Claim next) {
        if (claim == null || next.grantable || !claim.grantable) {
            claim = next;
        }
    }

    private boolean isAhead(FromSite message) {
        return isAhead(message.getHaveVersion());
    }

    /** The records of a ledger that has never had an owner have never reached a site. */
    private boolean isAhead(long siteVersion) {
        return siteVersion > (log.isOwned() ? log.ledger().version() : 0);
    }

    private void reply(AgentLink link, ToSite.Builder message) {
        message.setSite(log.ledger().site());
        host.outbox().add(link, message);
    }
}
