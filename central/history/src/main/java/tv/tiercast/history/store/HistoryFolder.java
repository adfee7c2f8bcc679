package tv.tiercast.history.store;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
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
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.runtime.Folders;

/** The history's files. A file appears whole or not at all, and none is decoded unless it is {@link #verified}. Any thread may call it. */
public final class HistoryFolder {
    private static final Logger LOG = LoggerFactory.getLogger(HistoryFolder.class);
    private static final String SCRATCH = "tiercast-scratch";
    private static final String RECEIPTS = "tiercast-receipts";
    private static final String COPIES = "copied";

    private final Path root;
    private final LongSupplier freeBytes;
    private final ReadWriteLock inUse = new ReentrantReadWriteLock();
    private final AtomicLong scratchNames = new AtomicLong();
    /** Held while a number is taken, and while files change their names, which a listing could miss. */
    private final Object numbering = new Object();

    /** It starts at random, since a restart may lose the rows that were in memory. */
    private final AtomicLong deletions =
            new AtomicLong(ThreadLocalRandom.current().nextLong());

    private boolean scratchEmptied;

    /** It touches the disk only when it is first used. */
    public HistoryFolder(Path root) {
        this(root, () -> freeBytesAt(root.toFile()));
    }

    /** @param freeBytes on its disk */
    public HistoryFolder(Path root, LongSupplier freeBytes) {
        this.freeBytes = freeBytes;
        this.root = root.toAbsolutePath();
    }

    /** No file goes while this is held. */
    public Lock reading() {
        return inUse.readLock();
    }

    /** A new name in a folder that is emptied at each start. */
    public Path scratch() throws IOException {
        prepare();
        return scratchNamed(scratchNames.incrementAndGet());
    }

    /** The minutes, counted from 1970, of which a copied file is damaged or missing, or else one of the controller's own. */
    public RangeSet<Long> damagedMinutes(boolean copied) throws IOException {
        RangeSet<Long> minutes = TreeRangeSet.create();
        for (HistoryFile file : all(each -> each.damaged() && each.copied() == copied)) {
            minutes.add(Range.closedOpen(
                    file.fromMs() / HistoryTable.MINUTE_MS, file.lastMs() / HistoryTable.MINUTE_MS + 1));
        }
        return minutes;
    }

    /** A number that changes whenever rows are lost or deleted. Coverage holds only while it stays the same. */
    public long edition() throws IOException {
        Hasher hash = Hashing.farmHashFingerprint64().newHasher().putLong(deletions.get());
        all(HistoryFile::damaged)
                .forEach(file -> hash.putUnencodedChars(pathOf(file).toString()));
        return hash.hash().asLong();
    }

    /** Whether some rows of these times cannot be read until {@link OldFiles} has got to them. */
    public boolean awaitsConversion(long fromMs, long toMs) throws IOException {
        return unconverted().stream().anyMatch(file -> file.overlaps(fromMs, toMs));
    }

    /** The newest first. */
    List<HistoryFile> unconverted() throws IOException {
        List<HistoryFile> files = all(HistoryFile::awaitsConversion);
        files.sort(Comparator.comparingLong(HistoryFile::lastMs).reversed());
        return files;
    }

    /** Their paths, once every byte is checked. A damaged file can crash the decoder, or pass for other rows. */
    List<Path> verified(List<HistoryFile> files) throws IOException {
        List<Path> sound = new ArrayList<>();
        for (HistoryFile file : files) {
            if (file.awaitsConversion()) {
                throw new IOException(OldFiles.UNDER_WAY);
            } else if (isSound(file)) {
                sound.add(pathOf(file));
            } else {
                setAside(file);
            }
        }
        if (sound.size() < files.size()) {
            throw new DamagedHistoryException();
        }
        return sound;
    }

    private boolean isSound(HistoryFile file) throws IOException {
        try {
            return HistoryFile.checksumOf(pathOf(file)).equals(file.checksum());
        } catch (NoSuchFileException e) {
            return false;
        }
    }

    /** Its minutes then count as not recorded. */
    void setAside(HistoryFile file) throws IOException {
        LOG.warn("{} is damaged, and is set aside", pathOf(file));
        synchronized (numbering) {
            if (Files.exists(pathOf(file))) {
                Files.move(pathOf(file), pathOf(file.with("", true)), StandardCopyOption.ATOMIC_MOVE);
            }
        }
    }

    /** The files that have rows of these times. */
    public TableFiles written(HistoryTable table, long fromMs, long toMs) throws IOException {
        return new TableFiles(this, overlapping(table, fromMs, toMs), null);
    }

    List<HistoryFile> overlapping(HistoryTable table, long fromMs, long toMs) throws IOException {
        return list(table).stream()
                .filter(file -> !file.damaged() && file.overlaps(fromMs, toMs))
                .toList();
    }

    /** In the order of their writing, without those whose rows another has. */
    List<HistoryFile> list(HistoryTable table) throws IOException {
        List<HistoryFile> files = listAll(table);
        files.removeAll(supersededAmong(files));
        return files;
    }

    Path pathOf(HistoryFile file) {
        return folderOf(root, file.table(), file.copied()).resolve(file.name(file.damaged() ? "damaged" : "parquet"));
    }

    /** Ends the merges that a crash has interrupted, and gives each damaged file a receipt, so that it may be deleted. */
    void settle() throws IOException {
        for (HistoryTable table : HistoryTable.values()) {
            for (HistoryFile file : supersededAmong(listAll(table))) {
                erase(file);
            }
        }
        for (HistoryFile file : all(each -> each.damaged() && each.checksum().isEmpty())) {
            writeReceipt(file.with(HistoryFile.checksumOf(pathOf(file)), true));
        }
    }

    List<File> scratchFiles() {
        return List.of(Objects.requireNonNullElse(root.resolve(SCRATCH).toFile().listFiles(File::isFile), new File[0]));
    }

    /** The path that {@link #scratch} has given with this name. */
    Path scratchNamed(long name) {
        return root.resolve(SCRATCH).resolve(Long.toString(name));
    }

    boolean hasLessFreeThan(long bytes) {
        return freeBytes.getAsLong() < bytes;
    }

    /** Takes a file from {@link #scratch}, whose rows lie between these times. The folder may be another disk's by now. */
    void add(Path written, HistoryTable table, boolean copied, long fromMs, long lastMs) throws IOException {
        String checksum = HistoryFile.checksumOf(written);
        sync(written);
        synchronized (numbering) {
            long write = 1
                    + listAll(table).stream()
                            .filter(file -> file.copied() == copied)
                            .mapToLong(HistoryFile::lastWrite)
                            .max()
                            .orElse(0);
            place(written, new HistoryFile(table, copied, fromMs, lastMs, write, write, checksum, false));
        }
    }

    /** Puts a file from {@link #scratch} in the place of consecutive ones that have the same rows. */
    void replace(List<HistoryFile> parts, Path written) throws IOException {
        HistoryFile merged = new HistoryFile(
                parts.get(0).table(),
                parts.get(0).copied(),
                parts.stream().mapToLong(HistoryFile::fromMs).min().orElseThrow(),
                parts.stream().mapToLong(HistoryFile::lastMs).max().orElseThrow(),
                parts.get(0).firstWrite(),
                parts.get(parts.size() - 1).lastWrite(),
                HistoryFile.checksumOf(written),
                false);
        sync(written);
        lockOutReaders();
        try {
            synchronized (numbering) {
                place(written, merged);
                for (HistoryFile part : parts) {
                    if (merged.supersedes(part)) {
                        erase(part);
                    }
                }
            }
        } finally {
            inUse.writeLock().unlock();
        }
    }

    void delete(List<HistoryFile> files) throws IOException {
        lockOutReaders();
        try {
            deletions.incrementAndGet();
            for (HistoryFile file : files) {
                erase(file);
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

    private List<HistoryFile> all(Predicate<HistoryFile> chosen) throws IOException {
        List<HistoryFile> files = new ArrayList<>();
        for (HistoryTable table : HistoryTable.values()) {
            list(table).stream().filter(chosen).forEach(files::add);
        }
        return files;
    }

    private List<HistoryFile> listAll(HistoryTable table) throws IOException {
        Map<HistoryFile, HistoryFile> known = new HashMap<>();
        synchronized (numbering) {
            for (Path top : List.of(root, root.resolve(RECEIPTS))) {
                readNames(top, table, false, known);
                readNames(top, table, true, known);
            }
        }
        List<HistoryFile> files = new ArrayList<>(known.values());
        files.sort(Comparator.comparing(HistoryFile::copied)
                .thenComparingLong(HistoryFile::firstWrite)
                .thenComparingLong(file -> -file.lastWrite())
                .thenComparingLong(HistoryFile::fromMs)
                .thenComparingLong(HistoryFile::lastMs));
        return files;
    }

    private static void readNames(Path top, HistoryTable table, boolean copied, Map<HistoryFile, HistoryFile> known)
            throws IOException {
        try (DirectoryStream<Path> paths = Files.newDirectoryStream(folderOf(top, table, copied))) {
            paths.forEach(path -> HistoryFile.named(table, copied, String.valueOf(path.getFileName()))
                    .ifPresent(file -> known.merge(file.with("", false), file, HistoryFile::join)));
        } catch (NoSuchFileException | NotDirectoryException expected) {
            // It has no files.
        }
    }

    private static Path folderOf(Path top, HistoryTable table, boolean copied) {
        return (copied ? top.resolve(COPIES) : top).resolve(table.folderName());
    }

    private Path receiptOf(HistoryFile file) {
        return folderOf(root.resolve(RECEIPTS), file.table(), file.copied()).resolve(file.name(file.checksum()));
    }

    private void erase(HistoryFile file) throws IOException {
        synchronized (numbering) {
            for (Path path : List.of(pathOf(file.with("", false)), pathOf(file.with("", true)), receiptOf(file))) {
                Files.deleteIfExists(path);
            }
        }
    }

    /** Takes them in the order of their writing. */
    private static Set<HistoryFile> supersededAmong(List<HistoryFile> files) {
        Set<HistoryFile> superseded = new HashSet<>();
        List<HistoryFile> reaching = new ArrayList<>();
        for (HistoryFile file : files) {
            reaching.removeIf(earlier -> earlier.copied() != file.copied() || earlier.lastWrite() < file.firstWrite());
            if (reaching.stream().anyMatch(earlier -> earlier.supersedes(file))) {
                superseded.add(file);
            }
            reaching.add(file);
        }
        return superseded;
    }

    private synchronized void prepare() throws IOException {
        if (!scratchEmptied && Files.exists(root.resolve(SCRATCH))) {
            MoreFiles.deleteRecursively(root.resolve(SCRATCH), RecursiveDeleteOption.ALLOW_INSECURE);
        }
        scratchEmptied = true;
        createPrivate(root.resolve(SCRATCH));
    }

    /** A crash may leave the file without its receipt, which {@link OldFiles} then makes up for. */
    private void place(Path written, HistoryFile file) throws IOException {
        Path folder = folderOf(root, file.table(), file.copied());
        createPrivate(folder);
        Files.move(written, pathOf(file), StandardCopyOption.ATOMIC_MOVE);
        Folders.sync(folder);
        writeReceipt(file);
    }

    private void writeReceipt(HistoryFile file) throws IOException {
        createPrivate(folderOf(root.resolve(RECEIPTS), file.table(), file.copied()));
        Files.createFile(
                receiptOf(file), PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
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

    /** A disk that cannot be asked has no size at all, and is not known to be full. */
    private static long freeBytesAt(File folder) {
        return folder.getTotalSpace() == 0 ? Long.MAX_VALUE : folder.getUsableSpace();
    }
}
