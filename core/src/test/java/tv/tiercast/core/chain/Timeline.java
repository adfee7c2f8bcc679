package tv.tiercast.core.chain;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/** Simulated time, and the story of a run. */
final class Timeline {
    private record Event(long atMs, long order, Runnable action) {}

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::atMs).thenComparingLong(Event::order));
    private long order;
    long nowMs = 1_000_000;

    /** Null unless someone will read it. */
    StringBuilder story;

    void after(long delayMs, Runnable action) {
        events.add(new Event(nowMs + delayMs, order++, action));
    }

    /** Repeats the action for as long as it returns true. */
    void every(long periodMs, BooleanSupplier action) {
        after(periodMs, () -> {
            if (action.getAsBoolean()) {
                every(periodMs, action);
            }
        });
    }

    void run(long durationMs) {
        runUntil(() -> false, durationMs);
    }

    /** Stops at the very event that makes the condition true. Returns whether one did. */
    boolean runUntil(BooleanSupplier condition, long limitMs) {
        long endMs = nowMs + limitMs;
        while (!condition.getAsBoolean()) {
            if (events.isEmpty() || events.peek().atMs > endMs) {
                nowMs = endMs;
                return false;
            }
            Event next = events.remove();
            nowMs = next.atMs;
            next.action.run();
        }
        return true;
    }

    void tell(Object... words) {
        if (story != null) {
            story.append(nowMs);
            for (Object word : words) {
                story.append(' ').append(word);
            }
            story.append('\n');
        }
    }
}
