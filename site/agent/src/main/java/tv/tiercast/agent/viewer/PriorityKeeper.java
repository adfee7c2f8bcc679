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
    /** Until this running time, the player whose ticket gave a viewer its priority may still be on its way to us. */
    private long inheritedUntilMs;

    PriorityKeeper(Sessions sessions, AgentRequestQueue queue, Keyring keyring, Ladders ladders) {
        this.ladders = ladders;
        this.sessions = sessions;
        this.queue = queue;
        this.keyring = keyring;
    }

    /** Any viewer may have shown the last owner a newer ticket than we have, so the ledger stands until it speaks here. */
    void onGained() {
        sessions.all().forEach(session -> session.setProven(false));
        inheritedUntilMs = sessions.runningMs() + TicketRivalry.IN_USE_MS;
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
        Priority held = ledger.priority(slot);
        Priority override = keyring.priorityOf(session.viewer, null);
        Priority noted = keyring.members.ticketPriorityOf(session.viewer);
        // An inherited ticket counts only if neither the note nor the ledger says what the viewer's own priority is.
        Credential shown = noted == null && held == override ? session.credential() : session.provenTicket();
        Credential prevailing = session.prevailingTicket(keyring, sessions.runningMs());
        Credential ticket = prevailing != null ? prevailing : shown;
        Priority had = requireNonNullElse(noted, held);
        Priority given = ticket != null && !keyring.expired(ticket) ? ticket.priority() : had;
        boolean awaitsBetter =
                override == null && given.getNumber() > had.getNumber() && sessions.runningMs() < inheritedUntilMs;
        Priority own = awaitsBetter ? had : given;
        Priority wanted = requireNonNullElse(override, own);
        keyring.members.noteTicketPriority(session.viewer, override != null || own != held ? own : null);
        if (wanted == held && session.strayNumber == 0) {
            return prevailing == null
                    && !awaitsBetter; // or it is looked at again, until one of its tickets goes out of use
        }
        if (ladders.rulesOut(ledger.channel(slot), ledger.device(slot))) {
            return false;
        }
        PendingRequest ask = PendingRequest.newPriority(session, ledger, wanted, nowMs);
        if (queue.makeRoomFor(ask)) {
            queue.add(ask);
            doubt.setValue(nowMs + RETRY_MS);
        }
        return false;
    }
}
