package tv.tiercast.simulator;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import tv.tiercast.runtime.Identity;

/**
 * Machines, a network and a clock on one thread. Everything that happens follows from the seed.
 *
 * <pre>{@code
 * World world = new World(seed);
 * Machine a = world.machine("a", identity);
 * a.start(platform -> new SomeNode(platform, settings));
 * world.runFor(Duration.ofSeconds(1));
 * a.kill();
 * a.restart();
 * world.runUntil("a serves", Duration.ofSeconds(5), () -> a.program(SomeNode.class).serves());
 * }</pre>
 *
 * <p>A node that throws or calls {@code Platform.fail} makes the run throw {@link
 * NodeFailedException}, unless its machine {@linkplain Machine#tolerateFailure tolerates} that.
 */
public final class World {
    private final long seed;
    private final SplittableRandom random;
    private final SimEventQueue timeline = new SimEventQueue();
    private final SimNetwork network;
    private final List<Machine> machines = new ArrayList<>();
    private @Nullable NodeFailedException failure;

    public World(long seed) {
        this.seed = seed;
        this.random = new SplittableRandom(seed);
        this.network = new SimNetwork(timeline, random.split());
    }

    /** Adds a machine that can open links under this identity. It runs nothing until started. */
    public Machine machine(String name, @Nullable Identity identity) {
        Machine machine = new Machine(this, machines.size(), name, identity, random.split());
        machines.add(machine);
        return machine;
    }

    /** Adds a machine without a certificate, such as a viewer's. */
    public Machine machine(String name) {
        return machine(name, null);
    }

    public List<Machine> machines() {
        return List.copyOf(machines);
    }

    public SimNetwork network() {
        return network;
    }

    public long seed() {
        return seed;
    }

    /** For the test's own draws. */
    public SplittableRandom random() {
        return random;
    }

    /** True time since the world began, which no node can see. */
    public long nowNanos() {
        return timeline.nowNanos();
    }

    public long nowMs() {
        return nowNanos() / 1_000_000;
    }

    /** How many events have run: a cheap fingerprint of a run. */
    public long steps() {
        return timeline.steps();
    }

    /** Runs the action later, outside any node. */
    public void after(Duration delay, Runnable action) {
        timeline.at(nowNanos() + delay.toNanos(), action);
    }

    public void runFor(Duration duration) {
        run(duration, () -> false);
    }

    /** Runs until the condition holds, testing it after every event; throws if it never does. */
    public void runUntil(String what, Duration limit, BooleanSupplier condition) {
        if (!run(limit, condition)) {
            throw new AssertionError("seed " + seed + ": waited " + limit.toMillis() + " ms in vain until " + what);
        }
    }

    /** As {@link #runUntil}, but returns whether the condition came to hold. */
    public boolean run(Duration limit, BooleanSupplier condition) {
        long endNanos = nowNanos() + limit.toNanos();
        while (true) {
            NodeFailedException failed = failure;
            if (failed != null) {
                failure = null;
                throw failed;
            }
            if (condition.getAsBoolean()) {
                return true;
            }
            if (!timeline.step(endNanos)) {
                return condition.getAsBoolean();
            }
        }
    }

    SimEventQueue timeline() {
        return timeline;
    }

    void report(NodeFailedException failed) {
        if (failure == null) {
            failure = failed;
        }
    }

    /** The time of day on a machine whose clock is right. */
    public long wallMs() {
        return SimProcess.WORLD_BEGINS_WALL_MS + nowMs();
    }
}
