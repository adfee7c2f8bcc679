package tv.tiercast.api.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicInteger;
import tv.tiercast.api.model.BudgetRequest;
import tv.tiercast.api.wire.Endpoints;

/**
 * Sends one controller dry-run declarations: many at first, then a few each second. They go two at a
 * time, so that a real declaration finds an open connection even while another call is using one.
 */
final class Warmer {
    private static final int AT_ONCE = 2;
    private static final int EAGER_ROUNDS = 150;
    private static final long EAGER_PAUSE_MS = 20;
    private static final long PAUSE_MS = 500;
    private static final int TIMEOUT_MS = 2000;

    /** A controller that is slow to answer has better things to do. */
    private static final int ROUND_TRIPS_APART = 10;

    private final Connection controller;
    private final Executor threads;
    private final ScheduledExecutorService timer;
    private final AtomicInteger unanswered = new AtomicInteger();
    private final AtomicInteger eagerLeft = new AtomicInteger(EAGER_ROUNDS);
    private volatile long restsUntilNanos = System.nanoTime();

    Warmer(Connection controller, Executor threads, ScheduledExecutorService timer) {
        this.controller = controller;
        this.threads = threads;
        this.timer = timer;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // it stops when the client closes
    void start() {
        if (System.nanoTime() - restsUntilNanos >= 0 && unanswered.compareAndSet(0, AT_ONCE)) {
            for (int i = 0; i < AT_ONCE; i++) {
                dryRun();
            }
        }
        timer.schedule(this::start, eagerLeft.get() > 0 ? EAGER_PAUSE_MS : PAUSE_MS, MILLISECONDS);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // a controller that is down is simply tried again
    private void dryRun() {
        long sentNanos = System.nanoTime();
        BudgetRequest.Builder request = BudgetRequest.newBuilder().setDryRun(true);
        new HedgedCall<>(
                        List.of(controller),
                        to -> to.call(Endpoints.BUDGETS, request.build(), TIMEOUT_MS),
                        answer -> true,
                        new HedgedCall.Pace(1, TIMEOUT_MS, 0),
                        threads,
                        timer)
                .start()
                .whenComplete((answer, failure) -> {
                    restsUntilNanos = sentNanos + ROUND_TRIPS_APART * (System.nanoTime() - sentNanos);
                    if (unanswered.decrementAndGet() == 0) {
                        eagerLeft.updateAndGet(left -> Math.max(0, left - 1));
                    }
                });
    }
}
