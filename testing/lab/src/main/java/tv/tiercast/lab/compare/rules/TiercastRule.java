package tv.tiercast.lab.compare.rules;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tv.tiercast.client.Measurement;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.CutRecord;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.link.LineScreen;
import tv.tiercast.core.link.LinkFilter;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.core.link.LinkSurvey;
import tv.tiercast.core.link.SharedLine;
import tv.tiercast.core.plan.Measurements;
import tv.tiercast.core.plan.SitePlanner;
import tv.tiercast.core.plan.Work;
import tv.tiercast.lab.link.ProbedLine;
import tv.tiercast.lab.population.Population;
import tv.tiercast.lab.scenario.Scenario;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Owner;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.site.LineLimit;
import tv.tiercast.protocol.site.SiteRequest;
import tv.tiercast.protocol.site.Survey;

/**
 * The product's link filter, planner and ledger, wired as the agent wires them, but with no wait for the
 * controllers. Reports are lost and delayed as the scenario says.
 */
final class TiercastRule implements GroupingRule {
    private static final long CLOCK_ID = 1;

    private static final class Seat {
        final ComparedViewer viewer;
        final LinkFilter filter = new LinkFilter();
        final @Nullable ProbedLine line;

        int ownLink;
        int listedLink;
        int listedChannel;

        Seat(ComparedViewer viewer, @Nullable ProbedLine line) {
            this.line = line;
            this.viewer = viewer;
        }

        Measurement measure() {
            Measurement seen = new Measurement(
                    line != null || viewer.profile().paced() ? Measurement.UNKNOWN : viewer.linkKbps(),
                    viewer.receivedKbps(),
                    viewer.lostPpm(),
                    viewer.profile().link().burstPackets());
            if (line == null) {
                return seen;
            }
            viewer.probed(line.asked());
            return line.report(seen, viewer.linkKbps());
        }
    }

    private record Report(Seat seat, long measuredMs, long arrivesMs, Measurement seen) {
        void deliver(long nowMs) {
            seat.filter.report(
                    measuredMs, nowMs, seen.bandwidthKbps(), seen.receivedKbps(), seen.lossPpm(), seen.burstPackets());
        }
    }

    private final Lineup lineup;
    private final Scenario.Reports faults;
    private final SplittableRandom random;
    private final @Nullable SplittableRandom trains;
    private final Ledger ledger;
    private final SitePlanner planner = new SitePlanner();
    private final Measurements measurements = new Measurements();
    private final LinkSurvey survey = new LinkSurvey();
    private final Long2ObjectOpenHashMap<Seat> seats = new Long2ObjectOpenHashMap<>();
    private final Int2ObjectOpenHashMap<int[]> rates = new Int2ObjectOpenHashMap<>();
    private final PriorityQueue<Report> late = new PriorityQueue<>(Comparator.comparingLong(Report::arrivesMs));
    private final List<SiteRequest> requests = new ArrayList<>();
    private Survey.Builder listing = Survey.newBuilder().setFull(true);
    private long surveyedMs;

    /** @param receivers whether every viewer is paced, and probes its line as the Java client does */
    TiercastRule(Population population, int site, boolean receivers) {
        trains = receivers ? population.random("trains", site) : null;
        lineup = population.lineup();
        faults = population.scenario().reports();
        random = population.random("reports", site);
        ledger = new Ledger(site);
        ledger.apply(SiteRecord.newBuilder()
                .setSite(site)
                .setVersion(1)
                .setOwner(Owner.newBuilder().setEpoch(1).setClockId(CLOCK_ID))
                .build());
        for (Ladder ladder : lineup.ladders()) {
            rates.put(
                    ladder.number(),
                    IntStream.range(0, ladder.size()).map(ladder::kbps).toArray());
        }
    }

    @Override
    public void measure(ComparedViewer viewer, long nowMs, long delayMs) {
        Seat seat = seats.get(viewer.profile().id());
        boolean withJoin = seat == null;
        if (withJoin) {
            seat = new Seat(viewer, trains == null ? null : new ProbedLine(trains));
            seats.put(viewer.profile().id(), seat);
        }
        Measurement seen = seat.measure();
        double fate = withJoin ? 1 : random.nextDouble();
        if (fate < faults.lost()) {
            return;
        }
        long lateMs =
                fate < faults.lost() + faults.late() ? (long) (random.nextDouble() * faults.lateMaxS() * 1000) : 0;
        Report report = new Report(seat, nowMs, nowMs + delayMs + lateMs, seen);
        if (report.arrivesMs == nowMs) {
            report.deliver(nowMs);
        } else if (report.arrivesMs - nowMs <= LinkFilter.WINDOW_MS) {
            late.add(report);
        }
    }

    @Override
    public void request(ComparedViewer viewer, long nowMs) {
        LinkFilter filter = seats.get(viewer.profile().id()).filter;
        int channel = viewer.wanted().number();
        int present = viewer.isAdmitted() ? viewer.ladder().number() : 0;
        int link = survey.forRequest(filter, present, rates.get(channel), viewer.kbps(), nowMs);
        requests.add(nextRequest(viewer)
                .setChannel(channel)
                .setPriority(viewer.profile().priority())
                .setDevice(viewer.profile().device())
                .setLink(link)
                .addAllLines(linesOf(viewer, nowMs))
                .setOldestMeasurementMs(filter.oldestMeasurementMs(nowMs))
                .build());
    }

    @Override
    public void leave(ComparedViewer viewer) {
        requests.add(nextRequest(viewer).build());
        seats.remove(viewer.profile().id());
        listing.addViewer(viewer.profile().id()).addLink(LinkState.NONE);
    }

    /** An owner fits any cut without measurements, whoever has declared it. */
    @Override
    public void cut(long budgetKbps, long nowMs) {
        if (ledger.loadKbps() <= budgetKbps) {
            return;
        }
        SiteRecord cut = planner.cut(ledger, lineup, Budgets.of(budgetKbps), nowMs)
                .setSite(ledger.site())
                .setVersion(ledger.version() + 1)
                .build();
        CutRecord.applyTo(ledger, cut).inRows(ledger).getChangesList().forEach(change -> install(change, nowMs));
    }

    @Override
    public void decide(List<ComparedViewer> present, long budgetKbps, long nowMs) {
        if (budgetKbps != ledger.budgetKbps()) {
            plan(Work.of(Budgets.of(budgetKbps)), nowMs);
        }
        while (!requests.isEmpty()) {
            long settled = ledger.throughSeq();
            plan(Work.of(requests), nowMs);
            requests.subList(0, (int) (ledger.throughSeq() - settled)).clear();
        }
        while (!late.isEmpty() && late.element().arrivesMs <= nowMs) {
            late.remove().deliver(nowMs);
        }
        takeSurvey(present, nowMs);
        if (planner.dueAtMs(ledger, lineup, measurements) <= nowMs) {
            plan(Work.NONE, nowMs);
        }
    }

    private SiteRequest.Builder nextRequest(ComparedViewer viewer) {
        long seq = ledger.throughSeq() + requests.size() + 1;
        return SiteRequest.newBuilder()
                .setSeq(seq)
                .setRequestKey(seq)
                .setViewer(viewer.profile().id());
    }

    private void takeSurvey(List<ComparedViewer> present, long nowMs) {
        survey.countPeriod(nowMs - surveyedMs);
        surveyedMs = nowMs;
        survey.begin(nowMs);
        for (ComparedViewer viewer : present) {
            if (viewer.isAdmitted()) {
                Seat seat = seats.get(viewer.profile().id());
                int channel = viewer.ladder().number();
                seat.ownLink = survey.survey(seat.filter, channel, rates.get(channel), viewer.kbps());
            }
        }
        for (ComparedViewer viewer : present) {
            if (viewer.line().size() == 1) {
                list(viewer.profile().id(), seats.get(viewer.profile().id()).ownLink);
            } else if (viewer.equals(viewer.line().get(0))) {
                divide(screensOn(viewer.line()), nowMs);
            }
        }
        measurements.accept(
                CLOCK_ID,
                listing.setOldestMeasurementMs(survey.oldestMeasurementMs())
                        .setSurveyedVersion(ledger.version())
                        .build());
        listing = Survey.newBuilder();
    }

    private void divide(List<LineScreen> screens, long nowMs) {
        SharedLine.divide(screens, 0, nowMs, listing::addLines);
        screens.forEach(screen -> list(screen.viewer, screen.state()));
    }

    private void list(long viewer, int link) {
        Seat seat = seats.get(viewer);
        int channel = seat.viewer.ladder().number();
        if (seat.viewer.isAdmitted() && (link != seat.listedLink || channel != seat.listedChannel)) {
            seat.listedLink = link;
            seat.listedChannel = channel;
            listing.addViewer(viewer).addLink(link);
            seat.viewer.relisted();
        }
    }

    private List<LineLimit> linesOf(ComparedViewer asker, long nowMs) {
        List<ComparedViewer> line = asker.line();
        if (line.size() == 1) {
            return List.of();
        }
        LineLimit.Builder limit = SharedLine.limitByReports(
                screensOn(line), seats.get(asker.profile().id()).filter, nowMs);
        line.forEach(mate -> limit.addViewer(mate.profile().id()));
        return List.of(limit.setPort("line" + limit.getViewer(0)).build());
    }

    private List<LineScreen> screensOn(List<ComparedViewer> line) {
        return line.stream()
                .filter(ComparedViewer::isAdmitted)
                .map(viewer -> seats.get(viewer.profile().id()))
                .map(seat -> screen(seat, seat.viewer.ladder(), seat.viewer.kbps(), seat.ownLink))
                .toList();
    }

    private LineScreen screen(Seat seat, Ladder ladder, int kbps, int link) {
        ComparedViewer viewer = seat.viewer;
        return new LineScreen(
                viewer.profile().id(), seat.filter, lineup, ladder, viewer.device(), viewer.rank(), kbps, link);
    }

    private void plan(Work work, long nowMs) {
        SiteRecord.Builder planned = planner.plan(ledger, lineup, measurements, work, nowMs);
        if (planned == null) {
            return;
        }
        SiteRecord record = planned.build();
        ledger.apply(record);
        record.getChangesList().forEach(change -> install(change, nowMs));
        record.getRefusalsList().stream()
                .map(refusal -> seats.get(refusal.getViewer()))
                .filter(Objects::nonNull)
                .forEach(seat -> seat.viewer.refuse());
    }

    private void install(Change change, long nowMs) {
        Seat seat = seats.get(change.getViewer());
        // A record may name viewers that stay where they are.
        if (seat == null
                || change.getGone()
                || (change.getRequestKey() == 0 && change.getKbps() == seat.viewer.kbps())) {
            return;
        }
        Ladder ladder = Objects.requireNonNull(lineup.ladder(change.getChannel()));
        seat.filter.moved(seat.viewer.kbps(), change.getKbps(), change.getReason(), nowMs);
        if (seat.line != null) {
            seat.line.onAssignment(change.getKbps(), change.getReason());
        }
        if (change.getRequestKey() != 0) {
            seat.filter.changedChannel();
            seat.viewer.admit(ladder, ladder.tierOf(change.getKbps()));
        } else {
            seat.viewer.move(ladder.tierOf(change.getKbps()), change.getReason());
        }
    }
}
