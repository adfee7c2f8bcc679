package tv.tiercast.cli.up;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.cli.up.NodeProcesses.Running;

/**
 * Keeps a machine's nodes running. It adopts those that it finds, and replaces the outdated ones in turn. It is given the
 * time, and waits for nothing. See journal/one-command-for-a-site.md.
 */
final class Supervisor {
    private static final Logger LOG = LoggerFactory.getLogger(Supervisor.class);
    private static final long NEVER = Long.MAX_VALUE;
    private static final long HEALTHY_AFTER_MS = 10_000;
    private static final long FIRST_PAUSE_MS = 1_000;
    private static final long LONGEST_PAUSE_MS = 16_000;

    /** An agent's handover takes up to 7 s. */
    private static final long LONGEST_STOP_MS = 8_000;

    /** Time for a node that is ready to be briefed, or to collect key frames. */
    private static final long SETTLES_MS = 3_000;

    /** A switch forgets a join after 260 s. */
    private static final long REJOIN_EVERY_MS = 60_000;

    private final NodeProcesses processes;
    private final List<Slot> slots = new ArrayList<>();

    /** When each process that has been asked to stop will be killed. */
    private final Map<Running, Long> killsMs = new HashMap<>();

    /** What an earlier supervisor left running, until it is adopted. */
    private final Map<String, Running> left;

    private Supplier<List<NodeLaunch>> launches = List::of;
    private long rejoinMs;
    private boolean stopping;

    /** It can stop the nodes from now on, though enrolment has yet to say how they are started. */
    Supervisor(NodeProcesses processes) {
        this.processes = processes;
        this.left = new HashMap<>(processes.left());
    }

    /** {@code launches} always names the same nodes. A change of their flags waits for their next start. */
    synchronized void adopt(Supplier<List<NodeLaunch>> launches, long nowMs) {
        this.launches = launches;
        this.rejoinMs = nowMs + REJOIN_EVERY_MS;
        launches.get().forEach(launch -> slots.add(new Slot(launch, left.remove(launch.name()), nowMs)));
        left.values().forEach(unwanted -> end(unwanted, "as the file does not name it", nowMs));
        left.clear();
    }

    /** Call it several times a second. Returns whether every node is ready and up to date. */
    synchronized boolean tend(long nowMs) {
        if (stopping) {
            return false;
        }
        killOverdue(nowMs);
        slots.forEach(slot -> slot.tend(nowMs));
        for (Slot slot : slots) {
            if (slot.process != null && slot.outdated && canSpare(slot, nowMs)) {
                end(slot.process, "as its settings or the installed build have changed", nowMs);
            }
        }
        standInForForwarder(nowMs);
        return slots.stream().allMatch(slot -> slot.readyMs != NEVER && !slot.outdated);
    }

    /** Call it until it returns true. The forwarder goes last, since agents hand over through it. */
    synchronized boolean stop(long nowMs) {
        stopping = true;
        killOverdue(nowMs);
        Map<String, Running> nodes = new LinkedHashMap<>(left);
        for (Slot slot : Lists.reverse(slots)) {
            if (slot.process != null) {
                nodes.put(slot.launch.name(), slot.process);
            }
        }
        nodes.values().removeIf(node -> !node.isAlive());
        Running forwarder = nodes.remove(NodeKind.FORWARDER.word());
        nodes.values().forEach(node -> end(node, "with the site", nowMs));
        if (forwarder != null && killsMs.isEmpty()) {
            end(forwarder, "with the site", nowMs);
        }
        return killsMs.isEmpty();
    }

    /** If a new node fails, the later ones stay as they are. One relay always runs. */
    private boolean canSpare(Slot slot, long nowMs) {
        return slot.readyMs == NEVER
                || (slots.subList(0, slots.indexOf(slot)).stream()
                                .allMatch(earlier -> !earlier.outdated && earlier.hasSettled(nowMs))
                        && slots.stream()
                                .filter(twin -> twin != slot && twin.launch.kind() == slot.launch.kind())
                                .allMatch(twin -> twin.hasSettled(nowMs)));
    }

    private void standInForForwarder(long nowMs) {
        Slot first = slots.get(0);
        if (!first.isForwarder() || first.readyMs != NEVER) {
            rejoinMs = nowMs + REJOIN_EVERY_MS;
        } else if (nowMs >= rejoinMs) {
            rejoinMs = nowMs + REJOIN_EVERY_MS;
            Running rejoin = start(first.launch.rejoin());
            if (rejoin != null) {
                killsMs.put(rejoin, rejoinMs);
            }
        }
    }

    private @Nullable Running start(NodeLaunch launch) {
        try {
            Running started = processes.start(launch);
            LOG.info("Started {}", started.describe());
            return started;
        } catch (IOException e) {
            LOG.error("Cannot start {}: {}", launch.name(), e.getMessage());
            return null;
        }
    }

    private void end(Running process, String why, long nowMs) {
        if (killsMs.putIfAbsent(process, nowMs + LONGEST_STOP_MS) == null) {
            LOG.info("Stopping {}, {}", process.describe(), why);
            process.stop(false);
        }
    }

    private void killOverdue(long nowMs) {
        killsMs.keySet().removeIf(process -> !process.isAlive());
        killsMs.forEach((process, dueMs) -> {
            if (nowMs >= dueMs) {
                process.stop(true);
            }
        });
    }

    private final class Slot {
        final NodeLaunch launch;

        @Nullable
        Running process;

        boolean outdated;
        long readyMs = NEVER;
        long startMs;
        long pauseMs;

        Slot(NodeLaunch launch, @Nullable Running adopted, long nowMs) {
            this.launch = launch;
            this.process = adopted;
            this.startMs = nowMs;
            if (adopted != null) {
                LOG.info("Adopted {}", adopted.describe());
                outdated = !adopted.matches(launch);
            }
        }

        boolean isForwarder() {
            return launch.kind() == NodeKind.FORWARDER;
        }

        boolean hasSettled(long nowMs) {
            return readyMs <= nowMs - SETTLES_MS;
        }

        void tend(long nowMs) {
            if (process != null && !process.isAlive()) {
                pauseMs = readyMs <= nowMs - HEALTHY_AFTER_MS ? 0 : pauseMs;
                if (!outdated) {
                    LOG.warn(
                            "{} has ended, and starts again {}",
                            process.describe(),
                            pauseMs == 0 ? "now" : "in " + pauseMs / 1000 + " s");
                }
                process = null;
                outdated = false;
                readyMs = NEVER;
                pause(nowMs);
            }
            if (process == null && nowMs >= startMs) {
                process = start(launches.get().get(slots.indexOf(this)));
                if (process == null) {
                    pause(nowMs);
                }
            }
            outdated |= process != null && process.servesAnotherSite();
            if (process != null && readyMs == NEVER && process.isReady()) {
                readyMs = nowMs;
            }
        }

        private void pause(long nowMs) {
            startMs = nowMs + pauseMs;
            pauseMs = Math.min(LONGEST_PAUSE_MS, Math.max(FIRST_PAUSE_MS, 2 * pauseMs));
        }
    }
}
