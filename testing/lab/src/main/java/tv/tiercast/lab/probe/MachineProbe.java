package tv.tiercast.lab.probe;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tv.tiercast.checker.history.MachineLog;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.DiskFile;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Platform;

/**
 * A run's figures mean little without what its machines could have done, and what they did. So this measures both beside
 * the run, on each machine.
 */
public final class MachineProbe {
    private static final Path PROC = Path.of("/proc");
    private static final long SECOND_US = 1_000_000;
    private static final long SYNC_EVERY_MS = 100;

    private record Timing(long beganUs, long tookUs) {}

    private record Sample(long middleUs, MachineLog.Second second) {}

    private final Platform platform;
    private final Path folder;
    private final Supplier<Map<String, Long>> pidByName;
    private final Loop loop;
    private final ThreadCounters threads = new ThreadCounters(PROC);
    private final Queue<Sample> samples = new ConcurrentLinkedQueue<>();
    private final Queue<Timing> stores = new ConcurrentLinkedQueue<>();
    private final Queue<Timing> syncs = new ConcurrentLinkedQueue<>();
    private final Queue<Loop.Timer> timers = new ConcurrentLinkedQueue<>();
    private @Nullable KernelCounters counters;
    private long sampledUs;
    private volatile long startUs;
    private volatile boolean finished;

    /**
     * Starts sampling, if this is Linux.
     *
     * @param folder for its files, on the nodes' disk
     * @param pidByName the run's processes here, with 0 for those that are down
     */
    public MachineProbe(Platform platform, Path folder, Supplier<Map<String, Long>> pidByName) {
        this.platform = platform;
        this.folder = folder;
        this.pidByName = pidByName;
        this.loop = platform.newLoop("probe");
        if (Files.exists(PROC.resolve("net/snmp"))) {
            loop.execute(this::sample);
        }
    }

    /** On a controller's machine: answers the site machines' records. */
    public void storeAt(Address address) {
        Object unused =
                new BareStore(platform.network(), address, platform.newLoop("probe"), open("store-" + address.port()));
    }

    /**
     * On a site machine: times records to the stores, and to its own disk.
     *
     * @param addedUs the round trip that the lab adds to the nodes' messages
     */
    public void timeRecords(Address own, List<Address> to, long everyMs, long addedUs) {
        Loop asking = platform.newLoop("probe");
        StoreProbe probe = new StoreProbe(
                platform.network(),
                own,
                asking,
                to,
                (beganUs, tookUs) -> stores.add(new Timing(beganUs, tookUs + addedUs)));
        timers.add(asking.every(everyMs, TimeUnit.MILLISECONDS, probe::send));
        DiskFile file = open("site");
        timers.add(platform.newLoop("probe").every(SYNC_EVERY_MS, TimeUnit.MILLISECONDS, () -> {
            long beganUs = nowUs();
            BareStore.save(file, new byte[BareStore.RECORD_BYTES]);
            syncs.add(new Timing(beganUs, nowUs() - beganUs));
        }));
    }

    /** Says when the window starts, so that samples end on its whole seconds. */
    public void alignTo(long windowStartUs) {
        startUs = windowStartUs;
    }

    /** Stops measuring, and returns all that it has. Any thread may call it. */
    public MachineLog finish(String machine) {
        timers.forEach(Loop.Timer::cancel);
        finished = true;
        MachineLog.Builder log = MachineLog.newBuilder()
                .setName(machine)
                .addAllProcesses(pidByName.get().keySet())
                .addAllStores(inWindow(stores))
                .addAllSyncs(inWindow(syncs));
        samples.forEach(sample -> log.addSeconds(sample.second.toBuilder().setSecond(secondOf(sample.middleUs))));
        return log.build();
    }

    private List<MachineLog.Timing> inWindow(Queue<Timing> timings) {
        List<MachineLog.Timing> kept = new ArrayList<>();
        for (Timing timing : timings) {
            if (timing.beganUs >= startUs) {
                kept.add(MachineLog.Timing.newBuilder()
                        .setSecond(secondOf(timing.beganUs))
                        .setTookUs((int) Math.min(Integer.MAX_VALUE, timing.tookUs))
                        .build());
            }
        }
        return kept;
    }

    private void sample() {
        long nowUs = nowUs();
        double seconds = Math.max(1, nowUs - sampledUs) / 1e6;
        try {
            KernelCounters now = new KernelCounters(PROC);
            Map<String, MachineLog.Threads> groups = threads.read(pidByName.get(), seconds);
            if (counters != null) {
                samples.add(new Sample(
                        sampledUs + (nowUs - sampledUs) / 2,
                        now.since(counters, seconds).putAllThreads(groups).build()));
            }
            counters = now;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        sampledUs = nowUs;
        long nextUs = startUs + (secondOf(nowUs + SECOND_US / 2) + 1L) * SECOND_US;
        if (!finished) {
            loop.schedule(nextUs - nowUs(), TimeUnit.MICROSECONDS, this::sample);
        }
    }

    private int secondOf(long atUs) {
        return (int) Math.floorDiv(atUs - startUs, SECOND_US);
    }

    private long nowUs() {
        return loop.nowNanos() / 1000;
    }

    private DiskFile open(String name) {
        try {
            return platform.disk(folder.resolve(name)).open("record");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
