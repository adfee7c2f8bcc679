package tv.tiercast.lab.simulation;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import tv.tiercast.lab.conduct.ActiveAgents;
import tv.tiercast.lab.conduct.Node;
import tv.tiercast.lab.conduct.Stage;
import tv.tiercast.lab.scenario.Action;
import tv.tiercast.lab.scenario.Scenario;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.Platform;
import tv.tiercast.runtime.SiteSet;
import tv.tiercast.simulator.Machine;
import tv.tiercast.simulator.SimNetwork;
import tv.tiercast.simulator.World;

/** Plays a scenario's faults on simulated machines. */
final class SimStage implements Stage {
    static final Duration USUAL_SYNC = Duration.ofNanos(500_000);

    /** With a whole core. A node that is not held to a share takes no time at all. */
    private static final double TASK_MS = 0.1;

    private final World world;
    private final SimFleet fleet;
    private final ActiveAgents agents;

    /** Then a forwarder's disk may be a ledger's only copy, and is not spoiled as well. */
    private final boolean restores;
    /** Then the same goes for a controller's. */
    private final boolean recovers;

    SimStage(World world, SimFleet fleet, Plot plot) {
        Platform monitor = world.machine("rosters", new Identity(Identity.Role.MONITOR, "rosters", SiteSet.ALL))
                .boot();
        this.agents = new ActiveAgents(
                monitor, Scenario.parse(plot.scenario()), site -> SimFleet.forwarderAddress(site % Plot.HOSTS), 0);
        this.restores = plot.losesHistory();
        this.recovers = plot.has(Twist.Kind.RECOVERY);
        this.world = world;
        this.fleet = fleet;
    }

    @Override
    public List<SiteSet> hostedSites() {
        return IntStream.range(0, Plot.HOSTS).mapToObj(fleet::sitesOf).toList();
    }

    @Override
    public Node activeAgent(int site, Node first) {
        return agents.ofSite(site, first);
    }

    @Override
    public Optional<Runnable> strike(Action fault, List<Node> nodes) {
        if (fault instanceof Action.CutOff cutOff) {
            fleet.checkWholeHosts(cutOff.sites());
            return Optional.of(
                    world.network().partition(fleet.agentsOf(cutOff.sites()), fleet.controllerMachines())::heal);
        }
        List<Runnable> undo = nodes.stream().map(node -> strike(fault, node)).toList();
        return Optional.of(() -> undo.forEach(Runnable::run));
    }

    private Runnable strike(Action fault, Node node) {
        SimHost host = fleet.host(node);
        if (fault instanceof Action.Kill kill) {
            boolean spoils = kill.disk() != Action.Kill.Disk.KEPT
                    && (node.kind() == Node.Kind.CONTROLLER ? !recovers && fleet.claimBadDisk(host) : !restores);
            if (kill.silent()) {
                host.machine().powerLoss();
            }
            return kill(host, spoils ? kill.disk() : Action.Kill.Disk.KEPT);
        } else if (fault instanceof Action.Isolate isolate) {
            return isolate(host.machine(), isolate);
        } else if (fault instanceof Action.Degrade degrade) {
            return degrade(host.machine(), degrade);
        }
        return fault instanceof Action.Pause pause && pause.clockStops() ? sleep(host) : host.pause();
    }

    private static Runnable sleep(SimHost host) {
        Runnable resume = host.pause();
        host.machine().setClockStopped(true);
        return () -> {
            host.machine().setClockStopped(false);
            resume.run();
        };
    }

    private static Runnable kill(SimHost host, Action.Kill.Disk disk) {
        Runnable restart = host.kill();
        switch (disk) {
            case OLD -> host.restoreOldDisk();
            case EMPTY -> host.ruinDisk();
            // A later old disk is then from the midst of the faults.
            case KEPT -> host.keepCopyOfDisk();
        }
        return restart;
    }

    private Runnable isolate(Machine controller, Action.Isolate isolate) {
        List<Machine> others = new ArrayList<>();
        if (isolate.from() != Action.Isolate.From.SITES) {
            others.addAll(fleet.controllerMachines());
        }
        if (isolate.from() != Action.Isolate.From.CONTROLLERS) {
            others.addAll(fleet.agentsOf(SiteSet.ALL));
        }
        SimNetwork network = world.network();
        if (isolate.deaf()) {
            return network.blockOneWay(others, List.of(controller))::heal;
        }
        return isolate.oneWay()
                ? network.blockOneWay(List.of(controller), others)::heal
                : network.partition(List.of(controller), others)::heal;
    }

    private static Runnable degrade(Machine machine, Action.Degrade degrade) {
        machine.setSendDelay(millis(degrade.delayMs()), millis(degrade.jitterMs()));
        machine.disk().setSyncTime(USUAL_SYNC.plus(millis(degrade.fsyncMs())));
        machine.setWallOffset(millis(degrade.clockOffsetS() * 1_000));
        machine.setClockRatePpm(degrade.clockRatePpm());
        machine.setTaskTime(degrade.cpuShare() < 1 ? millis(TASK_MS / degrade.cpuShare()) : Duration.ZERO);
        if (degrade.diskFull()) {
            machine.disk().fill(0);
        }
        return () -> {
            if (degrade.diskFull()) {
                machine.disk().unfill();
            }
            machine.setSendDelay(Duration.ZERO, Duration.ZERO);
            machine.disk().setSyncTime(USUAL_SYNC);
            machine.setWallOffset(Duration.ZERO);
            machine.setClockRatePpm(0);
            machine.setTaskTime(Duration.ZERO);
        };
    }

    private static Duration millis(double ms) {
        return Duration.ofNanos(Math.round(ms * 1e6));
    }
}
