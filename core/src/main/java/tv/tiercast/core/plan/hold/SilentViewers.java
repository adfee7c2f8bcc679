package tv.tiercast.core.plan.hold;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;

/** How long each viewer that was lowered for budget has been unmeasured, since it keeps its claim only for a while. */
final class SilentViewers {
    private static final long CLAIM_MS = 15_000;

    private final Long2LongOpenHashMap sinceMs = new Long2LongOpenHashMap(0);
    private final LongSet lapsed = new LongOpenHashSet(0);

    /** Takes a viewer that is silent now, and says whether it still has its claim. */
    boolean note(long viewer, long nowMs) {
        if (lapsed.contains(viewer)) {
            return false;
        }
        sinceMs.putIfAbsent(viewer, nowMs);
        return true;
    }

    boolean anyKeepsClaim() {
        return !sinceMs.isEmpty();
    }

    /** Forgets those that are no longer {@code silent}, and tells {@code lapses} of each claim that has just ended. */
    void update(LongPredicate silent, long nowMs, LongConsumer lapses) {
        if (sinceMs.isEmpty() && lapsed.isEmpty()) {
            return;
        }
        lapsed.removeIf(silent.negate());
        sinceMs.keySet().removeIf(silent.negate());
        for (long viewer : sinceMs.keySet().toLongArray()) {
            if (nowMs - sinceMs.get(viewer) >= CLAIM_MS) {
                sinceMs.remove(viewer);
                lapsed.add(viewer);
                lapses.accept(viewer);
            }
        }
    }
}
