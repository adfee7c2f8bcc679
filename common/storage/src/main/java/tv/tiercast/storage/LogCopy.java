package tv.tiercast.storage;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.runtime.Disk;
import tv.tiercast.runtime.DiskFile;
import tv.tiercast.runtime.Loop;

/**
 * A second file beside each of a log's, from which damaged batches are mended. A batch is copied once it is durable, on the
 * upkeep loop. Nothing waits for that, and the log goes on if it fails.
 */
final class LogCopy {
    private static final Logger LOG = LoggerFactory.getLogger(LogCopy.class);
    private static final String SUFFIX = ".copy";
    private static final long SYNC_AFTER_MS = 2_000;

    private final Disk disk;
    private final SegmentNames names;
    private final Loop upkeep;

    // The upkeep loop owns these.
    private @Nullable DiskFile file;
    private long fileNumber;
    private boolean syncDue;

    private interface Chore {
        void run() throws IOException;
    }

    LogCopy(Disk disk, SegmentNames names, Loop upkeep) {
        this.disk = disk;
        this.names = names;
        this.upkeep = upkeep;
    }

    /** Mends each file and its copy from the other, also if one is gone. Call it before the log is read. */
    void mend() throws IOException {
        List<String> present = disk.list();
        for (String name : present) {
            if (name.startsWith(names.log() + "-") && name.endsWith(SUFFIX)) {
                disk.open(name.substring(0, name.length() - SUFFIX.length())).close();
            }
        }
        for (long number : names.list(disk)) {
            String name = names.of(number);
            mend(
                    name,
                    present.contains(name + SUFFIX)
                            ? WholeFiles.COPIED.read(disk, name + SUFFIX)
                            : ByteBuffer.allocate(0));
        }
    }

    private void mend(String name, ByteBuffer copy) throws IOException {
        ByteBuffer own = WholeFiles.COPIED.read(disk, name);
        for (int offset = 0; ; ) {
            int ownEnd = intactUntil(own, offset);
            int copyEnd = intactUntil(copy, offset);
            if (ownEnd == copyEnd) {
                if (copy.limit() > copyEnd) {
                    attempt(() -> truncate(name + SUFFIX, copyEnd));
                }
                return;
            }
            if (ownEnd < copyEnd) {
                LOG.warn("Mending {} from its copy, at offset {}", name, ownEnd);
                overwrite(name, ownEnd, copy.slice(ownEnd, copyEnd - ownEnd));
            } else {
                attempt(() -> overwrite(name + SUFFIX, copyEnd, own.slice(copyEnd, ownEnd - copyEnd)));
            }
            offset = Math.max(ownEnd, copyEnd);
        }
    }

    private static int intactUntil(ByteBuffer bytes, int offset) {
        int end = offset;
        for (Batch.Found batch = Batch.decode(bytes, end); batch != null; batch = Batch.decode(bytes, end)) {
            end += batch.fileBytes();
        }
        return end;
    }

    private void overwrite(String name, int offset, ByteBuffer bytes) throws IOException {
        try (DiskFile damaged = disk.open(name)) {
            damaged.write(offset, bytes);
            damaged.sync();
        }
    }

    private void truncate(String name, int size) throws IOException {
        try (DiskFile longer = disk.open(name)) {
            longer.truncate(size);
            longer.sync();
        }
    }

    /** Any thread may call it. */
    void add(long number, long offset, ByteBuffer batch) {
        upkeep.execute(() -> attempt(() -> {
            if (file == null || fileNumber != number) {
                close();
                file = disk.open(names.of(number) + SUFFIX);
                fileNumber = number;
                disk.syncFolder();
            }
            file.write(offset, batch);
            if (!syncDue) {
                syncDue = true;
                upkeep.schedule(SYNC_AFTER_MS, MILLISECONDS, this::sync);
            }
        }));
    }

    static String nameFor(String file) {
        return file + SUFFIX;
    }

    /** Call it before the file itself goes, or the copy would bring that back. */
    static void deleteFor(Disk disk, String file) throws IOException {
        disk.delete(file + SUFFIX);
        disk.syncFolder();
    }

    /** Call it on the upkeep loop. */
    void close() {
        DiskFile open = file;
        if (open != null) {
            attempt(open::sync);
            attempt(open::close);
            file = null;
        }
    }

    private void sync() {
        syncDue = false;
        if (file != null) {
            attempt(file::sync);
        }
    }

    private static void attempt(Chore chore) {
        try {
            chore.run();
        } catch (IOException e) {
            LOG.debug("The log's copy will lack a part until the next start", e);
        }
    }
}
