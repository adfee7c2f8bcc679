package tv.tiercast.agent.viewer;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.viewer.Assignment;
import tv.tiercast.protocol.viewer.ToViewer;
import tv.tiercast.runtime.BurstSender;
import tv.tiercast.runtime.BurstSender.Datagram;
import tv.tiercast.runtime.CutStage;

/**
 * The datagrams that tell a fallback's viewers of their moves. The first burst is made while the forwarder saves it. A
 * large site's further bursts are made while the earlier ones are being sent.
 */
final class SealedMoves implements Runnable {
    /** When all but one in so many have confirmed, the others' datagrams were more likely lost than slow. */
    private static final int STRAGGLERS_ONE_IN = 10;

    /** About as many as can be sealed during a sync. */
    static final int MOVES_PER_BURST = 2_048;

    private record Move(Session session, ViewerEndpoint to, Datagram datagram) {}

    private final Ledger delivered;
    private final Sessions sessions;
    private final long number;
    private final int site;
    private final List<Move> unconfirmed = new ArrayList<>();
    private final List<Datagram> firstBurst;
    private final AtomicInteger burstsUnsent = new AtomicInteger(1);
    private int nextSlot;
    private int sealed;

    /**
     * For the viewers that this ledger's newest record has moved.
     *
     * @param delivered is that ledger, or will equal it once the forwarder has confirmed the record
     */
    SealedMoves(Ledger ledger, Ledger delivered, Sessions sessions) {
        this.delivered = delivered;
        this.sessions = sessions;
        number = ledger.version();
        site = ledger.site();
        firstBurst = sealBurst(ledger);
    }

    private List<Datagram> sealBurst(Ledger ledger) {
        List<Datagram> burst = new ArrayList<>();
        for (; nextSlot < ledger.size() && burst.size() < MOVES_PER_BURST; nextSlot++) {
            if (ledger.number(nextSlot) == number) {
                seal(ledger, nextSlot, burst);
            }
        }
        sealed += burst.size();
        return burst;
    }

    private void seal(Ledger ledger, int slot, List<Datagram> burst) {
        Session session = sessions.find(ledger.viewer(slot));
        ViewerEndpoint to = session == null ? null : session.endpoint();
        if (session == null || to == null || sessions.silentMs(session) > AssignmentAnnouncer.MAYBE_DARK_MS) {
            return; // the announcer tells it, without filling the port
        }
        Assignment.Builder assignment = Assignment.newBuilder()
                .setNumber(number)
                .setChannel(ledger.channel(slot))
                .setKbps(ledger.kbps(slot))
                .setAddress(ledger.address(slot))
                .setSource(ledger.source(slot))
                .setReason(ledger.reason(slot))
                .setPriority(ledger.priority(slot));
        Datagram datagram =
                to.seal(ToViewer.newBuilder().setAssignment(assignment).build());
        if (datagram != null) {
            unconfirmed.add(new Move(session, to, datagram));
            burst.add(datagram);
        }
    }

    @SuppressWarnings("ReferenceEquality")
    boolean areFor(Ledger ledger) {
        return ledger == delivered && ledger.version() == number;
    }

    /** Whether this ledger has yet to reach the cut. */
    @SuppressWarnings("ReferenceEquality")
    boolean areAheadOf(Ledger ledger) {
        return ledger == delivered && ledger.version() < number;
    }

    void send(BurstSender sender) {
        List<Datagram> burst = firstBurst;
        for (; nextSlot < delivered.size(); burst = sealBurst(delivered)) {
            burstsUnsent.incrementAndGet();
            sender.send(burst, this);
        }
        sender.send(burst, this);
    }

    @Override
    public void run() {
        if (burstsUnsent.decrementAndGet() == 0) {
            CutStage.TOLD.reachedBy(site);
        }
    }

    boolean areSent() {
        return burstsUnsent.get() == 0;
    }

    /** Call it once the sessions have followed the ledger. A viewer that has changed address meanwhile was not told. */
    void countAsTold(long nowMs) {
        for (Move move : unconfirmed) {
            if (Objects.equals(move.session.endpoint(), move.to)) {
                move.session.tellings = 1;
                move.session.toldMs = nowMs;
            }
        }
    }

    /** Tells the last few again if all others have confirmed, and returns whether they have. */
    boolean repeatToStragglers() {
        unconfirmed.removeIf(move -> move.session.heldNumber() >= number || move.session.number() != number);
        if (unconfirmed.size() > Math.max(1, sealed / STRAGGLERS_ONE_IN)) {
            return false;
        }
        unconfirmed.forEach(move -> move.datagram.sendInTurn());
        return true;
    }
}
