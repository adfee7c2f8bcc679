package tv.tiercast.lab.simulation;

import java.io.IOException;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tv.tiercast.runtime.Platform;
import tv.tiercast.simulator.Machine;
import tv.tiercast.simulator.SimDisk;

/** One node's machine. Faults may overlap on it: it runs whenever none of them keeps it down. */
final class SimHost {
    private final Machine machine;
    private final Function<Platform, ?> launcher;
    private final RandomGenerator random;
    private SimDisk.@Nullable Copy oldDisk;
    private int kills;
    private int pauses;
    private boolean leaving;
    private boolean diskFull;
    private boolean diskCorrupt;

    SimHost(Machine machine, RandomGenerator random, Function<Platform, ?> launcher) {
        this.machine = machine;
        this.random = random;
        this.launcher = launcher;
    }

    Machine machine() {
        return machine;
    }

    void keepCopyOfDisk() {
        oldDisk = machine.disk().copy();
    }

    /** Returns what lets it start again. */
    Runnable kill() {
        kills++;
        if (random.nextInt(3) == 0) {
            machine.powerLoss();
        } else {
            machine.kill();
        }
        return () -> {
            kills--;
            startIfAllowed();
        };
    }

    Runnable pause() {
        pauses++;
        machine.pause();
        return () -> {
            if (--pauses == 0) {
                machine.resume();
            }
        };
    }

    /** While the machine is down. */
    void restoreOldDisk() {
        if (oldDisk == null) {
            machine.disk().erase();
        } else {
            machine.disk().restore(oldDisk);
        }
    }

    /** While the machine is down: empties its disk, or flips some bytes of it. */
    void ruinDisk() {
        diskCorrupt = random.nextInt(3) == 0;
        if (diskCorrupt) {
            for (int flips = 1 << random.nextInt(6); flips > 0; flips--) {
                machine.disk().corruptByte(name -> true);
            }
        } else {
            machine.disk().erase();
        }
    }

    /** A controller stops itself once it learns that it has been removed. */
    void expectRemoval() {
        leaving = true;
        machine.setToleratesFailure(true);
    }

    Runnable fillDisk() {
        diskFull = true;
        machine.setToleratesFailure(true);
        machine.disk().fill(random.nextInt(200));
        return () -> {
            machine.failure().ifPresent(this::requireExcuse);
            diskFull = false;
            machine.setToleratesFailure(leaving);
            machine.disk().unfill();
            startIfAllowed();
        };
    }

    void startIfAllowed() {
        if (kills > 0 || machine.isRunning()) {
            return;
        }
        try {
            Object unused = machine.start(launcher);
        } catch (RuntimeException e) {
            if (!diskFull && !diskCorrupt && !leaving) {
                throw e;
            }
            requireExcuse(e);
            if (diskCorrupt && !diskFull) {
                // It has stopped with the cause, so the operator gives it a new disk.
                diskCorrupt = false;
                machine.disk().erase();
                startIfAllowed();
            }
        }
        if (pauses > 0) {
            machine.pause();
        }
    }

    private void requireExcuse(RuntimeException failure) {
        boolean removed = leaving && String.valueOf(failure.getMessage()).contains("has been removed");
        if (!removed
                && Stream.iterate((Throwable) failure, cause -> cause != null, Throwable::getCause)
                        .noneMatch(IOException.class::isInstance)) {
            throw failure;
        }
    }
}
