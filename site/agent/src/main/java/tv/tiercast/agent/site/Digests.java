package tv.tiercast.agent.site;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import tv.tiercast.agent.gate.InstallBacklog;
import tv.tiercast.agent.link.ControllerLink;
import tv.tiercast.agent.link.ShardRoute;
import tv.tiercast.agent.viewer.Audience;
import tv.tiercast.protocol.ledger.SiteTiers;
import tv.tiercast.protocol.site.Digest;
import tv.tiercast.protocol.site.LineLimit;

/** A site's stream of digests. Every replica gets each one: the changes if it is in step, and all states if not. */
final class Digests {
    private final Audience audience;
    private final InstallBacklog backlog;

    /** For each replica that has every digest so far, the connection on which it got them. */
    private final Map<ControllerLink, Long> inStep = new LinkedHashMap<>(4);

    private final SiteLink link;
    private final SiteVitals vitals;
    private long sentCapacityKbps = Long.MAX_VALUE;
    private @Nullable SiteTiers sentTiers;
    private long seq;
    private long oldestMeasurementMs;
    private long surveyedVersion;
    private List<LineLimit> lines = List.of();
    private boolean surveyed;
    private boolean surveyDue;
    private boolean repeatDue;

    Digests(Audience audience, InstallBacklog backlog, SiteLink link, SiteVitals vitals) {
        this.backlog = backlog;
        this.audience = audience;
        this.link = link;
        this.vitals = vitals;
    }

    long capacityKbps() {
        return link.kbps();
    }

    boolean isCapacityAssumed() {
        return link.known().isAssumed();
    }

    /** Called once in each period. The next digest will look at every viewer. */
    void survey() {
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
        seq = 0;
        surveyed = false;
        surveyDue = false;
        repeatDue = true;
        oldestMeasurementMs = nowMs;
    }

    boolean due() {
        return surveysNow()
                || repeatDue
                || link.kbps() != sentCapacityKbps
                || (sentTiers != null && !Objects.equals(sentTiers, vitals.tiers()));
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
                .setSentBytes(vitals.sentBytes())
                .setSentKbps(forwarderDown ? 0 : vitals.sentKbps())
                .setForwarderDown(forwarderDown)
                .setFull(!surveyed && !surveysNow())
                .setOldestMeasurementMs(oldestMeasurementMs);
        link.known().describeIn(digest, link.kbps());
        if (surveysNow()) {
            surveyDue = false;
            if (!surveyed) {
                inStep.clear();
            }
            surveyed = true;
            audience.listChanges(blind, nowMs, aheadMs, digest);
            oldestMeasurementMs = digest.getOldestMeasurementMs();
            lines = List.copyOf(digest.getLinesList());
            surveyedVersion = backlog.installed().version();
        }
        digest.setSurveyedVersion(surveyedVersion).clearLines().addAllLines(lines);
        repeatDue = false;
        sentCapacityKbps = link.kbps();
        sentTiers = vitals.tiers();
        if (sentTiers != null) {
            digest.setTiers(sentTiers);
        }
        digest.addAllLocalRefusals(audience.localRefusals().takeNew());
        digest.addAllUntold(audience.untold());
        if (seq % SiteVitals.ONE_IN == 0) {
            digest.clearVitals().addAllVitals(vitals.list());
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
        digest.clearLocalRefusals().addAllLocalRefusals(audience.localRefusals().all());
        digest.clearVitals().addAllVitals(vitals.list());
        return digest.build();
    }
}
