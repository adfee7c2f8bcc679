package tv.tiercast.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Futures;
import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.checker.history.History;
import tv.tiercast.checker.history.HistoryStore;
import tv.tiercast.checker.history.SiteEvent;
import tv.tiercast.controller.ControllerNode;
import tv.tiercast.controller.ControllerSettings;
import tv.tiercast.history.ask.EventCursor;
import tv.tiercast.history.ask.InquiryDesk;
import tv.tiercast.history.ask.InquiryExchange;
import tv.tiercast.history.ask.InquiryQueues;
import tv.tiercast.history.ask.Investigation;
import tv.tiercast.history.ask.RowSums;
import tv.tiercast.history.feed.ShardTap;
import tv.tiercast.history.feed.Spool;
import tv.tiercast.history.feed.wire.FeedNote;
import tv.tiercast.history.feed.wire.NoteBatch;
import tv.tiercast.history.follow.FleetFollower;
import tv.tiercast.history.row.HarmMinute;
import tv.tiercast.history.row.HarmMinute.Harm;
import tv.tiercast.history.row.PastEvent;
import tv.tiercast.history.row.SiteMinute;
import tv.tiercast.history.store.HistoryFolder;
import tv.tiercast.history.store.RowWriter;
import tv.tiercast.lab.summary.Summary;
import tv.tiercast.runtime.Platform;

/** The controllers' history of a night of cuts and faults, beside what the lab's viewers saw of it. */
class RecordedNightTest {
    /** A longer night repeats the troubles, with {@code -Drounds=N}. */
    private static final int ROUNDS = Integer.getInteger("rounds", 1);

    private static final int SITES = 4;
    private static final String NIGHT = """
            duration_s: DURATION
            sites: {count: 4, viewers: 100, spread: 0}
            channels: {count: 100}
            links: {phone: fiber, tablet: fiber, tv: fiber}
            events:
              - {at_s: 20, AGAIN, do: budget, sites: 0-1, to_share_of_need: 0.3, for_s: 200}
              - {at_s: 20.005, AGAIN, do: kill, node: leader-of-site-0, for_s: 70}
              - {at_s: 150, AGAIN, do: budget, sites: 2-3, to_share_of_need: 0.05, by: link, for_s: 300}
              - {at_s: 260, AGAIN, do: kill, node: controller-1, for_s: 60}
              - {at_s: 350, AGAIN, do: kill, node: agent-of-site-2, for_s: 30}
              - {at_s: 420, AGAIN, do: isolate, node: controller-2, for_s: 60}
              - {at_s: 560, AGAIN, do: cut_off, sites: [0, 2], for_s: 70}
              - {at_s: 570, AGAIN, do: budget, sites: 0, to_mbps: 2, for_s: 2}
              - {at_s: 700, AGAIN, do: kill, node: forwarder-of-site-1, for_s: 130}
              - {at_s: 860, AGAIN, do: pause, node: controller-0, for_s: 20}
            """.replace("DURATION", Integer.toString(1000 * ROUNDS))
            .replace("AGAIN", "every_s: 1000, times: " + ROUNDS);

    @TempDir
    Path folder;

    private final Map<Integer, InquiryExchange> exchanges = new TreeMap<>();
    private final List<InquiryQueues> queues = new ArrayList<>();
    private final List<RowWriter> writers = new ArrayList<>();
    private final ExecutorService recording = Executors.newSingleThreadExecutor();
    private long fromMs = Long.MAX_VALUE;
    private long toMs;

    @AfterEach
    void close() {
        queues.forEach(InquiryQueues::close);
        Futures.getUnchecked(recording.submit(() -> writers.forEach(RowWriter::discard)));
        recording.shutdown();
    }

    @Test
    void theReportAgreesWithTheLabsSummary() {
        HistoryStore store = HistoryStore.inMemory();
        Plot plot = Plot.of(Long.getLong("seed", 1), NIGHT);
        Simulation night = new Simulation(plot, store);
        night.startControllersWith(this::recording);
        assertThat(night.run().problems()).isEmpty();
        JsonNode lab = Summary.of(History.open(store), Map.of()).toJson();

        Investigation past = new Investigation(
                new Investigation.Witnesses(exchanges.get(0), List.of(0, 1, 2), id -> true, plot.shards()),
                List.of(),
                fromMs,
                toMs,
                false);
        SiteMinute total = RowSums.of(Lists.transform(
                        past.siteTotals(), site -> site.toBuilder().clearSite().build()))
                .get(0);
        List<HarmMinute> harms = past.harms();
        double seconds = (double) total.getSeconds() / SITES;
        double labViewerS =
                lab.at("/viewers").asDouble() * lab.at("/duration_s").asDouble();
        double labBelowGoalS = labViewerS * (1 - lab.at("/at_goal_share/all").asDouble())
                - lab.at("/lost_viewer_seconds").asDouble();

        SoftAssertions each = new SoftAssertions();
        for (Figure figure : List.of(
                new Figure(
                        "viewers",
                        (total.getViewerS() + total.getShutOutS()) / seconds,
                        lab.at("/viewers").asDouble()),
                new Figure(
                        "load",
                        total.getLoadKbit() / seconds / SITES / 1000,
                        lab.at("/uplink_mbps_mean").asDouble()),
                new Figure(
                        "parked",
                        total.getParkedS(),
                        lab.at("/lost_viewer_seconds_by_cause/parked").asDouble()),
                new Figure(
                        "no picture",
                        total.getParkedS() + total.getDarkS() + total.getShutOutS(),
                        lab.at("/lost_viewer_seconds").asDouble()),
                new Figure(
                        "dark",
                        total.getDarkS(),
                        lab.at("/lost_viewer_seconds_by_cause/forwarder_down").asDouble()),
                new Figure("lowered", total.getLoweredS(), labBelowGoalS),
                new Figure(
                        "admitted",
                        total.getAdmitted() - 400,
                        lab.at("/requests/admitted").asDouble()),
                new Figure(
                        "refused",
                        total.getRefused(),
                        lab.at("/requests/refused").asDouble()),
                new Figure(
                        "moves",
                        total.getMoves(),
                        lab.at("/moves_per_viewer_hour").asDouble() * labViewerS / 3600))) {
            figure.check(each, 2);
        }
        // This is a fiftieth of "no picture", and lacks the wait for a first refusal.
        new Figure(
                        "shut out",
                        total.getShutOutS(),
                        lab.at("/lost_viewer_seconds_by_cause/not_admitted").asDouble())
                .check(each, 5);
        each.assertAll();
        assertThat(harms)
                .extracting(HarmMinute::getHarm, HarmMinute::getCause)
                .contains(
                        tuple(Harm.LOWERED, "declared_cut"),
                        tuple(Harm.PARKED, "link_cut"),
                        tuple(Harm.LOWERED, "hold_after_cut"),
                        tuple(Harm.DARK, "forwarder_down"),
                        tuple(Harm.REFUSED, "cut_off"))
                .as("the cut that ended while its site was away")
                .doesNotContain(tuple(Harm.PARKED, "declared_cut"));
        assertThat(total.getUplinkLostS() + total.getUplinkLoweredS())
                .as("no uplink is too small")
                .isZero();
        assertThat(past.gaps())
                .as("after the first minute, only that of each agent's death, whose last refusals nobody knows")
                .filteredOn(gap -> gap.getToMs() > fromMs + 65_000)
                .hasSize(ROUNDS)
                .allMatch(gap -> gap.getToMs() - gap.getFromMs() == 60_000)
                .allMatch(gap -> Math.abs((gap.getToMs() - fromMs) % 1_000_000 - 385_000) <= 35_000);
        assertEventsAreWhatViewersWereTold(History.open(store), past);
    }

    /** The lab's clock has an origin of its own, so dates are compared by their usual distance. */
    private void assertEventsAreWhatViewersWereTold(History lab, Investigation past) {
        Map<Long, List<PastEvent>> streamed = new HashMap<>();
        for (EventCursor cursor = new EventCursor(fromMs - 1000, 0); cursor.learntMs() < toMs; ) {
            EventCursor.Page page = cursor.read(past, toMs, 1000);
            page.events().stream()
                    .filter(event -> event.hasViewer() && event.getKind() != PastEvent.Kind.REFUSED)
                    .forEach(event -> streamed.computeIfAbsent(event.getViewer(), viewer -> new ArrayList<>())
                            .add(event));
            cursor = page.next();
        }
        List<SiteEvent> told = new ArrayList<>();
        lab.parts().forEach(part -> lab.readPart(part, told::add));
        told.removeIf(event -> event.getAssignment().getChannel() == 0
                || event.getAtUs() < lab.window().getStartUs()
                || event.getAtUs() > lab.window().getEndUs());
        assertThat(told).hasSizeGreaterThan(2000);

        List<Long> distancesMs = new ArrayList<>();
        for (int i = 0; i < told.size(); i++) {
            SiteEvent heard = told.get(i);
            PastEvent recorded = streamed.getOrDefault(heard.getViewer(), List.of()).stream()
                    .filter(event -> event.getVersion() <= heard.getAssignment().getNumber())
                    .reduce(PastEvent.getDefaultInstance(), (earlier, later) -> later);
            assertThat(tuple(recorded.getChannel(), (int) recorded.getKbps()))
                    .as("%s", heard)
                    .isEqualTo(tuple(
                            heard.getAssignment().getChannel(),
                            heard.getAssignment().getKbps()));
            distancesMs.add(recorded.getAtMs() - heard.getAtUs() / 1000);
            if (i % 100 == 0 && recorded.getAtMs() >= fromMs) {
                assertThat(past.story(heard.getViewer(), recorded.getAtMs(), 5, 0))
                        .contains(recorded);
            }
        }
        Collections.sort(distancesMs);
        assertThat(Collections.max(distancesMs) - distancesMs.get(distancesMs.size() / 2))
                .as("how long after its viewer had it a move is dated")
                .isLessThan(1000);
    }

    private record Figure(String name, Number recorded, double seen) {
        void check(SoftAssertions each, int percent) {
            System.out.println(this);
            each.assertThat(recorded.doubleValue()).as(name).isPositive().isCloseTo(seen, withinPercentage(percent));
        }
    }

    /** The history runs on the controller's simulated loop, so that it dies with it. */
    private ControllerNode recording(Platform platform, ControllerSettings settings) {
        int id = settings.cluster().id();
        HistoryFolder files = new HistoryFolder(folder.resolve("controller-" + id));
        writers.add(new RowWriter(files));
        Spool spool = new Spool(64 << 20);
        ShardTap tap = new ShardTap(spool, false);
        FleetFollower follower = new FleetFollower(writers.get(writers.size() - 1), true, tap::onLost);
        Callable<FleetFollower> caughtUp = () -> {
            for (NoteBatch batch = spool.take(); batch.getNotesCount() > 0; batch = spool.take()) {
                for (ByteString note : batch.getNotesList()) {
                    follower.read(FeedNote.parseFrom(note));
                }
            }
            return follower;
        };
        platform.newLoop("history").every(1, TimeUnit.SECONDS, () -> {
            Futures.getUnchecked(recording.submit(caughtUp));
            fromMs = Math.min(fromMs, platform.wallMs());
            toMs = platform.wallMs();
        });
        InquiryDesk desk = new InquiryDesk(
                files,
                (table, from, to) -> recording.submit(() -> caughtUp.call().filesOf(table, from, to)));
        BiConsumer<Integer, ByteString> sender =
                (to, message) -> exchanges.get(to).onMessage(id, message);
        queues.add(new InquiryQueues(desk::answer, Executors.defaultThreadFactory(), sender));
        exchanges.put(id, new InquiryExchange(sender, queues.get(queues.size() - 1)::take));
        return new ControllerNode(platform, settings, tap);
    }
}
