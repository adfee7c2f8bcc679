package tv.tiercast.agent.link;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import tv.tiercast.protocol.CatalogVersions;
import tv.tiercast.protocol.site.ControllerFrame;
import tv.tiercast.protocol.site.SealedCatalog;
import tv.tiercast.protocol.site.SealedCatalogs;

/**
 * The catalog, for controllers that lose history. One is given up only for another that allows for it, so after a loss
 * there may be several. Each is kept and compared under the version that it was applied as.
 */
final class KeptCatalog {
    /** It takes a loss to add one, and controllers that do not take the others in. */
    private static final int MOST_KEPT = 4;

    private final List<SealedCatalog> kept = new ArrayList<>();

    SealedCatalogs get() {
        return SealedCatalogs.newBuilder().addAllCatalogs(kept).build();
    }

    void onSaved(SealedCatalogs saved) {
        saved.getCatalogsList().forEach(this::add);
    }

    /** @param newest whether no controller in reach has sent a later configuration */
    void onFrame(ControllerFrame frame, boolean newest, Consumer<SealedCatalog> handBack) {
        SealedCatalog sent = catalogIn(frame);
        CatalogVersions known = CatalogVersions.of(sent);
        for (SealedCatalog own : kept) {
            boolean rival =
                    versionOf(own) == versionOf(sent) && !own.getConfig().equals(sent.getConfig());
            if (rival || !known.covers(own)) {
                handBack.accept(own);
            }
        }
        if (newest) {
            // Even a cluster that was made anew must first number its catalog past ours.
            kept.removeIf(own ->
                    isOfOtherCluster(sent, own) ? frame.getConfig().getVersion() >= versionOf(own) : known.covers(own));
            add(sent);
        }
    }

    private void add(SealedCatalog catalog) {
        if (kept.stream().noneMatch(own -> replaces(own, catalog))) {
            kept.removeIf(own -> replaces(catalog, own));
            kept.add(catalog);
            kept.sort(Comparator.comparingLong(KeptCatalog::versionOf));
            kept.subList(0, Math.max(0, kept.size() - MOST_KEPT)).clear();
        }
    }

    private static boolean replaces(SealedCatalog one, SealedCatalog other) {
        return !isOfOtherCluster(one, other) && CatalogVersions.of(one).covers(other);
    }

    /** A controller of 0.4.0 does not say whose catalog it sends. */
    private static boolean isOfOtherCluster(SealedCatalog one, SealedCatalog other) {
        return one.getFounding() != 0 && one.getFounding() != other.getFounding();
    }

    private static SealedCatalog catalogIn(ControllerFrame frame) {
        SealedCatalog.Builder catalog = SealedCatalog.newBuilder()
                .setConfig(frame.getConfig())
                .addAllSeals(frame.getConfigSealsList())
                .setFounding(frame.getFounding())
                .addAllHistorySeals(frame.getHistorySealsList());
        if (frame.hasRestoredFrom()) {
            catalog.getConfigBuilder().setVersion(frame.getRestoredFrom());
        }
        return (frame.hasCatalogHistory() ? catalog.setHistory(frame.getCatalogHistory()) : catalog).build();
    }

    private static long versionOf(SealedCatalog catalog) {
        return catalog.getConfig().getVersion();
    }
}
