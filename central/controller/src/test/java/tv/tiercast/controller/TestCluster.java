package tv.tiercast.controller;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tv.tiercast.controller.call.ClusterOperator;
import tv.tiercast.controller.operator.Chronicler;
import tv.tiercast.controller.operator.DeclarationOutcome;
import tv.tiercast.controller.operator.LoadSample;
import tv.tiercast.controller.operator.Operator;
import tv.tiercast.controller.operator.QueryAnswer;
import tv.tiercast.controller.operator.QueryHandler;
import tv.tiercast.controller.operator.Settings;
import tv.tiercast.controller.operator.SettingsEdits;
import tv.tiercast.controller.operator.ShardView;
import tv.tiercast.controller.operator.SiteDeclaration;
import tv.tiercast.controller.operator.SiteView;
import tv.tiercast.controller.operator.ViewerEvent;
import tv.tiercast.controller.query.Queries;
import tv.tiercast.controller.query.Query;
import tv.tiercast.controller.query.Replies;
import tv.tiercast.controller.query.Reply;
import tv.tiercast.controller.query.SiteState;
import tv.tiercast.controller.wire.SiteImage;
import tv.tiercast.core.chain.Chain;
import tv.tiercast.core.chain.Rebuild;
import tv.tiercast.core.chain.Steps;
import tv.tiercast.core.chain.StoredStep;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.BuiltIn;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.config.SiteConfig;
import tv.tiercast.protocol.ledger.Declaration;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.SiteSnapshot;
import tv.tiercast.protocol.ticket.MasterKeys;
import tv.tiercast.replication.ClusterSettings;
import tv.tiercast.replication.Member;
import tv.tiercast.replication.node.Founding;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.LinkGuard;
import tv.tiercast.runtime.Platform;
import tv.tiercast.runtime.SiteSet;
import tv.tiercast.simulator.Machine;
import tv.tiercast.simulator.SimDisk;
import tv.tiercast.simulator.World;

/** Three simulated controllers with two shards and four sites. */
final class TestCluster {
    static final long BASE_KBPS = 1_000_000;
    static final int SHARDS = 2;

    private static final Path FOLDER = Path.of("data");
    private static final Duration PATIENCE = Duration.ofSeconds(20);

    final World world = new World(1);
    final List<Machine> controllers = new ArrayList<>();

    /** What any controller's history has been told of. */
    final List<SiteRecord> chronicled = new ArrayList<>();

    /** In place of the usual one, from a controller's next start. */
    final Map<Integer, Chronicler> chroniclers = new HashMap<>();

    private final Chronicler chronicler = new Chronicler() {
        @Override
        public void onRecord(StoredStep record, long lateWallMs, long loggedWallMs) {
            chronicled.add(Steps.dated(Steps.parse(record.bytes()).getRecord(), lateWallMs));
        }
    };
    private final List<Member> members;
    private final Map<Integer, LinkGuard> guards = new HashMap<>();
    private BiFunction<ShardView, SiteView, byte[]> reading = (shard, site) -> new byte[0];

    TestCluster() {
        this(3);
    }

    TestCluster(int founders) {

        members = IntStream.range(0, founders).mapToObj(TestCluster::member).toList();
        members.forEach(member -> addMachine(member.id()));
        found(firstSettings());
    }

    static Member member(int id) {
        return new Member(id, Address.loopback(7000 + id), Address.loopback(7100 + id), Address.loopback(7200 + id));
    }

    static SiteConfig site(int id) {
        return SiteConfig.newBuilder()
                .setId(id)
                .setUplinkKbps(BASE_KBPS)
                .setTvShare(1)
                .build();
    }

    static Settings firstSettings() {
        NetworkConfig.Builder network = BuiltIn.network(20).toBuilder().clearSites();
        IntStream.range(0, 4).forEach(id -> network.addSites(site(id)));
        return SettingsEdits.first(network.build(), MasterKeys.generate(1, () -> 7), ByteString.EMPTY);
    }

    /** Makes a new cluster on empty disks. */
    void found(Settings settings) {
        foundBy((platform, id) -> ControllerNode.create(platform, FOLDER, id, members, SHARDS, settings));
    }

    /** The same, with this site in the first snapshot of shard 0. */
    void foundFrom(SiteImage image) {
        ByteString settings = ClusterOperator.encode(firstSettings(), null);
        List<List<ByteString>> chunks = List.of(List.of(image.toByteString()), List.of());
        foundBy((platform, id) -> Founding.create(platform, FOLDER, id, members, List.of(), settings, chunks));
    }

    private void foundBy(ObjIntConsumer<Platform> creator) {
        for (Member member : members) {
            Machine machine = controllers.get(member.id());
            machine.kill();
            machine.disk().erase();
            creator.accept(machine.boot(), member.id());
            machine.kill();
        }
        members.forEach(member -> start(member.id()));
        await("the cluster to be ready", () -> members.stream().allMatch(member -> isReady(member.id())));
        run(1500);
    }

    /** Kills every controller, and gives each its disk again from this list. A null stands for an empty one. */
    void restartWith(SimDisk.@Nullable Copy... disks) {
        controllers.forEach(Machine::kill);
        for (int id = 0; id < disks.length; id++) {
            SimDisk.Copy disk = disks[id];
            if (disk == null) {
                controllers.get(id).disk().erase();
            } else {
                controllers.get(id).disk().restore(disk);
            }
            start(id);
        }
    }

    void addMachine(int id) {
        String name = "controller-" + id;
        controllers.add(world.machine(name, new Identity(Identity.Role.CONTROLLER, name, SiteSet.ALL)));
    }

    void start(int id) {
        List<Address> peers = members.stream().map(Member::peerAddress).toList();
        ClusterSettings cluster = new ClusterSettings(id, FOLDER, null, peers, Map.of());
        controllers.get(id).start(platform -> {
            guards.put(id, platform.network().guard());
            return new ControllerNode(
                    platform,
                    new ControllerSettings(cluster, null, handler()),
                    chroniclers.getOrDefault(id, chronicler));
        });
    }

    /** Moves its shards to a new controller 3, which gets them as snapshots. */
    void replace(int id) {
        addMachine(3);
        await(node(0).cluster().add(member(3)));
        start(3);
        await(node(0).cluster().drain(id, true));
        await("the drain", () -> operator(id).counters().get("shards_held") == 0);
    }

    ControllerNode node(int id) {
        return controllers.get(id).program(ControllerNode.class);
    }

    LinkGuard guardOf(int id) {
        return Objects.requireNonNull(guards.get(id));
    }

    Operator operator(int id) {
        return node(id).operator();
    }

    boolean isReady(int id) {
        return operator(id).health().stream().allMatch(check -> check.passing() || !check.neededForReadiness());
    }

    TestAgent agent(int site) {
        return new TestAgent(LinkedAgent.machineIn(world, SiteSet.ALL), site);
    }

    /** An agent that has claimed the site and joined this many viewers, over ten channels. */
    TestAgent audience(int site, int viewers) {
        TestAgent agent = agent(site);
        await("the agent to own its site", agent::owns);
        IntStream.rangeClosed(1, viewers).forEach(viewer -> agent.request(viewer, 1 + viewer % 10));
        await("the joins", () -> agent.ledger.size() == viewers);
        return agent;
    }

    static Declaration.Builder declaration(long sequence, long kbps) {
        return Declaration.newBuilder().setSource("noc").setSequence(sequence).setKbps(kbps);
    }

    CompletableFuture<List<DeclarationOutcome>> send(int at, int site, Declaration.Builder declaration) {
        return operator(at)
                .declare(List.of(SiteDeclaration.newBuilder()
                        .setSite(site)
                        .setDeclaration(declaration)
                        .build()));
    }

    DeclarationOutcome declare(int at, int site, Declaration.Builder declaration) {
        return await(send(at, site, declaration)).get(0);
    }

    /** With leave to park viewers. */
    void configure(UnaryOperator<NetworkConfig.Builder> change) {
        await(operator(0).updateSettings(SettingsEdits.allowingParking(changed(change))));
    }

    void configureWithoutParking(UnaryOperator<NetworkConfig.Builder> change) {
        await(operator(0).updateSettings(changed(change)));
    }

    private Settings changed(UnaryOperator<NetworkConfig.Builder> change) {
        Settings present = operator(0).settings();
        return SettingsEdits.withConfig(
                present, change.apply(present.getConfig().toBuilder()).build());
    }

    /** The site as {@code status} would be told of it. */
    SiteState state(int at, int site) throws InvalidProtocolBufferException {
        return reply(at, site, Query.newBuilder().setState(site)).getStates(0);
    }

    Reply reply(int at, int site, Query.Builder asked) throws InvalidProtocolBufferException {
        byte[] query = asked.build().toByteArray();
        return Replies.read(await(operator(at).query(site % SHARDS, query)).bytes());
    }

    static Chain rebuilt(SiteView site) {
        return new Rebuild(site.stored()).chain();
    }

    static List<ViewerEvent> story(SiteView site, long viewer) {
        Reply.Builder reply = Reply.newBuilder();
        reply.addViewersBuilder()
                .addAllEvents(site.localRefusals(viewer))
                .getFileBuilder()
                .setChain(site.stored())
                .setViewer(viewer)
                .setStories(site.storiesAbout(viewer));
        try {
            return Replies.read(reply.build().toByteString()).getViewersList().stream()
                    .flatMap(trace -> trace.getEventsList().stream())
                    .toList();
        } catch (InvalidProtocolBufferException e) {
            throw new AssertionError(e);
        }
    }

    QueryAnswer query(int at, int site, Function<SiteView, byte[]> read) {
        return ask(at, site, (shard, view) -> read.apply(view));
    }

    private QueryAnswer ask(int at, int site, BiFunction<ShardView, SiteView, byte[]> read) {
        reading = read;
        return await(operator(at)
                .query(site % SHARDS, ByteBuffer.allocate(4).putInt(site).array()));
    }

    /** Reads a value from the replica that answers a query. */
    <T> T read(int at, int site, Function<SiteView, T> read) {
        List<T> values = new ArrayList<>();
        query(at, site, view -> {
            values.add(read.apply(view));
            return new byte[0];
        });
        return values.get(0);
    }

    LoadSample newestSample(int site) {
        return Iterables.getLast(read(0, site, SiteView::series));
    }

    Ledger ledger(int at, int site) {
        try {
            return Ledger.fromSnapshot(SiteSnapshot.parseFrom(
                    query(at, site, view -> rebuilt(view).base().snapshot().toByteArray())
                            .bytes()));
        } catch (InvalidProtocolBufferException e) {
            throw new AssertionError(e);
        }
    }

    <T> T await(CompletableFuture<T> future) {
        await("an answer", future::isDone);
        return future.join();
    }

    void await(String what, BooleanSupplier condition) {
        world.runUntil(what, PATIENCE, condition);
    }

    void run(long ms) {
        world.runFor(Duration.ofMillis(ms));
    }

    /** A site's number is answered by the test's own reading, and all else as the API is. */
    private QueryHandler handler() {
        Queries real = new Queries();
        return new QueryHandler() {
            @Override
            public byte[] answer(ShardView shard, byte[] query) {
                return query[0] == 0 ? TestCluster.this.answer(shard, query) : real.answer(shard, query);
            }

            @Override
            public List<? extends SiteView> ownersToAsk(ShardView shard, byte[] query) {
                return real.ownersToAsk(shard, query);
            }
        };
    }

    private byte[] answer(ShardView shard, byte[] query) {
        SiteView site = shard.site(ByteBuffer.wrap(query).getInt());
        if (site == null) {
            throw new IllegalArgumentException("no such site");
        }
        return reading.apply(shard, site);
    }
}
