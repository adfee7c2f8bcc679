package tv.tiercast.core.ledger;

import java.util.Arrays;
import tv.tiercast.protocol.ledger.SiteSnapshot;
import tv.tiercast.protocol.ledger.TicketTerm;

/**
 * For each slot, the term of the ticket that gave its viewer its priority. No planner reads it and no cut changes it, so
 * it lies apart from {@link Members}' rows, and copies share it until one of them writes.
 */
final class TicketTerms {
    private long[] pairs = {};
    private boolean shared;

    TicketTerms() {}

    TicketTerms(TicketTerms original) {
        pairs = original.pairs;
        shared = true;
        original.shared = true;
    }

    long issuedUs(int slot) {
        return 2 * slot < pairs.length ? pairs[2 * slot] : 0;
    }

    long expiresS(int slot) {
        return 2 * slot < pairs.length ? pairs[2 * slot + 1] : 0;
    }

    void set(int slot, TicketTerm term) {
        set(slot, term.getIssuedUs(), term.getExpiresS());
    }

    void set(int slot, long issuedUs, long expiresS) {
        if (issuedUs == issuedUs(slot) && expiresS == expiresS(slot)) {
            return;
        }
        if (shared || 2 * slot >= pairs.length) {
            pairs = Arrays.copyOf(pairs, 2 * slot < pairs.length ? pairs.length : 2 * (slot + slot / 4 + 8));
            shared = false;
        }
        pairs[2 * slot] = issuedUs;
        pairs[2 * slot + 1] = expiresS;
    }

    /** Fills its columns, for the snapshot's viewers, unless no ticket has an issue time. */
    void addTo(SiteSnapshot.Builder snapshot) {
        boolean anyDated = false;
        for (int slot = 0; slot < snapshot.getViewerCount(); slot++) {
            anyDated |= issuedUs(slot) != 0;
        }
        for (int slot = 0; anyDated && slot < snapshot.getViewerCount(); slot++) {
            snapshot.addTicketIssuedUs(issuedUs(slot)).addTicketExpiresS(expiresS(slot));
        }
    }
}
