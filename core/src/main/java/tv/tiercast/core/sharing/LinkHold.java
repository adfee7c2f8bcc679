package tv.tiercast.core.sharing;

import java.util.NavigableMap;
import java.util.TreeMap;

/** Keeps a shared link's viewers from being raised into a budget that may not last. */
public final class LinkHold {
    private static final long STEADY_MS = 2_000;
    private static final long FLAPPING_MS = 30_000;
    private static final long FORGOTTEN_MS = 180_000;

    /** Since when the budget has been at least so high. */
    private final NavigableMap<Long, Long> sinceMsByKbps = new TreeMap<>();

    private long lastingKbps = Long.MAX_VALUE;
    private long recoveredUntilMs = Long.MIN_VALUE;
    private long flappingUntilMs = Long.MIN_VALUE;

    /** Takes the budget as it is now, and returns how much of it has lasted. */
    public long lastingKbps(long budgetKbps, long nowMs) {
        if (budgetKbps < lastingKbps) {
            lastingKbps = budgetKbps;
            flappingUntilMs = nowMs < recoveredUntilMs ? nowMs + FORGOTTEN_MS : flappingUntilMs;
        }
        NavigableMap<Long, Long> ended = sinceMsByKbps.tailMap(budgetKbps, true);
        long sinceMs = ended.isEmpty() ? nowMs : ended.firstEntry().getValue();
        ended.clear();
        if (budgetKbps > lastingKbps) {
            sinceMsByKbps.put(budgetKbps, sinceMs);
        }
        long holdMs = nowMs < flappingUntilMs ? FLAPPING_MS : STEADY_MS;
        while (!sinceMsByKbps.isEmpty() && nowMs - sinceMsByKbps.firstEntry().getValue() >= holdMs) {
            lastingKbps = sinceMsByKbps.pollFirstEntry().getKey();
            recoveredUntilMs = nowMs + FORGOTTEN_MS;
        }
        return lastingKbps;
    }
}
