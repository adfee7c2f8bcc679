package tv.tiercast.agent.site;

import java.util.AbstractList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import tv.tiercast.agent.link.ShardRoute;
import tv.tiercast.agent.viewer.Audience;
import tv.tiercast.core.link.SecondLook;
import tv.tiercast.core.plan.Measurements;
import tv.tiercast.core.plan.draft.RequestReports;
import tv.tiercast.protocol.ledger.Owner;
import tv.tiercast.protocol.site.LinkStates;
import tv.tiercast.protocol.site.SiteRequest;
import tv.tiercast.protocol.site.Survey;
import tv.tiercast.protocol.site.ToSite;

/** Gives a site's planner its viewers' link states and requests, less what would be too old by the time that it is stored. */
final class PlannerInputs {
    /** After a record has expired, the oldest reports are left out for this long. */
    private static final long SLOW_FOR_MS = 20_000;

    /** A survey that is dated no further ahead has two reports of a viewer that has missed one. */
    private static final long TRUSTED_AHEAD_MS = 450;

    /** After a slow spell, surveys lack reports until each viewer has sent two. */
    private static final long DOUBTED_FOR_MS = 2_000;

    /** It is also longer than a turn of planning. */
    private static final long LEAST_BETWEEN_SURVEYS_MS = 25;
    /** Less than a tick of the lane. */
    private static final long BETWEEN_PARTS_MS = 8;

    /** So many requests take some milliseconds, for which a cut may have to wait. */
    private static final int MOST_IN_A_RECORD = 128;

    private final Audience audience;
    private final Supplier<ShardRoute> shard;
    private final Measurements none = new Measurements();

    private Measurements measurements = new Measurements();
    private long clockId;
    private long surveys;
    private long surveyedMs;
    private long firstSurveyMs;
    private long partMs;
    private long slowUntilMs;
    private long doubtedUntilMs;

    /** In this turn, by their sequence numbers. */
    private final Map<Long, SiteRequest> described = new TreeMap<>();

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

    /**
     * Surveys every viewer now.
     *
     * @param version of the ledger that the sessions have followed
     */
    void survey(long version, long nowMs) {
        beginRound(true, version, nowMs);
    }

    /** Does what is due of each period's survey. A large site's is made in parts, so that requests get between them. */
    void keepSurveying(boolean newPeriod, long version, long nowMs) {
        boolean slept = audience.noticeSleep();
        measurements.expireRequests(
                slept
                        ? Long.MAX_VALUE
                        : nowMs + LEAST_BETWEEN_SURVEYS_MS + shard.get().storingMs());
        if (slept || isOutrun(nowMs)) {
            survey(version, nowMs);
        } else if (newPeriod) {
            beginRound(false, version, nowMs);
        } else if (nowMs >= nextPartAtMs()) {
            surveyNext(false, version, nowMs);
        }
    }

    long nextPartAtMs() {
        return audience.isInRound() ? partMs + BETWEEN_PARTS_MS : Long.MAX_VALUE;
    }

    private void beginRound(boolean toEnd, long version, long nowMs) {
        surveyedMs = nowMs;
        if (audience.isInRound()) {
            surveyNext(true, version, nowMs);
        }
        surveyNext(toEnd, version, nowMs);
    }

    private void surveyNext(boolean toEnd, long version, long nowMs) {
        partMs = nowMs;
        doubtedUntilMs = isSlow(nowMs) ? nowMs + DOUBTED_FOR_MS : doubtedUntilMs;
        Survey.Builder states = audience.listChanges(toEnd, version, nowMs, aheadMs(nowMs));
        if (surveys++ == 0) {
            firstSurveyMs = nowMs;
            audience.listAll(states);
        }
        measurements.accept(clockId, states.build());
    }

    /** Of the last survey, however old. */
    Measurements newest() {
        return measurements;
    }

    /** Whether storing has slowed since the last survey, so that only a new one, of younger reports, could be planned with. */
    private boolean isOutrun(long nowMs) {
        return nowMs - surveyedMs >= LEAST_BETWEEN_SURVEYS_MS
                && !isUsable(measurements.oldestMs(), nowMs + LEAST_BETWEEN_SURVEYS_MS);
    }

    /**
     * While reports are read and records stored in good time, a survey seldom lacks what the viewer has shown, so no request waits for
     * a second plan. But a lane that has been behind dates some viewers' reports too early for seconds more.
     */
    SecondLook lookAgain(long viewer, boolean hurried, long nowMs) {
        boolean slow = nowMs < doubtedUntilMs || isSlow(nowMs);
        return slow || !hurried
                ? audience.lookAgain(viewer, slow, nowMs, shard.get().surveyAheadMs(false))
                : SecondLook.NOTHING;
    }

    /** A new owner has no reports yet, but none waits to be read either. */
    private boolean isSlow(long nowMs) {
        return aheadMs(nowMs) > TRUSTED_AHEAD_MS || (surveys > 0 && audience.lacksReports(firstSurveyMs, nowMs));
    }

    Measurements usable(long nowMs) {
        return isUsable(measurements.oldestMs(), nowMs) ? measurements : none;
    }

    void beginTurn() {
        described.clear();
    }

    /** Each is described only when it is read, since under a binding budget a turn gets through few of them. */
    List<SiteRequest> requestsAfter(long seq, long nowMs) {
        int count = Math.min(MOST_IN_A_RECORD, audience.plannableAfter(seq, nowMs));
        return new AbstractList<>() {
            @Override
            public SiteRequest get(int index) {
                return described.computeIfAbsent(
                        seq + 1 + Objects.checkIndex(index, count), next -> describe(next, nowMs));
            }

            @Override
            public int size() {
                return count;
            }
        };
    }

    private SiteRequest describe(long seq, long nowMs) {
        SiteRequest request = audience.request(seq, nowMs, aheadMs(nowMs));
        return isUsable(request.getOldestMeasurementMs(), nowMs) ? request : RequestReports.leftOutOf(request);
    }

    LinkStates linkStates(ToSite question, long nowMs) {
        LinkStates.Builder states = LinkStates.newBuilder().setId(question.getWantLinkStates());
        if (surveys > 0 && !question.getWithoutStates()) {
            audience.showLinks(states, nowMs);
            states.addAllDamaged(audience.loss().damage().byViewer(nowMs));
        }
        return states.build();
    }

    private boolean isUsable(long measuredMs, long nowMs) {
        return Measurements.isUsable(measuredMs, nowMs + shard.get().storingMs());
    }

    long aheadMs(long nowMs) {
        return shard.get().surveyAheadMs(nowMs < slowUntilMs);
    }
}
