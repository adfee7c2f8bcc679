package tv.tiercast.lab.synthetic;

import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import java.util.ArrayDeque;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.lab.population.ViewerProfile;
import tv.tiercast.protocol.ledger.Owner;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.Refusal;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.site.Attach;
import tv.tiercast.protocol.site.Digest;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.protocol.site.SiteKeys;
import tv.tiercast.protocol.site.SiteRequest;
import tv.tiercast.protocol.site.ToSite;
import tv.tiercast.runtime.Release;

/** An agent's half of the site protocol for one site, with no viewers or forwarder behind it. */
final class SyntheticSite {
    private static final int JOIN_WINDOW = 256;
    private static final int MAX_OPEN = 4096;
    private static final long MEASUREMENT_AGE_MS = 2000;
    private static final long PATIENCE_NANOS = 500_000_000;

    /** Keeps site time positive, whatever the loop's clock starts from. */
    private static final long CLOCK_START_MS = 100_000;

    private record Open(SiteRequest request, long dueNanos, boolean timed) {}

    final int id;
    final SyntheticAudience audience;

    private final SyntheticLane lane;
    private final long clockId;
    private final long originNanos;
    private final ArrayDeque<Open> open = new ArrayDeque<>();
    private final IntArrayFIFOQueue toJoin = new IntArrayFIFOQueue();
    private boolean owned;
    private long version;
    private long nextSeq = 1;
    private long digestSeq;
    private boolean wantsFull = true;
    private long progressNanos;
    private OptionalLong capacityKbps = OptionalLong.empty();
    private long cutKbps = -1;
    private long cutNanos;

    SyntheticSite(int id, SyntheticAudience audience, SyntheticLane lane, long clockId) {
        this.id = id;
        this.audience = audience;
        this.lane = lane;
        this.clockId = clockId;
        this.originNanos = lane.nowNanos();
        IntStream.range(0, audience.size()).forEach(toJoin::enqueue);
    }

    boolean hasJoined() {
        return owned && toJoin.isEmpty() && (open.isEmpty() || open.peek().timed);
    }

    int unanswered() {
        return open.size();
    }

    boolean awaitsFit() {
        return cutKbps >= 0;
    }

    /** Called twice a second. */
    void beat() {
        if (!owned) {
            resend();
            return;
        }
        sendDigest();
        if (!open.isEmpty() && lane.nowNanos() - progressNanos > PATIENCE_NANOS) {
            resend();
        }
    }

    /** Says again what a new leader may not have heard. */
    void resend() {
        progressNanos = lane.nowNanos();
        if (!owned) {
            lane.toLeader(header().setAttach(Attach.newBuilder().setViewerAddress("synthetic:0"))
                    .setKeptKeys(SiteKeys.getDefaultInstance()));
        } else if (!open.isEmpty()) {
            FromSite.Builder message = header().setCatchUp(true);
            open.forEach(each -> message.addRequests(each.request));
            lane.toLeader(message);
        }
    }

    void zap(int channel, long dueNanos) {
        if (open.size() >= MAX_OPEN) {
            lane.tally().refused++;
        } else if (audience.size() > 0) {
            lane.toLeader(header().addRequests(number(audience.zap(channel), dueNanos, true)));
        }
    }

    /** Starts the clock for a cut to this budget; a negative one stops it. */
    void expectCut(long kbps, long atNanos) {
        cutKbps = kbps;
        cutNanos = atNanos;
    }

    void setCapacity(OptionalLong kbps) {
        capacityKbps = kbps;
        sendDigest();
    }

    void onMessage(ToSite message) {
        if (message.hasSnapshot() && message.getSnapshot().getVersion() > version) {
            version = message.getSnapshot().getVersion();
            lane.tally().snapshots++;
            onOwner(message.getSnapshot().getOwner());
            settle(message.getSnapshot().getThroughSeq());
        }
        boolean newBudget = false;
        for (SiteRecord record : message.getRecordsList()) {
            if (record.getVersion() == version + 1) {
                onRecord(record);
                newBudget |= record.hasBudget();
            }
        }
        if (newBudget) {
            lane.toReplicas(header());
        }
        wantsFull |= message.getWantFullDigest();
        if (owned && !toJoin.isEmpty() && open.size() <= JOIN_WINDOW / 2) {
            FromSite.Builder joins = header();
            while (!toJoin.isEmpty() && open.size() < JOIN_WINDOW) {
                joins.addRequests(number(audience.join(toJoin.dequeueInt()), 0, false));
            }
            lane.toLeader(joins);
        }
    }

    private void onRecord(SiteRecord record) {
        version = record.getVersion();
        if (record.hasOwner()) {
            onOwner(record.getOwner());
        }
        Tally tally = lane.tally();
        tally.refused += record.getRefusalsCount();
        boolean joining = !hasJoined();
        int asked = settle(record.getThroughSeq());
        for (Refusal refusal : record.getRefusalsList()) {
            if (owned && joining && refusal.getReason() == Reason.OVERLOAD) {
                toJoin.enqueue(ViewerProfile.indexOf(refusal.getViewer()));
            }
        }
        int moves = Math.max(0, record.getChangesCount() + record.getRefusalsCount() - asked);
        tally.moves += moves;
        if (record.hasBudget() && Budgets.effectiveKbps(record.getBudget()) <= cutKbps) {
            long tookUs = (lane.nowNanos() - cutNanos) / 1000;
            tally.fit.record(tookUs, moves);
            tally.slowestUsByCut.merge(cutNanos, tookUs, Math::max);
            cutKbps = -1;
        }
    }

    private void onOwner(Owner owner) {
        owned = owner.getClockId() == clockId;
    }

    private int settle(long throughSeq) {
        int settled = 0;
        for (; owned && !open.isEmpty() && open.peek().request.getSeq() <= throughSeq; settled++) {
            Open done = open.remove();
            progressNanos = lane.nowNanos();
            if (done.timed) {
                lane.tally().tune.record((progressNanos - done.dueNanos) / 1000);
            }
        }
        return settled;
    }

    private SiteRequest number(SiteRequest.Builder request, long dueNanos, boolean timed) {
        if (open.isEmpty()) {
            progressNanos = lane.nowNanos();
        }
        SiteRequest numbered = request.setSeq(nextSeq++)
                .setOldestMeasurementMs(siteNowMs() - MEASUREMENT_AGE_MS)
                .build();
        open.add(new Open(numbered, dueNanos, timed));
        return numbered;
    }

    private void sendDigest() {
        Digest.Builder digest = audience.digest(wantsFull, (int) (siteNowMs() / 1000))
                .setSeq(++digestSeq)
                .setSurveyedVersion(version)
                .setOldestMeasurementMs(siteNowMs() - MEASUREMENT_AGE_MS);
        if (digest.getFull()) {
            digest.addVitalsBuilder().setRole("agent").setVersion(Release.VERSION);
        }
        wantsFull = false;
        capacityKbps.ifPresent(digest::setLinkCapacityKbps);
        lane.toReplicas(header().setDigest(digest));
    }

    private FromSite.Builder header() {
        return FromSite.newBuilder()
                .setSite(id)
                .setClockId(clockId)
                .setNowMs(siteNowMs())
                .setHaveVersion(version)
                .setInstalledVersion(version);
    }

    private long siteNowMs() {
        return CLOCK_START_MS + (lane.nowNanos() - originNanos) / 1_000_000;
    }
}
