package tv.tiercast.simulator;

import java.util.ArrayDeque;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;

/** Something on a disk, as programs see it and as it would survive a crash. */
final class Cached<T> {
    /** One change, which a crash may leave half done. */
    interface Edit<T> {
        void apply(T state);

        /** Applies any part of the change, and says whether later changes may have survived too. */
        boolean applyTorn(T state, SplittableRandom random);
    }

    private static final class Unsynced<T> {
        final Edit<T> edit;
        final long madeNanos;
        long durableNanos = Long.MAX_VALUE;

        Unsynced(Edit<T> edit, long madeNanos) {
            this.edit = edit;
            this.madeNanos = madeNanos;
        }
    }

    private final SimEventQueue timeline;
    private final UnaryOperator<T> copier;
    private final ArrayDeque<Unsynced<T>> unsynced = new ArrayDeque<>();
    private final T durable;
    private T visible;

    Cached(SimEventQueue timeline, T durable, UnaryOperator<T> copier) {
        this.timeline = timeline;
        this.copier = copier;
        this.durable = durable;
        this.visible = copier.apply(durable);
    }

    T visible() {
        return visible;
    }

    T durable() {
        while (!unsynced.isEmpty() && unsynced.element().durableNanos <= timeline.nowNanos()) {
            unsynced.remove().edit.apply(durable);
        }
        return durable;
    }

    void edit(Edit<T> edit) {
        edit.apply(visible);
        unsynced.add(new Unsynced<>(edit, timeline.taskNanos()));
    }

    /** Call it once the task has been blocked for the sync's latency. */
    void sync() {
        durable();
        unsynced.forEach(change -> change.durableNanos = Math.min(change.durableNanos, timeline.taskNanos()));
    }

    /** Undoes what a blocked task had not yet come to, and perhaps what was not synced. */
    void crash(boolean losesCache, SplittableRandom random) {
        durable();
        if (unsynced.isEmpty()) {
            return;
        }
        unsynced.removeIf(change -> change.madeNanos > timeline.nowNanos());
        if (losesCache) {
            boolean more = true;
            while (more && !unsynced.isEmpty()) {
                more = unsynced.remove().edit.applyTorn(durable, random);
            }
            unsynced.clear();
        }
        visible = copier.apply(durable);
        for (Unsynced<T> change : unsynced) {
            change.durableNanos = Long.MAX_VALUE;
            change.edit.apply(visible);
        }
    }
}
