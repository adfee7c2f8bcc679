package tv.tiercast.replication.mesh;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tv.tiercast.replication.wire.Hello;
import tv.tiercast.replication.wire.Notice;
import tv.tiercast.replication.wire.PeerMessage;
import tv.tiercast.replication.wire.Probe;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.Link;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Platform;
import tv.tiercast.runtime.Release;
import tv.tiercast.runtime.Urgency;

/**
 * A controller's links to all others. A lane is a loop with its own link to each peer: one for the
 * pulse, which nothing else can delay, one for the directory, and one for each family of shards.
 */
public final class Mesh {
    static final int PULSE_LANE = 0;
    static final int CONTROL_LANE = 1;
    static final int FIRST_SHARD_LANE = 2;
    /** Of 3, 6 or 12 founders each leads every 3rd, 6th or 12th shard, so all its shards are of one family. */
    private static final int FAMILIES = 3;

    /** Raise it with any release that writes entries which the last one cannot read, since each such entry stops that one. */
    private static final int PROTOCOL = 3;

    private static final byte[] PULSE = {};

    private final Platform platform;
    private final MeshHandler handler;
    private final Map<Address, Address> routes;
    private final List<Loop> lanes = new ArrayList<>();
    private final Loop inboxLoop;
    private final Prober prober;
    private final Map<Integer, List<OutboundLink>> peers = new ConcurrentSkipListMap<>();
    private final List<OutboundLink> seeds = new ArrayList<>();
    private Hello self;
    private volatile @Nullable InboundLinks inbox;

    public Mesh(Platform platform, int id, Map<Address, Address> routes, MeshHandler handler) {
        this.platform = platform;
        this.handler = handler;
        this.routes = routes;
        self = Hello.newBuilder()
                .setProtocol(PROTOCOL)
                .setRelease(Release.VERSION)
                .setFrom(id)
                .setIncarnation(platform.randomLong())
                .build();
        prober = new Prober(id, this::sendProbe);
        inboxLoop = platform.newLoop("peers", Urgency.PULSE);
        lanes.add(platform.newLoop("pulse", Urgency.PULSE));
        lanes.add(platform.newLoop("cluster"));
        for (int family = 0; family < Math.min(FAMILIES, platform.cores()); family++) {
            lanes.add(platform.newLoop("shards-" + family, Urgency.STORING));
        }
        Loop pulses = lanes.get(PULSE_LANE);
        PulsePace pace = new PulsePace(pulses.nowMs());
        pulses.every(FailureDetector.TICK_MS, MILLISECONDS, () -> {
            if (pace.isDueAtTick(pulses.nowMs())) {
                pulse();
            }
        });
    }

    /** Whether two controllers whose clusters were created alike belong to different ones all the same. */
    public static boolean areTwins(long bornWallMs, long otherBornWallMs) {
        return bornWallMs != otherBornWallMs && bornWallMs != 0 && otherBornWallMs != 0;
    }

    /** The loop of a shard; the control loop for a negative one. */
    public Loop loopOf(int shard) {
        return lanes.get(laneOf(shard));
    }

    /** Dials controllers of an unknown cluster, only to hear their notices, until {@link #dropSeeds}. */
    public void dialSeeds(List<Address> addresses) {
        Hello hello = self.toBuilder().clearCluster().setLane(CONTROL_LANE).build();
        addresses.forEach(address -> seeds.add(
                dial(address, hello, () -> {}, (link, notice) -> handler.onSeedNotice(address, link, notice))));
    }

    public void dropSeeds() {
        seeds.forEach(OutboundLink::stop);
        seeds.clear();
    }

    /** Starts accepting links. It may block briefly. */
    public void join(long cluster, Address listen) {
        self = self.toBuilder().setCluster(cluster).build();
        inbox = new InboundLinks(
                inboxLoop,
                lane -> lanes.get(shardLane(lane - FIRST_SHARD_LANE)),
                self,
                handler,
                prober,
                this::onPeerStarted);
        platform.network().listen(listen, () -> inboxLoop, inbox);
    }

    /** Keeps links to exactly these peers, and tells those that dial us that the directory has changed. */
    public void connect(Map<Integer, Address> wanted) {
        peers.forEach((id, links) -> {
            Address address = wanted.get(id);
            if (address == null || !route(address).equals(links.get(0).address())) {
                links.forEach(OutboundLink::stop);
                peers.remove(id);
            }
        });
        wanted.forEach((id, address) -> peers.computeIfAbsent(id, unused -> dialLanes(id, address)));
        if (inbox != null) {
            inboxLoop.execute(inbox::announce);
        }
    }

    /** Any thread may call it. Messages of one shard keep their order, but any may be lost. */
    public void send(int to, PeerMessage message) {
        List<OutboundLink> links = peers.get(to);
        if (links != null) {
            links.get(laneOf(message.getShard())).send(message.toByteArray());
        }
    }

    /** For the next moments, peers are given up after a shorter silence. Any thread may call it. */
    public void watchPeersClosely() {
        InboundLinks listening = inbox;
        if (listening != null) {
            listening.onUrgentWork();
        }
    }

    /** Any thread may call it. */
    public PeerMeasurements measurements() {
        return prober.measurements();
    }

    /** Any thread may call it. */
    public PeerPulse pulseOf(int peer) {
        InboundLinks listening = inbox;
        return listening == null ? PeerPulse.UNLINKED : listening.pulseOf(peer);
    }

    public long queuedBytes(int to, int shard) {
        List<OutboundLink> links = peers.get(to);
        return links == null ? 0 : links.get(laneOf(shard)).queuedBytes();
    }

    private void onPeerStarted(int id) {
        peers.getOrDefault(id, List.of()).forEach(OutboundLink::onPeerStarted);
    }

    private int laneOf(int shard) {
        return shard < 0 ? CONTROL_LANE : shardLane(shard % FAMILIES);
    }

    private int shardLane(int number) {
        return FIRST_SHARD_LANE + number % (lanes.size() - FIRST_SHARD_LANE);
    }

    private List<OutboundLink> dialLanes(int id, Address address) {
        List<OutboundLink> links = new ArrayList<>();
        for (int lane = 0; lane < lanes.size(); lane++) {
            Hello hello = self.toBuilder().setTo(id).setLane(lane).build();
            BiConsumer<Link, Notice> onNotice =
                    lane == CONTROL_LANE ? (link, notice) -> handler.onNotice(id, link, notice) : (link, notice) -> {};
            links.add(dial(address, hello, () -> handler.onReconnected(id), onNotice));
        }
        return links;
    }

    private OutboundLink dial(Address address, Hello hello, Runnable onOpened, BiConsumer<Link, Notice> onNotice) {
        Supplier<Hello> dated = () -> hello.toBuilder()
                .setDirectoryVersion(handler.directoryVersion())
                .setBornWallMs(handler.bornWallMs())
                .build();
        return new OutboundLink(route(address), lanes.get(hello.getLane()), dated, onOpened, onNotice)
                .start(
                        platform.network(),
                        () -> hello.getCluster() != 0 && pulseOf(hello.getTo()).isOnlyBehind());
    }

    private Address route(Address advertised) {
        return routes.getOrDefault(advertised, advertised);
    }

    private void sendProbe(int to, Probe probe) {
        List<OutboundLink> links = peers.get(to);
        if (links != null) {
            links.get(PULSE_LANE)
                    .send(PeerMessage.newBuilder().setProbe(probe).build().toByteArray());
        }
    }

    private void pulse() {
        InboundLinks listening = inbox;
        peers.forEach((id, links) -> {
            int unheardTicks = listening == null ? 0 : listening.unheardTicks(id);
            links.get(PULSE_LANE)
                    .send(
                            unheardTicks == 0
                                    ? PULSE
                                    : PeerMessage.newBuilder()
                                            .setUnheardTicks(unheardTicks)
                                            .build()
                                            .toByteArray());
        });
    }
}
