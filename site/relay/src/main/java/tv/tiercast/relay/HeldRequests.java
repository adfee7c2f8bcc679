package tv.tiercast.relay;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;

/**
 * The requests for phones that wait until the forwarder has saved their notes. One that went sooner could be admitted and
 * forgotten in a crash of the machine, and the next relay would take its session for another player's.
 */
final class HeldRequests {
    /** As long as an agent lets a request wait. */
    private static final long PATIENCE_MS = 10_000;

    private record Held(long number, long sinceMs, CompletableFuture<Boolean> saved) {}

    private final Deque<Held> held = new ArrayDeque<>();
    private long count;

    CompletionStage<Boolean> add(long nowMs) {
        held.add(new Held(++count, nowMs, new CompletableFuture<>()));
        return held.getLast().saved;
    }

    /** Of all that there have been. */
    long count() {
        return count;
    }

    boolean isEmpty() {
        return held.isEmpty();
    }

    void onSaved(long throughNumber) {
        while (!held.isEmpty() && held.getFirst().number <= throughNumber) {
            held.remove().saved.complete(true);
        }
    }

    /** Gives up those that have waited too long, or all if nothing can save them. */
    void tend(boolean hasForwarder, long nowMs) {
        while (!held.isEmpty() && (!hasForwarder || nowMs - held.getFirst().sinceMs >= PATIENCE_MS)) {
            held.remove().saved.complete(false);
        }
    }
}
