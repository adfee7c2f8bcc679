package tv.tiercast.agent.link;

import com.google.protobuf.ByteString;
import java.util.Comparator;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.CatalogContents;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.site.CatalogNotice;
import tv.tiercast.protocol.site.SealedCatalog;
import tv.tiercast.protocol.site.SealedCatalogs;
import tv.tiercast.runtime.Document;

/** The newest catalog, for controllers that lose history. It is kept and compared under the version that it was applied as. */
final class KeptCatalog {
    private @Nullable SealedCatalog kept;
    private ByteString digest = ByteString.EMPTY;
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

    /** Returns the contents of the one that it keeps from now on, if that is among these. */
    Optional<Document> onSaved(SealedCatalogs saved) {
        inherited = inherited.or(() -> saved.getCatalogsList().stream()
                .map(SealedCatalog::getConfig)
                .max(Comparator.comparingLong(NetworkConfig::getVersion)));
        Document contents = null;
        for (SealedCatalog catalog : saved.getCatalogsList()) {
            if (kept == null || kept.getFounding() != catalog.getFounding() || versionOf(catalog) > versionOf(kept)) {
                kept = catalog;
                contents = CatalogContents.documentOf(catalog.getConfig());
                digest = contents.digest();
            }
        }
        return Optional.ofNullable(contents);
    }

    boolean isOfAnotherCluster(CatalogNotice notice) {
        return kept != null && kept.getFounding() != notice.getFounding();
    }

    /** What to hand back to a controller that names this. */
    Optional<SealedCatalog> lackedBy(CatalogNotice notice) {
        return Optional.ofNullable(kept)
                .filter(own -> !isOfAnotherCluster(notice))
                .filter(own -> versionOf(own) > versionOf(notice)
                        || (versionOf(own) == versionOf(notice) && !digest.equals(notice.getDigest())));
    }

    /** Takes the newest catalog that any controller in reach has. */
    void onNewest(CatalogNotice notice, NetworkConfig catalog) {
        if (kept == null || isOfAnotherCluster(notice) || versionOf(notice) >= versionOf(kept)) {
            kept = SealedCatalog.newBuilder()
                    .setConfig(
                            notice.hasRestoredFrom()
                                    ? catalog.toBuilder()
                                            .setVersion(versionOf(notice))
                                            .build()
                                    : catalog)
                    .addAllSeals(notice.getSealsList())
                    .setFounding(notice.getFounding())
                    .build();
            digest = notice.getDigest();
        }
    }

    private static long versionOf(CatalogNotice notice) {
        return notice.hasRestoredFrom() ? notice.getRestoredFrom() : notice.getVersion();
    }

    private static long versionOf(SealedCatalog catalog) {
        return catalog.getConfig().getVersion();
    }
}
