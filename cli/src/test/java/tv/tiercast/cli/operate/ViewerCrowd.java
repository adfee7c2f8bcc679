package tv.tiercast.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import tv.tiercast.api.client.OperatorClient;
import tv.tiercast.api.model.IssuedTicket;
import tv.tiercast.api.model.SiteRequest;
import tv.tiercast.api.wire.Endpoints;
import tv.tiercast.client.Measurement;
import tv.tiercast.client.Viewer;
import tv.tiercast.client.ViewerListener;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.protocol.forwarder.GroupCounter;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteSnapshot;
import tv.tiercast.protocol.ticket.Ticket;
import tv.tiercast.protocol.viewer.Answer;
import tv.tiercast.protocol.viewer.Assignment;
import tv.tiercast.runtime.keys.Credentials;
import tv.tiercast.runtime.real.RealPlatform;

/** Real viewers of the example network, and an outside watch on what the forwarder delivers to them. */
final class ViewerCrowd implements AutoCloseable {
    static final int SIZE = 48;

    private static final List<String> DEVICES = List.of("tv", "phone", "old-box", "tablet");

    private final LocalCluster cluster;
    private final RealPlatform platform;
    private final DeliveryWatch watch;
    private final Map<Long, Viewer> viewers = new TreeMap<>();
    private final Map<Long, Assignment> heard = new ConcurrentHashMap<>();

    ViewerCrowd(LocalCluster cluster) {
        this.cluster = cluster;
        platform = RealPlatform.start(Credentials.load(cluster.keys.resolve("monitor")));
        watch = new DeliveryWatch();
        platform.network().dial(cluster.forwarder, platform.newLoop("watch"), watch);
    }

    /** Viewers 1 to 48: each site gets each device on each channel. Viewer 1 is a TV on channel 1 at site 0. */
    void gather() throws Exception {
        try (OperatorClient client = new OperatorClient(cluster.profile())) {
            for (int i = 0; i < SIZE; i++) {
                IssuedTicket ticket = client.ticket(i + 1, i / 12, Priorities.ofRank(1 + i / 4 % 3));
                join(Ticket.parse(ticket.getTicket()), DEVICES.get(i % 4), 1 + i % 3);
            }
        }
    }

    void join(Ticket ticket, String device, int channel) throws Exception {
        seat(ticket, device);
        tune(ticket.viewer(), channel);
    }

    /** A new TV asks once, unless its site is not ready to judge the request. */
    Answer ask(long viewer, int site, Priority priority, int channel) throws InterruptedException {
        try (OperatorClient client = new OperatorClient(cluster.profile())) {
            seat(Ticket.parse(client.ticket(viewer, site, priority).getTicket()), "tv");
        }
        AtomicReference<Answer> answer = new AtomicReference<>();
        LocalCluster.eventually(() -> {
            answer.set(viewers.get(viewer)
                    .tune(channel)
                    .orTimeout(2, TimeUnit.MINUTES)
                    .join());
            assertThat(answer.get().getReason())
                    .isNotIn(Reason.CUT_OFF, Reason.AGENT_CHANGED, Reason.OVERLOAD, Reason.FORWARDER_DOWN);
        });
        return answer.get();
    }

    private void seat(Ticket ticket, String device) {
        viewers.put(ticket.viewer(), new Viewer(platform, cluster.agent, ticket, device, new ViewerListener() {
            @Override
            public void onAssignment(Assignment assignment) {
                heard.put(ticket.viewer(), assignment);
            }

            @Override
            public Measurement measure() {
                return Measurement.ofBandwidth(100_000);
            }
        }));
    }

    /** Asks until it is admitted, as a site that has only just come back may still refuse. */
    void tune(long viewer, int channel) throws InterruptedException {
        LocalCluster.eventually(() -> {
            Answer answer = viewers.get(viewer)
                    .tune(channel)
                    .orTimeout(2, TimeUnit.MINUTES)
                    .join();
            assertThat(answer.getOutcome()).as("%s", answer).isEqualTo(Answer.Outcome.ADMITTED);
        });
    }

    Assignment heard(long viewer) {
        return heard.get(viewer);
    }

    /** What the forwarder last counted at a site. */
    List<GroupCounter> groupsAt(int site) {
        return watch.groups(site);
    }

    List<Integer> ratesOn(int channel) {
        return heard.values().stream()
                .filter(held -> held.getChannel() == channel)
                .map(Assignment::getKbps)
                .toList();
    }

    /** Nothing was ever over budget, dropped, parked or in three groups, and viewers, forwarder and ledgers agree. */
    void assertPromisesKept() throws InterruptedException {
        LocalCluster.eventually(() -> {
            Map<Long, List<Integer>> ledgers = new TreeMap<>();
            LocalCluster.SITES.stream().forEach(site -> {
                SiteSnapshot ledger = cluster.call(
                        Endpoints.LEDGER,
                        SiteRequest.newBuilder().setSite("" + site).build());
                for (int i = 0; i < ledger.getViewerCount(); i++) {
                    ledgers.put(ledger.getViewer(i), List.of(ledger.getChannel(i), ledger.getKbps(i)));
                }
            });
            Map<Long, List<Integer>> told = new TreeMap<>();
            heard.forEach((viewer, held) -> told.put(viewer, List.of(held.getChannel(), held.getKbps())));
            assertThat(ledgers).hasSameSizeAs(viewers).isEqualTo(told).isEqualTo(watch.groupsOutsideHandoffs());
        });
        assertThat(watch.violations()).isEmpty();
    }

    @Override
    public void close() {
        platform.close();
    }
}
