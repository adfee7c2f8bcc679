package tv.tiercast.core.ledger;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;

/** A number for each of a site's viewers. */
public final class ViewerIndex extends Long2IntOpenHashMap {
    private static final long serialVersionUID = 1;

    public ViewerIndex() {}

    public ViewerIndex(int expected) {
        super(Math.max(DEFAULT_INITIAL_SIZE, expected));
    }

    ViewerIndex copy() {
        return (ViewerIndex) clone();
    }

    /** Brings the table into the processor's cache. The caller must keep the result, or the compiler drops the reads. */
    public int prefetch() {
        return Prefetch.of(key) + Prefetch.of(value);
    }
}
