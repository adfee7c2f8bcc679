package tv.tiercast.agent.link;

import java.util.Comparator;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.site.ControllerFrame;
import tv.tiercast.protocol.site.SealedCatalog;
import tv.tiercast.protocol.site.SealedCatalogs;

/** The newest catalog, for controllers that lose history. It is kept and compared under the version that it was applied as. */
final class KeptCatalog {
    private @Nullable SealedCatalog kept;
    private Optional<NetworkConfig> inherited = Optional.empty();

    /** The one that an earlier agent left with the forwarder. */
    Optional<NetworkConfig> inherited() {
        return inherited;
    }

    SealedCatalogs get() {
        return kept == null
                ? SealedCatalogs.getDefaultInstance()
                : SealedCatalogs.newBuilder().addCatalogs(kept).build();
    }

    void onSaved(SealedCatalogs saved) {
        inherited = inherited.or(() -> saved.getCatalogsList().stream()
                .map(SealedCatalog::getConfig)
                .max(Comparator.comparingLong(NetworkConfig::getVersion)));
        for (SealedCatalog catalog : saved.getCatalogsList()) {
            kept = kept == null || kept.getFounding() != catalog.getFounding() || versionOf(catalog) > versionOf(kept)
                    ? catalog
                    : kept;
        }
    }

    boolean isOfAnotherCluster(ControllerFrame frame) {
        return kept != null && kept.getFounding() != frame.getFounding();
    }

    /** @param newest whether no controller in reach has sent a later configuration */
    void onFrame(ControllerFrame frame, boolean newest, Consumer<SealedCatalog> handBack) {
        SealedCatalog sent = catalogIn(frame);
        SealedCatalog own = kept == null || isOfAnotherCluster(frame) ? sent : kept;
        if (versionOf(own) >= versionOf(sent) && !own.getConfig().equals(sent.getConfig())) {
            handBack.accept(own);
        }
        if (newest && versionOf(sent) >= versionOf(own)) {
            kept = sent;
        }
    }

    private static SealedCatalog catalogIn(ControllerFrame frame) {
        SealedCatalog.Builder catalog = SealedCatalog.newBuilder()
                .setConfig(frame.getConfig())
                .addAllSeals(frame.getConfigSealsList())
                .setFounding(frame.getFounding());
        if (frame.hasRestoredFrom()) {
            catalog.getConfigBuilder().setVersion(frame.getRestoredFrom());
        }
        return catalog.build();
    }

    private static long versionOf(SealedCatalog catalog) {
        return catalog.getConfig().getVersion();
    }
}
