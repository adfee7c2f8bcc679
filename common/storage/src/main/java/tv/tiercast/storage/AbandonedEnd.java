package tv.tiercast.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.runtime.Disk;
import tv.tiercast.runtime.DiskFile;

/**
 * Where a log ended when it was given up. The write that was under way counts as failed, but may reach the disk all the same, so
 * it is cut off before the log is next read. The position is the name of an empty file, which takes one call and no sync to make.
 */
final class AbandonedEnd {
    private static final Logger LOG = LoggerFactory.getLogger(AbandonedEnd.class);

    private final Disk disk;
    private final SegmentNames names;
    private final String prefix;

    AbandonedEnd(Disk disk, SegmentNames names) {
        this.disk = disk;
        this.names = names;
        this.prefix = names.log() + "-ends-at-";
    }

    void mark(long position) {
        try {
            disk.open(prefix + position).close();
            disk.syncFolder();
        } catch (IOException e) {
            LOG.warn("A restart may find the write that has failed in the {} log: {}", names.log(), e.getMessage());
        }
    }

    /**
     * The mark goes last, so that a crash meanwhile changes nothing.
     *
     * @return the syncs that have failed. The log can then be read, but must not be written.
     */
    List<IOException> enforce() throws IOException {
        List<IOException> failedSyncs = new ArrayList<>();
        Pattern pattern = Pattern.compile(Pattern.quote(prefix) + "(\\d{1,18})");
        for (String file : disk.list()) {
            Matcher mark = pattern.matcher(file);
            if (mark.matches()) {
                cutOffAt(Long.parseLong(mark.group(1)), failedSyncs);
                try {
                    if (failedSyncs.isEmpty()) {
                        disk.delete(file);
                        disk.syncFolder();
                    }
                } catch (IOException e) {
                    failedSyncs.add(e);
                }
            }
        }
        return failedSyncs;
    }

    /** Only one write is under way at a time, so no file has a batch after that one. */
    private void cutOffAt(long position, List<IOException> failedSyncs) throws IOException {
        for (long number : names.list(disk)) {
            String name = names.of(number);
            ByteBuffer bytes = WholeFiles.COPIED.read(disk, name);
            int offset = 0;
            for (Batch.Found batch = Batch.decode(bytes, 0); batch != null; batch = Batch.decode(bytes, offset)) {
                if (batch.position() == position) {
                    for (String each : List.of(LogCopy.nameFor(name), name)) {
                        try (DiskFile file = disk.open(each)) {
                            file.truncate(Math.min(offset, file.size()));
                            try {
                                file.sync();
                            } catch (IOException e) {
                                failedSyncs.add(e);
                            }
                        }
                    }
                    return;
                }
                offset += batch.fileBytes();
            }
        }
    }
}
