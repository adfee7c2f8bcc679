package tv.tiercast.replication.shard;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import tv.tiercast.replication.ShardMachine;

/**
 * Brings a machine up to its log. Votes and acknowledgements need only the log, so from a start or a snapshot until the
 * replica serves, the state is built in short turns between them. After that each entry is applied as it is committed.
 */
final class Loader {
    private static final int TURN_ENTRIES = 16;
    private static final int TURN_BYTES = 32 << 10;
    /** A turn also applies as many entries as have come since the last, or a busy shard would never be caught up with. */
    private static final int MAX_EXTRA_ENTRIES = 32;
    /** Beyond this a turn takes as long as it must, which holds back a leader that is too quick. */
    private static final long MAX_WAITING_BYTES = 64 << 20;

    private final Executor loop;
    private final Runnable onIdle;
    private final Queue<Runnable> restoring = new ArrayDeque<>();
    private final Queue<Committed> committed = new ArrayDeque<>();
    private long waitingBytes;
    private int newEntries;
    private boolean loading = true;
    private boolean turnDue;

    private record Committed(long index, ByteString entry) {}

    Loader(Executor loop, Runnable onIdle) {
        this.loop = loop;
        this.onIdle = onIdle;
    }

    /** Whether the replica has yet to serve on this state. */
    boolean isLoading() {
        return loading;
    }

    /** Whether the machine lacks something that is committed. It then neither serves nor gives a snapshot. */
    boolean isBehind() {
        return loading && !(restoring.isEmpty() && committed.isEmpty());
    }

    /** Takes the steps of {@link ShardMachine#restore}. They come before the entries, which all follow the snapshot. */
    void restore(List<Runnable> steps) {
        restoring.addAll(steps);
        loading = true;
    }

    void add(long index, ByteString entry) {
        committed.add(new Committed(index, entry));
        waitingBytes += entry.size();
        newEntries = Math.min(MAX_EXTRA_ENTRIES, newEntries + 1);
    }

    void onServed() {
        loading = false;
    }

    void clear() {
        restoring.clear();
        committed.clear();
        waitingBytes = 0;
    }

    /** Applies what is committed, or while loading sets about it. */
    void proceed(ShardMachine machine) {
        if (!loading) {
            while (!committed.isEmpty()) {
                applyOldest(machine);
            }
        } else if (!turnDue && isBehind()) {
            if (restoring.isEmpty()) {
                applySome(machine);
            }
            turnIfBehind(machine);
        }
    }

    private void turnIfBehind(ShardMachine machine) {
        turnDue = isBehind();
        if (turnDue) {
            loop.execute(() -> turn(machine));
        }
    }

    private void turn(ShardMachine machine) {
        if (restoring.isEmpty()) {
            applySome(machine);
        } else {
            restoring.remove().run();
        }
        turnIfBehind(machine);
        if (!turnDue) {
            onIdle.run();
        }
    }

    private void applySome(ShardMachine machine) {
        for (; (newEntries > 0 && !committed.isEmpty()) || waitingBytes > MAX_WAITING_BYTES; newEntries--) {
            applyOldest(machine);
        }
        newEntries = 0;
        for (int count = 0, bytes = 0; count < TURN_ENTRIES && bytes < TURN_BYTES && !committed.isEmpty(); count++) {
            bytes += applyOldest(machine);
        }
    }

    private int applyOldest(ShardMachine machine) {
        Committed oldest = committed.remove();
        waitingBytes -= oldest.entry.size();
        machine.apply(oldest.index, oldest.entry);
        return oldest.entry.size();
    }
}
