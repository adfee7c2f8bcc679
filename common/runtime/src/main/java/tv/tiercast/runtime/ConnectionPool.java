package tv.tiercast.runtime;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;

/**
 * Bounds a server's connections without ever turning a new one away. Past the bound it closes the oldest connection of
 * whoever has most, so one who hoards them harms only itself. Any thread may call it.
 */
public final class ConnectionPool<C> {
    private final class Share {
        final Object holder;
        final long since = arrivals++;
        final Set<C> oldestFirst = new LinkedHashSet<>();

        Share(Object holder) {
            this.holder = holder;
        }
    }

    private final IntUnaryOperator capacity;
    private final Consumer<C> close;
    private final Map<Object, Share> byHolder = new HashMap<>();
    private final Map<C, Share> byConnection = new HashMap<>();
    private final TreeSet<Share> largestFirst = new TreeSet<>(
            Comparator.<Share>comparingInt(share -> -share.oldestFirst.size()).thenComparingLong(share -> share.since));
    private long arrivals;

    public ConnectionPool(int capacity, Consumer<C> close) {
        this(held -> capacity, close);
    }

    /** @param capacity is asked at each arrival, by one thread at a time, and given how many the pool then holds */
    public ConnectionPool(IntUnaryOperator capacity, Consumer<C> close) {
        this.capacity = capacity;
        this.close = close;
    }

    /** Counts the connection as the holder's newest, whether or not it was here before. */
    public void add(C connection, Object holder) {
        C evicted;
        synchronized (this) {
            remove(connection);
            Share share = byHolder.computeIfAbsent(holder, Share::new);
            largestFirst.remove(share);
            share.oldestFirst.add(connection);
            largestFirst.add(share);
            byConnection.put(connection, share);
            if (byConnection.size() <= capacity.applyAsInt(byConnection.size())) {
                return;
            }
            evicted = largestFirst.first().oldestFirst.iterator().next();
            remove(evicted);
        }
        close.accept(evicted);
    }

    public synchronized boolean contains(C connection) {
        return byConnection.containsKey(connection);
    }

    /** Returns whether it was here. */
    public synchronized boolean remove(C connection) {
        Share share = byConnection.remove(connection);
        if (share == null) {
            return false;
        }
        largestFirst.remove(share);
        share.oldestFirst.remove(connection);
        if (share.oldestFirst.isEmpty()) {
            byHolder.remove(share.holder);
        } else {
            largestFirst.add(share);
        }
        return true;
    }
}
