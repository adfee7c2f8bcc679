package tv.tiercast.core.ledger;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.Collection;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** One entry for each of a bounded number of viewers, kept for as long as an agent remembers a silent viewer. */
final class RecentByViewer<T> {
    static final long LIFE_MS = 260_000;

    private final int maxSize;
    private final ToLongFunction<T> wallMsOf;
    private final Long2ObjectLinkedOpenHashMap<T> entries;

    RecentByViewer(int maxSize, ToLongFunction<T> wallMsOf) {
        this.maxSize = maxSize;
        this.wallMsOf = wallMsOf;
        this.entries = new Long2ObjectLinkedOpenHashMap<>(0);
    }

    RecentByViewer(RecentByViewer<T> original) {
        this.maxSize = original.maxSize;
        this.wallMsOf = original.wallMsOf;
        this.entries = original.entries.clone();
    }

    @Nullable
    T get(long viewer) {
        return entries.get(viewer);
    }

    boolean isFull() {
        return entries.size() == maxSize;
    }

    /** Oldest first. */
    Collection<T> all() {
        return entries.values();
    }

    void put(long viewer, T entry) {
        entries.putAndMoveToLast(viewer, entry);
        if (entries.size() > maxSize) {
            entries.removeFirst();
        }
    }

    /** Returns whether it has dropped any. */
    boolean dropLapsed(long wallMs) {
        int before = entries.size();
        while (!entries.isEmpty() && wallMsOf.applyAsLong(entries.get(entries.firstLongKey())) + LIFE_MS < wallMs) {
            entries.removeFirst();
        }
        return entries.size() < before;
    }
}
