package tv.tiercast.protocol;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.List;
import tv.tiercast.protocol.site.CatalogHistory;
import tv.tiercast.protocol.site.SealedCatalog;

/** The versions of the configuration that a catalog allows for. No version is used twice, and later ones are higher. */
public final class CatalogVersions {
    private final RangeSet<Long> known = TreeRangeSet.create();

    public CatalogVersions(long last, CatalogHistory history) {
        known.add(Range.closedOpen(0L, Math.max(0, last + 1)));
        history.getGapsList().stream()
                .filter(gap -> gap.getAfter() < gap.getBefore())
                .forEach(gap -> known.remove(Range.closedOpen(gap.getAfter() + 1, gap.getBefore())));
    }

    public static CatalogVersions of(SealedCatalog catalog) {
        return new CatalogVersions(catalog.getConfig().getVersion(), catalog.getHistory());
    }

    public boolean contains(long version) {
        return known.contains(version);
    }

    /** Whether that catalog has nothing to add. One that has lost its history can vouch only for its own version. */
    public boolean covers(SealedCatalog other) {
        return other.hasHistory()
                ? known.enclosesAll(of(other).known)
                : contains(other.getConfig().getVersion());
    }

    /** The gaps that neither fills, rising. */
    public List<CatalogHistory.Gap> gapsWith(CatalogVersions other) {
        RangeSet<Long> both = TreeRangeSet.create(known);
        both.addAll(other.known);
        return both.complement().asRanges().stream()
                .filter(range -> range.hasLowerBound() && range.hasUpperBound())
                .map(range -> CatalogHistory.Gap.newBuilder()
                        .setAfter(range.lowerEndpoint() - 1)
                        .setBefore(range.upperEndpoint())
                        .build())
                .toList();
    }
}
