package tv.tiercast.agent.viewer;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.viewer.Assignment;
import tv.tiercast.protocol.viewer.ToViewer;
import tv.tiercast.runtime.BurstSender;
import tv.tiercast.runtime.BurstSender.Datagram;
import tv.tiercast.runtime.CutStage;

/** The moves of one cut on their way to its viewers. The lane only finds the viewers, and the sender's threads seal and send. */
final class SealedMoves {
    /** When all but one in so many have confirmed, the others' datagrams were more likely lost than slow. */
    private static final int STRAGGLERS_ONE_IN = 10;

    /** Other threads read the endpoint and the assignment, which never change. */
    private record Move(Session session, ViewerEndpoint to, Assignment assignment) {
        Datagram seal(boolean spare) {
            return to.seal(ToViewer.newBuilder()
                    .setAssignment(assignment)
                    .setSpareCopy(spare)
                    .build());
        }
    }

    private final BurstSender sender;
    private final long number;
    private final List<Move> unconfirmed = new ArrayList<>();
    private final AtomicInteger burstsUnsent = new AtomicInteger(1);
    private final int moved;

    /** Sends their places to the viewers whom the record of this number has moved, and no later one. */
    SealedMoves(Ledger delivered, long number, Sessions sessions, BurstSender sender) {
        this.sender = sender;
        this.number = number;
        int site = delivered.site();
        Runnable onSent = () -> {
            if (burstsUnsent.decrementAndGet() == 0) {
                CutStage.TOLD.reachedBy(site);
            }
        };

        sessions.forEachMoved(delivered, number, (slots, found) -> {
            List<Move> burst = movesOf(delivered, slots, found, sessions);
            unconfirmed.addAll(burst);
            burstsUnsent.incrementAndGet();
            sender.send(Lists.transform(burst, move -> move.seal(false)), onSent);
        });
        moved = unconfirmed.size();
        onSent.run();
    }

    private List<Move> movesOf(Ledger ledger, int[] slots, @Nullable Session[] found, Sessions sessions) {
        @Nullable ViewerEndpoint[] endpoints = sealingEndpointsOf(found);
        List<Move> moves = new ArrayList<>(slots.length);
        for (int i = 0; i < slots.length; i++) {
            Session session = found[i];
            ViewerEndpoint to = endpoints[i];
            // The announcer tells the others, without filling the port.
            if (session != null && to != null && sessions.silentMs(session) <= AssignmentAnnouncer.MAYBE_DARK_MS) {
                moves.add(new Move(session, to, assignmentAt(ledger, slots[i])));
            }
        }
        return moves;
    }

    /** In a loop that does nothing else, the waits for their memory overlap. */
    private static @Nullable ViewerEndpoint[] sealingEndpointsOf(@Nullable Session[] sessions) {
        @Nullable ViewerEndpoint[] endpoints = new ViewerEndpoint[sessions.length];
        for (int i = 0; i < sessions.length; i++) {
            Session session = sessions[i];
            ViewerEndpoint to = session == null ? null : session.endpoint();
            endpoints[i] = to != null && to.seals() ? to : null;
        }
        return endpoints;
    }

    private Assignment assignmentAt(Ledger ledger, int slot) {
        return Assignment.newBuilder()
                .setNumber(number)
                .setChannel(ledger.channel(slot))
                .setKbps(ledger.kbps(slot))
                .setAddress(ledger.address(slot))
                .setSource(ledger.source(slot))
                .setReason(ledger.reason(slot))
                .setPriority(ledger.priority(slot))
                .build();
    }

    boolean areSent() {
        return burstsUnsent.get() == 0;
    }

    /** Call it once the sessions have followed the ledger. */
    void countAsTold(long nowMs) {
        for (Move move : unconfirmed) {
            move.session.tellings = 1;
            move.session.toldMs = nowMs;
        }
    }

    /** Whether all but the last few have confirmed. */
    boolean haveOnlyStragglers() {
        unconfirmed.removeIf(move -> move.session.heldNumber() >= number || move.session.number() != number);
        return unconfirmed.size() <= Math.max(1, moved / STRAGGLERS_ONE_IN);
    }

    /** Tells those again who had not confirmed at {@link #haveOnlyStragglers}. */
    void repeat() {
        sender.sendLast(Lists.transform(List.copyOf(unconfirmed), move -> move.seal(true)));
    }
}
