package tv.tiercast.agent.site;

import java.util.List;
import java.util.function.Supplier;
import tv.tiercast.agent.link.ShardRoute;
import tv.tiercast.agent.viewer.Audience;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.core.plan.Measurements;
import tv.tiercast.protocol.ledger.Owner;
import tv.tiercast.protocol.site.Digest;
import tv.tiercast.protocol.site.LinkStates;
import tv.tiercast.protocol.site.SiteRequest;

/** Gives a site's planner its viewers' link states and requests, less what would be too old by the time that it is stored. */
final class PlannerInputs {
    /** After a record has expired, the oldest reports are left out for this long. */
    private static final long SLOW_FOR_MS = 20_000;

    private final Audience audience;
    private final Supplier<ShardRoute> shard;
    private final Measurements none = new Measurements();

    private Measurements measurements = new Measurements();
    private long clockId;
    private long surveys;
    private long slowUntilMs;

    /** Described in this turn, since under a binding budget each request takes a record of its own. */
    private List<SiteRequest> described = List.of();

    PlannerInputs(Audience audience, Supplier<ShardRoute> shard) {
        this.audience = audience;
        this.shard = shard;
    }

    /** Nobody is measured until the next survey. */
    void onOpened(Owner owner) {
        measurements = new Measurements();
        clockId = owner.getClockId();
        surveys = 0;
    }

    void onExpired(long nowMs) {
        slowUntilMs = nowMs + SLOW_FOR_MS;
        beginTurn();
    }

    /** @param version of the ledger that the sessions have followed */
    void survey(long version, long nowMs) {
        Digest.Builder states = Digest.newBuilder().setSeq(++surveys).setSurveyedVersion(version);
        audience.listChanges(false, nowMs, aheadMs(nowMs), states);
        if (surveys == 1 || !measurements.accept(clockId, states.build())) {
            audience.listAll(states);
            measurements.accept(clockId, states.build());
        }
    }

    /** Of the last survey, however old. */
    Measurements newest() {
        return measurements;
    }

    Measurements usable(long nowMs) {
        return isUsable(measurements.oldestMs(), nowMs) ? measurements : none;
    }

    void beginTurn() {
        described = List.of();
    }

    List<SiteRequest> requestsAfter(long seq, long nowMs) {
        int count = (int) (audience.lastSeq() - seq);
        if (count > described.size()) {
            described = audience.requestsAfter(seq, nowMs + aheadMs(nowMs));
            described.replaceAll(
                    request -> request.getLink() == LinkState.NONE || isUsable(request.getOldestMeasurementMs(), nowMs)
                            ? request
                            : request.toBuilder().clearLink().build());
        }
        return count <= 0 ? List.of() : described.subList(described.size() - count, described.size());
    }

    LinkStates linkStates(long id) {
        Digest.Builder states = Digest.newBuilder();
        if (surveys > 0) {
            audience.listAll(states);
        }
        return LinkStates.newBuilder()
                .setId(id)
                .addAllViewer(states.getViewerList())
                .addAllLink(states.getLinkList())
                .build();
    }

    private boolean isUsable(long measuredMs, long nowMs) {
        return Measurements.isUsable(measuredMs, nowMs + shard.get().storingMs());
    }

    private long aheadMs(long nowMs) {
        return shard.get().surveyAheadMs(nowMs < slowUntilMs);
    }
}
