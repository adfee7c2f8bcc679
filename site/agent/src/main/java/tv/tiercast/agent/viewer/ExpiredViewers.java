package tv.tiercast.agent.viewer;

import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import tv.tiercast.core.ledger.Ledger;

/** The viewers whose last session expired, for players that come back without saying what they hold. */
final class ExpiredViewers {
    private final LongLinkedOpenHashSet viewers = new LongLinkedOpenHashSet(0);
    private boolean complete = true;

    void add(long viewer) {
        viewers.addAndMoveToLast(viewer);
        if (viewers.size() > Sessions.MAX_SESSIONS) {
            viewers.removeFirstLong();
            complete = false;
        }
    }

    void onJoined(long viewer) {
        viewers.remove(viewer);
    }

    /** A ledger has come without its records. Unless no request was ever made of it, those may have held expiries. */
    void onWhole(Ledger ledger) {
        complete &= ledger.owner().getEpoch() <= 1 && ledger.throughSeq() == 0;
    }

    boolean contains(long viewer) {
        return viewers.contains(viewer);
    }

    /** Whether a viewer that is not listed has surely not expired. */
    boolean isComplete() {
        return complete;
    }
}
