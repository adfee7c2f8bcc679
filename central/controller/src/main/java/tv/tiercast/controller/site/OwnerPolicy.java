package tv.tiercast.controller.site;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tv.tiercast.controller.operator.Takeover;
import tv.tiercast.core.ledger.CountLimit;
import tv.tiercast.protocol.Concerns;
import tv.tiercast.protocol.SiteProtocol;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Owner;
import tv.tiercast.protocol.site.Attach;
import tv.tiercast.protocol.vitals.NodeVitals;

/** Whether an agent may replace a site's owner, and what is then noted of the two. None of its state is replicated. */
final class OwnerPolicy {
    /** A site that has been silent for longer counts as cut off. */
    static final long SILENCE_MS = 3 * SiteProtocol.SUMMARY_MS;

    private static final long STANDBY_SILENCE_MS = 2 * SILENCE_MS;
    private static final long WITNESSED_FOR_MS = 1000;

    /** The same two once the owner's link and the standby's to its forwarder have closed. A living owner asks each second. */
    private static final long HUNG_UP_SILENCE_MS = 1_000;

    private static final long HUNG_UP_WITNESSED_MS = 750;
    private static final long LONGEST_BID_GAP_MS = 2_500;
    private static final int MAX_ADDRESS_CHARS = 300;

    private final SiteHost host;
    private boolean heardSecondAgent;
    private boolean lostStandby;
    private long firstBidMs = Long.MIN_VALUE / 2;
    private long lastBidMs = Long.MIN_VALUE / 2;

    OwnerPolicy(SiteHost host) {
        this.host = host;
    }

    /** A standby says little while its owner is well, and may have died before this controller started. */
    void onOwnersVitals(List<NodeVitals> vitals) {
        for (NodeVitals node : vitals) {
            heardSecondAgent |= !node.getStandby().isEmpty();
            lostStandby |= node.getConcernsList().stream()
                    .anyMatch(concern -> concern.getName().equals(Concerns.NO_STANDBY) && !concern.getAdvice());
        }
    }

    /** Why no such claim can ever be granted; null if it can. */
    @Nullable
    String objection(Attach attach, Owner present) {
        boolean possible = attach.getViewerAddress().length() <= MAX_ADDRESS_CHARS
                && CountLimit.allows(
                        attach.getForwarderEpoch(),
                        present.getEpoch(),
                        host.node().clock().likeliestMs());
        return possible ? null : "the viewer address or the forwarder's epoch is out of range";
    }

    void noteClaimant(Attach attach, Owner present) {
        heardSecondAgent |= present.getEpoch() != 0 && isSecondAgent(attach, present);
    }

    /** Whether the claimant may have the site now. Each call also counts as a sign that a rival can reach us. */
    boolean allows(Attach attach, Owner present, OwnerContact owner) {
        long silentMs = owner.listenedInVainMs();
        return isVacantFor(attach, present, silentMs, owner.hasForwarder())
                || isWitnessed(silentMs, attach.getLostForwarder() && owner.hasHungUp());
    }

    private static boolean isVacantFor(Attach attach, Owner present, long ownerSilentMs, boolean ownerHasForwarder) {
        // Agents behind two forwarders would otherwise take the site from each other for ever.
        boolean isWellElsewhere = attach.getNeverMet() && ownerHasForwarder && ownerSilentMs <= SILENCE_MS;
        return !attach.getStandby() || (present.getEpoch() <= attach.getFailedEpoch() && !isWellElsewhere);
    }

    /** The owner that this claim would make, without its epoch. */
    Owner.Builder successor(Attach attach, long clockId, Owner present, Budget budget) {
        boolean sameAgent = present.getViewerAddress().equals(attach.getViewerAddress())
                && (attach.getReopens()
                        || present.getCertificate().isEmpty()
                        || present.getCertificate().equals(attach.getCertificate()));
        String replaced = present.getCertificate().isEmpty() ? present.getViewerAddress() : present.getCertificate();
        Owner.Builder next = Owner.newBuilder();
        if (sameAgent) {
            Takeover last = Takeover.lastOf(present);
            next.setEarlierReplaced(last.replaced()).setEarlierSinceWallMs(last.wallMs());
        }
        return next.setHadSecondAgent(
                        present.getHadSecondAgent() || heardSecondAgent || lostStandby || budget.getLostStandby())
                .setCertificate(attach.getCertificate())
                .setCertificateEndsWallS(attach.getCertificateEndsWallS())
                .setReplaced(sameAgent ? "" : replaced)
                .setFormerAddress(present.getViewerAddress())
                .setSinceWallMs(host.node().clock().likeliestMs())
                .setReopened(attach.getReopens() && attach.getFailedEpoch() == present.getEpoch())
                .setClockId(clockId)
                .setViewerAddress(attach.getViewerAddress());
    }

    /** Logs a takeover. */
    void onGranted(int site, Owner owner) {
        if (host.isLeading() && !owner.getReplaced().isEmpty()) {
            host.siteLog()
                    .warn(
                            site,
                            "taken over by " + owner.getCertificate() + " at " + owner.getViewerAddress() + ", from "
                                    + owner.getReplaced());
        }
    }

    /**
     * Whether the owner has long been silent, for some of that time while its rivals got through. After our own pause, or a
     * cut-off of the whole site, a rival's old claim may simply be the first message that we read.
     */
    private boolean isWitnessed(long ownerSilentMs, boolean hungUp) {
        long nowMs = host.nowMs();
        if (nowMs - firstBidMs > ownerSilentMs || nowMs - lastBidMs > LONGEST_BID_GAP_MS) {
            firstBidMs = nowMs;
        }
        lastBidMs = nowMs;
        return ownerSilentMs >= (hungUp ? HUNG_UP_SILENCE_MS : STANDBY_SILENCE_MS)
                && nowMs - firstBidMs >= (hungUp ? HUNG_UP_WITNESSED_MS : WITNESSED_FOR_MS);
    }

    /** A lone agent that moves keeps its certificate, and one that is renewed keeps its address. */
    private static boolean isSecondAgent(Attach attach, Owner owner) {
        return !attach.getViewerAddress().equals(owner.getViewerAddress())
                && !attach.getCertificate().equals(owner.getCertificate());
    }
}
