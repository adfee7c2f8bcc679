package tv.tiercast.agent.viewer;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.protocol.SiteProtocol;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.TicketTerm;
import tv.tiercast.protocol.ticket.PriorityOverrides;

/**
 * Keeps each member at the priority that its override, or else its newest ticket, gives it. It asks for the viewer's
 * own channel again on its behalf, so the planner ranks it anew and the viewer has nothing to do. It also ends the sessions that an operator has stopped.
 */
final class PriorityKeeper {
    private static final long CHECK_EVERY_MS = 250;
    private static final long RETRY_MS = 2_000;

    private final Sessions sessions;
    private final AgentRequestQueue queue;
    private final Keyring keyring;
    private final Ladders ladders;
    private @Nullable PriorityOverrides applied;
    private long checkAtMs = Long.MIN_VALUE;

    PriorityKeeper(Sessions sessions, AgentRequestQueue queue, Keyring keyring, Ladders ladders) {
        this.ladders = ladders;
        this.sessions = sessions;
        this.queue = queue;
        this.keyring = keyring;
    }

    /** Any viewer may have shown the last owner a newer ticket than we have, so the ledger stands until it speaks here. */
    void onGained() {
        for (Session session : sessions.all()) {
            session.setProven(false);
            session.newestTicket = null;
        }
        sessions.doubted.clear();
        applied = null;
    }

    /** An earlier agent may have left some of this undone. */
    void onCaughtUp(Ledger ledger) {
        keyring.unrecorded.keepOnly(ledger::contains);
        applied = null;
    }

    /** Call it only while requests can go out. */
    void advance(Ledger ledger, long nowMs) {
        noticeOverrides();
        if (nowMs < checkAtMs) {
            return;
        }
        checkAtMs = nowMs + CHECK_EVERY_MS;
        sessions.doubted.entrySet().removeIf(doubt -> doubt.getValue() <= nowMs && isSettled(doubt, ledger, nowMs));
    }

    /** The viewers that are due another priority, or have an unsettled request from before their override. */
    List<Long> misranked(Ledger ledger) {
        noticeOverrides();
        return sessions.doubted.keySet().stream()
                .filter(session -> session.requests.hasOneOvertakenByOverride() || isDueAnother(session, ledger))
                .limit(SiteProtocol.MOST_MISRANKED)
                .map(session -> session.viewer)
                .toList();
    }

    @SuppressWarnings("ReferenceEquality") // the keyring replaces its overrides only when they change
    private void noticeOverrides() {
        if (applied != keyring.overrides()) {
            applied = keyring.overrides();
            for (Session session : sessions.all()) {
                if (mayOverruleLedger(session)) {
                    sessions.doubtPriority(session);
                }
            }
            checkAtMs = Long.MIN_VALUE;
        }
    }

    /** After a takeover, nothing but the ledger is known of most viewers. */
    private boolean mayOverruleLedger(Session session) {
        return session.proven()
                || keyring.overrideOf(session.viewer) != null
                || keyring.members.ticketPriorityOf(session.viewer) != null
                || (session.ticketPriority != null && session.ticketPriority != Priorities.ofRank(session.rank()));
    }

    private boolean isDueAnother(Session session, Ledger ledger) {
        int slot = ledger.slotOf(session.viewer);
        Entitlement own = slot == Ledger.NONE ? null : entitlementOf(session);
        return own != null
                && ledger.priority(slot) != requireNonNullElse(keyring.overrideOf(session.viewer), own.priority());
    }

    private @Nullable Entitlement entitlementOf(Session session) {
        Credential inUse = session.provenTicket();
        if (inUse != null) {
            Entitlement.weigh(session, inUse, false, keyring);
        }
        return Entitlement.of(session, keyring);
    }

    private boolean isSettled(Map.Entry<Session, Long> doubt, Ledger ledger, long nowMs) {
        Session session = doubt.getKey();
        if (!session.requests.idle()) {
            return false;
        }
        int slot = ledger.slotOf(session.viewer);
        if (slot == Ledger.NONE || session.ticketPriority != null) {
            keyring.members.noteTicketPriority(session.viewer, null);
        }
        if (slot == Ledger.NONE) {
            return true;
        }
        if (keyring.isStopped(session.viewer)) {
            ask(PendingRequest.ending(session, Reason.STOPPED, nowMs), doubt);
            return false;
        }
        Entitlement own = entitlementOf(session);
        if (own == null) {
            return false;
        }
        Priority held = ledger.priority(slot);
        Priority wanted = requireNonNullElse(keyring.overrideOf(session.viewer), own.priority());
        TicketTerm term = own.term(session.hasOwnCopy());
        // A table from a forwarder that keeps no terms must not make every viewer ask at once.
        boolean renewed = session.hasRecordedTicket()
                && !session.isRecorded(term.getIssuedUs(), term.getExpiresS(), term.getKeyId());
        boolean onlyInNote = keyring.members.ticketPriorityOf(session.viewer) != null;
        boolean ownIsRecorded = !onlyInNote && own.priority() == requireNonNullElse(session.ticketPriority, held);
        if (wanted == held
                && !renewed
                && ownIsRecorded
                && session.ticketPort.equals(term.getPort())
                && session.ticketSharesStream == term.getSharesStream()) {
            // An older ticket that is still in use will count once the newest has expired.
            Credential inUse = session.provenTicket();
            return inUse == null || keyring.expired(inUse) || own.equals(Entitlement.of(inUse));
        }
        if (ladders.rulesOut(ledger.channel(slot), ledger.device(slot))) {
            return false;
        }
        ask(PendingRequest.newPriority(session, ledger, own.priority(), term, nowMs), doubt);
        return false;
    }

    private void ask(PendingRequest ask, Map.Entry<Session, Long> doubt) {
        if (queue.makeRoomFor(ask)) {
            queue.add(ask);
            doubt.setValue(ask.arrivedMs + RETRY_MS);
        }
    }
}
