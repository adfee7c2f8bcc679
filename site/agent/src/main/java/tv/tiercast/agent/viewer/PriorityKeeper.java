package tv.tiercast.agent.viewer;

import static java.util.Objects.requireNonNullElse;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ticket.PriorityOverrides;

/**
 * Keeps each member at the priority that its override, or else its newest ticket, gives it. It asks for the viewer's
 * own channel again on its behalf, so the planner ranks it anew and the viewer has nothing to do. A viewer with a stray
 * number is placed again in the same way, since it would not follow a lower one.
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
    }

    /** An earlier agent may have left some of this undone. */
    void onCaughtUp() {
        applied = null;
    }

    /** Call it only while requests can go out. */
    @SuppressWarnings("ReferenceEquality") // the keyring replaces its overrides only when they change
    void advance(Ledger ledger, long nowMs) {
        if (applied != keyring.overrides()) {
            applied = keyring.overrides();
            sessions.all().forEach(sessions::doubtPriority);
        } else if (nowMs < checkAtMs) {
            return;
        }
        checkAtMs = nowMs + CHECK_EVERY_MS;
        sessions.doubted.entrySet().removeIf(doubt -> doubt.getValue() <= nowMs && isSettled(doubt, ledger, nowMs));
    }

    private boolean isSettled(Map.Entry<Session, Long> doubt, Ledger ledger, long nowMs) {
        Session session = doubt.getKey();
        if (!session.requests.idle()) {
            return false;
        }
        int slot = ledger.slotOf(session.viewer);
        if (slot == Ledger.NONE || ledger.number(slot) > session.strayNumber) {
            session.strayNumber = 0;
        }
        if (slot == Ledger.NONE) {
            keyring.members.noteTicketPriority(session.viewer, null);
            return true;
        }
        Credential inUse = session.provenTicket();
        if (inUse != null) {
            Entitlement.weigh(session, inUse, false, keyring);
        }
        Entitlement own = Entitlement.of(session, keyring);
        if (own == null) {
            return false;
        }
        Priority held = ledger.priority(slot);
        Priority override = keyring.overrideOf(session.viewer);
        Priority wanted = requireNonNullElse(override, own.priority());
        keyring.members.noteTicketPriority(
                session.viewer, override != null || own.priority() != held ? own.priority() : null);
        // A table from a forwarder that keeps no terms must not make every viewer ask at once.
        boolean renewed = session.ticketIssuedUs != 0
                && session.ticketIssuedUs != own.term().getIssuedUs();
        if (wanted == held && !renewed && session.strayNumber == 0) {
            // An older ticket that is still in use will count once the newest has expired.
            return inUse == null || keyring.expired(inUse) || own.equals(Entitlement.of(inUse));
        }
        if (ladders.rulesOut(ledger.channel(slot), ledger.device(slot))) {
            return false;
        }
        PendingRequest ask = PendingRequest.newPriority(session, ledger, wanted, own.term(), nowMs);
        if (queue.makeRoomFor(ask)) {
            queue.add(ask);
            doubt.setValue(nowMs + RETRY_MS);
        }
        return false;
    }
}
