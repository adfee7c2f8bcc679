package tv.tiercast.lab.audience;

import com.google.protobuf.ByteString;
import java.io.OutputStream;
import java.util.function.Consumer;
import tv.tiercast.checker.history.History;
import tv.tiercast.checker.history.HistoryWriter;
import tv.tiercast.checker.history.SiteEvent;
import tv.tiercast.lab.audience.wire.Chunk;

/** Turns one lane's events into the chunks of one part of the history. Once closed, it drops them. */
final class Recorder {
    private final HistoryWriter<SiteEvent> writer;
    private boolean closed;

    Recorder(String part, Consumer<Chunk> sink) {
        writer = new HistoryWriter<>(new Chunks(History.fileOfPart(part), sink));
    }

    void record(SiteEvent event) {
        if (!closed) {
            writer.write(event);
        }
    }

    void close() {
        if (!closed) {
            closed = true;
            writer.close();
        }
    }

    private static final class Chunks extends OutputStream {
        private final String file;
        private final Consumer<Chunk> sink;

        Chunks(String file, Consumer<Chunk> sink) {
            this.file = file;
            this.sink = sink;
        }

        @Override
        public void write(int oneByte) {
            write(new byte[] {(byte) oneByte}, 0, 1);
        }

        @Override
        public void write(byte[] bytes, int from, int length) {
            sink.accept(Chunk.newBuilder()
                    .setFile(file)
                    .setData(ByteString.copyFrom(bytes, from, length))
                    .build());
        }

        @Override
        public void close() {
            sink.accept(Chunk.newBuilder().setFile(file).setLast(true).build());
        }
    }
}
