package tv.tiercast.core.ledger;

import java.util.ArrayList;
import java.util.List;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.KeptRefusal;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.Refusal;

/** What lies between two ledgers of a site, for display. */
public final class LedgerDifference {
    private LedgerDifference() {}

    /** A change for each viewer that is elsewhere. It has a priority if a request must have made it. */
    public static List<Change> moves(Ledger before, Ledger after) {
        List<Change> moves = new ArrayList<>();
        for (int slot = 0; slot < after.size(); slot++) {
            int was = before.slotOf(after, slot);
            boolean asked = was == Ledger.NONE
                    || before.channel(was) != after.channel(slot)
                    || before.rank(was) != after.rank(slot);
            if (asked || before.kbps(was) != after.kbps(slot)) {
                moves.add((asked ? placeOf(after, slot) : stayOf(after, slot)).build());
            }
        }
        for (int slot = 0; slot < before.size(); slot++) {
            if (after.slotOf(before, slot) == Ledger.NONE) {
                long viewer = before.viewer(slot);
                boolean left =
                        after.departures().keyOf(viewer) != before.departures().keyOf(viewer);
                moves.add(Change.newBuilder()
                        .setViewer(viewer)
                        .setGone(true)
                        .setReason(left ? Reason.LEFT : Reason.EXPIRED)
                        .build());
            }
        }
        return moves;
    }

    /** Whether the change puts its viewer in another group than this ledger does, or in none. */
    public static boolean isMove(Ledger from, Change change) {
        int slot = from.slotOf(change.getViewer());
        return slot == Ledger.NONE
                ? !change.getGone()
                : change.getGone() || from.channel(slot) != change.getChannel() || from.kbps(slot) != change.getKbps();
    }

    /** The change that puts a viewer where this ledger has it. */
    public static Change backTo(Ledger ledger, long viewer) {
        int slot = ledger.slotOf(viewer);
        return slot == Ledger.NONE
                ? Change.newBuilder()
                        .setViewer(viewer)
                        .setGone(true)
                        .setReason(Reason.LEFT)
                        .build()
                : stayOf(ledger, slot).build();
    }

    public static Change.Builder placeOf(Ledger ledger, int slot) {
        return Change.newBuilder()
                .setViewer(ledger.viewer(slot))
                .setChannel(ledger.channel(slot))
                .setKbps(ledger.kbps(slot))
                .setAddress(ledger.address(slot))
                .setSource(ledger.source(slot))
                .setReason(ledger.reason(slot))
                .setRationed(ledger.isRationed(slot))
                .setPriority(ledger.priority(slot))
                .setDevice(ledger.device(slot))
                .setRequestKey(ledger.requestKey(slot));
    }

    /** The same as a change that carries out no request. */
    public static Change.Builder stayOf(Ledger ledger, int slot) {
        return placeOf(ledger, slot).clearPriority().clearDevice().clearRequestKey();
    }

    public static List<Refusal> refusals(Ledger before, Ledger after) {
        return after.refusals().all().stream()
                .map(KeptRefusal::getRefusal)
                .filter(refusal -> before.refusals().of(refusal.getViewer(), refusal.getRequestKey()) == null)
                .toList();
    }
}
