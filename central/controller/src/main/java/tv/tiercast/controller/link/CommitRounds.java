package tv.tiercast.controller.link;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.ArrayList;
import java.util.List;
import tv.tiercast.runtime.Loop;

/**
 * When the shards that a controller leads take in their sites' records. A commit costs about the same whatever it holds, so
 * they all do so together, and share one sync and one write to each follower. A round begins at once if none is under way, and
 * otherwise when that one has committed. So rounds grow by themselves under load, or on a slow machine. Budget work waits for
 * none. Any thread may call it. See journal/commit-rounds.md.
 */
public final class CommitRounds {
    /** This bounds the CPU that a quick disk would draw. */
    public static final long SHORTEST_NANOS = MILLISECONDS.toNanos(1);

    /** Rounds overlap when commits take longer, as between data centres. */
    public static final long LONGEST_NANOS = MILLISECONDS.toNanos(5);

    private static final long NEVER = Long.MAX_VALUE;

    private List<Runnable> waiting = new ArrayList<>();
    private long beganNanos = Long.MIN_VALUE / 2;
    private boolean committed;
    private long alarmNanos = NEVER;

    /** Runs the task, which must be short, when the next round begins. The loop may be given a timer for that. */
    void join(Loop loop, Runnable task) {
        synchronized (this) {
            waiting.add(task);
        }
        beginIfDue(loop);
    }

    /** An entry that was proposed at this time has been committed. The others of its round are just behind it. */
    void onCommitted(Loop loop, long proposedNanos) {
        synchronized (this) {
            committed |= proposedNanos >= beganNanos;
        }
        beginIfDue(loop);
    }

    private void beginIfDue(Loop loop) {
        takeIfDue(loop).forEach(Runnable::run);
    }

    private synchronized List<Runnable> takeIfDue(Loop loop) {
        if (waiting.isEmpty()) {
            return List.of();
        }
        long nowNanos = loop.nowNanos();
        long dueNanos = beganNanos + (committed ? SHORTEST_NANOS : LONGEST_NANOS);
        if (nowNanos < dueNanos) {
            wakeAt(dueNanos, loop);
            return List.of();
        }
        beganNanos = nowNanos;
        committed = false;
        List<Runnable> due = waiting;
        waiting = new ArrayList<>();
        return due;
    }

    /** One timer serves many rounds. One that is overdue may be on a loop that is stuck. */
    private void wakeAt(long atNanos, Loop loop) {
        long nowNanos = loop.nowNanos();
        if (atNanos < alarmNanos || nowNanos > alarmNanos + LONGEST_NANOS) {
            alarmNanos = atNanos;
            loop.schedule(Math.max(0, atNanos - nowNanos), NANOSECONDS, () -> {
                synchronized (this) {
                    alarmNanos = alarmNanos == atNanos ? NEVER : alarmNanos;
                }
                beginIfDue(loop);
            });
        }
    }
}
