package tv.tiercast.core.plan;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.CutRecord;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.lineup.TierFacts;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Owner;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.SiteTiers;
import tv.tiercast.protocol.site.LineLimit;
import tv.tiercast.protocol.site.SiteRequest;
import tv.tiercast.protocol.site.Survey;

/** One site with its planner, standing in for the agent and the controller around it. */
final class TestSite {
    static final int FAST = LinkState.of(LinkState.NO_CEILING, 0);

    Ledger ledger;
    final Measurements measurements = new Measurements();
    final List<SiteRecord> records = new ArrayList<>();
    final Map<Long, Integer> links = new LinkedHashMap<>();
    final List<LineLimit> lines = new ArrayList<>();
    Lineup lineup;
    SitePlanner planner = new SitePlanner();
    Consumer<SiteRecord> afterRecord = record -> {};
    boolean reporting = true;
    long nowMs = 10_000;

    private final Map<Long, Integer> unsentLinks = new LinkedHashMap<>();
    private final Map<Long, Long> silentMs = new HashMap<>();
    private long surveyedMs;
    private long requestSeq;
    private long surveys;
    private long wallOffsetMs;

    TestSite(Lineup lineup, long budgetKbps) {
        this(0, lineup, budgetKbps);
    }

    TestSite(int site, Lineup lineup, long budgetKbps) {
        this.ledger = new Ledger(site);
        this.lineup = lineup;
        takeSurvey();
        budget(budgetKbps);
    }

    SiteRecord budget(long kbps) {
        return commit(Work.of(Budgets.of(kbps)));
    }

    /** A new budget, with the same tiers. */
    SiteRecord limit(long kbps) {
        return commit(Work.of(ledger.budget().toBuilder().setBaseKbps(kbps).build()));
    }

    /** What the forwarder finds from now on. */
    SiteRecord find(SiteTiers tiers) {
        return commit(Work.of(TierFacts.applyTo(ledger.budget(), TierFacts.tidied(tiers), lineup, wallMs())));
    }

    SiteRecord tune(long viewer, int channel, String device, Priority priority) {
        return submit(List.of(request(viewer, channel, device, priority, FAST)));
    }

    /** A TV whose link carries so much. */
    SiteRecord join(long viewer, int channel, Priority priority, int ceilingKbps) {
        return submit(List.of(request(viewer, channel, "tv", priority, LinkState.of(ceilingKbps, 0))));
    }

    SiteRecord leave(long viewer) {
        return submit(List.of(leaving(viewer)));
    }

    SiteRequest leaving(long viewer) {
        return SiteRequest.newBuilder().setSeq(++requestSeq).setViewer(viewer).build();
    }

    SiteRequest request(long viewer, int channel, String device, Priority priority, int link) {
        return SiteRequest.newBuilder()
                .setSeq(++requestSeq)
                .setViewer(viewer)
                .setRequestKey(requestSeq)
                .setChannel(channel)
                .setDevice(device)
                .setPriority(priority)
                .setLink(link)
                .setOldestMeasurementMs(nowMs - 1000)
                .build();
    }

    /** Settles requests of different viewers. Their links are in a survey straight after. */
    SiteRecord submit(List<SiteRequest> requests) {
        for (SiteRequest request : requests) {
            if (request.getChannel() != 0) {
                report(request.getViewer(), request.getLink());
            }
        }
        takeSurvey();
        return settle(Work.of(requests));
    }

    /** Plans until all requests are settled, as a leader does, and returns the last record. */
    SiteRecord settle(Work work) {
        SiteRecord record = commit(work);
        List<SiteRequest> left = unsettled(work);
        for (int records = 0; !left.isEmpty(); records++) {
            if (record == null || records > 8 * work.requests().size()) {
                throw new AssertionError("a request is never settled");
            }
            record = commit(Work.of(left));
            left = unsettled(work);
        }
        return record;
    }

    List<SiteRequest> unsettled(Work work) {
        return work.requests().stream()
                .filter(request -> request.getSeq() > ledger.throughSeq())
                .toList();
    }

    void report(long viewer, int link) {
        links.put(viewer, link);
        unsentLinks.put(viewer, link);
    }

    /** Lets time pass, with a survey every half second and a plan whenever one is due. */
    void run(long durationMs) {
        for (long endMs = nowMs + durationMs; nowMs < endMs; ) {
            nowMs += Math.min(500, endMs - nowMs);
            takeSurvey();
            if (planner.dueAtMs(ledger, lineup, measurements) <= nowMs) {
                commit(Work.NONE);
            }
        }
    }

    /** The time of day, which goes on when site time starts anew. */
    long wallMs() {
        return nowMs + wallOffsetMs;
    }

    /** A controller that has only a snapshot takes over, and perhaps a new agent too. */
    void takeOver(boolean newAgent) {
        ledger = Ledger.fromSnapshot(ledger.snapshot());
        planner = new SitePlanner();
        if (newAgent) {
            Owner.Builder owner =
                    Owner.newBuilder().setEpoch(ledger.owner().getEpoch() + 1).setClockId(ledger.version());
            ledger.apply(SiteRecord.newBuilder()
                    .setSite(ledger.site())
                    .setVersion(ledger.version() + 1)
                    .setOwner(owner)
                    .setWallMs(wallMs())
                    .build());
            wallOffsetMs = wallMs() - 5_000;
            nowMs = 5_000;
            surveys = 0;
            unsentLinks.putAll(links);
            takeSurvey();
        }
    }

    /** Goes back to an earlier ledger, with an empty record for each version that has been used since. */
    void voidTo(Ledger delivered) {
        long usedVersion = ledger.version();
        ledger = new Ledger(delivered);
        while (ledger.version() < usedVersion) {
            ledger.apply(SiteRecord.newBuilder()
                    .setSite(ledger.site())
                    .setVersion(ledger.version() + 1)
                    .build());
        }
    }

    /** An owner's cut, by rules for cohorts. Returns it in rows. */
    SiteRecord cut(long kbps) {
        Budget.Builder budget = Budgets.of(kbps).toBuilder();
        if (ledger.budget().hasTiers()) {
            budget.setTiers(ledger.budget().getTiers());
        }
        SiteRecord record = planner.cut(ledger, lineup, budget.build(), nowMs)
                .setWallMs(wallMs())
                .build();
        SiteRecord rows = CutRecord.applyTo(ledger, record).inRows(ledger);
        records.add(rows);
        afterRecord.accept(rows);
        return rows;
    }

    SiteRecord.Builder plan(Work work) {
        return planner.plan(ledger, lineup, measurements, work, nowMs);
    }

    /** Null if the planner had nothing to say. */
    SiteRecord commit(Work work) {
        SiteRecord.Builder planned = plan(work);
        if (planned == null) {
            return null;
        }
        SiteRecord record = planned.setWallMs(wallMs()).build();
        ledger.apply(record);
        records.add(record);
        afterRecord.accept(record);
        return record;
    }

    int kbps(long viewer) {
        return ledger.kbps(ledger.slotOf(viewer));
    }

    List<Change> changesSince(int recordCount) {
        return records.subList(recordCount, records.size()).stream()
                .flatMap(record -> record.getChangesList().stream())
                .toList();
    }

    /** The present audience, by slot, as if everyone's link were known. */
    List<Offline.Viewer> audience() {
        List<Offline.Viewer> audience = new ArrayList<>();
        for (int slot = 0; slot < ledger.size(); slot++) {
            int link = links.get(ledger.viewer(slot));
            audience.add(new Offline.Viewer(
                    ledger.channel(slot),
                    lineup.device(ledger.device(slot)),
                    ledger.priority(slot),
                    LinkState.ceilingKbps(link),
                    LinkState.lossPpm(link)));
        }
        return audience;
    }

    SiteState state() {
        return SiteState.of(lineup.under(ledger.budget()), ledger, measurements::link);
    }

    long needKbps() {
        return Offline.of(lineup, audience()).needKbps();
    }

    void takeSurvey() {
        if (reporting) {
            measurements.accept(ledger.owner().getClockId(), nextSurvey());
        }
    }

    /** One that was made when no later record had been delivered. */
    void takeSurveyAsOf(long version) {
        measurements.accept(
                ledger.owner().getClockId(),
                nextSurvey().toBuilder().setSurveyedVersion(version).build());
    }

    Survey nextSurvey() {
        Survey.Builder listing = Survey.newBuilder().setFull(surveys++ == 0).setOldestMeasurementMs(nowMs - 3000);
        timeSilences();
        unsentLinks.forEach((viewer, link) -> listing.addViewer(viewer).addLink(link));
        unsentLinks.clear();
        return listing.addAllLines(lines).build();
    }

    /** As an agent does. However long since the last survey, it counts as one period. */
    private void timeSilences() {
        long periodMs = Math.max(0, Math.min(500, wallMs() - surveyedMs));
        surveyedMs = wallMs();
        links.forEach((viewer, link) -> {
            if (LinkState.showsGoal(link)) {
                silentMs.remove(viewer);
                return;
            }
            long beforeMs = silentMs.getOrDefault(viewer, 0L);
            silentMs.put(viewer, beforeMs + periodMs);
            if (beforeMs + periodMs >= 15_000 && (beforeMs < 15_000 || unsentLinks.containsKey(viewer))) {
                unsentLinks.put(viewer, LinkState.LAPSED);
            }
        });
    }
}
