package tv.tiercast.core.plan.hold;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.plan.draft.Draft;
import tv.tiercast.core.plan.draft.Seat;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteRecord;

/**
 * A viewer that was below its goal for budget when last measured keeps its claim for a while if it falls silent. The
 * ledger's {@code rationed} mark says who was, so that a successor knows it too, and this class keeps that mark true.
 * Silence is timed on a clock that runs only while the site as a whole is measured.
 */
final class SilentViewers {
    private static final long CLAIM_MS = 15_000;

    /** It has nobody to keep room from. */
    private static final int LOWEST_RANK = Priorities.COUNT - 1;

    /** While a claim is kept, a measured site is planned at least this often. A longer gap was an outage. */
    private static final long LONGEST_GAP_MS = 5_500;

    /** The marks that the record being planned must change. */
    private Map<Long, Boolean> corrections = new LinkedHashMap<>();

    private final Long2LongOpenHashMap sinceMs = new Long2LongOpenHashMap(0);
    private long clockMs;

    /** The site has been measured for so much longer. */
    void pass(long elapsedMs) {
        clockMs += Math.min(elapsedMs, LONGEST_GAP_MS);
    }

    /** Starts a record, and tells {@code lapses} of each claim that has ended. */
    void expire(Ledger ledger, LongConsumer lapses) {
        corrections = corrections.isEmpty() ? corrections : new LinkedHashMap<>();
        for (long viewer :
                sinceMs.isEmpty() ? LongArrays.EMPTY_ARRAY : sinceMs.keySet().toLongArray()) {
            int slot = ledger.slotOf(viewer);
            if (slot == Ledger.NONE || !ledger.isRationed(slot)) {
                sinceMs.remove(viewer);
                lapses.accept(viewer);
            } else if (!keepsClaim(viewer)) {
                corrections.put(viewer, false);
                lapses.accept(viewer);
            }
        }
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
        boolean rationed = draft.ledger.isRationed(seat.slot());
        Ladder ladder = draft.lineup.ladder(seat.channel);
        if (seat.knowsGoal() && ladder != null) {
            draft.classify(seat, ladder);
            forget(seat.viewer);
            if (rationed != (scarce && !seat.isAtGoal(ladder))) {
                corrections.put(seat.viewer, !rationed);
            }
        } else if (rationed) {
            sinceMs.putIfAbsent(seat.viewer, clockMs);
        }
    }

    /** Whether the record must be made, even if it moves nobody. */
    boolean mustSave() {
        return !corrections.isEmpty();
    }

    /** Adds the corrections to a record, but for those viewers that it marks by placing them. */
    void save(Draft draft, SiteRecord.Builder record, boolean scarce) {
        for (int i = 0; i < record.getChangesCount() && (scarce || mustSave() || anyKeepsClaim()); i++) {
            placed(record.getChanges(i), draft.seatOf(record.getChanges(i).getViewer()));
        }
        corrections.forEach((viewer, rationed) -> {
            if (rationed) {
                record.addNewClaims(viewer);
            } else {
                record.addLapsedClaims(viewer);
            }
        });
    }

    private void placed(Change change, Seat seat) {
        if (seat.knowsGoal() || change.getRequestKey() != 0 || change.getGone()) {
            forget(change.getViewer());
        }
        if (!seat.knowsGoal() && change.getRationed() && seat.rank < LOWEST_RANK) {
            sinceMs.putIfAbsent(change.getViewer(), clockMs);
        }
        // The ledger counts every move for budget as rationing, even an old one that a mend only makes again.
        boolean forBudget = change.getReason() == Reason.BUDGET || change.getReason() == Reason.PRIORITY;
        if (forBudget && seat.knowsGoal() && !change.getRationed() && seat.rank < LOWEST_RANK) {
            corrections.put(change.getViewer(), false);
        }
    }

    boolean keepsClaim(long viewer) {
        return clockMs - sinceMs.getOrDefault(viewer, -CLAIM_MS) < CLAIM_MS;
    }

    boolean anyKeepsClaim() {
        return !sinceMs.isEmpty();
    }

    private void forget(long viewer) {
        corrections.remove(viewer);
        sinceMs.remove(viewer);
    }
}
