package tv.tiercast.lab.run;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tv.tiercast.api.client.ClientProfile;
import tv.tiercast.api.setup.ClusterKeys;
import tv.tiercast.checker.history.Usage;
import tv.tiercast.lab.audience.SiteRoute;
import tv.tiercast.lab.conduct.ActiveAgents;
import tv.tiercast.lab.conduct.Node;
import tv.tiercast.lab.fleet.Child;
import tv.tiercast.lab.fleet.Children;
import tv.tiercast.lab.fleet.Layout;
import tv.tiercast.lab.fleet.Machines;
import tv.tiercast.lab.fleet.Ports;
import tv.tiercast.lab.fleet.ProcessFleet;
import tv.tiercast.lab.fleet.ProcessStage;
import tv.tiercast.lab.probe.MachineProbe;
import tv.tiercast.lab.scenario.Scenario;
import tv.tiercast.lab.video.VideoNetwork;
import tv.tiercast.lab.wire.Wiring;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.ticket.MasterKeys;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.SiteSet;
import tv.tiercast.runtime.keys.Credentials;
import tv.tiercast.runtime.real.RealLoop;
import tv.tiercast.runtime.real.RealPlatform;

/** This machine's part of a run: keys, wires, nodes and viewers. Closing it stops them all. */
final class Testbed implements AutoCloseable {
    /** Longer than any machine is late with a fault. */
    private static final long SPREAD_LAG_MS = 500;
    /** Sixty machines so add 300 syncs a second to each controller's disk. */
    private static final long PROBE_EVERY_MS = 200;

    private static final long PROBE_ALONE_EVERY_MS = 25;

    final Children children;
    final RealPlatform platform;
    final ProcessStage stage;
    final Address runnerAddress;
    final MachineProbe probe;

    private final RunPlan plan;
    private final Ports ports = Ports.claim();
    private final ExecutorService restarts = Executors.newCachedThreadPool();
    private final Predicate<Node> here;
    private final Layout layout;
    private final Path keysFolder;
    private final ClusterKeys keys;
    private final Path monitorKeys;
    private final ProcessFleet fleet;

    Testbed(RunPlan plan) {
        this.plan = plan;
        Scenario scenario = plan.scenario();
        RunPlan.Spread spread = plan.spread();
        Path folder = plan.folder().path();
        Layout.Addresses addresses =
                spread == null ? node -> ports.take() : spread.machines().addresses();
        here = spread == null ? node -> true : spread.machines()::runs;
        layout = Layout.of(scenario, plan.sizing().hosts(), plan.sizing().lanes(), addresses);
        runnerAddress = spread == null ? ports.take() : spread.machines().runnerAddress();
        keysFolder = spread == null ? folder.resolve("keys") : spread.keys().toAbsolutePath();
        keys = spread == null ? ClusterKeys.create(keysFolder, layout.controllers()) : ClusterKeys.open(keysFolder);
        monitorKeys = keys.enrolForOneRun(Identity.Role.MONITOR, "lab", SiteSet.ALL);
        platform = RealPlatform.start(Credentials.load(monitorKeys));
        Iterator<RealLoop> wireLoops = Iterators.cycle(IntStream.range(0, spread == null ? 2 : 1)
                .mapToObj(i -> platform.newLoop("wires"))
                .toList());
        Wiring wiring = new Wiring(wireLoops::next, scenario.roundTripMs(), scenario.controllerRoundTripMs());
        children = new Children(folder.resolve("logs"));
        fleet = new ProcessFleet(scenario, layout, plan.sizing(), keys, folder, children, wiring);
        ActiveAgents agents =
                new ActiveAgents(platform, scenario, layout::forwarderOf, spread == null ? 0 : SPREAD_LAG_MS);
        stage = new ProcessStage(layout, fleet, children, wiring, agents, restarts);
        probe = new MachineProbe(platform, folder.resolve("data/probe"), this::pidByName);
        measureTheLimit(scenario, spread == null ? null : spread.machines());
    }

    private void measureTheLimit(Scenario scenario, @Nullable Machines machines) {
        List<Address> stores = new ArrayList<>();
        for (int id = 0; id < scenario.controllers(); id++) {
            stores.add(machines == null ? ports.take() : machines.storeAddress(id));
            if (here.test(Node.controller(id))) {
                probe.storeAt(stores.get(id));
            }
        }
        if (layout.hosts().stream().anyMatch(host -> here.test(Node.forwarder(host.index())))) {
            probe.timeRecords(
                    machines == null ? Address.loopback(0) : new Address(machines.self(), 0),
                    stores,
                    machines == null ? PROBE_ALONE_EVERY_MS : PROBE_EVERY_MS,
                    Math.round(scenario.roundTripMs() * 1000));
        }
    }

    private Map<String, Long> pidByName() {
        Map<String, Long> pids =
                new HashMap<>(Map.of("run", ProcessHandle.current().pid()));
        for (Child child : children.all()) {
            pids.put(child.name(), child.pid());
            if (child.recorderPid() != 0) {
                pids.put(child.name().replace("controller", "history"), child.recorderPid());
            }
        }
        return pids;
    }

    /** Adds what this machine as a whole has done, and stops measuring that. */
    Usage withMachine(Usage used) {
        RunPlan.Spread spread = plan.spread();
        return used.toBuilder()
                .addMachines(probe.finish(
                        spread == null ? "this machine" : spread.machines().self()))
                .build();
    }

    void startNodes(NetworkConfig network) {
        fleet.start(here, network);
        Scenario.Video video = plan.scenario().video();
        if (video != null && video.boxes() > 0) {
            List<String> command = new ArrayList<>(List.of(
                    "relay",
                    "--keys=" + keys.enrolForOneRun(Identity.Role.RELAY, "relay", SiteSet.parse("0")),
                    "--forwarder=" + layout.forwarderOf(0)));
            command.addAll(VideoNetwork.relayArguments(plan.folder().path()));
            children.start("relay", List.of(), command);
        }
    }

    Collection<Child> nodes() {
        return fleet.nodes().values();
    }

    int linksToAController() {
        return fleet.linksToAController();
    }

    /** The sites whose history lies on each machine but the runner. */
    Map<String, SiteSet> sitesElsewhere(Machines machines) {
        return layout.hosts().stream()
                .filter(host -> !machines.siteHosts().get(host.index()).equals(machines.runner()))
                .collect(Collectors.toMap(
                        host -> machines.siteHosts().get(host.index()),
                        Layout.Host::sites,
                        (some, more) -> SiteSet.of(IntStream.concat(some.stream(), more.stream()))));
    }

    /** The hosts whose viewers each process plays. */
    List<List<Layout.Host>> shares() {
        boolean perHost = plan.spread() != null || plan.sizing().viewersPerHost();
        return Lists.partition(layout.hosts(), perHost ? 1 : layout.hosts().size());
    }

    /** Starts the viewers of the sites on this machine. */
    List<Child> startViewers() {
        List<Child> started = new ArrayList<>();
        for (List<Layout.Host> share : shares()) {
            int first = share.get(0).index();
            if (here.test(Node.agent(first))) {
                started.add(fleet.launchViewers("viewers-" + first, viewersCommand("viewers-" + first, share)));
            }
        }
        return started;
    }

    private List<String> viewersCommand(String name, List<Layout.Host> share) {
        Scenario scenario = plan.scenario();
        List<String> command = new ArrayList<>(List.of(
                "viewers",
                plan.file().toAbsolutePath().toString(),
                "--sites=" + scenario.sites().count(),
                "--seed=" + scenario.seed(),
                "--name=" + name,
                "--keys=" + monitorKeys,
                "--ticket-keys=" + keysFolder.resolve(MasterKeys.FILE_NAME),
                "--runner=" + runnerAddress,
                "--threads=" + plan.sizing().lanes() * share.size()));
        command.add("--out=" + plan.folder().path());
        for (Layout.Host host : share) {
            List<Layout.Lane> lanes = host.agents().get(0).lanes();
            for (int i = 0; i < lanes.size(); i++) {
                Address standby = host.agents().size() > 1
                        ? host.agents().get(1).lanes().get(i).viewers()
                        : null;
                command.add("--route="
                        + new SiteRoute(lanes.get(i).sites(), lanes.get(i).viewers(), standby, host.forwarder()));
            }
        }
        return command;
    }

    ClientProfile profile() {
        return ClientProfile.load(keys.profile());
    }

    Path profileFile() {
        return keys.profile();
    }

    /** The profile of a client that meets the scenario's network faults. */
    ClientProfile wiredProfile() {
        return profile().withControllers(fleet.operatorView());
    }

    @Override
    public void close() {
        children.close();
        restarts.shutdownNow();
        platform.close();
        ports.close();
    }
}
