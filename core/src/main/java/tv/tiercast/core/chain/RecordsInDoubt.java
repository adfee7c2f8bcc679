package tv.tiercast.core.chain;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.LedgerDifference;
import tv.tiercast.core.ledger.RecentRefusals;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Refusal;

/**
 * What an opening takes back of records that a lost disk may have delivered. None of their requests has been admitted, since
 * that waits until the controllers know of the delivery. But a member is told of its move at once, so its own word decides.
 * One that says nothing keeps its move, unless that is a raise and the disk may be the one that never got it.
 * One that only asks will hear whatever is decided, so it goes by the disk unless that is known to be lost.
 */
final class RecordsInDoubt {
    private final Ledger sure;
    private final Ledger newest;
    private final List<Change> undoing = new ArrayList<>();
    private final List<Refusal> withdrawals = new ArrayList<>();
    private boolean guesses;

    /**
     * @param sure the newest ledger that was surely delivered
     * @param diskWasLost whether the table is known to lack something that was delivered
     * @param newest what the records lead to
     * @param heldNumber as {@link SiteWorld#heldNumber}
     */
    RecordsInDoubt(Ledger sure, boolean diskWasLost, Ledger newest, LongUnaryOperator heldNumber) {
        this.sure = sure;
        this.newest = newest;
        for (int slot = 0; slot < newest.size(); slot++) {
            int was = sure.slotOf(newest, slot);
            if (was != Ledger.NONE && isUntouched(was, slot)) {
                continue;
            }
            long held = heldNumber.applyAsLong(newest.viewer(slot));
            if (was == Ledger.NONE) {
                withdraw(
                        slot, Change.newBuilder().setViewer(newest.viewer(slot)).setGone(true));
                continue;
            }
            guesses |= held <= 0;
            boolean goesByDisk = held == SiteWorld.ASKS_WHAT_IT_HOLDS || isRaised(sure, was, newest, slot);
            if (held > 0 ? held <= sure.version() : goesByDisk && !diskWasLost) {
                putBack(was, slot);
            }
        }
    }

    /** For records that nobody can have heard of. It undoes nothing, since the opening starts from the sure ledger. */
    static RecordsInDoubt untold(Ledger sure, Ledger newest) {
        RecordsInDoubt doubted = new RecordsInDoubt(sure, false, newest, viewer -> sure.version());
        doubted.undoing.clear();
        return doubted;
    }

    /** Takes back only the raises. */
    static List<Change> lowerings(Ledger sure, Ledger newest) {
        List<Change> changes = new ArrayList<>();
        for (int slot = 0; slot < newest.size(); slot++) {
            int was = sure.slotOf(newest, slot);
            if (was != Ledger.NONE && isRaised(sure, was, newest, slot)) {
                changes.add(placeIn(sure, was).build());
            }
        }
        return changes;
    }

    /** The changes to the newest ledger. */
    List<Change> undoing() {
        return undoing;
    }

    /** For the requests that those undo. */
    List<Refusal> withdrawals() {
        return withdrawals;
    }

    /** Whether a viewer with a move in doubt has named no number. */
    boolean guesses() {
        return guesses;
    }

    private boolean isUntouched(int was, int slot) {
        return sure.requestKey(was) == newest.requestKey(slot)
                && sure.channel(was) == newest.channel(slot)
                && sure.kbps(was) == newest.kbps(slot);
    }

    private static boolean isRaised(Ledger sure, int was, Ledger newest, int slot) {
        return sure.channel(was) == newest.channel(slot) && sure.kbps(was) < newest.kbps(slot);
    }

    private static Change.Builder placeIn(Ledger sure, int was) {
        return LedgerDifference.stayOf(sure, was).setReturnsToKbps(sure.returnsToKbps(was));
    }

    private void putBack(int was, int slot) {
        Change.Builder change = placeIn(sure, was);
        if (sure.requestKey(was) == newest.requestKey(slot)) {
            undoing.add(change.build());
            return;
        }
        withdraw(
                slot,
                change.setRequestKey(sure.requestKey(was))
                        .setDevice(sure.device(was))
                        .setPriority(newest.priority(slot))
                        .setTicket(newest.ticket(slot)));
    }

    private void withdraw(int slot, Change.Builder change) {
        undoing.add(change.build());
        withdrawals.add(RecentRefusals.withdrawal(newest.viewer(slot), newest.requestKey(slot), newest.channel(slot)));
    }
}
