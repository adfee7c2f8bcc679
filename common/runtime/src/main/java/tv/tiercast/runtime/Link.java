package tv.tiercast.runtime;

import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/** An open, ordered stream of frames. It may stall without notice, and may close at any time. */
public interface Link {
    long MAX_QUEUED_BYTES = 256L << 20;

    /** When a frame goes, on a link that is {@link Network#paced paced}. Frames of one precedence keep their order. */
    enum Precedence {
        /** At once. It is for signs of life, which must be small and few. */
        AHEAD,
        IN_TURN,
        /** Only while no other waits. */
        BEHIND
    }

    /**
     * Queues a frame, which the caller must not change afterwards. Any thread may call it. A frame
     * for a closed link is dropped, and a link with more than 256 MiB queued is closed.
     */
    void send(byte[] frame);

    default void send(byte[] frame, Precedence precedence) {
        send(frame);
    }

    /** Whether a frame that is sent ahead now would overtake one that was sent in turn. */
    default boolean hasBacklog() {
        return false;
    }

    /** The link that carries this one's pieces; itself unless it is paced. */
    default Link carrier() {
        return this;
    }

    /** Has the link close at a longer frame, before it buffers that. Call it on the link's loop. */
    default void limitFrames(int bytes) {}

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
