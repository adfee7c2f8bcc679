package tv.tiercast.lab.fleet;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One {@code tiercast} process of a run, through all its restarts. */
public final class Child {
    private static final Logger LOG = LoggerFactory.getLogger(Child.class);
    private static final int LOG_LINES_SHOWN = 12;

    /** Hears of each end that the run did not bring about. */
    interface Exits {
        void unplanned(Child child, int status);
    }

    private final String name;
    private final ProcessBuilder builder;
    private final Path log;
    private final Signals signals;
    private final Exits exits;
    private @Nullable Process process;
    private boolean stoppedByFault;
    private long earlierCpuNanos;
    private long cpuNanos;
    private long lifeStartsAtByte;

    /** The process that records a controller's history. Its CPU and memory count as the controller's. */
    private @Nullable ProcessHandle recorder;

    private long recorderCpuNanos;

    Child(String name, ProcessBuilder builder, Path log, Signals signals, Exits exits) {
        this.name = name;
        this.builder = builder.redirectErrorStream(true).redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()));
        this.log = log;
        this.signals = signals;
        this.exits = exits;
    }

    public String name() {
        return name;
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    void start() {
        try {
            long logBytes = log.toFile().length();
            Process started = builder.start();
            synchronized (this) {
                earlierCpuNanos += cpuNanos;
                cpuNanos = 0;
                process = started;
                stoppedByFault = false;
                lifeStartsAtByte = logBytes;
            }
            started.onExit().thenAccept(this::exited);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private synchronized void exited(Process gone) {
        if (gone.equals(process)) {
            process = null;
            exits.unplanned(this, gone.exitValue());
        }
    }

    /** Why it may have stopped. */
    synchronized String obituary(int status) {
        return name + " stopped with status " + status + ". The end of " + log + ":\n" + tail();
    }

    /** 0 while it is down. */
    public synchronized long pid() {
        return process == null ? 0 : process.pid();
    }

    private String tail() {
        List<String> lines = output().lines()
                .filter(line -> !line.startsWith("\tat io.netty."))
                .toList();
        return String.join("\n", lines.subList(Math.max(0, lines.size() - LOG_LINES_SHOWN), lines.size()));
    }

    /** Whether it is up, and has printed these words since it started. */
    synchronized boolean hasSaid(String words) {
        return isUp() && output().contains(words);
    }

    private String output() {
        try (InputStream in = Files.newInputStream(log)) {
            in.skipNBytes(lifeStartsAtByte);
            return new String(in.readAllBytes(), UTF_8);
        } catch (IOException e) {
            return e.toString();
        }
    }

    public boolean isUp() {
        return current() != null;
    }

    private synchronized @Nullable Process current() {
        return process;
    }

    /** Sends SIGKILL, and returns the dying process if there was one. */
    synchronized @Nullable Process kill() {
        Process dying = process;
        process = null;
        if (dying != null) {
            dying.toHandle().destroyForcibly();
        }
        return dying;
    }

    /** Stops or continues it for a moment, unless a fault has stopped it for longer. */
    synchronized void pace(boolean runs) {
        if (process != null && !stoppedByFault) {
            signals.send(runs ? "CONT" : "STOP", process.pid());
        }
    }

    synchronized void signal(String signal) {
        stoppedByFault = signal.equals("STOP");
        if (process != null) {
            signals.send(signal, process.pid());
        }
    }

    /** Writes a line to the process's standard input. */
    synchronized void tell(String line) {
        try {
            if (process != null) {
                process.getOutputStream().write((line + "\n").getBytes(US_ASCII));
                process.getOutputStream().flush();
            }
        } catch (IOException e) {
            LOG.debug("{} has gone", name, e);
        }
    }

    /** Over all its lives. A killed life counts up to the last call before it died. */
    public synchronized long cpuNanos() {
        if (process != null) {
            cpuNanos = process.info().totalCpuDuration().map(Duration::toNanos).orElse(cpuNanos);
        }
        recorder()
                .flatMap(running -> running.info().totalCpuDuration())
                .ifPresent(used -> recorderCpuNanos = used.toNanos());
        return earlierCpuNanos + cpuNanos + recorderCpuNanos;
    }

    /** That of a controller's history. 0 if there is none. */
    public long recorderPid() {
        return recorder().map(ProcessHandle::pid).orElse(0L);
    }

    /** Finding it reads the whole list of processes, so that is done only when it has changed. */
    private synchronized Optional<ProcessHandle> recorder() {
        if (process != null && name.startsWith("controller") && (recorder == null || !recorder.isAlive())) {
            earlierCpuNanos += recorderCpuNanos;
            recorderCpuNanos = 0;
            recorder = process.children().findFirst().orElse(null);
        }
        return Optional.ofNullable(recorder);
    }

    /**
     * Its proportional set size, since the plain one counts a ZGC heap three times on JDK 17. Reading it walks the
     * process's page tables, so do it seldom. 0 while it is down, or where there is no /proc.
     */
    public double residentMb() {
        Process running = current();
        return running == null
                ? 0
                : residentMb(running.toHandle())
                        + recorder().map(Child::residentMb).orElse(0.0);
    }

    private static double residentMb(ProcessHandle running) {
        try {
            return Files.readAllLines(Path.of("/proc", Long.toString(running.pid()), "smaps_rollup")).stream()
                    .filter(line -> line.startsWith("Pss:"))
                    .mapToDouble(line -> Long.parseLong(line.replaceAll("\\D", "")) / 1024.0)
                    .sum();
        } catch (IOException e) {
            return 0;
        }
    }
}
