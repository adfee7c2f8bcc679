package tv.tiercast.agent.viewer;

import static java.util.Objects.requireNonNullElse;

import java.util.Comparator;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.chain.StepLimits;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.TicketTerm;

/**
 * What the ticket that governs a session gives its viewer, before any override. Of the valid tickets that the viewer has shown
 * in that session, the one that was issued last governs. It gives the priority and the port, and it alone is honoured after it
 * has ended. The ledger keeps its term and its priority, so that a new agent knows it.
 * Until it can, {@link UnrecordedTickets} does.
 */
record Entitlement(TicketTerm term) {
    /** For tickets with one issue time, or with none. It is a fixed order, so that two players cannot make a session swing. */
    private static final Comparator<Credential> TIE_BREAK = Comparator.<Credential>comparingInt(
                    ticket -> -ticket.priority().getNumber())
            .thenComparingInt(Credential::keyId)
            .thenComparingLong(ticket -> endS(ticket.expiresS()));

    Priority priority() {
        return term.getPriority();
    }

    /** As the ledger is to keep it. */
    TicketTerm term(boolean relayed) {
        return relayed ? term.toBuilder().setRelayed(true).build() : term;
    }

    static Entitlement of(Credential ticket) {
        String port = ticket.port().length() <= StepLimits.MAX_PORT_CHARS ? ticket.port() : "";
        return of(ticket.priority(), ticket.issuedUs(), ticket.expiresS(), ticket.keyId(), port, ticket.sharesStream());
    }

    /** Null for a viewer that is no member, and has shown no valid ticket. */
    static @Nullable Entitlement of(Session session, Keyring keyring) {
        Credential shown = governing(session, keyring);
        if (shown != null || !session.isMember()) {
            return shown == null ? null : of(shown);
        }
        return of(
                requireNonNullElse(session.knownTicketPriority(), Priorities.ofRank(session.rank())),
                session.ticketIssuedUs,
                session.ticketExpiresS,
                session.ticketKeyId,
                session.ticketPort,
                session.ticketSharesStream);
    }

    /** What a new request is made with. A join starts from its own ticket, whatever was shown before it. */
    static Entitlement forRequest(Session session, Credential ticket, Keyring keyring) {
        PendingRequest earlier = session.requests.underWay;
        boolean joins = earlier != null ? earlier.isLeave() : !session.isMember();
        if (joins && !keyring.expired(ticket)) {
            session.newestTicket = null;
        }
        weigh(session, ticket, true, keyring);
        Entitlement own = joins ? null : of(session, keyring);
        return own != null ? own : of(ticket);
    }

    /**
     * Whether a genuine ticket may speak for this viewer, and hear of it, over any transport. While there is no session, an
     * ended ticket can learn only that, and how its last request went.
     */
    static boolean honours(Session session, Credential ticket, Keyring keyring) {
        if (!keyring.expired(ticket) || (!session.isMember() && !session.requests.asksForChannel())) {
            return true;
        }
        Credential shown = governing(session, keyring);
        if (shown != null) {
            return ticket.hasTermOf(shown);
        }
        if (!session.isMember() || session.hasRecordedTicket()) {
            return session.isRecorded(ticket) || keyring.unrecorded.has(session, ticket);
        }
        // An earlier release kept no term for this member, so the first ticket that it shows is taken for its own.
        Credential inUse = session.provenTicket();
        return inUse == null || inUse.equals(ticket);
    }

    /** The port of the ticket that governs; empty if it names none. */
    static String portOf(Session session, Keyring keyring) {
        Credential shown = governing(session, keyring);
        return shown != null ? shown.port() : session.ticketPort;
    }

    /**
     * Notes a ticket that a message has proved.
     *
     * @param chosen the viewer means to use it in place of any other, which decides a tie
     */
    static void weigh(Session session, Credential ticket, boolean chosen, Keyring keyring) {
        Credential newest = session.newestTicket;
        boolean takesOver = keyring.expired(ticket)
                ? newest == null && keyring.unrecorded.has(session, ticket)
                : newest == null || keyring.expired(newest) || outranks(ticket, newest, chosen);
        if (takesOver && !ticket.equals(newest)) {
            session.newestTicket = ticket;
            if (session.hasRecordedTicket()
                    && !session.isRecorded(ticket)
                    && ticket.equals(governing(session, keyring))) {
                keyring.unrecorded.add(session, ticket);
            } else if (newest != null && keyring.unrecorded.has(session, newest)) {
                keyring.unrecorded.remove(session.viewer);
            }
        }
        session.reviewTickets();
    }

    /**
     * Notes the ticket of a pass for reports, and returns whether it now governs. A player may show its renewal in no other
     * way. But a pass may come from a log, so it neither wins a tie nor brings an older ticket back.
     */
    static boolean weighPass(Session session, Credential ticket, Keyring keyring) {
        Credential shown = governing(session, keyring);
        boolean renews = session.isMember()
                && !keyring.expired(ticket)
                && ticket.issuedUs() > (shown != null ? shown.issuedUs() : session.ticketIssuedUs);
        if (renews) {
            weigh(session, ticket, false, keyring);
        }
        return renews;
    }

    /** Null unless it has been shown to this agent. For a member it is then the one in the ledger. */
    private static @Nullable Credential governing(Session session, Keyring keyring) {
        Credential shown = session.newestTicket;
        if (!session.isMember()) {
            return shown;
        }
        // An inherited or older ticket counts if an earlier release has left no word of the viewer's own priority.
        Credential known = shown != null ? shown : session.credential();
        if (known != null
                && Priorities.ofRank(session.rank()) == keyring.overrideOf(session.viewer)
                && session.knownTicketPriority() == null
                && !keyring.expired(known)) {
            return known;
        }
        boolean outdated = shown != null
                && shown.issuedUs() < session.ticketIssuedUs
                && (keyring.expired(shown) || !keyring.hasEnded(session.ticketKeyId, session.ticketExpiresS));
        return outdated ? null : shown;
    }

    private static boolean outranks(Credential ticket, Credential other, boolean chosen) {
        return ticket.issuedUs() != other.issuedUs()
                ? ticket.issuedUs() > other.issuedUs()
                : chosen || TIE_BREAK.compare(ticket, other) > 0;
    }

    private static long endS(long expiresS) {
        return expiresS > 0 ? expiresS : Long.MAX_VALUE;
    }

    private static Entitlement of(
            Priority priority, long issuedUs, long expiresS, int keyId, String port, boolean sharesStream) {
        return new Entitlement(TicketTerm.newBuilder()
                .setPriority(priority)
                .setIssuedUs(issuedUs)
                .setExpiresS(expiresS)
                .setKeyId(keyId)
                .setPort(port)
                .setSharesStream(sharesStream)
                .build());
    }
}
