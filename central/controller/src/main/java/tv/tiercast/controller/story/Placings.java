package tv.tiercast.controller.story;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import tv.tiercast.core.ledger.ViewerIndex;

/** One row of {@link ViewerHistory} for each admitted viewer. A row costs no object, and a leaver's is used again. */
final class Placings {
    static final int NONE = -1;

    private final ViewerIndex positions;
    private final LongArrayList rows;
    private final IntArrayList free = new IntArrayList();

    Placings(int expected) {
        positions = new ViewerIndex(expected);
        rows = new LongArrayList(3 * expected);
    }

    /** The position of the viewer's row, or {@link #NONE}. */
    int find(long viewer) {
        return positions.get(viewer) - 1;
    }

    /** The position of a new row, for a viewer that has none. */
    int add(long viewer) {
        if (free.isEmpty()) {
            free.add(rows.size());
            rows.add(0);
            rows.add(0);
            rows.add(0);
        }
        int at = free.popInt();
        positions.put(viewer, at + 1);
        return at;
    }

    void remove(long viewer) {
        int at = positions.remove(viewer) - 1;
        if (at != NONE) {
            free.add(at);
        }
    }

    void set(int at, long what, long when, long rates) {
        rows.set(at, what);
        rows.set(at + 1, when);
        rows.set(at + 2, rates);
    }

    long what(int at) {
        return rows.getLong(at);
    }

    long when(int at) {
        return rows.getLong(at + 1);
    }

    long rates(int at) {
        return rows.getLong(at + 2);
    }
}
