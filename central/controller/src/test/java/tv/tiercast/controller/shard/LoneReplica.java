package tv.tiercast.controller.shard;

import com.google.protobuf.ByteString;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.ObjLongConsumer;
import tv.tiercast.replication.Replica;
import tv.tiercast.runtime.Loop;

/** A replica that leads, unless it is told otherwise, and stores nothing, on a loop whose time passes only when it is told to. */
final class LoneReplica implements Replica, Loop {
    private record Task(long atNanos, long order, Runnable action) {}

    private final PriorityQueue<Task> tasks =
            new PriorityQueue<>(Comparator.comparingLong(Task::atNanos).thenComparingLong(Task::order));
    private final ObjLongConsumer<ByteString> applier;
    private final int shard;
    boolean ready = true;
    int leader;
    long bytesWaitingForLeader;
    private long nowNanos;
    private long order;
    private long index;

    LoneReplica(int shard, ObjLongConsumer<ByteString> applier) {
        this.shard = shard;
        this.applier = applier;
    }

    void runFor(long ms) {
        long endNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(ms);
        while (!tasks.isEmpty() && tasks.peek().atNanos <= endNanos) {
            Task task = tasks.remove();
            nowNanos = Math.max(nowNanos, task.atNanos);
            task.action.run();
        }
        nowNanos = Math.max(nowNanos, endNanos);
    }

    void standStill(long ms) {
        nowNanos += TimeUnit.MILLISECONDS.toNanos(ms);
    }

    @Override
    public long nowNanos() {
        return nowNanos;
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(new Task(nowNanos, order++, task));
    }

    @Override
    public Timer schedule(long delay, TimeUnit unit, Runnable action) {
        Task task = new Task(nowNanos + unit.toNanos(delay), order++, action);
        tasks.add(task);
        return () -> tasks.remove(task);
    }

    /** Only the first run can be cancelled; the rest end with the test. */
    @Override
    public Timer every(long period, TimeUnit unit, Runnable action) {
        return schedule(period, unit, () -> {
            action.run();
            every(period, unit, action);
        });
    }

    @Override
    public int shard() {
        return shard;
    }

    @Override
    public Loop loop() {
        return this;
    }

    @Override
    public long term() {
        return 1;
    }

    @Override
    public int leader() {
        return leader;
    }

    @Override
    public long bytesWaitingForLeader() {
        return bytesWaitingForLeader;
    }

    @Override
    public boolean ready() {
        return ready;
    }

    @Override
    public boolean served() {
        return true;
    }

    @Override
    public boolean propose(ByteString entry) {
        schedule(1, TimeUnit.MILLISECONDS, () -> applier.accept(entry, ++index));
        return true;
    }
}
