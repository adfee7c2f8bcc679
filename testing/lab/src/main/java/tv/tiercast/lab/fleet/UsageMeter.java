package tv.tiercast.lab.fleet;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import tv.tiercast.checker.history.Usage;

/** Measures the processes' CPU, memory and disk from outside, and writes each sample to {@code usage.csv}. */
public final class UsageMeter {
    private static final long MEMORY_EVERY_NANOS = 60_000_000_000L;

    private final Children children;
    private final Path folder;
    private final long createdNanos = System.nanoTime();
    private final CpuTimeline timeline = new CpuTimeline();
    private final Map<String, Long> lastCpuNanos = new HashMap<>();
    private long lastNanos = createdNanos;
    private long memoryReadNanos = createdNanos;
    private double peakControllerMb;

    /** Starts measuring. */
    public UsageMeter(Children children, Path runFolder) {
        this.children = children;
        this.folder = runFolder;
        children.all().forEach(child -> lastCpuNanos.put(child.name(), child.cpuNanos()));
        extendTimeline();
        append("time_s,process,cores,resident_mb,disk_mb\n");
    }

    /** Makes {@link #usage} count from the last sample. */
    public void countFromNow() {
        sample(false);
        timeline.keepOnlyLast();
    }

    /** Reads the CPU and disk, and once a minute the memory. */
    public void sample() {
        sample(System.nanoTime() - memoryReadNanos >= MEMORY_EVERY_NANOS);
    }

    /** The last sample, with the memory. */
    public void finish() {
        sample(true);
    }

    private void sample(boolean withMemory) {
        long now = System.nanoTime();
        StringBuilder rows = new StringBuilder();
        double controllerMb = 0;
        // Memory is slow to read, so every CPU time is read first.
        for (Map.Entry<Child, Long> reading :
                Maps.toMap(children.all(), Child::cpuNanos).entrySet()) {
            Child child = reading.getKey();
            long cpuNanos = reading.getValue();
            double residentMb = withMemory ? child.residentMb() : 0;
            rows.append(String.format(
                    Locale.ROOT,
                    "%.1f,%s,%.3f,%s,%.1f\n",
                    (now - createdNanos) / 1e9,
                    child.name(),
                    (double) (cpuNanos - lastCpuNanos.getOrDefault(child.name(), 0L)) / Math.max(1, now - lastNanos),
                    withMemory ? Math.round(residentMb) : "",
                    FolderOperations.sizeBytes(folder.resolve("data").resolve(child.name())) / 1e6));
            lastCpuNanos.put(child.name(), cpuNanos);
            controllerMb += child.name().startsWith("controller") ? residentMb : 0;
        }
        peakControllerMb = Math.max(peakControllerMb, controllerMb);
        lastNanos = now;
        extendTimeline();
        memoryReadNanos = withMemory ? now : memoryReadNanos;
        append(rows);
    }

    /** Cores, and the controllers' peak memory, up to the last sample. */
    public Usage usage() {
        return timeline.usage().setControllerRssMb(peakControllerMb).build();
    }

    private void extendTimeline() {
        lastCpuNanos.put(
                CpuTimeline.RUNNER,
                ProcessHandle.current()
                        .info()
                        .totalCpuDuration()
                        .map(Duration::toNanos)
                        .orElse(0L));
        timeline.add(lastNanos, lastCpuNanos);
    }

    private void append(CharSequence rows) {
        try {
            Files.writeString(folder.resolve("usage.csv"), rows, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
