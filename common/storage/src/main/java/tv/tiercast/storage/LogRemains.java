package tv.tiercast.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import tv.tiercast.runtime.Disk;

/** What can still be read of a damaged log, for a reader that has its own way to tell what is missing or wrong. */
public final class LogRemains {
    private final List<byte[]> intact = new ArrayList<>();
    private final List<byte[]> legible = new ArrayList<>();
    private final List<byte[]> tail = new ArrayList<>();
    private final List<byte[]> broken = new ArrayList<>();
    private long end = -1;

    private LogRemains() {}

    /** Changes nothing on the disk. A torn last write is left out. */
    public static LogRemains read(Disk disk, String name) throws IOException {
        LogRemains remains = new LogRemains();
        SegmentNames names = new SegmentNames(name);
        for (long number : names.list(disk)) {
            remains.readFile(WholeFiles.COPIED.read(disk, names.of(number)));
        }
        return remains;
    }

    /** The records of the intact batches before the last damage. */
    public List<byte[]> intact() {
        return intact;
    }

    /** The same, with whatever looks like a record of a damaged batch in its place. */
    public List<byte[]> legible() {
        return legible;
    }

    /** All records after the last damage. */
    public List<byte[]> tail() {
        return tail;
    }

    private void readFile(ByteBuffer file) {
        int unreadFrom = 0;
        for (int at = 0; at < file.limit(); ) {
            Batch.Found batch = Batch.decode(file, at);
            if (batch == null) {
                at++;
            } else {
                broken.addAll(Batch.guessRecords(file.slice(unreadFrom, at - unreadFrom)));
                take(batch);
                at += batch.fileBytes();
                unreadFrom = at;
            }
        }
        broken.addAll(Batch.guessRecords(file.slice(unreadFrom, file.limit() - unreadFrom)));
    }

    private void take(Batch.Found batch) {
        if (batch.position() != end) {
            intact.addAll(tail);
            legible.addAll(tail);
            legible.addAll(broken);
            tail.clear();
        }
        broken.clear();
        batch.records().forEach(record -> tail.add(WholeFiles.toArray(record)));
        end = batch.position() + batch.fileBytes() - Batch.HEADER_BYTES;
    }
}
