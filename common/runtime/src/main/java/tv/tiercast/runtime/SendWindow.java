package tv.tiercast.runtime;

import java.util.ArrayDeque;

/**
 * How much a {@link PacedLink} may have on its way: what the other end has read in the last round trip and {@link #QUEUE_MS}.
 * That doubles with each round trip on a wide path, and keeps the queue of a thin one short.
 */
final class SendWindow {
    private static final int LEAST_BYTES = 4 * PacedLink.PIECE_BYTES;
    private static final long QUEUE_MS = 100;

    /** A longer one is taken for a stall, which says nothing of the path. */
    private static final long LONGEST_ROUND_TRIP_MS = 2_000;

    /** The bytes that one acknowledgement covers. {@code unqueued} ones had too little before them to wait for it. */
    private record Stretch(int bytes, long atMs, boolean unqueued) {}

    private final ArrayDeque<Stretch> asked = new ArrayDeque<>(0);
    private final ArrayDeque<Stretch> read = new ArrayDeque<>(0);
    private int unaskedBytes;
    private long unreadBytes;
    private long readBytes;
    private long roundTripMs;
    private long leastRoundTripMs = LONGEST_ROUND_TRIP_MS;

    /** A frame that goes behind gets less, since the round trip may only have grown by the queues of other links on the path. */
    boolean hasRoom(boolean behind, long nowMs) {
        while (!read.isEmpty() && nowMs - read.element().atMs > roundTripMs + QUEUE_MS) {
            readBytes -= read.remove().bytes;
        }
        long roomBytes = behind
                ? Math.max(PacedLink.PIECE_BYTES, readBytes * (leastRoundTripMs + QUEUE_MS) / (roundTripMs + QUEUE_MS))
                : Math.max(LEAST_BYTES, readBytes);
        return unreadBytes < roomBytes;
    }

    /** Returns whether to ask for an acknowledgement now. */
    boolean onSent(int bytes, long nowMs) {
        boolean unqueued = unreadBytes < LEAST_BYTES;
        unreadBytes += bytes;
        unaskedBytes += bytes;
        if (unaskedBytes < PacedLink.PIECE_BYTES) {
            return false;
        }
        asked.add(new Stretch(unaskedBytes, nowMs, unqueued));
        unaskedBytes = 0;
        return true;
    }

    /** Returns false if none was asked for. */
    boolean onAcknowledged(long nowMs) {
        Stretch oldest = asked.poll();
        if (oldest == null) {
            return false;
        }
        roundTripMs = Math.min(nowMs - oldest.atMs, oldest.unqueued ? LONGEST_ROUND_TRIP_MS : roundTripMs);
        leastRoundTripMs = Math.min(leastRoundTripMs, roundTripMs);
        unreadBytes -= oldest.bytes;
        readBytes += oldest.bytes;
        read.add(new Stretch(oldest.bytes, nowMs, oldest.unqueued));
        return true;
    }
}
