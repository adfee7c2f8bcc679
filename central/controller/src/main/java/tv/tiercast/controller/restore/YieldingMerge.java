package tv.tiercast.controller.restore;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tv.tiercast.controller.operator.DatedCatalog;
import tv.tiercast.controller.restore.CatalogMerge.Joined;

/**
 * A {@link CatalogMerge} in which an item that an operator has only repeated keeps no lost one out. If it is in the way,
 * it has its date from before the apply, so that the lost catalog changes or removes it.
 */
final class YieldingMerge {
    private final DatedCatalog ours;
    private final DatedCatalog theirs;
    private final Map<String, Long> unruledDates;
    private final Set<String> yielding;
    private Joined best;

    private YieldingMerge(DatedCatalog ours, DatedCatalog theirs, DatedCatalog unruled, List<String> repeated) {
        this.ours = ours;
        this.theirs = theirs;
        this.unruledDates = unruled.rulings();
        this.yielding = new HashSet<>(repeated);
        this.best = join();
    }

    /** @param unruled our catalog, had no operator applied one since the loss */
    static Joined of(DatedCatalog ours, DatedCatalog theirs, DatedCatalog unruled) {
        Joined plain = CatalogMerge.of(ours, theirs);
        if (plain.leftOut().isEmpty()) {
            return plain;
        }
        List<String> repeated = ours.itemsAlikeIn(unruled);
        YieldingMerge merge = new YieldingMerge(ours, theirs, unruled, repeated);
        merge.uphold(repeated);
        return plain.leftOut().containsAll(merge.best.leftOut()) ? merge.best : plain;
    }

    /** Lets the operator's ruling stand on as many of these as keep nothing more out. */
    private void uphold(List<String> items) {
        items.forEach(yielding::remove);
        Joined tried = join();
        if (best.leftOut().containsAll(tried.leftOut())) {
            best = tried;
            return;
        }
        yielding.addAll(items);
        if (items.size() > 1) {
            uphold(items.subList(0, items.size() / 2));
            uphold(items.subList(items.size() / 2, items.size()));
        }
    }

    private Joined join() {
        Map<String, Long> rulings = ours.rulings();
        yielding.forEach(item -> rulings.put(item, unruledDates.getOrDefault(item, 0L)));
        return CatalogMerge.of(DatedCatalog.of(ours.config(), ours.history().getGapsList(), rulings), theirs);
    }
}
