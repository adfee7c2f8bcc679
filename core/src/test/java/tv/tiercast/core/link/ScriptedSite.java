package tv.tiercast.core.link;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.lineup.TierFacts;
import tv.tiercast.core.plan.Measurements;
import tv.tiercast.core.plan.SitePlanner;
import tv.tiercast.core.plan.Work;
import tv.tiercast.protocol.forwarder.MeasuredLoss;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Owner;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.site.LineLimit;
import tv.tiercast.protocol.site.SiteRequest;
import tv.tiercast.protocol.site.Survey;

/** A site of TVs on scripted lines, with the real filter, planner and ledger and an ample budget. */
final class ScriptedSite {
    /** What a viewer reports of one second. */
    record Reading(int bandwidthKbps, int receivedKbps, int lossPpm) {
        static final Reading NONE = new Reading(LinkFilter.ABSENT, LinkFilter.ABSENT, 0);

        static Reading of(double bandwidthKbps, double lossPercent) {
            return new Reading((int) bandwidthKbps, LinkFilter.ABSENT, (int) (lossPercent * 10_000));
        }

        /** Of a viewer that cannot measure its link. */
        static Reading paced(int linkKbps, int tierKbps) {
            int receivedKbps = Math.min(linkKbps, tierKbps);
            return new Reading(
                    LinkFilter.ABSENT, receivedKbps, (int) (1e6 * (tierKbps - receivedKbps) / Math.max(1, tierKbps)));
        }
    }

    interface Line {
        Reading read(int second, int tierKbps);
    }

    record Move(int second, int kbps, Reason reason) {}

    static final class Tv {
        final List<Move> moves = new ArrayList<>();
        int kbps;
        int state;
        int reportsInTenth;
        Priority priority = Priority.STANDARD;
        private String device = "tv";

        private final LinkFilter filter = new LinkFilter();
        private int channel;
        private final Line line;

        private Tv(Line line) {
            this.line = line;
        }
    }

    private Lineup lineup;
    private final Ledger ledger = new Ledger(0);
    private final SitePlanner planner = new SitePlanner();
    private final Measurements measurements = new Measurements();
    private final UpstreamLoss upstream = new UpstreamLoss();
    private final LinkSurvey survey = new LinkSurvey(upstream);
    private final List<Tv> tvs = new ArrayList<>();
    private long nowMs;

    /** Whether all its TVs are in one home. */
    boolean oneLine;
    /** That of the port around them all, if it has one. */
    int ratedKbps;
    /** The highest load after any record. */
    int peakKbps;

    /** What its forwarder measures in each second. The lines' readings must include it. */
    IntFunction<MeasuredLoss> upstreamLoss = second -> MeasuredLoss.getDefaultInstance();

    ScriptedSite(Lineup lineup) {
        this.lineup = lineup;
        ledger.apply(SiteRecord.newBuilder()
                .setVersion(1)
                .setConfigVersion(lineup.version())
                .setBudget(Budgets.of(10_000_000))
                .setOwner(Owner.newBuilder().setEpoch(1).setClockId(1))
                .build());
    }

    /** A line that all its TVs share, and on which each loses its part of what overflows. */
    Line sharedLine(IntUnaryOperator kbpsAt, boolean paced) {
        return (second, tier) -> {
            double carried = Math.min(1, kbpsAt.applyAsInt(second) / Math.max(1.0, loadKbps()));
            int lossPpm = tier == 0 ? 0 : (int) (1e6 * (1 - carried));
            return new Reading(paced ? LinkFilter.ABSENT : kbpsAt.applyAsInt(second), (int) (tier * carried), lossPpm);
        };
    }

    Tv join(int channel, Line line) {
        return join(channel, Priority.STANDARD, line);
    }

    /** The rates of the groups that its TVs hold, each once. */
    int loadKbps() {
        return (int) ledger.loadKbps();
    }

    Tv join(int channel, Priority priority, Line line) {
        return join(channel, priority, "tv", line);
    }

    Tv join(int channel, Priority priority, String device, Line line) {
        Tv tv = new Tv(line);
        tv.device = device;
        tv.priority = priority;
        tv.reportsInTenth = tvs.size() % 10;
        tvs.add(tv);
        report(tv);
        tune(tv, channel);
        return tv;
    }

    void tune(Tv tv, int channel) {
        SiteRequest.Builder request = SiteRequest.newBuilder()
                .setSeq(ledger.throughSeq() + 1)
                .setViewer(tvs.indexOf(tv) + 1L)
                .setRequestKey(ledger.throughSeq() + 1)
                .setChannel(channel)
                .setPriority(tv.priority)
                .setDevice(tv.device)
                .setOldestMeasurementMs(nowMs);
        if (oneLine && tvs.size() > 1) {
            request.addLines(withAllTvs(SharedLine.limitByReports(screens(), tv.filter, nowMs)));
        }
        if (ratedKbps > 0) {
            request.addLines(withAllTvs(LineLimit.newBuilder().setKbps(ratedKbps)));
        }
        int former = tv.channel;
        tv.channel = channel;
        tv.state = survey.forRequest(tv.filter, former, rates(tv), tv.kbps, nowMs);
        plan(Work.of(List.of(request.setLink(tv.state).build())));
    }

    private LineLimit withAllTvs(LineLimit.Builder limit) {
        IntStream.rangeClosed(1, tvs.size()).forEach(limit::addViewer);
        return limit.build();
    }

    /** Plans at once, with link states that were made for the former ladders, as a controller and a preview do. */
    void apply(Lineup next) {
        lineup = next;
        plan(Work.NONE);
    }

    /** The forwarder finds that a stream brings more than its rate. */
    void charge(int channel, int kbps, int broughtKbps) {
        Budget.Builder budget = ledger.budget().toBuilder();
        budget.getTiersBuilder().addCharges(TierFacts.charge(channel, kbps, broughtKbps));
        lineup = lineup.under(budget.build());
        plan(Work.of(budget.build()));
    }

    /** Viewers report once a second, each at its own moment; surveys go twice a second. */
    void runUntil(int second) {
        while (nowMs < second * 1000L) {
            nowMs += 100;
            upstream.onMeasured(upstreamLoss.apply((int) (nowMs / 1000)), nowMs);
            tvs.stream().filter(tv -> tv.reportsInTenth == nowMs / 100 % 10).forEach(this::report);
            if (nowMs % 500 == 0) {
                listing();
            }
        }
    }

    private void report(Tv tv) {
        Reading reading = tv.line.read((int) (nowMs / 1000), tv.kbps);
        tv.filter.report(nowMs, nowMs, reading.bandwidthKbps, reading.receivedKbps, reading.lossPpm, 0);
    }

    private void listing() {
        Survey.Builder listing = Survey.newBuilder().setFull(true);
        survey.begin(nowMs);
        tvs.forEach(tv -> tv.state = survey.survey(tv.filter, tv.channel, rates(tv), tv.kbps));
        List<LineScreen> screens = screens();
        if (oneLine) {
            SharedLine.divide(screens, 0, nowMs, listing::addLines);
        }
        if (ratedKbps > 0) {
            SharedLine.divide(screens, ratedKbps, nowMs, listing::addLines);
        }
        for (int i = 0; i < tvs.size(); i++) {
            listing.addViewer(i + 1L).addLink(screens.get(i).state());
        }
        measurements.accept(
                1, listing.setOldestMeasurementMs(survey.oldestMeasurementMs()).build());
        plan(Work.NONE);
    }

    private void plan(Work work) {
        SiteRecord.Builder record = planner.plan(ledger, lineup, measurements, work, nowMs);
        if (record == null) {
            return;
        }
        ledger.apply(record.build());
        peakKbps = Math.max(peakKbps, loadKbps());
        for (Change change : record.getChangesList()) {
            Tv tv = tvs.get((int) change.getViewer() - 1);
            tv.filter.moved(tv.kbps, change.getKbps(), change.getReason(), nowMs);
            tv.kbps = change.getKbps();
            if (change.getReason() != Reason.REQUESTED) {
                tv.moves.add(new Move((int) (nowMs / 1000), tv.kbps, change.getReason()));
            }
        }
    }

    private List<LineScreen> screens() {
        return tvs.stream().filter(tv -> tv.channel != 0).map(this::screen).toList();
    }

    private LineScreen screen(Tv tv) {
        return new LineScreen(
                tvs.indexOf(tv) + 1L,
                tv.filter,
                lineup,
                lineup.ladder(tv.channel),
                lineup.device(tv.device),
                Priorities.rank(tv.priority),
                tv.kbps,
                tv.state);
    }

    private int[] rates(Tv tv) {
        Ladder ladder = lineup.ladder(tv.channel);
        return IntStream.range(0, ladder.size()).map(ladder::kbps).toArray();
    }
}
