package tv.tiercast.lab.fleet;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.yaml.snakeyaml.Yaml;
import tv.tiercast.api.setup.ClusterInit;
import tv.tiercast.api.setup.ClusterKeys;
import tv.tiercast.lab.conduct.Node;
import tv.tiercast.lab.scenario.Action;
import tv.tiercast.lab.scenario.Scenario;
import tv.tiercast.lab.video.VideoNetwork;
import tv.tiercast.lab.wire.Wiring;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.replication.Member;
import tv.tiercast.replication.directory.Balancer;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.Identity;

/** Starts a layout's nodes with the commands that an operator uses, and lays wires where a scenario needs them. */
public final class ProcessFleet {
    private final Scenario scenario;
    private final Layout layout;
    private final Sizing sizing;
    private final ClusterKeys keys;
    private final Path folder;
    private final Children children;
    private final Wiring wiring;
    private final Map<Node, Child> nodes = new LinkedHashMap<>();

    public ProcessFleet(
            Scenario scenario,
            Layout layout,
            Sizing sizing,
            ClusterKeys keys,
            Path folder,
            Children children,
            Wiring wiring) {
        this.scenario = scenario;
        this.layout = layout;
        this.sizing = sizing;
        this.keys = keys;
        this.folder = folder;
        this.children = children;
        this.wiring = wiring;
    }

    /** Starts the nodes that belong on this machine. A controller that already has a data folder resumes from it. */
    public void start(Predicate<Node> here, NetworkConfig network) {
        for (Member member : layout.controllers()) {
            if (here.test(Node.controller(member.id()))) {
                startController(member, network);
            }
        }
        for (Layout.Host host : layout.hosts()) {
            if (here.test(Node.forwarder(host.index()))) {
                startForwarder(host);
            }
            host.agents().stream().filter(agent -> here.test(agent.node())).forEach(agent -> startAgent(host, agent));
        }
    }

    public Map<Node, Child> nodes() {
        return nodes;
    }

    /** How many links the whole fleet's agents keep to a controller on average, at least. Each dials its shard's replicas. */
    public int linksToAController() {
        int diallers = layout.hosts().stream()
                .flatMap(host -> host.agents().stream())
                .flatMap(agent -> agent.lanes().stream())
                .mapToInt(lane -> sizing.ownLinks() ? lane.sites().size() : 1)
                .sum();
        return diallers * Math.min(Balancer.REPLICAS, scenario.controllers()) / scenario.controllers();
    }

    Path dataOf(Node node) {
        return folder.resolve("data").resolve(node.toString());
    }

    /**
     * The controllers as the operator's client must dial them. A wire's address is on loopback, which only a local
     * controller's certificate names.
     */
    public List<Member> operatorView() {
        return layout.controllers().stream()
                .map(member -> new Member(
                        member.id(),
                        member.peerAddress(),
                        member.siteAddress(),
                        controllersImpaired() && isOneMachine()
                                ? wiring.lay(Wiring.End.OPERATOR, endOf(member), member.apiAddress())
                                : member.apiAddress()))
                .toList();
    }

    private void startController(Member member, NetworkConfig network) {
        Node node = Node.controller(member.id());
        Path ownKeys = keys.controllerKeys(member.id());
        if (!Files.exists(dataOf(node))) {
            ClusterInit.init(ownKeys, dataOf(node), sizing.shards(), network);
        }
        List<String> arguments = new ArrayList<>(List.of(
                "controller",
                "--keys",
                ownKeys.toString(),
                "--data",
                dataOf(node).toString()));
        List<Member> others = layout.controllers().stream()
                .filter(other -> other.id() != member.id())
                .toList();
        if (!others.isEmpty()) {
            arguments.add("--peer="
                    + others.stream()
                            .map(other -> other.peerAddress().toString())
                            .collect(joining(",")));
        }
        if (controllersImpaired() || scenario.controllerRoundTripMs() > 0) {
            others.forEach(other -> arguments.add("--route=" + other.peerAddress() + "="
                    + wiring.lay(endOf(member), endOf(other), other.peerAddress())));
        }
        launch(node, arguments);
    }

    private void startForwarder(Layout.Host host) {
        Node node = Node.forwarder(host.index());
        Path ownKeys = keys.enrolForOneRun(Identity.Role.FORWARDER, node.toString(), host.sites());
        List<String> arguments = new ArrayList<>(List.of(
                "forwarder",
                "--keys=" + ownKeys,
                "--listen=" + host.forwarder(),
                "--data=" + dataOf(node),
                "--threads=" + sizing.forwarderThreads()));
        if (scenario.video() != null) {
            arguments.addAll(VideoNetwork.forwarderArguments(folder));
        }
        launch(node, arguments);
    }

    private void startAgent(Layout.Host host, Layout.Agent agent) {
        Node node = agent.node();
        Map<String, Object> file = new LinkedHashMap<>();
        file.put(
                "keys",
                keys.enrolForOneRun(Identity.Role.AGENT, node.toString(), host.sites())
                        .toString());
        // The lab's tickets are worth nothing outside its run. An earlier release, on loopback, knows only "http".
        file.put(isOneMachine() ? "http" : "plain_http", true);
        file.put("role", node.index() == host.index() ? "any" : "standby");
        file.put(
                "controllers",
                layout.controllers().stream()
                        .map(member -> member.siteAddress().toString())
                        .toList());
        file.put(
                "lanes",
                agent.lanes().stream().map(lane -> describe(host, node, lane)).toList());
        try {
            Path config = Files.writeString(folder.resolve(node + ".yaml"), new Yaml().dump(file));
            launch(node, List.of("agent", "--config=" + config));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Map<String, Object> describe(Layout.Host host, Node agent, Layout.Lane lane) {
        Map<String, Object> keys = new LinkedHashMap<>();
        keys.put("sites", lane.sites().toString());
        keys.put("listen", lane.viewers().toString());
        keys.put("forwarder", host.forwarder().toString());
        keys.put("routes", routesOf(host, agent, lane));
        if (sizing.ownLinks()) {
            keys.put("own_links", true);
        }
        return keys;
    }

    private Map<String, String> routesOf(Layout.Host host, Node agent, Layout.Lane lane) {
        Wiring.End self = new Wiring.End(agent, lane.sites());
        Map<String, String> routes = new LinkedHashMap<>();
        if (scenario.roundTripMs() > 0 || impairments().findAny().isPresent()) {
            for (Member member : layout.controllers()) {
                Address target = member.siteAddress();
                routes.put(
                        target.toString(),
                        wiring.lay(self, endOf(member), target).toString());
            }
        }
        if (impairments().anyMatch(action -> action instanceof Action.Degrade slow && !isOnController(slow))) {
            Wiring.End forwarder = Wiring.End.of(Node.forwarder(host.index()));
            routes.put(
                    host.forwarder().toString(),
                    wiring.lay(self, forwarder, host.forwarder()).toString());
        }
        return routes;
    }

    private void launch(Node node, List<String> arguments) {
        String[] javaOptions = sizing.javaOptions(node.kind(), isOneMachine());
        nodes.put(node, children.start(node.toString(), sizing.launcherOf(node), arguments, javaOptions));
    }

    /** Starts a process of simulated viewers, on the cores that controllers leave. */
    public Child launchViewers(String name, List<String> arguments) {
        return children.start(name, sizing.viewersLauncher(), arguments, sizing.viewersOptions(isOneMachine()));
    }

    private boolean isOneMachine() {
        return layout.controllers().get(0).peerAddress().host().equals(Address.LOOPBACK);
    }

    private boolean controllersImpaired() {
        return impairments().anyMatch(action -> action instanceof Action.OnNode fault && isOnController(fault));
    }

    private Stream<Action> impairments() {
        return scenario.events().stream()
                .map(event -> event.action())
                .filter(action -> action instanceof Action.Isolate
                        || action instanceof Action.CutOff
                        || action instanceof Action.Degrade);
    }

    private static boolean isOnController(Action.OnNode fault) {
        return fault.node().kind().isController();
    }

    private static Wiring.End endOf(Member member) {
        return Wiring.End.of(Node.controller(member.id()));
    }
}
