package tv.tiercast.core.plan.ration;

import tv.tiercast.core.ledger.Priorities;

/**
 * The ranks that get no offer and no ride in one record. At first there are none. A draft in which a rank has taken a
 * higher one's room bars that rank and all below it, and is thrown away. Each rejection bars more, so some draft stands.
 */
public final class OfferBar {
    private int firstBarred = Priorities.COUNT;
    private boolean draftRejected;

    void startDraft() {
        draftRejected = false;
    }

    public boolean hasRejected() {
        return draftRejected;
    }

    boolean bars(int rank) {
        return rank >= firstBarred;
    }

    void reject(int rank) {
        if (rank < firstBarred) {
            firstBarred = rank;
            draftRejected = true;
        }
    }
}
