package tv.tiercast.core.chain;

import java.util.ArrayDeque;
import java.util.Queue;

/** Work that is done in order after a delay, such as a link's frames or a disk's writes. It can be held up, or lose all. */
final class Pipe {
    private record Item(long dueMs, Runnable action) {}

    private final Timeline time;
    private final Queue<Item> items = new ArrayDeque<>();
    private boolean held;

    Pipe(Timeline time) {
        this.time = time;
    }

    void add(long delayMs, Runnable action) {
        items.add(new Item(time.nowMs + delayMs, action));
        time.after(delayMs, this::drain);
    }

    void hold(boolean now) {
        held = now;
        time.after(0, this::drain);
    }

    boolean isEmpty() {
        return items.isEmpty();
    }

    void clear() {
        items.clear();
    }

    /** One at a time, so that a test can stop between two. */
    private void drain() {
        if (!held && !items.isEmpty() && items.peek().dueMs <= time.nowMs) {
            time.after(0, this::drain);
            items.remove().action.run();
        }
    }
}
