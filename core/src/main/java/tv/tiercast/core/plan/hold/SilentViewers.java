package tv.tiercast.core.plan.hold;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import tv.tiercast.core.ledger.Ledger;

/** How long each viewer that was lowered for budget has been unmeasured, since it keeps its claim only for a while. */
final class SilentViewers {
    private static final long CLAIM_MS = 15_000;
    private static final long LOOK_EVERY_MS = 1_000;

    private Long2LongOpenHashMap sinceMs = new Long2LongOpenHashMap(0);
    private final LongSet lapsed = new LongOpenHashSet(0);
    private long nextLookMs;

    boolean keepsClaim(long viewer) {
        return !lapsed.contains(viewer);
    }

    boolean anyKeepsClaim() {
        return sinceMs.size() > lapsed.size();
    }

    /** Tells {@code lapses} of each viewer whose claim has just ended. */
    void look(Ledger ledger, LongPredicate measured, long nowMs, LongConsumer lapses) {
        sinceMs.keySet().removeIf(measured);
        lapsed.removeIf(measured);
        if (nowMs < nextLookMs) {
            return;
        }
        nextLookMs = nowMs + LOOK_EVERY_MS;
        Long2LongOpenHashMap silent = new Long2LongOpenHashMap(sinceMs.size());
        for (int slot = 0; slot < ledger.size(); slot++) {
            long viewer = ledger.viewer(slot);
            if (ledger.isRationed(slot) && !measured.test(viewer)) {
                long since = sinceMs.getOrDefault(viewer, nowMs);
                silent.put(viewer, since);
                if (nowMs - since >= CLAIM_MS && lapsed.add(viewer)) {
                    lapses.accept(viewer);
                }
            }
        }
        sinceMs = silent;
        lapsed.retainAll(silent.keySet());
    }
}
