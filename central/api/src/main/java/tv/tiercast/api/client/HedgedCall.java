package tv.tiercast.api.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tv.tiercast.runtime.OperationFailedException;

/**
 * One call that is safe to repeat. It goes to the first controller, and to each next one when those
 * before it have failed or are slow. The first settled answer wins. A controller has one attempt
 * under way at a time.
 */
final class HedgedCall<A> {
    static final String NO_ANSWER = "no controller could answer:";

    private static final long RETRY_PAUSE_MS = 50;

    /**
     * @param atOnce how many controllers are asked from the start
     * @param hedgeMs the wait before the next controller is asked too
     * @param retryMs for how long a controller that has failed is asked again
     */
    record Pace(int atOnce, long hedgeMs, long retryMs) {}

    /** An answer, and who gave it. */
    record Won<A>(A answer, Connection by) {}

    private final CompletableFuture<Won<A>> result = new CompletableFuture<>();
    private final List<Connection> unasked;
    private final Set<Connection> trying = new HashSet<>();
    private final Map<Connection, String> failures = new LinkedHashMap<>();
    private final Function<Connection, A> attempt;
    private final Predicate<A> settled;
    private final Pace pace;
    private final Executor threads;
    private final ScheduledExecutorService timer;
    private final long startNanos = System.nanoTime();
    private @Nullable Won<A> unsettled;

    HedgedCall(
            List<Connection> order,
            Function<Connection, A> attempt,
            Predicate<A> settled,
            Pace pace,
            Executor threads,
            ScheduledExecutorService timer) {
        this.unasked = new ArrayList<>(order);
        this.attempt = attempt;
        this.settled = settled;
        this.pace = pace;
        this.threads = threads;
        this.timer = timer;
    }

    /** Gives an unsettled answer if no better one comes in time. */
    CompletableFuture<Won<A>> start() {
        askNext();
        return result;
    }

    private synchronized void askNext() {
        if (!result.isDone() && !unasked.isEmpty()) {
            do {
                Connection next = unasked.remove(0);
                trying.add(next);
                threads.execute(() -> ask(next));
            } while (trying.size() < pace.atOnce() && !unasked.isEmpty());
            later(pace.hedgeMs(), this::askNext);
        }
    }

    private void ask(Connection controller) {
        if (result.isDone()) {
            return;
        }
        try {
            Won<A> won = new Won<>(attempt.apply(controller), controller);
            if (settled.test(won.answer())) {
                result.complete(won);
            } else {
                missed(controller, won, "no answer yet");
            }
        } catch (Connection.Unavailable e) {
            missed(controller, null, String.valueOf(e.getMessage()));
        } catch (RuntimeException e) {
            result.completeExceptionally(e);
        }
    }

    private synchronized void missed(Connection controller, @Nullable Won<A> answer, String cause) {
        if (answer != null) {
            unsettled = answer;
            if (pace.retryMs() == 0) {
                // It will do, if the others stay silent.
                later(2 * pace.hedgeMs(), () -> result.complete(answer));
            }
        }
        failures.put(controller, cause);
        if (System.nanoTime() - startNanos < MILLISECONDS.toNanos(pace.retryMs())) {
            later(RETRY_PAUSE_MS, () -> threads.execute(() -> ask(controller)));
        } else {
            trying.remove(controller);
        }
        askNext();
        if (trying.isEmpty() && unsettled != null) {
            result.complete(unsettled);
        } else if (trying.isEmpty()) {
            result.completeExceptionally(
                    new OperationFailedException(NO_ANSWER + "\n  " + String.join("\n  ", failures.values())));
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // the task does nothing once the call has ended
    private void later(long delayMs, Runnable task) {
        timer.schedule(task, delayMs, MILLISECONDS);
    }
}
