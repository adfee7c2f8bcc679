package tv.tiercast.controller.site;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A site's newest records, as encoded, kept until its forwarder has confirmed them. */
final class RecordTail {
    private static final int MAX_RECORDS = 1024;
    private static final int MAX_BYTES = 256 << 10;

    private final ArrayDeque<ByteString> records = new ArrayDeque<>(4);
    private long bytes;

    /** The newest record stays, however large. */
    void add(ByteString record) {
        records.addLast(record);
        bytes += record.size();
        while (records.size() > MAX_RECORDS || (bytes > MAX_BYTES && records.size() > 1)) {
            dropOldest();
        }
    }

    void keepNewest(long count) {
        while (records.size() > Math.max(0, count)) {
            dropOldest();
        }
    }

    /** Oldest first, or null if fewer are kept. */
    @Nullable
    List<ByteString> newest(long count) {
        if (count > records.size()) {
            return null;
        }
        ByteString[] newest = new ByteString[(int) count];
        Iterator<ByteString> backwards = records.descendingIterator();
        for (int i = newest.length - 1; i >= 0; i--) {
            newest[i] = backwards.next();
        }
        return Arrays.asList(newest);
    }

    /** What a snapshot keeps, whose chunks have a limit of their own. */
    Iterable<ByteString> toSave() {
        return bytes <= MAX_BYTES ? records : List.of();
    }

    private void dropOldest() {
        bytes -= records.removeFirst().size();
    }
}
