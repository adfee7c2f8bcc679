package tv.tiercast.controller.site;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.LedgerImage;

/**
 * The ledger as it was before each of the first few records that a site has not applied, so that nothing shows a pending
 * move as made. It is kept for display alone, and is neither replicated nor saved.
 */
final class UnappliedMoves {
    /** The site stopped at one of the first, so later ones are of no use. */
    private static final int MOST_KEPT = 4;

    private record Before(long version, LedgerImage image, long atMs) {}

    private final ArrayDeque<Before> kept = new ArrayDeque<>(0);
    private @Nullable Ledger oldest;

    /** Call it just before a record that moves viewers is applied to {@code ledger}. */
    void keep(Ledger ledger, long nowMs) {
        if (kept.size() < MOST_KEPT) {
            kept.add(new Before(ledger.version(), ledger.capture(), nowMs));
        }
    }

    void onInstalled(long version) {
        while (!kept.isEmpty() && kept.getFirst().version < version) {
            kept.removeFirst();
            oldest = null;
        }
    }

    /** What the site holds, if a move has waited since {@code sinceMs} or longer. */
    @Nullable
    Ledger held(long sinceMs) {
        if (kept.isEmpty() || kept.getFirst().atMs > sinceMs) {
            return null;
        }
        if (oldest == null) {
            oldest = Ledger.fromSnapshot(kept.getFirst().image.toSnapshot());
        }
        return oldest;
    }
}
