package tv.tiercast.agent.site;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tv.tiercast.agent.StartingRole;
import tv.tiercast.protocol.ledger.Owner;
import tv.tiercast.protocol.site.Attach;

/** When and how an agent asks the controllers for a site that it does not own. */
final class OwnershipClaimer {
    private static final long EAGER_EVERY_MS = 50;
    private static final long EAGER_FOR_MS = 200;
    static final long CLAIM_EVERY_MS = 200;
    /** Such a claim is granted only if the controllers have not heard the owner for 3 s, or its link has closed. */
    private static final long ASK_EVERY_MS = 2_000;

    private static final long LEAVE_VACANT_MS = 15_000;
    private static final long NEVER = Long.MAX_VALUE;

    final LeftForwarder leftForwarder = new LeftForwarder();

    private final SiteOwnership ownership;
    private final OwnerFailureDetector ownerDetector;
    private final Briefings briefings;
    private final LaneServices lane;
    private boolean seizing;
    private boolean turnCame;
    private @Nullable String cause;
    private long causeSinceMs;
    /** The cause of the last claim. It may have passed by the time that the claim is granted. */
    private @Nullable String claimedFor;

    OwnershipClaimer(
            SiteOwnership ownership,
            OwnerFailureDetector ownerDetector,
            Briefings briefings,
            LaneServices lane,
            boolean firstStart) {
        this.ownership = ownership;
        this.ownerDetector = ownerDetector;
        this.briefings = briefings;
        this.lane = lane;
        this.seizing = firstStart && lane.role() == StartingRole.TAKE_OVER;
    }

    boolean isSeizing() {
        return seizing;
    }

    /** Returns why we have replaced the owner. */
    String onGained() {
        String why = claimedFor != null
                ? claimedFor
                : seizing ? "it was told to" : "the controllers no longer hear its agent";
        leftForwarder.clear();
        claimedFor = null;
        seizing = false;
        turnCame = false;
        cause = null;
        return why;
    }

    /**
     * How often to ask now. A site with a healthy owner is seized once that has told us of every viewer, and such sites
     * go one after another, so that their viewers come in turn.
     */
    long everyMs(int viewers, long nowMs) {
        String newCause = ownerDetector.cause(nowMs);
        causeSinceMs = cause == null ? nowMs : causeSinceMs;
        cause = newCause;
        turnCame |= seizing
                && (cause != null
                        || (!briefings.awaitsRound(ownerDetector.ownersListeners(), nowMs)
                                && lane.takeovers().draw(viewers, nowMs)));
        if (cause != null) {
            return claimedFor == null ? 1 : nowMs - causeSinceMs < EAGER_FOR_MS ? EAGER_EVERY_MS : CLAIM_EVERY_MS;
        }
        if (turnCame || ownership.highestEpoch() == 0) {
            // A forwarder that has lost its disk shows no epoch either, and only the controllers can tell.
            return leavesVacant() ? ASK_EVERY_MS : CLAIM_EVERY_MS;
        }
        if (ownerDetector.lacksAnswerSinceComplaint()) {
            return EAGER_EVERY_MS;
        }
        if (ownerDetector.hasJustLostForwarder(nowMs)) {
            return CLAIM_EVERY_MS;
        }
        return ownerDetector.mayDoubtOwner() ? ASK_EVERY_MS : NEVER;
    }

    /** An owner attaches only to get the keys again, and must not take the site back by doing so. */
    Attach attach(boolean tableRead, List<Long> revokedTokens) {
        claimedFor = cause;
        return Attach.newBuilder()
                .setForwarderEpoch(ownership.highestEpoch())
                .setViewerAddress(lane.viewerAddress())
                .setTableUnread(!tableRead || leavesVacant() || hasMovedAway())
                .setStandby(!turnCame)
                .addAllRevokedTokens(revokedTokens)
                .setNeverMet(cause != null && ownerDetector.hasNeverMetOwner())
                .setLostForwarder(
                        ownerDetector.hasJustLostForwarder(lane.clock().nowMs()))
                .setFailedEpoch(cause == null ? 0 : ownership.highestEpoch())
                .build();
    }

    /** Whether the site's real table is at another forwarder. Controllers that have lost history must then wait for that one. */
    boolean hasMovedAway() {
        return !seizing && (leftForwarder.isLeftFor(lane.viewerAddress()) || knowsOwnerElsewhere());
    }

    /** A controller has refused a claim. Returns whether our forwarder's note must say that the site has left it. */
    boolean onRefused(Owner owner) {
        boolean left = cause != null && owner.getEpoch() == ownership.highestEpoch() && knowsOwnerElsewhere();
        if (left) {
            leftForwarder.onMovedTo(owner.getViewerAddress());
        }
        return left;
    }

    private boolean knowsOwnerElsewhere() {
        return ownership.isPastOurForwarder() && ownerDetector.hasNeverMetOwner();
    }

    /** Whether a site that has never had an owner is left to another agent. {@code table_unread} sees to that. */
    private boolean leavesVacant() {
        return lane.role() == StartingRole.STANDBY
                && ownership.highestEpoch() == 0
                && ownerDetector.connectedForMs() < LEAVE_VACANT_MS;
    }
}
