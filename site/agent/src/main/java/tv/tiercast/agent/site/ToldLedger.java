package tv.tiercast.agent.site;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tv.tiercast.agent.viewer.Audience;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.ledger.SiteRecord;

/** Keeps a site's sessions at the ledger that viewers may be told, by its records if it can, and otherwise viewer by viewer. */
final class ToldLedger {
    /** Records pile up only while a forwarder's disk is failing. */
    private static final int MOST_KEPT = 4_096;

    private final Audience audience;
    private final List<SiteRecord> untold = new ArrayList<>();

    private @Nullable Ledger ledger;
    private long version;
    private boolean fromDisk = true;

    ToldLedger(Audience audience) {
        this.audience = audience;
    }

    long version() {
        return version;
    }

    void onDelivered(List<SiteRecord> records) {
        if (untold.size() > MOST_KEPT) {
            untold.clear();
            ledger = null;
        }
        untold.addAll(records);
    }

    /**
     * Returns whether the ledger was news.
     *
     * @param doubted it may be from an old disk, so that what follows it need not be a move that anyone makes
     */
    @SuppressWarnings("ReferenceEquality") // records change a ledger in place, and all else replaces it
    boolean follow(Ledger tellable, boolean doubted, long nowMs) {
        boolean news = tellable.version() != version || (tellable != ledger && version > 0);
        if (news) {
            boolean whole = tellable != ledger
                    || untold.isEmpty()
                    || untold.get(untold.size() - 1).getVersion() != tellable.version();
            audience.onInstalled(tellable, untold, whole, fromDisk, nowMs);
            ledger = tellable;
            version = tellable.version();
        }
        untold.clear();
        fromDisk = doubted;
        return news;
    }
}
