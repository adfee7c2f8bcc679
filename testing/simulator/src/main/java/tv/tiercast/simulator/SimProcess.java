package tv.tiercast.simulator;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import tv.tiercast.runtime.Disk;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Network;
import tv.tiercast.runtime.Platform;

/** One life of a machine's program, from its start to its death. */
final class SimProcess implements Platform {
    static final long WORLD_BEGINS_WALL_MS = 1_800_000_000_000L;

    /** A socket or link that goes when its process does. */
    interface Resource {
        /** {@code noticed} is false after a power loss, which sends nothing to the other end. */
        void onProcessEnd(boolean noticed);
    }

    private final Machine machine;
    private final SimEventQueue timeline;
    private final SplittableRandom random;
    private final Sockets sockets;
    private final long clockOriginNanos;
    private final Set<Resource> resources = new LinkedHashSet<>();
    private final List<Runnable> afterPause = new ArrayList<>();
    private boolean alive = true;
    private boolean paused;

    SimProcess(Machine machine, World world, SplittableRandom random) {
        this.machine = machine;
        this.timeline = world.timeline();
        this.random = random;
        this.sockets = new Sockets(this, world.network(), timeline);
        this.clockOriginNanos = random.nextLong(-1L << 50, 1L << 50);
    }

    @Override
    public Loop newLoop(String name) {
        return new SimLoop(this, timeline, name);
    }

    @Override
    public Network network() {
        return sockets;
    }

    @Override
    public Disk disk(Path folder) {
        return machine.disk().open(folder, this);
    }

    @Override
    public long wallMs() {
        return WORLD_BEGINS_WALL_MS + timeline.taskNanos() / 1_000_000 + machine.wallOffsetMs();
    }

    @Override
    public long randomLong() {
        return random.nextLong();
    }

    @Override
    public int cores() {
        return 2;
    }

    @Override
    public void fail(String cause, Throwable error) {
        if (alive) {
            machine.failed(cause, error);
        }
    }

    @Override
    public void survive(String cause, RuntimeException error) {
        if (!machine.expectsBugs()) {
            fail(cause, error);
        }
    }

    @Override
    public void close() {
        if (alive) {
            machine.exit();
        }
    }

    Machine machine() {
        return machine;
    }

    long clockOriginNanos() {
        return clockOriginNanos;
    }

    /** How long a loop takes to wake: microseconds, and now and then the machine's longest hiccup. */
    long jitterNanos() {
        long bound = random.nextInt(256) == 0 ? machine.hiccupNanos() : 40_000;
        return 1_000 + random.nextLong(bound + 1);
    }

    boolean isAlive() {
        return alive;
    }

    boolean isAwake() {
        return alive && !paused;
    }

    /** Runs the action now, or after the pause, or never if the process is dead. */
    void whenAwake(Runnable action) {
        if (isAwake()) {
            action.run();
        } else if (alive) {
            afterPause.add(action);
        }
    }

    void pause() {
        paused = true;
    }

    void resume() {
        paused = false;
        List<Runnable> waiting = List.copyOf(afterPause);
        afterPause.clear();
        waiting.forEach(this::whenAwake);
    }

    void hold(Resource resource) {
        resources.add(resource);
    }

    void release(Resource resource) {
        resources.remove(resource);
    }

    void end(boolean noticed) {
        alive = false;
        afterPause.clear();
        List.copyOf(resources).forEach(resource -> resource.onProcessEnd(noticed));
        resources.clear();
    }
}
