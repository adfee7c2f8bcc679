package tv.tiercast.agent.site;

import tv.tiercast.agent.link.ForwarderFitness;
import tv.tiercast.agent.viewer.Audience;
import tv.tiercast.core.chain.SiteSteward;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.LinkKbps;
import tv.tiercast.protocol.site.FallbackObstacle;
import tv.tiercast.protocol.site.SiteSummary;
import tv.tiercast.runtime.CutStage;

/** Follows the cuts that a site makes before the controllers have them, for its viewers' sake and for the operator's. */
final class OwnCuts {
    private final SiteSteward steward;
    private final Audience audience;
    private final ForwarderFitness fitness;
    private final CutsFirst lane;
    private final ObstacleCounts missed = new ObstacleCounts();

    /** That of a cut that the forwarder is saving; or 0. */
    private long awaitedVersion;

    private long deliveredVersion;
    private LinkKbps deliveredLoads = LinkKbps.NOTHING;
    private long deliveredRevision;
    private boolean unstored;
    private long unstoredSinceMs;

    OwnCuts(SiteSteward steward, Audience audience, ForwarderFitness fitness, CutsFirst lane) {
        this.lane = lane;
        this.steward = steward;
        this.audience = audience;
        this.fitness = fitness;
    }

    boolean isUnderWay() {
        return awaitedVersion != 0;
    }

    void onSent(Ledger cut) {

        audience.expectCut(cut.version());
        await(cut.version());
    }

    /** The forwarder has rejected a call, or its link has closed. */
    void onFailed() {
        audience.expectCut(0);
        await(0);
    }

    private void await(long version) {
        awaitedVersion = version;
        lane.note(steward.delivered().site(), isUnderWay());
    }

    /** Returns whether a cut or a revision has been delivered since the last call. */
    boolean noticeDelivery(long nowMs) {
        Ledger delivered = steward.delivered();
        unstoredSinceMs = unstored ? unstoredSinceMs : nowMs;
        unstored = steward.versionBeforeUnstoredCut().isPresent();
        if (delivered.version() == deliveredVersion) {
            return false;
        }
        if (isUnderWay() && delivered.version() >= awaitedVersion) {
            await(0);
            CutStage.CONFIRMED.reachedBy(delivered.site());
        }
        boolean cut = deliveredLoads.isAbove(LinkKbps.allowedBy(delivered.budget()));
        boolean revised = delivered.budget().getRevision() != deliveredRevision;
        deliveredVersion = delivered.version();
        deliveredLoads = LinkKbps.carriedBy(delivered);
        deliveredRevision = delivered.budget().getRevision();
        if (cut) {
            // A link was overfull until a moment ago, which may have been too short for the site to see.
            audience.loss().onOverfull(nowMs);
        }
        return cut || revised;
    }

    /** @param onDuty this agent is the one that should cut */
    void countObstacles(boolean overloaded, boolean onDuty, long nowMs) {
        if (!overloaded) {
            missed.onFitted();
        } else if (onDuty && !isUnderWay()) {
            FallbackObstacle obstacle = steward.obstacleToCut();
            missed.add(obstacle == FallbackObstacle.SLOW_DISK ? fitness.obstacle(nowMs) : obstacle);
        }
    }

    void describeIn(SiteSummary.Builder summary) {
        summary.addAllMissedCuts(missed.byNumber());
        steward.versionBeforeUnstoredCut()
                .ifPresent(version ->
                        summary.setUnstoredCut(FallbackNotices.of(steward.delivered(), version, unstoredSinceMs)));
    }
}
