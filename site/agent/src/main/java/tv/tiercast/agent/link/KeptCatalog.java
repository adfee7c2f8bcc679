package tv.tiercast.agent.link;

import java.util.function.Consumer;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.site.ControllerFrame;
import tv.tiercast.protocol.site.SealedCatalog;

/**
 * The last catalog that an operator applied, which controllers that have lost history may lack. A restored cluster gives
 * an old catalog a high version, so catalogs are kept and compared under the version that they were applied as.
 */
final class KeptCatalog {
    private SealedCatalog kept = SealedCatalog.getDefaultInstance();
    /** One that an operator went past without seeing it. Each controller is offered it until one has taken it in. */
    private SealedCatalog unseen = SealedCatalog.getDefaultInstance();

    SealedCatalog get() {
        return kept;
    }

    void onSaved(SealedCatalog saved) {
        kept = saved.getConfig().getVersion() > kept.getConfig().getVersion() ? saved : kept;
    }

    /** @param newest whether no controller in reach has sent a later configuration */
    void onFrame(ControllerFrame frame, boolean newest, Consumer<SealedCatalog> handBack) {
        NetworkConfig sent = frame.hasRestoredFrom()
                ? frame.getConfig().toBuilder()
                        .setVersion(frame.getRestoredFrom())
                        .build()
                : frame.getConfig();
        long keptVersion = kept.getConfig().getVersion();
        if (keptVersion >= sent.getVersion() && !kept.getConfig().equals(sent)) {
            handBack.accept(kept);
        }
        unseen = isLost(kept, frame) ? kept : unseen;
        if (isLost(unseen, frame)) {
            handBack.accept(unseen);
        }
        boolean madeAnew = frame.getFounding() != 0 && frame.getFounding() != kept.getFounding();
        // Even a cluster that was made anew must first number its catalog past ours.
        if (newest && (madeAnew ? frame.getConfig().getVersion() : sent.getVersion()) >= keptVersion) {
            kept = SealedCatalog.newBuilder()
                    .setConfig(sent)
                    .addAllSeals(frame.getConfigSealsList())
                    .setFounding(frame.getFounding())
                    .build();
        }
    }

    private static boolean isLost(SealedCatalog catalog, ControllerFrame frame) {
        long version = catalog.getConfig().getVersion();
        return version > frame.getLostCatalogs().getAfter()
                && version < frame.getLostCatalogs().getBefore();
    }
}
