package tv.tiercast.history.feed;

import java.io.IOException;
import java.util.function.Consumer;
import tv.tiercast.history.feed.wire.NoteBatch;
import tv.tiercast.history.feed.wire.RecorderReply;
import tv.tiercast.history.feed.wire.RecorderTerms;

/** One run of a recorder, as the controller sees it: a {@link RecorderProcess}, or the recorder itself. */
public interface Recording extends AutoCloseable {
    @FunctionalInterface
    interface Starter {
        /** The replies come on the recorder's threads. */
        Recording start(RecorderTerms terms, Consumer<RecorderReply> replies) throws IOException;
    }

    /**
     * Waits while the recorder is behind, and after the last batch until it has written its unfinished minute. Even for an
     * empty batch it throws if the recorder has ended.
     */
    void take(NoteBatch batch) throws IOException;

    /** Ends it at once, and with it any wait in {@link #take}. Any thread may call it. */
    @Override
    void close();
}
