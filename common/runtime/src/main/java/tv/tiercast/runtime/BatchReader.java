package tv.tiercast.runtime;

import java.util.function.Supplier;

/** Empties a socket that wakes nobody, and counts how far behind that is. */
public final class BatchReader {
    /** So many may have gathered between two reads without the reader being behind. */
    private static final int MOST_USUAL = 4_096;

    private static final long LONGEST_TURN_NANOS = 20_000_000;
    private static final int SHARE_WHEN_BEHIND = 3;

    /** A viewer whose reports are read this late still has three fresh ones. */
    private static final long HARMLESS_LAG_NANOS = 250_000_000;
    /** More than a socket holds, so only senders that outrun the reader can make it give up. */
    private static final int MOST_AT_ONCE = 65_536;

    /** A full socket takes a whole core less time. A loop that needs more is short of CPU, and has requests to answer too. */
    private static final long LONGEST_CATCHING_UP_NANOS = 300_000_000;

    /** So many are read however long that takes, as it may if the loop stalls again. */
    private static final int LEAST_AT_ONCE = 12_288;

    /** The socket then overflows whatever is done, and only its usual turns read it. */
    private static final long AFTER_GIVING_UP_NANOS = 3_000_000_000L;

    /** Called on the port's loop. */
    public interface Handler {
        /** Takes a batch. The backlog is how many more than usual have been read, these included, since the socket was last empty */
        void onBatch(DatagramBatch batch, int backlog);
    }

    private final Loop loop;
    private final Supplier<DatagramBatch> socket;
    private final Handler handler;
    private final Runnable readOn = this::readOn;
    private boolean reading;
    private long pausedNanos;
    private long caughtUpNanos;
    private int usual;
    private int readInARow;

    /** The socket gives what is waiting, which is a full batch unless there is no more */
    public BatchReader(Loop loop, Supplier<DatagramBatch> socket, Handler handler) {
        this.loop = loop;
        this.socket = socket;
        this.handler = handler;
        this.caughtUpNanos = loop.nowNanos();
    }

    /** Reads one batch now, and the rest in tasks of their own, so that the loop's other work gets between them. */
    public void read() {
        if (!reading) {
            pausedNanos = loop.nowNanos();
            readOn();
        }
    }

    /** Empties the socket in one go, if it has not been empty lately, as after a stall. */
    public void catchUp() {
        if (loop.nowNanos() - caughtUpNanos > HARMLESS_LAG_NANOS) {
            boolean hasTask = reading;
            long startNanos = loop.nowNanos();
            int read = 0;
            do {
                readBatch();
                read += DatagramBatch.MAX_SIZE;
            } while (reading && mayCatchUp(read, loop.nowNanos() - startNanos));
            caughtUpNanos = loop.nowNanos() + (reading ? AFTER_GIVING_UP_NANOS : 0);
            reading = hasTask;
        }
    }

    private static boolean mayCatchUp(int read, long tookNanos) {
        return read < (tookNanos < LONGEST_CATCHING_UP_NANOS ? MOST_AT_ONCE : LEAST_AT_ONCE);
    }

    /** It goes on for as long as it has just had to wait, or longer. Otherwise a busy loop would read every report too late. */
    private void readOn() {
        long startNanos = loop.nowNanos();
        long shareNanos = Math.min(
                LONGEST_TURN_NANOS, (startNanos - pausedNanos) * (readInARow > MOST_USUAL ? SHARE_WHEN_BEHIND : 1));
        do {
            readBatch();
            pausedNanos = loop.nowNanos();
        } while (reading && pausedNanos - startNanos < shareNanos && !loop.isHurried());
        if (reading) {
            loop.execute(readOn);
        }
    }

    private void readBatch() {
        DatagramBatch batch = socket.get();
        readInARow = Math.min(readInARow + batch.size(), 1 << 30);
        if (batch.size() > 0) {
            handler.onBatch(batch, Math.max(0, readInARow - usual));
        }
        reading = batch.size() == DatagramBatch.MAX_SIZE;
        if (!reading) {
            caughtUpNanos = loop.nowNanos();
            usual = Math.min(readInARow, MOST_USUAL);
            readInARow = 0;
        }
    }
}
