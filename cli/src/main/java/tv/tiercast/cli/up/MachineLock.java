package tv.tiercast.cli.up;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import tv.tiercast.runtime.OperationFailedException;

/** The sole right to start and stop a machine's nodes. It is a lock in the folder where they say that they are ready. */
final class MachineLock implements AutoCloseable {
    static final Duration TURN = Duration.ofMillis(50);

    private final Path run;
    private final FileChannel lock;

    MachineLock(Path machineFolder) throws IOException {
        run = made(machineFolder.resolve("run"));
        lock = FileChannel.open(lockIn(machineFolder), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        if (lock.tryLock() == null) {
            lock.close();
            throw new OperationFailedException(
                    "another 'tiercast up' is using " + machineFolder + ". Its SIGTERM stops the nodes");
        }
        Files.deleteIfExists(ready());
    }

    static Path lockIn(Path machineFolder) {
        return machineFolder.resolve("run/lock");
    }

    static Path made(Path folder) throws IOException {
        return Files.isDirectory(folder) ? folder : Files.createDirectories(folder);
    }

    static long nowMs() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }

    /** The file that says that every node is ready. */
    Path ready() {
        return run.resolve("site");
    }

    NodeProcesses processes(HeapShares heaps, IntSupplier enrolledSite) throws IOException {
        return new LinuxProcesses(run, heaps, enrolledSite);
    }

    /** Returns when no node runs. */
    void stop(Supervisor supervisor) {
        while (!supervisor.stop(nowMs())) {
            Uninterruptibles.sleepUninterruptibly(TURN);
        }
        ready().toFile().delete();
    }

    @Override
    public void close() throws IOException {
        lock.close();
    }
}
