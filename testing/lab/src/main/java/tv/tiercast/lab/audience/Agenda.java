package tv.tiercast.lab.audience;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Tasks by the millisecond in which they are due. It costs far less per task than a loop's own timers. */
final class Agenda {
    private final Long2ObjectOpenHashMap<Queue<Runnable>> tasksByMs = new Long2ObjectOpenHashMap<>();
    private long presentMs;

    /** The millisecond whose tasks are being run. It trails the clock when the lane is behind. */
    long presentMs() {
        return presentMs;
    }

    void startAt(long ms) {
        presentMs = ms;
    }

    /** The task runs in the first millisecond that does not begin before {@code atUs}. */
    void at(long atUs, Runnable task) {
        long ms = Math.max(presentMs, -Math.floorDiv(-atUs, 1_000));
        Queue<Runnable> tasks = tasksByMs.get(ms);
        if (tasks == null) {
            tasks = new ArrayDeque<>();
            tasksByMs.put(ms, tasks);
        }
        tasks.add(task);
    }

    /** The next task of the present millisecond, if any is left. */
    @Nullable
    Runnable poll() {
        Queue<Runnable> tasks = tasksByMs.get(presentMs);
        return tasks == null ? null : tasks.poll();
    }

    boolean hasTasksAt(long ms) {
        return tasksByMs.containsKey(ms);
    }

    void advance() {
        tasksByMs.remove(presentMs++);
    }
}
