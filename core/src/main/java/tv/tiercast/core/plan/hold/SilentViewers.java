package tv.tiercast.core.plan.hold;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.plan.draft.Draft;
import tv.tiercast.core.plan.draft.Seat;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Reason;

/**
 * Who was below its goal for budget when last measured, and so keeps its claim for a while if it falls silent. Silence
 * is timed on a clock that runs only while the site as a whole is measured.
 */
final class SilentViewers {
    private static final long CLAIM_MS = 15_000;
    /** It has nobody to keep room from. */
    private static final int LOWEST_RANK = Priorities.COUNT - 1;
    /** While a claim is kept, a measured site is planned at least this often. A longer gap was an outage. */
    private static final long LONGEST_GAP_MS = 5_500;

    /** The ledger's word stands for a viewer that is in neither set: it is only as new as the viewer's last move. */
    private final LongSet wanting = new LongOpenHashSet(0);

    private final LongSet content = new LongOpenHashSet(0);
    private final LongSet lapsed = new LongOpenHashSet(0);
    private final Long2LongOpenHashMap sinceMs = new Long2LongOpenHashMap(0);
    private long clockMs;

    /** The site has been measured for so much longer. */
    void pass(long elapsedMs) {
        clockMs += Math.min(elapsedMs, LONGEST_GAP_MS);
    }

    /** Takes the viewers whose links have changed, or null for all. {@code scarce} says whether the budget binds. */
    void follow(Draft draft, @Nullable LongList changed, boolean scarce) {
        for (int i = 0; i < (changed == null ? draft.ledger.size() : changed.size()); i++) {
            Seat seat = draft.seatOf(changed == null ? draft.ledger.viewer(i) : changed.getLong(i));
            if (!seat.isAbsent() && seat.rank < LOWEST_RANK) {
                follow(draft, seat, scarce);
            }
        }
    }

    private void follow(Draft draft, Seat seat, boolean scarce) {
        long viewer = seat.viewer;
        boolean rationed = draft.ledger.isRationed(seat.slot());
        Ladder ladder = draft.lineup.ladder(seat.channel);
        if (seat.knowsGoal() && ladder != null) {
            draft.classify(seat, ladder);
            forget(viewer);
            if (rationed != (scarce && !seat.isAtGoal(ladder))) {
                (rationed ? content : wanting).add(viewer);
            }
        } else if (!lapsed.contains(viewer) && (rationed ? !content.contains(viewer) : wanting.contains(viewer))) {
            sinceMs.putIfAbsent(viewer, clockMs);
        } else {
            sinceMs.remove(viewer); // the record that lowered it was lost
        }
    }

    /** A record has placed a viewer, and the ledger's word on it is new again. */
    void placed(Change change, Seat seat) {
        long viewer = change.getViewer();
        if (seat.knowsGoal() || change.getRequestKey() != 0 || change.getGone()) {
            forget(viewer);
        }
        if (!seat.knowsGoal() && change.getRationed() && seat.rank < LOWEST_RANK && !lapsed.contains(viewer)) {
            content.remove(viewer);
            sinceMs.putIfAbsent(viewer, clockMs);
        }
        // The ledger counts every move for budget as rationing, even an old one that a mend only makes again.
        boolean forBudget = change.getReason() == Reason.BUDGET || change.getReason() == Reason.PRIORITY;
        if (forBudget && seat.knowsGoal() && !change.getRationed()) {
            content.add(viewer);
        }
    }

    boolean keepsClaim(long viewer) {
        return sinceMs.containsKey(viewer);
    }

    boolean isEmpty() {
        return wanting.isEmpty() && content.isEmpty() && lapsed.isEmpty() && sinceMs.isEmpty();
    }

    boolean anyKeepsClaim() {
        return !sinceMs.isEmpty();
    }

    /** Tells {@code lapses} of each claim that has just ended. */
    void expire(LongConsumer lapses) {
        for (long viewer :
                sinceMs.isEmpty() ? LongArrays.EMPTY_ARRAY : sinceMs.keySet().toLongArray()) {
            if (clockMs - sinceMs.get(viewer) >= CLAIM_MS) {
                forget(viewer);
                lapsed.add(viewer);
                lapses.accept(viewer);
            }
        }
    }

    private void forget(long viewer) {
        wanting.remove(viewer);
        content.remove(viewer);
        lapsed.remove(viewer);
        sinceMs.remove(viewer);
    }
}
