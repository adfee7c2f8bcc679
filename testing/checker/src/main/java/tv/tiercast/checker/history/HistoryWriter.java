package tv.tiercast.checker.history;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;

/** Writes one file of a history. One thread uses it at a time. The file is whole once it is closed. */
public final class HistoryWriter<E extends MessageLite> implements AutoCloseable {
    private static final int BUFFER_BYTES = 1 << 16;

    private final OutputStream file;
    private final CodedOutputStream out;

    /** Writes to a stream, and closes it in the end. */
    public HistoryWriter(OutputStream file) {
        this.file = file;
        this.out = CodedOutputStream.newInstance(file, BUFFER_BYTES);
        try {
            out.writeFixed32NoTag(History.MAGIC);
            out.writeRawByte(History.VERSION);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The runner's file. Its first event must be the header. */
    public static HistoryWriter<RunEvent> forRun(HistoryStore store) {
        return create(store, History.RUN_FILE);
    }

    public static HistoryWriter<SiteEvent> forPart(HistoryStore store, String part) {
        return create(store, History.fileOfPart(part));
    }

    public static <E extends MessageLite> HistoryWriter<E> create(HistoryStore store, String name) {
        try {
            return new HistoryWriter<>(store.create(name));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public void write(E event) {
        if (event.getSerializedSize() == 0) {
            throw new IllegalArgumentException("an event needs a body");
        }
        try {
            out.writeMessageNoTag(event);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        try (file) {
            out.writeUInt32NoTag(0);
            out.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
