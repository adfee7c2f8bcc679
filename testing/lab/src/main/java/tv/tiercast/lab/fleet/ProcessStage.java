package tv.tiercast.lab.fleet;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import tv.tiercast.lab.conduct.ActiveAgents;
import tv.tiercast.lab.conduct.Node;
import tv.tiercast.lab.conduct.Stage;
import tv.tiercast.lab.scenario.Action;
import tv.tiercast.lab.scenario.Scenario;
import tv.tiercast.lab.wire.Wiring;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.SiteSet;

/** Plays faults on real processes, with signals, folders and wires. */
public final class ProcessStage implements Stage {
    private static final int PROBE_TIMEOUT_MS = 100;

    private static final Duration ORDER_READ_WITHIN = Duration.ofMillis(10);

    private record Slowed(Action.Degrade by, List<Node> nodes) {}

    private final Layout layout;
    private final ProcessFleet fleet;
    private final Children children;
    private final Wiring wiring;
    private final Executor restarts;
    private final ActiveAgents agents;
    private final Multiset<Node> paused = HashMultiset.create();
    private final Multiset<Node> asleep = HashMultiset.create();
    private final RemoteRestarts remoteRestarts = new RemoteRestarts();
    private final Map<Node, Throttle> throttles = new HashMap<>();
    private final List<Slowed> slowed = new CopyOnWriteArrayList<>();

    /**
     * @param restarts may block, while folders are copied and processes started
     */
    public ProcessStage(
            Layout layout,
            ProcessFleet fleet,
            Children children,
            Wiring wiring,
            ActiveAgents agents,
            Executor restarts) {
        this.agents = agents;
        this.layout = layout;
        this.fleet = fleet;
        this.children = children;
        this.wiring = wiring;
        this.restarts = restarts;
    }

    /**
     * Copies the disks that the scenario may bring back as old. Each node is stopped meanwhile, so that the
     * copy is of one moment.
     *
     * @return whether any node was stopped
     */
    public boolean copyOldDisks(Scenario scenario) {
        boolean wanted = scenario.events().stream()
                .anyMatch(event -> event.action() instanceof Action.Kill kill && kill.disk() == Action.Kill.Disk.OLD);
        fleet.nodes().forEach((node, child) -> {
            if (wanted && node.kind() != Node.Kind.AGENT) {
                child.signal("STOP");
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
                FolderOperations.copy(fleet.dataOf(node), oldDiskOf(node));
                child.signal("CONT");
            }
        });
        return wanted;
    }

    @Override
    public List<SiteSet> hostedSites() {
        return layout.hosts().stream().map(Layout.Host::sites).toList();
    }

    @Override
    public Node activeAgent(int site, Node first) {
        return agents.ofSite(site, first);
    }

    @Override
    public Optional<Runnable> strike(Action fault, List<Node> nodes) {
        // A node on another machine is struck there.
        List<Node> here = nodes.stream().filter(fleet.nodes()::containsKey).toList();
        if (fault instanceof Action.Kill) {
            nodes.stream().filter(node -> !here.contains(node)).forEach(remoteRestarts::onKill);
        }
        if (fault instanceof Action.Kill || fault instanceof Action.Pause) {
            List<Runnable> undo = here.stream()
                    .filter(node -> child(node).isUp())
                    .map(node -> fault instanceof Action.Kill kill
                            ? kill.silent() ? lose(node, kill.disk()) : kill(node, kill.disk())
                            : ((Action.Pause) fault).clockStops() ? sleep(node) : pause(node))
                    .toList();
            return undo.isEmpty() && !here.isEmpty()
                    ? Optional.empty()
                    : Optional.of(() -> undo.forEach(Runnable::run));
        }
        Runnable heal = wiring.impair(fault, nodes);
        if (!(fault instanceof Action.Degrade degrade)) {
            return Optional.of(heal);
        }
        Slowed now = new Slowed(degrade, nodes);
        slowed.add(now);
        here.forEach(this::orderDegradation);
        return Optional.of(() -> {
            heal.run();
            slowed.remove(now);
            here.forEach(this::orderDegradation);
        });
    }

    @Override
    public boolean isBack(Node node) {
        if (node.kind() != Node.Kind.CONTROLLER) {
            // The machine that runs it waits for it.
            return !fleet.nodes().containsKey(node)
                    || child(node).hasSaid(node.kind().name().toLowerCase(Locale.ROOT) + " ready");
        }
        // A controller serves sites before its API is up, which is when it says that it is ready.
        return remoteRestarts.isBack(
                node,
                listens(
                        fleet.nodes().get(node),
                        layout.controllers().get(node.index()).siteAddress()));
    }

    /** @param child null if it runs on another machine */
    static boolean listens(@Nullable Child child, Address address) {
        if (child != null && !child.isUp()) {
            return false; // a killed process keeps its port open until the kernel has freed its memory
        }
        try (Socket probe = new Socket()) {
            probe.connect(address.resolve(), PROBE_TIMEOUT_MS);
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    private Runnable kill(Node node, Action.Kill.Disk disk) {
        Process dying = child(node).kill();
        return () -> restarts.execute(() -> {
            if (dying != null) {
                dying.onExit().join();
            }
            if (node.kind() != Node.Kind.AGENT && disk == Action.Kill.Disk.OLD) {
                FolderOperations.copy(oldDiskOf(node), fleet.dataOf(node));
            } else if (disk == Action.Kill.Disk.EMPTY) {
                FolderOperations.delete(fleet.dataOf(node));
            }
            children.restart(child(node));
            orderDegradation(node);
        });
    }

    private Runnable sleep(Node node) {
        asleep.add(node);
        orderDegradation(node);
        Uninterruptibles.sleepUninterruptibly(ORDER_READ_WITHIN);
        Runnable resume = pause(node);
        return () -> {
            asleep.remove(node);
            orderDegradation(node);
            resume.run();
        };
    }

    /** A stopped process closes nothing and answers nothing, as on a machine that has gone. */
    private Runnable lose(Node node, Action.Kill.Disk disk) {
        child(node).signal("STOP");
        return () -> kill(node, disk).run();
    }

    private Runnable pause(Node node) {
        paused.add(node);
        child(node).signal("STOP");
        return () -> {
            paused.remove(node);
            if (!paused.contains(node)) {
                child(node).signal("CONT");
            }
        };
    }

    private void orderDegradation(Node node) {
        List<Action.Degrade> on = slowed.stream()
                .filter(each -> each.nodes().contains(node))
                .map(Slowed::by)
                .toList();
        throttle(node, on.stream().mapToDouble(Action.Degrade::cpuShare).min().orElse(1));
        child(node)
                .tell(Degradation.order(
                        on.stream().mapToDouble(Action.Degrade::fsyncMs).sum(),
                        on.stream().mapToDouble(Action.Degrade::clockOffsetS).sum(),
                        on.stream().mapToDouble(Action.Degrade::clockRatePpm).reduce(0, (first, last) -> last),
                        asleep.contains(node),
                        on.stream().anyMatch(Action.Degrade::diskFull)));
    }

    private synchronized void throttle(Node node, double share) {
        Throttle before = throttles.remove(node);
        if (before != null) {
            before.end();
        }
        if (share < 1 && child(node).isUp()) {
            throttles.put(node, Throttle.start(child(node), share, node.index()));
        }
    }

    private Child child(Node node) {
        return Objects.requireNonNull(fleet.nodes().get(node));
    }

    private Path oldDiskOf(Node node) {
        return fleet.dataOf(node).resolveSibling(node + "-old");
    }
}
