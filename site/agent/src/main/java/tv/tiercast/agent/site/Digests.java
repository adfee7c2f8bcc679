package tv.tiercast.agent.site;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import tv.tiercast.agent.gate.InstallBacklog;
import tv.tiercast.agent.link.ControllerLink;
import tv.tiercast.agent.link.ShardRoute;
import tv.tiercast.agent.viewer.Audience;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.protocol.forwarder.Counters;
import tv.tiercast.protocol.forwarder.LinkCapacity;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.site.Digest;
import tv.tiercast.protocol.standby.Attendance;
import tv.tiercast.protocol.vitals.Concern;
import tv.tiercast.protocol.vitals.NodeVitals;
import tv.tiercast.runtime.Release;

/** A site's stream of digests. Every replica gets each one: the changes if it is in step, and all states if not. */
final class Digests {
    static final long PERIOD_MS = 500;

    /** A lane's sites share this many moments in a period. Each frame wakes a thread on every replica. */
    private static final int SLOTS = 10;

    private static final int DIGESTS_PER_VITALS = 4;

    private final Audience audience;
    private final InstallBacklog backlog;

    /** For each replica that has every digest so far, the connection on which it got them. */
    private final Map<ControllerLink, Long> inStep = new LinkedHashMap<>(4);

    private final KnownReading known = new KnownReading();
    private final SteadyCapacity capacity;
    private Counters counters = Counters.getDefaultInstance();
    private final NodeVitals.Builder vitals =
            NodeVitals.newBuilder().setRole("agent").setVersion(Release.VERSION);
    private @Nullable Attendance standby;
    private long standbyReadyMs;
    private long sentKbps;
    private long seq;
    private long oldestMeasurementMs;
    private long surveyedVersion;
    private boolean surveyed;
    private boolean surveyDue;
    private boolean repeatDue;

    Digests(Audience audience, InstallBacklog backlog) {
        this.backlog = backlog;
        this.audience = audience;
        capacity = new SteadyCapacity(
                kbps -> backlog.delivered().parked() > 0 && backlog.delivered().loadKbps() <= kbps);
    }

    /** Where in each period a site of this phase, from 0 to 1, is surveyed. */
    static long offsetMs(double phase) {
        int slot = (int) (phase * SLOTS);
        return slot * PERIOD_MS / SLOTS;
    }

    long capacityKbps() {
        return capacity.kbps();
    }

    boolean isCapacityAssumed() {
        return known.isAssumed();
    }

    /** Returns whether the capacity that counts has changed. */
    boolean onCapacity(LinkCapacity reading) {
        known.take(reading);
        return followKnown();
    }

    /** Call it before the capacity is used, since the ledger or the table may have changed. */
    void followLedger() {
        boolean unseen = backlog.trust().restsOnDisk()
                && !Budgets.link(backlog.budget())
                        .equals(Budgets.link(backlog.installed().budget()));
        Budget lost = unseen ? backlog.budget() : Budget.getDefaultInstance();
        // A forwarder that has kept its disk lacks a higher reading only because that was withdrawn.
        if (lost.getHigherReadingsCount() > 0 && backlog.installed().version() > 0) {
            lost = lost.toBuilder().clearHigherReadings().build();
        }
        if (known.takeUnseen(lost)) {
            followKnown();
        }
    }

    private boolean followKnown() {
        long beforeKbps = capacity.kbps();
        capacity.onReading(known.measuredKbps());
        boolean changed = capacity.kbps() != beforeKbps;
        repeatDue |= changed;
        return changed;
    }

    void onCounters(Counters newest) {
        long bytes = newest.getSentBytes() - counters.getSentBytes();
        long elapsedUs = newest.getAtUs() - counters.getAtUs();
        boolean sameLife = counters.getAtUs() > 0 && bytes >= 0 && elapsedUs > 0;
        sentKbps = sameLife ? Math.round(bytes * 8_000.0 / elapsedUs) : newest.getLoadKbps();
        counters = newest;
    }

    /** Called once in each period. */
    void setVitals(@Nullable Attendance ready, List<Concern> concerns) {
        boolean same = standby != null && ready != null && standby.getLaneId() == ready.getLaneId();
        standbyReadyMs = same ? standbyReadyMs + PERIOD_MS : 0;
        standby = ready;
        vitals.setStandby(ready == null ? "" : ready.getViewerAddress())
                .clearConcerns()
                .addAllConcerns(concerns);
    }

    /** Called once in each period. The next digest will look at every viewer. */
    void survey() {
        capacity.onPeriod();
        surveyDue = true;
        repeatDue = true;
    }

    /** A digest will go at once. It skips the survey, which a budget cut should not wait for. */
    void repeat() {
        repeatDue = true;
    }

    void resendAllTo(ControllerLink replica) {
        inStep.remove(replica);
        repeatDue = true;
    }

    /** A new owner has no measurements, so until the next survey its digests say so without looking at anyone. */
    void restart(long nowMs) {
        inStep.clear();
        standby = null;
        seq = 0;
        surveyed = false;
        surveyDue = false;
        repeatDue = true;
        oldestMeasurementMs = nowMs;
    }

    boolean due() {
        return surveysNow() || repeatDue;
    }

    /** Under a fallback, states would be about tiers that the ledger does not have yet, and the leader would misread them. */
    private boolean surveysNow() {
        return surveyDue && backlog.fallback() == null;
    }

    void send(
            ShardRoute shard,
            boolean blind,
            long aheadMs,
            boolean forwarderDown,
            long nowMs,
            BiConsumer<ControllerLink, Digest> out) {
        Digest.Builder digest = Digest.newBuilder()
                .setSeq(++seq)
                .setSentBytes(counters.getSentBytes())
                .setSentKbps(forwarderDown ? 0 : sentKbps)
                .setForwarderDown(forwarderDown)
                .setFull(!surveyed && !surveysNow())
                .setOldestMeasurementMs(oldestMeasurementMs);
        known.describeIn(digest, capacity.kbps());
        if (surveysNow()) {
            surveyDue = false;
            if (!surveyed) {
                inStep.clear();
            }
            surveyed = true;
            audience.listChanges(blind, nowMs, aheadMs, digest);
            oldestMeasurementMs = digest.getOldestMeasurementMs();
            surveyedVersion = backlog.installed().version();
        }
        digest.setSurveyedVersion(surveyedVersion);
        repeatDue = false;
        audience.localRefusals().listNew(digest);
        audience.listUntold(digest);
        if (seq % DIGESTS_PER_VITALS == 0) {
            listVitals(digest);
        }
        Digest changes = digest.build();
        inStep.keySet().retainAll(shard.replicas());
        for (ControllerLink replica : shard.replicas()) {
            if (!replica.takesDigests()) {
                inStep.remove(replica);
                continue;
            }
            Long connection = inStep.put(replica, replica.connection());
            boolean full = connection == null || connection != replica.connection();
            out.accept(replica, full ? whole(digest) : changes);
        }
    }

    private Digest whole(Digest.Builder digest) {
        if (!digest.getFull()) {
            audience.listAll(digest);
        }
        audience.localRefusals().listAll(digest);
        listVitals(digest);
        return digest.build();
    }

    private void listVitals(Digest.Builder digest) {
        digest.clearVitals().addVitals(vitals);
        if (counters.hasVitals()) {
            digest.addVitals(counters.getVitals());
        }
        if (standby != null) {
            digest.addVitalsBuilder()
                    .setRole("standby")
                    .setVersion(standby.getVersion())
                    .setReadyS(standbyReadyMs / 1_000);
        }
    }
}
