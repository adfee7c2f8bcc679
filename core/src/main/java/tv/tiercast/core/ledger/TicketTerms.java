package tv.tiercast.core.ledger;

import java.util.Arrays;
import tv.tiercast.protocol.ledger.SiteSnapshot;
import tv.tiercast.protocol.ledger.TicketTerm;

/**
 * For each slot, the term of the ticket that gave its viewer its priority. No planner reads it and no cut changes it, so it lies
 * apart from {@link Members}' rows, and copies share it until one of them writes.
 */
final class TicketTerms {
    private static final int ISSUED_US = 0;
    private static final int EXPIRES_S = 1;
    private static final int KEY_ID = 2;
    private static final int WIDTH = 3;

    private long[] rows = {};
    private boolean shared;

    TicketTerms() {}

    TicketTerms(TicketTerms original) {
        rows = original.rows;
        shared = true;
        original.shared = true;
    }

    TicketTerm get(int slot) {
        return TicketTerm.newBuilder()
                .setIssuedUs(at(slot, ISSUED_US))
                .setExpiresS(at(slot, EXPIRES_S))
                .setKeyId((int) at(slot, KEY_ID))
                .build();
    }

    void set(int slot, TicketTerm term) {
        set(slot, term.getIssuedUs(), term.getExpiresS(), term.getKeyId());
    }

    void set(int slot, long issuedUs, long expiresS, long keyId) {
        if (issuedUs == at(slot, ISSUED_US) && expiresS == at(slot, EXPIRES_S) && keyId == at(slot, KEY_ID)) {
            return;
        }
        if (shared || WIDTH * slot >= rows.length) {
            rows = Arrays.copyOf(rows, WIDTH * slot < rows.length ? rows.length : WIDTH * (slot + slot / 4 + 8));
            shared = false;
        }
        rows[WIDTH * slot + ISSUED_US] = issuedUs;
        rows[WIDTH * slot + EXPIRES_S] = expiresS;
        rows[WIDTH * slot + KEY_ID] = keyId;
    }

    void copy(int from, int to) {
        set(to, at(from, ISSUED_US), at(from, EXPIRES_S), at(from, KEY_ID));
    }

    /** Fills its columns, for the snapshot's viewers, unless no ticket has an issue time. */
    void addTo(SiteSnapshot.Builder snapshot) {
        boolean anyDated = false;
        for (int slot = 0; slot < snapshot.getViewerCount(); slot++) {
            anyDated |= at(slot, ISSUED_US) != 0;
        }
        for (int slot = 0; anyDated && slot < snapshot.getViewerCount(); slot++) {
            snapshot.addTicketIssuedUs(at(slot, ISSUED_US))
                    .addTicketExpiresS(at(slot, EXPIRES_S))
                    .addTicketKeyId((int) at(slot, KEY_ID));
        }
    }

    private long at(int slot, int column) {
        return WIDTH * slot < rows.length ? rows[WIDTH * slot + column] : 0;
    }
}
