package tv.tiercast.replication.node;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import tv.tiercast.replication.wire.Load;

/** Measures how busy a controller's shard loops are. Time spent waiting for a core in mid-task counts as busy. */
final class LoadMeter {
    private static final int WINDOW_READINGS = 20;

    private final Queue<Reading> readings = new ArrayDeque<>();

    private record Reading(long atNanos, long busyNanos) {}

    Optional<Load> measure(List<ShardLoop> loops, long nowNanos) {
        if (loops.isEmpty() || loops.stream().anyMatch(ShardLoop::isWarmingUp)) {
            readings.clear();
            return Optional.empty();
        }
        Reading now = new Reading(
                nowNanos, loops.stream().mapToLong(ShardLoop::busyNanos).sum());
        readings.add(now);
        if (readings.size() <= WINDOW_READINGS) {
            return Optional.empty();
        }
        Reading then = readings.remove();
        return Optional.of(Load.newBuilder()
                .setBusy((float) (now.busyNanos() - then.busyNanos()) / (nowNanos - then.atNanos()) / loops.size())
                .setWork(loops.stream().mapToLong(ShardLoop::work).sum())
                .build());
    }
}
