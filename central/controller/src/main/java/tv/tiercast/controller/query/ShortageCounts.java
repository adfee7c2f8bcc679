package tv.tiercast.controller.query;

import java.util.Collections;
import java.util.Map;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;
import tv.tiercast.controller.operator.ShardView;
import tv.tiercast.controller.operator.SiteView;
import tv.tiercast.core.fit.Shortage;
import tv.tiercast.protocol.ledger.Budget;

/**
 * Each site's last {@link Shortage}. Counting looks at every viewer, so an overview reuses a count for two seconds
 * unless the budget has changed, however many consoles ask. Every shard's loop may use it.
 */
final class ShortageCounts {
    private static final long REUSE_MS = 2000;

    private record Count(Shortage shortage, Budget budget, long siteMs) {}

    private final Map<SiteView, Count> counts = Collections.synchronizedMap(new WeakHashMap<>());

    /** Null if it would take counting. */
    @Nullable
    Shortage known(ShardView shard, SiteView site) {
        Shortage plain = withoutCounting(shard, site);
        if (plain != null) {
            return plain;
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
        Shortage plain = withoutCounting(shard, site);
        if (plain != null) {
            return plain;
        }
        Shortage shortage = Shortage.of(shard.lineup(), site.appliedLedger(), site.measurements());
        counts.put(site, new Count(shortage, site.appliedLedger().budget(), site.siteNowMs()));
        return shortage;
    }

    private static @Nullable Shortage withoutCounting(ShardView shard, SiteView site) {
        return Shortage.isPossible(shard.lineup(), site.appliedLedger()) ? site.reportedShortage() : Shortage.NONE;
    }
}
