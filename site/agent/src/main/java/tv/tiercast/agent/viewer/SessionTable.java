package tv.tiercast.agent.viewer;

import static tv.tiercast.agent.viewer.SessionRow.CELLS;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Keeps the rows of a site's sessions side by side in one array. A session's slot changes only in {@link #removeIf}. */
final class SessionTable {
    static final int NONE = -1;

    private static final int LEAST_GROWTH = 16;
    private static final int CELLS_PER_CACHE_LINE = 8;

    private static final class Index extends Long2IntOpenHashMap {
        private static final long serialVersionUID = 1;

        long touch(long viewer) {
            int home = (int) HashCommon.mix(viewer) & mask;
            return key[home] + value[home];
        }
    }

    private final Index slots = new Index();
    private final List<Session> all = new ArrayList<>();
    private final SessionRow.Cursor cursor = new SessionRow.Cursor();
    private long[] cells = {};
    private long unusedSum;

    SessionTable() {
        slots.defaultReturnValue(NONE);
    }

    /** In the order of their slots. Do not change it. */
    List<Session> all() {
        return all;
    }

    int size() {
        return all.size();
    }

    int slotOf(long viewer) {
        return slots.get(viewer);
    }

    @Nullable
    Session find(long viewer) {
        int slot = slotOf(viewer);
        return slot == NONE ? null : all.get(slot);
    }

    /** As {@link #find} for each. It takes one step for all of them at a time, so that the waits for memory overlap. */
    @Nullable
    Session[] findAll(long[] viewers) {
        for (long viewer : viewers) {
            prefetchSlot(viewer);
        }
        int[] found = new int[viewers.length];
        for (int i = 0; i < viewers.length; i++) {
            found[i] = slotOf(viewers[i]);
        }
        @Nullable Session[] sessions = new Session[viewers.length];
        for (int i = 0; i < viewers.length; i++) {
            if (found[i] != NONE) {
                Session session = all.get(found[i]);
                sessions[i] = session;
                unusedSum += session.viewer + session.toldMs;
                prefetch(found[i]);
            }
        }
        return sessions;
    }

    /** A view that spares fetching the session's object. There is only one, so it lasts until the next call. */
    SessionRow row(int slot) {
        return cursor.at(cells, slot * CELLS);
    }

    /** The same with a view of the caller's. */
    void point(SessionRow.Cursor view, int slot) {
        view.at(cells, slot * CELLS);
    }

    /** The same as {@link #prefetch}, for what {@link #slotOf} will read. */
    void prefetchSlot(long viewer) {
        unusedSum += slots.touch(viewer);
    }

    /** Brings a row into the processor's cache. In a loop that does nothing else, the waits for many rows overlap. */
    void prefetch(int slot) {
        int at = slot * CELLS;
        unusedSum += cells[at]
                + cells[at + CELLS_PER_CACHE_LINE]
                + cells[at + 2 * CELLS_PER_CACHE_LINE]
                + cells[at + 3 * CELLS_PER_CACHE_LINE];
    }

    void add(Session session) {
        if (cells.length == size() * CELLS) {
            cells = new long[(size() + Math.max(LEAST_GROWTH, size() / 4)) * CELLS];
            for (int slot = 0; slot < size(); slot++) {
                all.get(slot).moveTo(cells, slot * CELLS);
            }
        }
        all.add(session);
        put(session, size() - 1);
    }

    /** The others keep their order. One that is removed gets a row of its own, as somebody may still look at it. */
    void removeIf(Predicate<Session> forgotten) {
        int kept = 0;
        for (int slot = 0; slot < size(); slot++) {
            Session session = all.get(slot);
            if (forgotten.test(session)) {
                slots.remove(session.viewer);
                session.moveTo(new long[CELLS], 0);
            } else if (kept++ != slot) {
                put(session, kept - 1);
            }
        }
        all.subList(kept, size()).clear();
    }

    private void put(Session session, int slot) {
        all.set(slot, session);
        slots.put(session.viewer, slot);
        session.moveTo(cells, slot * CELLS);
    }
}
