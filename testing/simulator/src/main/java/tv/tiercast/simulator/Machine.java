package tv.tiercast.simulator;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.Platform;
import tv.tiercast.runtime.SkewedClock;

/** A machine that runs one program, and the faults that can strike it. Its disk outlives the program. */
public final class Machine {
    private final World world;
    private final int index;
    private final String name;
    private @Nullable Identity identity;
    private final SplittableRandom random;
    private final SimDisk disk;
    private final SkewedClock clock = new SkewedClock();
    private @Nullable SimProcess process;
    private @Nullable Function<Platform, ?> launcher;
    private @Nullable Object program;
    private @Nullable NodeFailedException failure;
    private boolean toleratesFailure;
    private boolean expectsBugs;
    private long wallOffsetMs;
    private long hiccupNanos = 500_000;
    private long taskNanos;
    private String starvedPrefix = "";
    private long starvedNanos;
    private long delayNanos;
    private long jitterNanos;

    Machine(World world, int index, String name, @Nullable Identity identity, SplittableRandom random) {
        this.world = world;
        this.index = index;
        this.name = name;
        this.identity = identity;
        this.random = random;
        this.disk = new SimDisk(world.timeline(), random.split());
    }

    /** Starts a program, and remembers how for {@link #restart}. If the launcher throws, so does this. */
    public <T> T start(Function<Platform, T> launcher) {
        if (process != null) {
            throw new IllegalStateException(name + " is already running");
        }
        this.launcher = launcher;
        failure = null;
        process = new SimProcess(this, world, random.split());
        try {
            T started = launcher.apply(process);
            program = started;
            return started;
        } catch (RuntimeException e) {
            exit();
            throw e;
        }
    }

    /** Starts a process with no program, for a test that plays a node itself. */
    public Platform boot() {
        return start(Function.identity());
    }

    /** Kills the program if it runs, and starts it again. */
    public void restart() {
        kill();
        Object unused = start(requireNonNull(launcher, "never started"));
    }

    /** What the newest start returned. */
    public <T> T program(Class<T> type) {
        return type.cast(requireNonNull(program, "never started"));
    }

    /**
     * A crash. Peers see the links close. Unsynced writes are usually lost or torn; one time in four
     * they stay readable but still unsynced, as in the page cache after SIGKILL.
     */
    public void kill() {
        end(true, random.nextInt(4) != 0);
    }

    /** A crash that loses or tears unsynced writes and leaves the peers' links open and silent. */
    public void powerLoss() {
        end(false, true);
    }

    /** SIGSTOP: clocks run on and input piles up. */
    public void pause() {
        if (process != null) {
            process.pause();
        }
    }

    public void resume() {
        if (process != null) {
            process.resume();
        }
    }

    /** A pause in which the monotonic clock stands still too. */
    public void sleep() {
        setClockStopped(true);
        pause();
    }

    public void wake() {
        setClockStopped(false);
        resume();
    }

    /** Only for a machine that is paused meanwhile. */
    public void setClockStopped(boolean stopped) {
        clock.setStopped(stopped, world.timeline().nowNanos());
    }

    /** The monotonic clock runs this much fast, or slow if it is negative. */
    public void setClockRatePpm(double ppm) {
        clock.setRatePpm(ppm, world.timeline().nowNanos());
    }

    /** Started and not dead; it may be paused. */
    /** Gives it a new certificate, and has its process replace one link a second, as a real one does. */
    public void renewCertificate() {
        Identity old = identity();
        identity = new Identity(old.role(), old.name(), old.sites(), old.serial() + "1", old.issued(), old.expires());
        SimProcess running = requireNonNull(process);
        running.newLoop("renewal")
                .every(1, TimeUnit.SECONDS, () -> running.network().guard().sweep(identity(), Instant.EPOCH));
    }

    public boolean isRunning() {
        return process != null;
    }

    /** From now on a failure only stops the program; {@link #failure} tells of it. */
    public Machine tolerateFailure() {
        setToleratesFailure(true);
        return this;
    }

    public void setToleratesFailure(boolean tolerates) {
        toleratesFailure = tolerates;
    }

    /** From now on, a bug that the program contains is no failure. */
    public void expectBugs() {
        expectsBugs = true;
    }

    boolean expectsBugs() {
        return expectsBugs;
    }

    /** Why the program stopped itself since its newest start. */
    public Optional<NodeFailedException> failure() {
        return Optional.ofNullable(failure);
    }

    public SimDisk disk() {
        return disk;
    }

    public String name() {
        return name;
    }

    public void setWallOffset(Duration offset) {
        wallOffsetMs = offset.toMillis();
    }

    /** The longest that a loop may take to wake, which happens now and then. 0.5 ms at first. */
    public void setHiccup(Duration longest) {
        hiccupNanos = longest.toNanos();
    }

    /** The loops whose names begin so wait up to this long for a core, each time that they wake. */
    public void starveLoops(String namePrefix, Duration longestWait) {
        starvedPrefix = namePrefix;
        starvedNanos = longestWait.toNanos();
    }

    /** Makes the task that calls it take so much longer. */
    public void spend(Duration time) {
        world.timeline().block(requireNonNull(process), time.toNanos());
    }

    /** How long each task keeps its loop from the next one. No time at first. */
    public void setTaskTime(Duration time) {
        taskNanos = time.toNanos();
    }

    /** Delays all that this machine sends, by {@code delay} and a random part of {@code jitter}. */
    public void setSendDelay(Duration delay, Duration jitter) {
        delayNanos = delay.toNanos();
        jitterNanos = jitter.toNanos();
    }

    @Override
    public String toString() {
        return name;
    }

    int index() {
        return index;
    }

    Identity identity() {
        return requireNonNull(identity, () -> name + " has no certificate, so it cannot use links");
    }

    SkewedClock clock() {
        return clock;
    }

    long wallOffsetMs() {
        return wallOffsetMs;
    }

    long taskNanos() {
        return taskNanos;
    }

    boolean starves(String loop) {
        return starvedNanos > 0 && loop.startsWith(starvedPrefix);
    }

    long drawWaitForCoreNanos(String loop) {
        return starves(loop) ? random.nextLong(starvedNanos) : 0;
    }

    long hiccupNanos() {
        return hiccupNanos;
    }

    long drawSendDelayNanos() {
        return delayNanos + (jitterNanos == 0 ? 0 : random.nextLong(jitterNanos));
    }

    void failed(String cause, Throwable error) {
        NodeFailedException failed = new NodeFailedException(
                "seed " + world.seed() + ", " + world.nowMs() + " ms: " + name + " stopped: " + cause, error);
        failure = failed;
        exit();
        if (!toleratesFailure) {
            world.report(failed);
        }
    }

    void exit() {
        end(true, false);
    }

    private void end(boolean noticed, boolean losesCache) {
        SimProcess ending = process;
        if (ending != null) {
            process = null;
            ending.end(noticed);
            disk.onProcessEnd(losesCache);
        }
    }
}
