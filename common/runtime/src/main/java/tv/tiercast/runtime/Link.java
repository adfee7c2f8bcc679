package tv.tiercast.runtime;

import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/** An open, ordered stream of frames. It may stall without notice, and may close at any time. */
public interface Link {
    /**
     * Queues a frame, which the caller must not change afterwards. Any thread may call it. A frame
     * for a closed link is dropped, and a link with more than 256 MiB queued is closed.
     */
    void send(byte[] frame);

    /** Writes what is queued now, if the caller is on the link's loop. Otherwise that waits until the loop's turn ends. */
    default void flush() {}

    /**
     * Runs a short task, on any thread, once the system has taken all frames that were sent so far. They then outlive a crash
     * of this process. It never runs if the link closes first. Do not call it while the link moves.
     */
    default void afterWriting(Runnable task) {
        task.run();
    }

    /** Bytes queued and not yet taken by the network. */
    long queuedBytes();

    /** Who the other end proved to be. */
    Identity peer();

    /** The address that was dialled, as it resolved; null at the end that accepted the link. */
    default @Nullable InetSocketAddress dialled() {
        return null;
    }

    /** The loop on which this link's handler runs. */
    Loop loop();

    /**
     * Gives all later events to another handler on another loop. Call it on the link's loop, while the
     * other end is waiting for an answer and so sends nothing.
     */
    default void moveTo(Loop loop, LinkHandler handler) {
        throw new UnsupportedOperationException("this link cannot change loops");
    }

    /** Any thread may call it. The handler's {@code onClose} follows. */
    void close();

    /** Closes the link, and drops what the network has not delivered yet, as far as it can. */
    default void abort() {
        close();
    }
}
