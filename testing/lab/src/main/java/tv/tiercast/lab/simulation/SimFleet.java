package tv.tiercast.lab.simulation;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tv.tiercast.agent.AgentNode;
import tv.tiercast.agent.AgentSettings;
import tv.tiercast.agent.LaneSettings;
import tv.tiercast.agent.StartingRole;
import tv.tiercast.controller.ControllerNode;
import tv.tiercast.controller.ControllerSettings;
import tv.tiercast.controller.operator.Settings;
import tv.tiercast.forwarder.ForwarderNode;
import tv.tiercast.forwarder.ForwarderSettings;
import tv.tiercast.lab.audience.SiteRoute;
import tv.tiercast.lab.conduct.Node;
import tv.tiercast.lab.scenario.Scenario;
import tv.tiercast.replication.ClusterSettings;
import tv.tiercast.replication.Member;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.Identity.Role;
import tv.tiercast.runtime.Platform;
import tv.tiercast.runtime.SiteSet;
import tv.tiercast.simulator.Machine;
import tv.tiercast.simulator.World;

/** The product's real nodes, on simulated machines. */
final class SimFleet {
    private static final Path FOLDER = Path.of("data");
    private static final long COMPACT_AFTER_BYTES = 4_096;

    /** An agent of the sites of forwarder {@code index}. */
    private record Agent(int index, SimHost host) {}

    BiFunction<Platform, ControllerSettings, ControllerNode> newController = ControllerNode::new;

    private final World world;
    private final Scenario scenario;
    private final int shards;

    private final List<SimHost> controllers = new ArrayList<>();
    private final List<Machine> controllerMachines = new ArrayList<>();
    private final List<SimHost> forwarders = new ArrayList<>();
    private final List<Agent> agents = new ArrayList<>();
    private final List<SimHost> retired = new ArrayList<>();
    private @Nullable SimHost lastSpoiled;
    private boolean shortOfAMember;
    private int losses;

    SimFleet(World world, Scenario scenario, int shards) {

        this.shards = shards;
        this.world = world;
        this.scenario = scenario;
    }

    /** Creates the cluster and starts every node. The spare controller and agents wait, down. */
    void start(Settings first) {
        for (int id = 0; id <= scenario.controllers(); id++) {
            controllers.add(controller(id));
            Machine machine = controllers.get(id).machine();
            Duration roundTrip = Duration.ofNanos(Math.round(scenario.controllerRoundTripMs() * 1e6));
            controllerMachines.forEach(other -> world.network().setRoundTrip(machine, other, roundTrip));
            controllerMachines.add(machine);
        }
        for (int index = 0; index < (scenario.agentsPerSite() + 1) * Plot.HOSTS; index++) {
            agents.add(agent(index));
        }
        createCluster(first);
        founders().forEach(SimHost::startIfAllowed);
        for (int index = 0; index < Plot.HOSTS; index++) {
            forwarders.add(forwarder(index));
            forwarders.get(index).startIfAllowed();
        }
        agents.subList(0, scenario.agentsPerSite() * Plot.HOSTS).forEach(agent -> agent.host.startIfAllowed());
    }

    /** Gives each founder, which must be down, a new disk with a new cluster on it. */
    void createCluster(Settings first) {
        List<Member> members = IntStream.range(0, scenario.controllers())
                .mapToObj(this::member)
                .toList();
        for (Member member : members) {
            SimHost host = controllers.get(member.id());
            host.machine().disk().erase();
            try (Platform platform = host.machine().boot()) {
                ControllerNode.create(platform, FOLDER, member.id(), members, shards, first);
            }
            host.keepCopyOfDisk();
        }
        losses += forwarders.isEmpty() ? 0 : 1;
    }

    /** Empties the other founders' disks, while they are down. */
    void loseDisksBut(int survivor) {
        founders().stream()
                .filter(host -> host != founders().get(survivor))
                .forEach(host -> host.machine().disk().erase());
        losses++;
    }

    /** How often the controllers have lost history. */
    int losses() {
        return losses;
    }

    List<SimHost> founders() {
        return controllers.subList(0, scenario.controllers());
    }

    Member member(int id) {
        return new Member(
                id,
                Address.loopback(7000 + 10 * id),
                Address.loopback(7001 + 10 * id),
                Address.loopback(7002 + 10 * id),
                scenario.zoneOf(id));
    }

    SimHost host(Node node) {
        return switch (node.kind()) {
            case CONTROLLER -> controllers.get(node.index());
            case AGENT -> agents.get(node.index()).host;
            case FORWARDER -> forwarders.get(node.index());
        };
    }

    /** With the spare, which is the last. */
    List<SimHost> controllers() {
        return controllers;
    }

    boolean isController(Machine machine) {
        return controllerMachines.contains(machine);
    }

    boolean isAgent(Machine machine) {
        return machine.name().startsWith("agent");
    }

    boolean isForwarder(Machine machine) {
        return machine.name().startsWith("forwarder");
    }

    SimHost rivalAgent(int index) {
        return agents.get(scenario.agentsPerSite() * Plot.HOSTS + index).host;
    }

    /** One of a host's agents, the rival aside. */
    Node someAgent(int index, int pick) {
        return Node.agent(index + pick % scenario.agentsPerSite() * Plot.HOSTS);
    }

    /** Every agent, rivals too, that serves one of these sites. */
    List<Machine> agentsOf(SiteSet sites) {
        return agents.stream()
                .filter(agent -> sitesOf(agent.index).stream().anyMatch(sites::contains))
                .map(agent -> agent.host.machine())
                .toList();
    }

    /** A simulated network parts whole machines, so it would cut off more sites than the history says. */
    void checkWholeHosts(SiteSet cutOff) {
        for (int host = 0; host < Plot.HOSTS; host++) {
            SiteSet hosted = sitesOf(host);
            if (hosted.stream().anyMatch(cutOff::contains) && !hosted.stream().allMatch(cutOff::contains)) {
                throw new BadInputException(
                        "sites " + hosted + " share their agents, so a simulation cuts off all or none of them");
            }
        }
    }

    List<Machine> controllerMachines() {
        return controllerMachines;
    }

    SiteSet sitesOf(int index) {
        return Plot.sitesOfHost(index % Plot.HOSTS, scenario.sites().count());
    }

    List<SiteRoute> routes() {
        return scenario.allSites().stream()
                .mapToObj(site -> new SiteRoute(
                        SiteSet.of(IntStream.of(site)),
                        viewerAddress(site % Plot.HOSTS, site),
                        scenario.agentsPerSite() > 1 ? viewerAddress(site % Plot.HOSTS + Plot.HOSTS, site) : null,
                        forwarderAddress(site % Plot.HOSTS)))
                .toList();
    }

    void keepCopiesOfDisks() {
        Stream.concat(controllers.stream(), forwarders.stream()).forEach(SimHost::keepCopyOfDisk);
    }

    /** The promises allow one bad disk at a time, until its controller has caught up or been replaced. */
    boolean claimBadDisk(SimHost controller) {
        boolean allowed = !shortOfAMember
                && (lastSpoiled == null
                        || lastSpoiled == controller
                        || ailments().isEmpty());
        lastSpoiled = allowed ? controller : lastSpoiled;
        return allowed;
    }

    void setShortOfAMember(boolean isShort) {
        shortOfAMember = isShort;
    }

    /** Stops a controller for good. */
    void retire(SimHost controller) {
        Runnable unused = controller.kill();
        retired.add(controller);
    }

    List<ControllerNode> runningControllers() {
        return controllers.stream()
                .filter(host -> host.machine().isRunning())
                .map(host -> host.machine().program(ControllerNode.class))
                .toList();
    }

    /** What keeps any founder, or any other running controller, from being ready. */
    List<String> ailments() {
        List<String> ailments = new ArrayList<>();
        for (int id = 0; id < controllers.size(); id++) {
            Machine machine = controllers.get(id).machine();
            if (machine.isRunning()) {
                machine.program(ControllerNode.class).operator().health().stream()
                        .filter(check -> check.neededForReadiness() && !check.passing())
                        .forEach(check -> ailments.add(machine + " " + check.name() + ": " + check.detail()));
            } else if (id < scenario.controllers() && !retired.contains(controllers.get(id))) {
                ailments.add(machine + " is down");
            }
        }
        return ailments;
    }

    private SimHost controller(int id) {
        List<Address> peers = IntStream.rangeClosed(0, scenario.controllers())
                .filter(other -> other != id)
                .mapToObj(other -> member(other).peerAddress())
                .toList();
        ControllerSettings settings = new ControllerSettings(
                new ClusterSettings(id, FOLDER, null, peers, Map.of()), null, SimSeat::answerWithLedger);
        return host(Node.controller(id), SiteSet.ALL, platform -> newController.apply(platform, settings));
    }

    private Agent agent(int number) {
        int index = number % Plot.HOSTS;
        List<Address> seeds = IntStream.range(0, scenario.controllers())
                .mapToObj(id -> member(id).siteAddress())
                .toList();
        // The first host serves all its sites from one lane, and the second has a lane for each.
        List<SiteSet> split = index == 0
                ? List.of(sitesOf(index))
                : sitesOf(index).stream()
                        .mapToObj(site -> SiteSet.of(IntStream.of(site)))
                        .toList();
        List<LaneSettings> lanes = split.stream()
                .map(sites -> new LaneSettings(
                        sites, viewerAddress(number, sites.stream().min().orElseThrow()), forwarderAddress(index)))
                .toList();
        int turn = number / Plot.HOSTS;
        StartingRole role = turn == 0
                ? StartingRole.ANY
                : turn < scenario.agentsPerSite() ? StartingRole.STANDBY : StartingRole.TAKE_OVER;
        SimHost host = host(
                Node.agent(number),
                sitesOf(index),
                platform -> new AgentNode(platform, new AgentSettings(seeds, lanes, role)));
        Duration roundTrip = Duration.ofNanos(Math.round(scenario.roundTripMs() * 1e6));
        controllers.forEach(
                controller -> world.network().setRoundTrip(controller.machine(), host.machine(), roundTrip));
        return new Agent(index, host);
    }

    private SimHost forwarder(int index) {
        ForwarderSettings settings =
                new ForwarderSettings(forwarderAddress(index), FOLDER, sitesOf(index), 1 + index, COMPACT_AFTER_BYTES);
        return host(Node.forwarder(index), sitesOf(index), platform -> new ForwarderNode(platform, settings));
    }

    private SimHost host(Node node, SiteSet sites, Function<Platform, ?> launcher) {
        Identity identity = new Identity(Role.valueOf(node.kind().name()), node.toString(), sites);
        Machine machine = world.machine(node.toString(), identity);
        machine.setHiccup(Duration.ofNanos(500_000L << world.random().nextInt(5)));
        return new SimHost(machine, world.random().split(), launcher);
    }

    private static Address viewerAddress(int agent, int site) {
        return Address.loopback(10_000 + 1_000 * agent + (agent % Plot.HOSTS == 0 ? 0 : site));
    }

    static Address forwarderAddress(int index) {
        return Address.loopback(7600 + index);
    }
}
