package tv.tiercast.core.plan.ration;

import tv.tiercast.core.ledger.Priorities;

/**
 * The ranks whose offers are limited in one record. At first there are none. A draft in which a rank has taken a higher one's
 * room is thrown away. That rank and all below it are first narrowed, and then barred from any offer or ride. Each rejection
 * limits more, so some draft stands.
 */
public final class OfferBar {
    private int firstBarred = Priorities.COUNT;
    private int firstNarrowed = Priorities.COUNT;
    private boolean draftRejected;

    void startDraft() {
        draftRejected = false;
    }

    boolean hasRejected() {
        return draftRejected;
    }

    boolean bars(int rank) {
        return rank >= firstBarred;
    }

    void reject(int rank) {
        if (rank < firstBarred && !draftRejected) {
            firstBarred = narrows(rank) ? rank : firstBarred;
            firstNarrowed = Math.min(firstNarrowed, rank);
            draftRejected = true;
        }
    }

    /** For a draft in which some rises have just been barred. */
    void redraft() {
        draftRejected = true;
    }

    /** Before a rank is barred, it is offered only the room that needs no regrouping. */
    boolean narrows(int rank) {
        return rank >= firstNarrowed;
    }
}
