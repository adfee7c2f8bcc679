package tv.tiercast.core.plan.hold;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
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

    /** When each viewer fell silent, and those of them that are rationed. */
    private final Long2LongOpenHashMap sinceMs = new Long2LongOpenHashMap(0);

    private final LongSet claimants = new LongOpenHashSet(0);
    private long clockMs;

    /** The site has been measured for so much longer. */
    void pass(long elapsedMs) {
        clockMs += Math.min(elapsedMs, LONGEST_GAP_MS);
    }

    /** Starts a record, and tells {@code lapses} of each claim that has ended. */
    void expire(Ledger ledger, LongConsumer lapses) {
        corrections = corrections.isEmpty() ? corrections : new LinkedHashMap<>();
        for (long viewer : claimants.isEmpty() ? LongArrays.EMPTY_ARRAY : claimants.toLongArray()) {
            int slot = ledger.slotOf(viewer);
            if (slot == Ledger.NONE || !ledger.isRationed(slot)) {
                claimants.remove(viewer);
                lapses.accept(viewer);
            } else if (!keepsClaim(viewer)) {
                corrections.put(viewer, false);
                lapses.accept(viewer);
            }
        }
    }

    /** Takes the viewers whose links have changed, or null for all. {@code scarce} says whether the budget binds. */
    void follow(Draft draft, @Nullable LongList changed, boolean scarce) {
        Ledger ledger = draft.ledger;
        if (changed == null) {
            draft.prefetch();
        }
        for (int i = 0; i < (changed == null ? ledger.size() : changed.size()); i++) {
            int slot = changed == null ? i : ledger.slotOf(changed.getLong(i));
            if (slot != Ledger.NONE && ledger.rank(slot) < LOWEST_RANK) {
                follow(draft, ledger.viewer(slot), slot, scarce);
            }
        }
    }

    private void follow(Draft draft, long viewer, int slot, boolean scarce) {
        boolean rationed = draft.ledger.isRationed(slot);
        if (Seat.showsGoal(draft.linkAt(slot))) {
            forget(viewer);
            if (rationed != (scarce && isBelowGoal(draft, draft.seatOf(viewer)))) {
                corrections.put(viewer, !rationed);
            }
        } else if (rationed) {
            claim(viewer);
        } else {
            sinceMs.putIfAbsent(viewer, clockMs);
        }
    }

    private static boolean isBelowGoal(Draft draft, Seat seat) {
        Ladder ladder = draft.lineup.ladder(seat.channel);
        if (ladder != null) {
            draft.classify(seat, ladder);
        }
        return ladder == null || !seat.isAtGoal(ladder);
    }

    /** Being lowered gives no claim to a viewer that has been silent for too long already. */
    private void claim(long viewer) {
        sinceMs.putIfAbsent(viewer, clockMs);
        claimants.add(viewer);
        if (!keepsClaim(viewer)) {
            corrections.put(viewer, false);
        }
    }

    /** Whether the record must be made, even if it moves nobody. */
    boolean mustSave() {
        return !corrections.isEmpty();
    }

    /** Adds the corrections to a record, but for those viewers that it marks by placing them. */
    void save(Draft draft, SiteRecord.Builder record, boolean scarce) {
        for (int i = 0; i < record.getChangesCount() && (scarce || mustSave() || !sinceMs.isEmpty()); i++) {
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
            claim(change.getViewer());
        }
        // The ledger counts every move for budget as rationing, even an old one that a mend only makes again.
        boolean forBudget = change.getReason() == Reason.BUDGET || change.getReason() == Reason.PRIORITY;
        if (forBudget && seat.knowsGoal() && !change.getRationed() && seat.rank < LOWEST_RANK) {
            corrections.put(change.getViewer(), false);
        }
    }

    boolean keepsClaim(long viewer) {
        return claimants.contains(viewer) && clockMs - sinceMs.get(viewer) < CLAIM_MS;
    }

    boolean anyKeepsClaim() {
        return !claimants.isEmpty();
    }

    private void forget(long viewer) {
        if (!corrections.isEmpty()) {
            corrections.remove(viewer);
        }
        if (!sinceMs.isEmpty()) {
            sinceMs.remove(viewer);
            claimants.remove(viewer);
        }
    }
}
