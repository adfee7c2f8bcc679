package tv.tiercast.simulator;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Predicate;
import tv.tiercast.runtime.Disk;

/** A machine's disk, with all its folders. Swap or damage it while the machine is down. */
public final class SimDisk {
    private static final long AMPLE_BYTES = 1L << 40;

    /** What was durable at one moment. */
    public static final class Copy {
        private final Map<Path, Map<String, Content>> folders = new TreeMap<>();

        private Copy() {}
    }

    private final SimEventQueue timeline;
    private final SplittableRandom random;
    private final Map<Path, Cached<Map<String, Cached<Content>>>> folders = new TreeMap<>();
    private long syncNanos = 500_000;
    private long capacityBytes = AMPLE_BYTES;
    private boolean syncsFail;
    private boolean readsFail;

    SimDisk(SimEventQueue timeline, SplittableRandom random) {
        this.timeline = timeline;
        this.random = random;
    }

    /** A sync takes half to one and a half times this long. 0.5 ms at first. */
    public void setSyncTime(Duration mean) {
        syncNanos = mean.toNanos();
    }

    /** Leaves only this much free; a write past it is cut short and throws. */
    public void fill(long freeBytes) {
        capacityBytes = usedBytes() + freeBytes;
    }

    public void failSyncs(boolean fail) {
        syncsFail = fail;
    }

    public void failReads(boolean fail) {
        readsFail = fail;
    }

    void requireReadable() throws IOException {
        if (readsFail) {
            throw new IOException("Input/output error");
        }
    }

    public void unfill() {
        capacityBytes = AMPLE_BYTES;
    }

    /** May be taken while the machine runs. */
    public Copy copy() {
        Copy copy = new Copy();
        folders.forEach((path, names) -> {
            Map<String, Content> files = new TreeMap<>();
            names.durable()
                    .forEach((name, file) -> files.put(name, file.durable().copy()));
            copy.folders.put(path, files);
        });
        return copy;
    }

    /** Puts an old disk back. */
    public void restore(Copy copy) {
        erase();
        copy.folders.forEach((path, files) -> {
            Map<String, Cached<Content>> names = new TreeMap<>();
            files.forEach((name, content) -> names.put(name, newFile(content.copy())));
            folders.put(path, new Cached<>(timeline, names, TreeMap::new));
        });
    }

    public void erase() {
        folders.clear();
    }

    /** Flips bits in one random byte of the files with matching names. False if they hold none. */
    public boolean corruptByte(Predicate<String> fileName) {
        List<Cached<Content>> files = files(fileName);
        long total = files.stream().mapToLong(file -> file.visible().size()).sum();
        long position = total == 0 ? 0 : random.nextLong(total);
        for (Cached<Content> file : files) {
            if (position < file.visible().size()) {
                int mask = random.nextInt(1, 256);
                file.durable().flip((int) position, mask);
                file.visible().flip((int) position, mask);
                return true;
            }
            position -= file.visible().size();
        }
        return false;
    }

    public List<String> fileNames() {
        return folders.values().stream()
                .flatMap(names -> names.visible().keySet().stream())
                .toList();
    }

    public long usedBytes() {
        return files(name -> true).stream()
                .mapToLong(file -> file.visible().size())
                .sum();
    }

    Disk open(Path folder, SimProcess process) {
        return new SimFolder(
                this,
                process,
                folders.computeIfAbsent(folder, path -> new Cached<>(timeline, new TreeMap<>(), TreeMap::new)));
    }

    Cached<Content> newFile(Content content) {
        return new Cached<>(timeline, content, Content::copy);
    }

    long freeBytes() {
        return capacityBytes == AMPLE_BYTES ? AMPLE_BYTES : Math.max(0, capacityBytes - usedBytes());
    }

    void awaitSync(SimProcess process) throws IOException {
        if (syncsFail) {
            throw new IOException("Input/output error");
        }
        timeline.block(process, syncNanos / 2 + random.nextLong(syncNanos + 1));
    }

    void onProcessEnd(boolean losesCache) {
        for (Cached<Map<String, Cached<Content>>> names : folders.values()) {
            names.crash(losesCache, random);
            List<Cached<Content>> files = new ArrayList<>(names.visible().values());
            names.durable().values().stream()
                    .filter(file -> !files.contains(file))
                    .forEachOrdered(files::add);
            files.forEach(file -> file.crash(losesCache, random));
        }
    }

    private List<Cached<Content>> files(Predicate<String> fileName) {
        List<Cached<Content>> files = new ArrayList<>();
        folders.values()
                .forEach(names -> names.visible().forEach((name, file) -> {
                    if (fileName.test(name)) {
                        files.add(file);
                    }
                }));
        return files;
    }
}
