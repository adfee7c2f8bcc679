package tv.tiercast.agent.viewer;

import static java.util.Objects.requireNonNullElse;

import org.jspecify.annotations.Nullable;
import tv.tiercast.core.chain.StepLimits;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.TicketTerm;

/**
 * What a viewer's tickets give it, before any override. Of the valid ones that it has shown in its session, the one that
 * was issued last counts. The ledger keeps that one's term, so an older ticket cannot win by reaching a new agent first.
 *
 * @param term has only the port of a ticket without an issue time
 */
record Entitlement(Priority priority, TicketTerm term) {
    static Entitlement of(Credential ticket) {
        String port = ticket.port().length() <= StepLimits.MAX_PORT_CHARS ? ticket.port() : "";
        return new Entitlement(
                ticket.priority(),
                ticket.issuedUs() == 0
                        ? term(0, 0, 0, port)
                        : term(ticket.issuedUs(), ticket.expiresS(), ticket.keyId(), port));
    }

    /** A member keeps what it has once all its tickets have expired. Null for a viewer that has nothing to keep. */
    static @Nullable Entitlement of(Session session, Keyring keyring) {
        Credential shown = session.newestTicket;
        if (!session.isMember()) {
            return shown == null ? null : of(shown);
        }
        Priority held = Priorities.ofRank(session.rank());
        Priority noted = keyring.members.ticketPriorityOf(session.viewer);
        // An inherited ticket counts only if neither the note nor the ledger says what the viewer's own priority is.
        boolean hidden = noted == null && held == keyring.overrideOf(session.viewer);
        shown = hidden && shown == null ? session.credential() : shown;
        boolean outdated = shown != null
                && !hidden
                && shown.issuedUs() < session.ticketIssuedUs
                && !keyring.hasEnded(session.ticketKeyId, session.ticketExpiresS);
        return shown == null || outdated || keyring.expired(shown)
                ? new Entitlement(
                        requireNonNullElse(noted, held),
                        term(session.ticketIssuedUs, session.ticketExpiresS, session.ticketKeyId, session.ticketPort))
                : of(shown);
    }

    /**
     * Notes a ticket that a message has proved. Of two with one issue time, or with none, the higher priority counts, so
     * that two players cannot make it swing.
     *
     * @param chosen the viewer means to use it in place of any other, which decides such a tie
     */
    static void weigh(Session session, Credential ticket, boolean chosen, Keyring keyring) {
        Credential newest = session.newestTicket;
        if (newest == null
                || (!newest.equals(ticket)
                        && !keyring.expired(ticket)
                        && (keyring.expired(newest) || outranks(ticket, newest, chosen)))) {
            session.newestTicket = ticket;
        }
    }

    private static boolean outranks(Credential ticket, Credential other, boolean chosen) {
        return ticket.issuedUs() != other.issuedUs()
                ? ticket.issuedUs() > other.issuedUs()
                : chosen || ticket.priority().getNumber() < other.priority().getNumber();
    }

    private static TicketTerm term(long issuedUs, long expiresS, int keyId, String port) {
        return TicketTerm.newBuilder()
                .setIssuedUs(issuedUs)
                .setExpiresS(expiresS)
                .setKeyId(keyId)
                .setPort(port)
                .build();
    }
}
