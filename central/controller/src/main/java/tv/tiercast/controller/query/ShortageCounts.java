package tv.tiercast.controller.query;

import java.util.Collections;
import java.util.Map;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;
import tv.tiercast.controller.operator.ShardView;
import tv.tiercast.controller.operator.SiteView;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.protocol.ledger.Budget;

/**
 * Each site's last {@link Shortage}. Counting looks at every viewer, so an overview reuses a count for two seconds
 * unless the budget has changed, however many consoles ask. Every shard's loop may use it.
 */
final class ShortageCounts {
    private static final long REUSE_MS = 2000;

    private record Count(Shortage shortage, Budget budget, long siteMs) {}

    private record HighestTier(int kbps) {
        static HighestTier of(Lineup lineup) {
            return new HighestTier(lineup.ladders().stream()
                    .mapToInt(ladder -> ladder.kbps(ladder.size() - 1))
                    .max()
                    .orElse(0));
        }
    }

    private final Map<SiteView, Count> counts = Collections.synchronizedMap(new WeakHashMap<>());

    /** Null if it would take counting. */
    @Nullable
    Shortage known(ShardView shard, SiteView site) {
        if (!isPossible(shard, site)) {
            return Shortage.NONE;
        }
        Count last = counts.get(site);
        if (last == null) {
            return null;
        }
        boolean usable = Math.abs(site.siteNowMs() - last.siteMs) < REUSE_MS
                && last.budget.equals(site.appliedLedger().budget());
        return usable ? last.shortage : null;
    }

    Shortage count(ShardView shard, SiteView site) {
        if (!isPossible(shard, site)) {
            return Shortage.NONE;
        }
        Shortage shortage = Shortage.of(shard.lineup(), site.appliedLedger(), site.measurements(), site.wallMs());
        counts.put(site, new Count(shortage, site.appliedLedger().budget(), site.siteNowMs()));
        return shortage;
    }

    private static boolean isPossible(ShardView shard, SiteView site) {
        return Shortage.isPossible(
                site.appliedLedger(),
                shard.lineup().cache(HighestTier.class, HighestTier::of).kbps());
    }
}
