package tv.tiercast.runtime.real;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import tv.tiercast.runtime.Crew;

/** Threads that work ahead of a loop. The loop takes any job that none of them has begun, so it never waits for one to wake. */
final class CrewThreads implements Crew {
    private final ThreadPoolExecutor threads;

    /** Each thread runs {@code first} when it starts. */
    CrewThreads(int count, Runnable first) {
        ThreadFactory factory = new DefaultThreadFactory("crew", true);
        threads = new ThreadPoolExecutor(
                count,
                count,
                0,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                work -> factory.newThread(() -> {
                    first.run();
                    work.run();
                }),
                new ThreadPoolExecutor.DiscardPolicy()); // only once stopped
        threads.prestartAllCoreThreads();
    }

    @Override
    public void run(List<Job> jobs) {
        // Such a task runs once, on the first thread that comes to it, and lets the others pass.
        List<FutureTask<Boolean>> asides =
                jobs.stream().map(job -> new FutureTask<>(job.aside(), true)).toList();
        for (int i = Math.min(threads.getCorePoolSize(), jobs.size() - 1); i > 0; i--) {
            threads.execute(() -> asides.forEach(FutureTask::run));
        }
        int ahead = 0;
        for (int i = 0; i < jobs.size(); i++) {
            while (!asides.get(i).isDone() && ahead < jobs.size()) {
                asides.get(ahead++).run();
            }
            await(asides.get(i));
            jobs.get(i).then().run();
        }
    }

    void stop() {
        threads.shutdownNow();
    }

    private static void await(FutureTask<Boolean> aside) {
        try {
            Uninterruptibles.getUninterruptibly(aside);
        } catch (ExecutionException e) {
            Throwables.throwIfUnchecked(requireNonNull(e.getCause()));
            throw new IllegalStateException(e);
        }
    }
}
