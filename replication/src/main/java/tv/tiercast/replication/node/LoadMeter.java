package tv.tiercast.replication.node;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import tv.tiercast.replication.wire.Load;

/** Measures how busy a controller's shard loops are: at work, or given no core to work on. */
final class LoadMeter {
    private static final int WINDOW_READINGS = 20;

    private final Queue<Reading> readings = new ArrayDeque<>();

    private record Reading(long atNanos, long busyNanos) {}

    Optional<Load> measure(List<ShardLoop> loops, long nowNanos, long stalledNanos) {
        if (loops.isEmpty() || loops.stream().anyMatch(ShardLoop::isWarmingUp)) {
            readings.clear();
            return Optional.empty();
        }
        Reading now = new Reading(
                nowNanos, loops.stream().mapToLong(ShardLoop::busyNanos).sum() / loops.size() + stalledNanos);
        readings.add(now);
        if (readings.size() <= WINDOW_READINGS) {
            return Optional.empty();
        }
        Reading then = readings.remove();
        return Optional.of(Load.newBuilder()
                .setBusy((float) (now.busyNanos() - then.busyNanos()) / (nowNanos - then.atNanos()))
                .setWork(loops.stream().mapToLong(ShardLoop::work).sum())
                .build());
    }
}
