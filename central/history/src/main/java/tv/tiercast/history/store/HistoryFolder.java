package tv.tiercast.history.store;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.runtime.Folders;

/** The history's files. A file appears whole or not at all. Any thread may call it. */
public final class HistoryFolder {
    private static final Logger LOG = LoggerFactory.getLogger(HistoryFolder.class);
    private static final String SCRATCH = "tiercast-scratch";

    private final Path root;
    private final ReadWriteLock inUse = new ReentrantReadWriteLock();
    private final AtomicLong scratchNames = new AtomicLong();
    private final Map<HistoryTable, Long> lastWrites = new EnumMap<>(HistoryTable.class);
    private boolean recovered;

    /** It touches the disk only when it is first used. */
    public HistoryFolder(Path root) {
        this.root = root.toAbsolutePath();
    }

    /** No file goes while this is held. */
    public Lock reading() {
        return inUse.readLock();
    }

    /** A new name in a folder that is emptied at each start. */
    public Path scratch() throws IOException {
        prepare();
        return root.resolve(SCRATCH).resolve(Long.toString(scratchNames.incrementAndGet()));
    }

    /** SQL that holds for a {@code minute_ms} of which no file is known to be damaged. */
    public String undamagedMinutes() throws IOException {
        StringBuilder sql = new StringBuilder("true");
        for (HistoryTable table : HistoryTable.values()) {
            for (HistoryFile file : list(table, "*.damaged")) {
                sql.append(" AND minute_ms NOT BETWEEN " + file.fromMs() + " AND " + file.lastMs());
            }
        }
        return sql.toString();
    }

    /** After an error in reading these times, finds the files that are at fault. Their minutes then count as not recorded. */
    public void setDamagedAside(SQLException error, HistoryTable table, long fromMs, long toMs, SqlEngine engine)
            throws IOException {
        if (SqlEngine.isOutOfMeans(error)) {
            return;
        }
        for (HistoryFile file : overlapping(table, fromMs, toMs)) {
            if (engine.findsDamageIn(pathOf(file))) {
                LOG.warn("{} is damaged, and is set aside", pathOf(file));
                Files.move(pathOf(file), pathOf(file.asDamaged()));
            }
        }
    }

    List<HistoryFile> overlapping(HistoryTable table, long fromMs, long toMs) throws IOException {
        return list(table).stream()
                .filter(file -> !file.damaged() && file.overlaps(fromMs, toMs))
                .toList();
    }

    /** In the order of their writing. */
    List<HistoryFile> list(HistoryTable table) throws IOException {
        return list(table, "*");
    }

    Path pathOf(HistoryFile file) {
        return root.resolve(file.table().folderName()).resolve(file.name());
    }

    /** What a failed write, or a question that was given up, has left in the scratch folder. */
    void deleteLeftovers() throws IOException {
        long abandonedMs = System.currentTimeMillis() - TimeUnit.MINUTES.toMillis(5);
        File[] old =
                root.resolve(SCRATCH).toFile().listFiles(file -> file.isFile() && file.lastModified() < abandonedMs);
        for (File file : Objects.requireNonNullElse(old, new File[0])) {
            Files.deleteIfExists(file.toPath());
        }
    }

    long freeBytes() {
        return root.toFile().getUsableSpace();
    }

    /** Takes a file from {@link #scratch}, whose rows lie between these times. */
    void add(Path written, HistoryTable table, long fromMs, long lastMs) throws IOException {
        long write = nextWrite(table);
        sync(written);
        place(written, new HistoryFile(table, fromMs, lastMs, write, write, false));
    }

    /** Puts a file from {@link #scratch} in the place of consecutive ones that have the same rows. */
    void replace(List<HistoryFile> parts, Path written) throws IOException {
        HistoryFile merged = new HistoryFile(
                parts.get(0).table(),
                parts.stream().mapToLong(HistoryFile::fromMs).min().orElseThrow(),
                parts.stream().mapToLong(HistoryFile::lastMs).max().orElseThrow(),
                parts.get(0).firstWrite(),
                parts.get(parts.size() - 1).lastWrite(),
                false);
        sync(written);
        lockOutReaders();
        try {
            place(written, merged);
            delete(parts);
        } finally {
            inUse.writeLock().unlock();
        }
    }

    void delete(List<HistoryFile> files) throws IOException {
        lockOutReaders();
        try {
            for (HistoryFile file : files) {
                Files.deleteIfExists(pathOf(file));
            }
        } finally {
            inUse.writeLock().unlock();
        }
    }

    /** Waiting in line would hold quick questions up behind a slow one, so it first looks for a free moment. */
    private void lockOutReaders() {
        for (int tries = 0; tries < 600; tries++) {
            if (inUse.writeLock().tryLock()) {
                return;
            }
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
        }
        inUse.writeLock().lock();
    }

    private List<HistoryFile> list(HistoryTable table, String glob) throws IOException {
        List<HistoryFile> files = new ArrayList<>();
        try (DirectoryStream<Path> paths = Files.newDirectoryStream(root.resolve(table.folderName()), glob)) {
            paths.forEach(path ->
                    HistoryFile.named(table, String.valueOf(path.getFileName())).ifPresent(files::add));
        } catch (NoSuchFileException | NotDirectoryException e) {
            return List.of();
        }
        files.sort(Comparator.comparingLong(HistoryFile::firstWrite).thenComparingLong(file -> -file.lastWrite()));
        return files;
    }

    private synchronized long nextWrite(HistoryTable table) {
        return lastWrites.merge(table, 1L, Long::sum);
    }

    /** Clears away what a crash has left, once: unfinished files, and the parts of one that was merged. */
    private synchronized void prepare() throws IOException {
        if (!recovered) {
            if (Files.exists(root.resolve(SCRATCH))) {
                MoreFiles.deleteRecursively(root.resolve(SCRATCH), RecursiveDeleteOption.ALLOW_INSECURE);
            }
            for (HistoryTable table : HistoryTable.values()) {
                long lastWrite = 0;
                for (HistoryFile file : list(table)) {
                    if (file.lastWrite() <= lastWrite) {
                        Files.delete(pathOf(file));
                    }
                    lastWrite = Math.max(lastWrite, file.lastWrite());
                }
                lastWrites.put(table, lastWrite);
            }
            recovered = true;
        }
        createPrivate(root.resolve(SCRATCH));
    }

    private void place(Path written, HistoryFile file) throws IOException {
        Path folder = root.resolve(file.table().folderName());
        createPrivate(folder);
        Files.move(written, pathOf(file), StandardCopyOption.ATOMIC_MOVE);
        Folders.sync(folder);
    }

    private static void createPrivate(Path folder) throws IOException {
        if (!Files.isDirectory(folder)) {
            Files.createDirectories(
                    folder, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        }
    }

    private static void sync(Path file) throws IOException {
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            channel.force(true);
        }
    }
}
