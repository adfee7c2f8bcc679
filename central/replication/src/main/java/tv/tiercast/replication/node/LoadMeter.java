package tv.tiercast.replication.node;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import tv.tiercast.replication.wire.Load;

/** Measures how busy a controller's shard loops are, and for how long it has no core to run them on. */
final class LoadMeter {
    private static final int WINDOW_READINGS = 20;

    private final Queue<Reading> readings = new ArrayDeque<>();

    private record Reading(long atNanos, long busyNanos, long stalledNanos) {}

    Optional<Load> measure(List<ShardLoop> loops, long nowNanos, long stalledNanos) {
        if (loops.isEmpty() || loops.stream().anyMatch(ShardLoop::isWarmingUp)) {
            readings.clear();
            return Optional.empty();
        }
        Reading now = new Reading(
                nowNanos, loops.stream().mapToLong(ShardLoop::busyNanos).sum() / loops.size(), stalledNanos);
        readings.add(now);
        if (readings.size() <= WINDOW_READINGS) {
            return Optional.empty();
        }
        Reading then = readings.remove();
        float windowNanos = nowNanos - then.atNanos();
        return Optional.of(Load.newBuilder()
                .setBusy((now.busyNanos() - then.busyNanos()) / windowNanos)
                .setStalled(Math.min(1, (stalledNanos - then.stalledNanos()) / windowNanos))
                .setWork(loops.stream().mapToLong(ShardLoop::work).sum())
                .build());
    }
}
