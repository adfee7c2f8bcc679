package tv.tiercast.controller.site;

import org.jspecify.annotations.Nullable;
import tv.tiercast.controller.link.AgentLink;
import tv.tiercast.core.ledger.CountLimit;
import tv.tiercast.protocol.ledger.SiteSnapshot;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.protocol.site.ToSite;

/**
 * Asks a site for its own ledger, and takes the answer. The leader asks every site that has not reported in this
 * generation, and any other that holds a record which is not in its ledger. One that has merely been deposed asks too,
 * but can commit nothing.
 */
final class LedgerAdoption {
    private static final long ASK_EVERY_MS = 500;
    /** Longer than any agent that holds a site's table leaves between two messages. */
    private static final long AHEAD_FOR_MS = 3_000;

    private final SiteLog log;
    private final SiteHost host;
    private @Nullable FromSite offered;
    private long aheadVersion;
    private long aheadStamp;
    private long aheadUntilMs = Long.MIN_VALUE;
    private long nextAskMs = Long.MIN_VALUE;

    LedgerAdoption(SiteLog log, SiteHost host) {
        this.log = log;
        this.host = host;
    }

    void onMessage(MessageOrigin origin, FromSite message, boolean ownerIsHeard) {
        if (!host.isLeading() || !isWanted(message.getHaveVersion(), message.getStamp())) {
            return;
        }
        // A standby offers no ledger beside a living owner, so there is nothing to wait for.
        boolean speaksForSite = !ownerIsHeard || log.isOwner(message.getClockId());
        if (speaksForSite && isPossible(message.getHaveVersion(), log.ledger().version())) {
            aheadVersion = message.getHaveVersion();
            aheadStamp = message.getStamp();
            aheadUntilMs = host.nowMs() + AHEAD_FOR_MS;
        }
        if (message.hasAdopt() && message.getAdopt().getSite() == log.ledger().site()) {
            onOffer(origin, message, speaksForSite);
        } else if (origin.link() != null && (host.nowMs() >= nextAskMs || message.hasAttach())) {
            // Every claimant is asked, since only the one that is next in line may answer.
            // It must not use up the owner's turn, whose messages claim nothing.
            nextAskMs = message.hasAttach() ? nextAskMs : host.nowMs() + ASK_EVERY_MS;
            reply(origin, ToSite.newBuilder().setWantSnapshot(true));
        }
    }

    /** Whether the claimant, or the table that it has not read, may hold records that would be lost if it got the site. */
    boolean mustPrecede(FromSite claim) {
        boolean unreported = isUnreported();
        return isWanted(claim.getHaveVersion(), claim.getStamp())
                || (claim.getAttach().getTableUnread() && (unreported || !log.isOwned()))
                || (unreported && lacksSettings());
    }

    /** Whether an agent has lately shown records that this ledger lacks. */
    boolean isSiteAhead() {
        return log.isOwned() && host.nowMs() < aheadUntilMs && !log.includes(aheadVersion, aheadStamp);
    }

    boolean hasOffer() {
        return offered != null;
    }

    /** The message with the site's own ledger, if that is still wanted. It is handed out once. */
    @Nullable
    FromSite takeOffer() {
        FromSite offer = offered;
        offered = null;
        return offer != null
                        && isWanted(
                                offer.getAdopt().getVersion(), offer.getAdopt().getStamp())
                        && !lacksSettings()
                ? offer
                : null;
    }

    /** Whether ours has all that this ledger has, by more than its version. */
    boolean isPartOfOurs(SiteSnapshot snapshot) {
        return log.includes(snapshot.getVersion(), snapshot.getStamp())
                && snapshot.getStamp() != Lineage.UNKNOWN
                && log.lineage.stampAt(snapshot.getVersion()) != Lineage.UNKNOWN;
    }

    private void onOffer(MessageOrigin origin, FromSite offer, boolean speaksForSite) {
        SiteSnapshot snapshot = offer.getAdopt();
        long epoch = log.ledger().owner().getEpoch();
        if (!isPossible(snapshot.getOwner().getEpoch(), epoch)
                || !isPossible(snapshot.getVersion(), log.ledger().version())) {
            reply(origin, ToSite.newBuilder().setError("the ledger's epoch or version is out of range"));
        } else if (speaksForSite || snapshot.getOwner().getEpoch() >= epoch) {
            // Any other was overtaken on its way: a later owner has gone on from our ledger.
            offered = offer;
        }
    }

    private boolean isWanted(long version, long stamp) {
        return !log.includes(version, stamp) || (version > 0 && isUnreported());
    }

    private boolean isUnreported() {
        return log.isUnreported(host.node().fleet());
    }

    /** The site's own settings come first, since its ledger is planned under them and our keys would replace them. */
    private boolean lacksSettings() {
        return host.node().fleet().originOf(log.ledger().site()).hasUnheard();
    }

    private boolean isPossible(long number, long known) {
        return CountLimit.allows(number, known, host.node().wallMs().getAsLong());
    }

    private void reply(MessageOrigin origin, ToSite.Builder message) {
        AgentLink link = origin.link();
        if (link != null) {
            host.outbox().add(link, message.setSite(log.ledger().site()));
        }
    }
}
