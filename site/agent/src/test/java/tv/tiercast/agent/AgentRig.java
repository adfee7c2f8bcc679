package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.agent.ScriptedControllers.SITE;

import com.google.protobuf.InvalidProtocolBufferException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.forwarder.ForwarderNode;
import tv.tiercast.forwarder.ForwarderSettings;
import tv.tiercast.forwarder.plane.ByteCounters;
import tv.tiercast.forwarder.plane.DataPlane;
import tv.tiercast.protocol.config.TicketKey;
import tv.tiercast.protocol.forwarder.Delivery;
import tv.tiercast.protocol.forwarder.ForwarderCall;
import tv.tiercast.protocol.forwarder.ForwarderEvent;
import tv.tiercast.protocol.forwarder.FromForwarder;
import tv.tiercast.protocol.forwarder.Holding;
import tv.tiercast.protocol.forwarder.LinkCapacity;
import tv.tiercast.protocol.forwarder.MeasuredLoss;
import tv.tiercast.protocol.forwarder.ToForwarder;
import tv.tiercast.protocol.forwarder.Watch;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ticket.MasterKeys;
import tv.tiercast.protocol.ticket.SiteKey;
import tv.tiercast.protocol.ticket.Ticket;
import tv.tiercast.protocol.viewer.Answer;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.Identity.Role;
import tv.tiercast.runtime.Link;
import tv.tiercast.runtime.LinkHandler;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Platform;
import tv.tiercast.runtime.Redialer;
import tv.tiercast.runtime.SiteSet;
import tv.tiercast.simulator.Machine;
import tv.tiercast.simulator.SimNetwork;
import tv.tiercast.simulator.World;

/** One simulated site: a real agent and forwarder, scripted controllers, and a monitor that sees what is delivered. */
final class AgentRig {
    static final Address AGENT = Address.loopback(7500);
    static final SiteSet SITES = SiteSet.parse("" + SITE);
    static final Address FORWARDER = Address.loopback(7400);
    static final Address OTHER_FORWARDER = Address.loopback(7401);

    final World world;
    final TicketKey master;
    final Machine cluster;
    final Machine forwarder;
    final Machine homes;
    final Platform home;
    final Loop homeLoop;
    final ScriptedControllers controllers;
    final Machine agent;

    /** What each viewer holds now, and every rate that it has held. */
    final Map<Long, Holding> holdings = new HashMap<>();

    final Map<Long, List<Integer>> ratesHeld = new HashMap<>();
    private final Machine monitorsHost;
    private final Redialer monitor;

    AgentRig() {
        this(1);
    }

    AgentRig(long seed) {
        this(seed, ByteCounters.FACTORY);
    }

    AgentRig(long seed, DataPlane.Factory planes) {
        this(new World(seed), planes);
    }

    private AgentRig(World world, DataPlane.Factory planes) {
        this.world = world;
        master = MasterKeys.generate(1, world.random()::nextLong);
        cluster = machine("controllers", Role.CONTROLLER);
        forwarder = machine("forwarder", Role.FORWARDER);
        homes = world.machine("home");
        home = homes.boot();
        homeLoop = home.newLoop("viewers");
        List<Address> ports =
                IntStream.range(7000, 7004).mapToObj(Address::loopback).toList();
        controllers = cluster.start(platform -> new ScriptedControllers(platform, master, ports));
        forwarder.start(
                platform -> new ForwarderNode(platform, new ForwarderSettings(FORWARDER, Path.of("f"), SITES), planes));
        agent = startAgent("agent", AGENT, StartingRole.ANY);
        monitorsHost = machine("monitor", Role.MONITOR);
        Platform watching = monitorsHost.boot();
        Loop loop = watching.newLoop("monitor");
        monitor = new Redialer(watching.network(), FORWARDER, loop, 60_000, new Monitor());
        loop.every(
                1,
                TimeUnit.SECONDS,
                () -> toForwarder(ForwarderCall.newBuilder().setWatch(Watch.getDefaultInstance())));
        run(500);
    }

    static AgentRig withPacedLinks() {
        World world = new World(1);
        world.network().paceLinks();
        return new AgentRig(world, ByteCounters.FACTORY);
    }

    /** An agent that takes the site from a healthy owner. */
    Machine startRival(String name, Address listen) {
        return startAgent(name, listen, StartingRole.TAKE_OVER);
    }

    Machine startStandby(String name, Address listen) {
        return startAgent(name, listen, StartingRole.ANY);
    }

    /** An agent that takes the site over, with a forwarder of its own. */
    Machine startElsewhere(Address listen) {
        ForwarderSettings own = new ForwarderSettings(OTHER_FORWARDER, Path.of("f"), SITES);
        machine("other", Role.FORWARDER).start(platform -> new ForwarderNode(platform, own, ByteCounters.FACTORY));
        return startAgent("rival", new LaneSettings(SITES, listen, OTHER_FORWARDER), StartingRole.TAKE_OVER);
    }

    Machine startAgent(String name, Address listen, StartingRole role) {
        return startAgent(name, new LaneSettings(SITES, listen, FORWARDER), role);
    }

    private Machine startAgent(String name, LaneSettings lane, StartingRole role) {
        Machine machine = machine(name, Role.AGENT);
        world.network().setRoundTrip(machine, cluster, Duration.ofMillis(10));
        AgentSettings settings = new AgentSettings(controllers.addresses.subList(0, 3), List.of(lane), role);
        machine.start(platform -> new AgentNode(platform, settings));
        return machine;
    }

    Ticket ticket(long viewer) {
        return SiteKey.derive(master, SITE).issue(viewer, Priority.STANDARD, 0);
    }

    Player player(long viewer) {
        return new Player(this, ticket(viewer));
    }

    /** A viewer that has been admitted, and whose link has been measured. */
    Player watching(long viewer, int channel) {
        Player player = player(viewer);
        assertThat(player.tune(channel).getOutcome()).isEqualTo(Answer.Outcome.ADMITTED);
        run(4_000);
        return player;
    }

    /** Viewers of channel 5, numbered from 100, that neither report nor check in. */
    void gatherQuietCrowd(int viewers) {
        for (int id = 100; id < 100 + viewers; id++) {
            Player member = player(id);
            member.reporting = false;
            member.checksIn = false;
            member.ask(5);
            run(id % 100 == 0 ? 20 : 0);
        }
        run(100);
    }

    /**
     * The viewer's line narrows until the controllers have stored its move down to this tier, and is then as wide as before.
     * The site has yet to hear from them.
     */
    void narrowLine(Player viewer, int kbps) {
        int wideKbps = viewer.bandwidthKbps;
        viewer.bandwidthKbps = kbps + kbps / 4;
        await("the move to be stored", 8_000, () -> controllers.kbpsOf(viewer.id) == kbps);
        viewer.bandwidthKbps = wideKbps;
    }

    /** Lets silence count. Someone outside {@link #homes} keeps asking the owner for a channel that it refuses by itself. */
    void keepSomeoneHeard() {
        Platform nextDoor = world.machine("next door").boot();
        Loop loop = nextDoor.newLoop("neighbour");
        Ticket ticket = SiteKey.derive(MasterKeys.newest(controllers.masters), SITE)
                .issue(Ticket.MAX_VIEWER, Priority.BASIC, 0);
        Player neighbour = new Player(this, ticket, nextDoor, loop);
        loop.every(1, TimeUnit.SECONDS, () -> {
            neighbour.agent =
                    Address.parse(controllers.ledger.owner().getViewerAddress()).resolve();
            if (!neighbour.session.busy()) {
                neighbour.ask(Ledger.MAX_CHANNEL + 1);
            }
        });
    }

    SimNetwork.Partition cutOff() {
        return world.network().partition(agent, cluster);
    }

    /** From now on echoes are too old for a lease, and nothing that the site sends is stored. */
    void preventCuts() {
        controllers.echoLagMs = 600;
        controllers.settlesRequests = false;
        run(600);
    }

    void setCapacity(long kbps) {
        toForwarder(ForwarderCall.newBuilder()
                .setSetCapacity(LinkCapacity.newBuilder().setKbps(kbps)));
    }

    void stopMonitor() {
        monitorsHost.kill();
    }

    /** A second monitor gives one reading, and stops. */
    void setCapacityOnce(String name, long kbps) {
        sayOnce(name, FORWARDER, LinkCapacity.newBuilder().setKbps(kbps));
    }

    void sayOnce(String name, Address to, LinkCapacity.Builder reading) {
        Machine machine = machine(name, Role.MONITOR);
        Platform platform = machine.boot();
        Redialer dialer = new Redialer(platform.network(), to, platform.newLoop(name), 60_000, new Monitor());
        await("its link", 1_000, () -> dialer.link() != null);
        send(dialer, ForwarderCall.newBuilder().setSetCapacity(reading));
        run(100);
        machine.kill();
    }

    /** What the forwarder measures upstream from now on, for one channel or, with 0, for all. */
    void setLoss(int channel, int lossPpm) {
        MeasuredLoss.Builder loss = MeasuredLoss.newBuilder();
        loss.addGroupsBuilder().setChannel(channel).setLossPpm(lossPpm);
        toForwarder(ForwarderCall.newBuilder().setSetLoss(loss));
    }

    void run(long ms) {
        world.runFor(Duration.ofMillis(ms));
    }

    void await(String what, long limitMs, BooleanSupplier condition) {
        world.runUntil(what, Duration.ofMillis(limitMs), condition);
    }

    private Machine machine(String name, Role role) {
        return world.machine(name, new Identity(role, name, SiteSet.ALL));
    }

    private void toForwarder(ForwarderCall.Builder call) {
        send(monitor, call);
    }

    private static void send(Redialer from, ForwarderCall.Builder call) {
        if (from.link() != null) {
            from.link()
                    .send(ToForwarder.newBuilder()
                            .addCalls(call.setSite(SITE))
                            .build()
                            .toByteArray());
        }
    }

    private final class Monitor implements LinkHandler {
        @Override
        public void onOpen(Link link) {
            toForwarder(ForwarderCall.newBuilder().setWatch(Watch.getDefaultInstance()));
        }

        @Override
        public void onFrame(Link link, byte[] frame) {
            try {
                FromForwarder.parseFrom(frame).getEventsList().stream()
                        .filter(ForwarderEvent::hasDelivery)
                        .forEach(event -> note(event.getDelivery()));
            } catch (InvalidProtocolBufferException e) {
                throw new AssertionError(e);
            }
        }

        @Override
        public void onClose(Link link) {
            holdings.clear();
        }

        private void note(Delivery delivery) {
            for (Holding holding : delivery.getHoldingsList()) {
                List<Integer> rates = ratesHeld.computeIfAbsent(holding.getViewer(), viewer -> new ArrayList<>());
                if (rates.isEmpty() || rates.get(rates.size() - 1) != holding.getKbps()) {
                    rates.add(holding.getKbps());
                }
                holdings.put(holding.getViewer(), holding);
            }
            holdings.values().removeIf(holding -> holding.getChannel() == 0);
        }
    }
}
