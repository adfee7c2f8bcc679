package tv.tiercast.core.plan.hold;

import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.core.plan.draft.Draft;
import tv.tiercast.core.plan.draft.Seat;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteRecord;

/**
 * A viewer that was below its goal for budget when last measured keeps its claim if it falls silent, until its agent says
 * that it has {@link LinkState#LAPSED lapsed}. The ledger's {@code rationed} mark says who was, so that a successor knows it
 * too, and this class keeps that mark true. It does so for the lowest priority as well, whose mark gives no claim, since the history goes by it.
 * A viewer also gets the mark if only a slow log keeps its reports from the planner, and they show room for more.
 */
public final class SilentViewerClaims {
    /** It has nobody to keep room from. */
    private static final int LOWEST_RANK = Priorities.COUNT - 1;

    /** The marks that the record being planned must change. */
    private Map<Long, Boolean> corrections = new LinkedHashMap<>();

    /** The claimants that could not be raised when their room was given out. */
    private LongSet missed = LongSet.of();

    SilentViewerClaims() {}

    /** Whether a seat's goal is unknown, and it may still be owed whatever its link can carry. */
    public static boolean keepsClaim(Draft draft, Seat seat) {
        return !seat.knowsGoal()
                && seat.slot() != Ledger.NONE
                && seat.rank < LOWEST_RANK
                && (seat.kbps() < seat.heldKbps || draft.ledger.isRationed(seat.slot()))
                && !draft.hasLapsedAt(seat.slot());
    }

    static boolean anyKeepsClaim(Draft draft) {
        Ledger ledger = draft.ledger;
        for (int slot = 0; slot < ledger.size() && ledger.rationed() + ledger.parked() > 0; slot++) {
            if (ledger.isRationed(slot) && keepsClaim(draft, draft.standInAt(slot))) {
                return true;
            }
        }
        return false;
    }

    /** After a review. One that {@code gaveRoomOut} was the turn of all who have a claim. */
    void noteMissed(Draft draft, boolean gaveRoomOut) {
        Ledger ledger = draft.ledger;
        LongSet earlier = missed;
        missed = new LongOpenHashSet(0);
        for (int slot = 0; slot < ledger.size() && (gaveRoomOut || !earlier.isEmpty()); slot++) {
            if (ledger.isRationed(slot)
                    && (gaveRoomOut || earlier.contains(ledger.viewer(slot)))
                    && keepsClaim(draft, draft.standInAt(slot))) {
                missed.add(ledger.viewer(slot));
            }
        }
    }

    /** Whether one of those is now measured. It says so once for each. {@code changed} is null if any may be. */
    boolean takeMeasured(Draft draft, @Nullable LongList changed) {
        if (missed.isEmpty()) {
            return false;
        }
        boolean any = false;
        for (long viewer : changed == null ? missed.toLongArray() : changed.toLongArray()) {
            int slot = missed.contains(viewer) ? draft.ledger.slotOf(viewer) : Ledger.NONE;
            any |= slot != Ledger.NONE && LinkState.showsGoal(draft.linkAt(slot)) && missed.remove(viewer);
        }
        return any;
    }

    void startRecord() {
        corrections = corrections.isEmpty() ? corrections : new LinkedHashMap<>();
    }

    /** Takes the viewers whose links have changed, or null for all. {@code scarce} says whether the budget binds. */
    void follow(Draft draft, @Nullable LongList changed, boolean scarce) {
        Ledger ledger = draft.ledger;
        if (changed == null) {
            draft.prefetch();
        }
        for (int i = 0; i < (changed == null ? ledger.size() : changed.size()); i++) {
            int slot = changed == null ? i : ledger.slotOf(changed.getLong(i));
            if (slot != Ledger.NONE) {
                follow(draft, ledger.viewer(slot), slot, scarce);
            }
        }
    }

    private void follow(Draft draft, long viewer, int slot, boolean scarce) {
        boolean marked = draft.ledger.isRationed(slot);
        boolean rationed = LinkState.showsGoal(draft.linkAt(slot))
                ? scarce && isBelowGoal(draft, draft.standInAt(slot))
                : marked
                        ? draft.lineup.rankAt(draft.ledger, slot) == LOWEST_RANK || !draft.hasLapsedAt(slot)
                        : scarce && LinkState.wantsMore(draft.linkAt(slot)) && isShort(draft, draft.standInAt(slot));
        if (rationed != marked) {
            corrections.put(viewer, rationed);
        } else if (!corrections.isEmpty()) {
            corrections.remove(viewer);
        }
    }

    private static boolean isBelowGoal(Draft draft, Seat seat) {
        Ladder ladder = draft.lineup.ladder(seat.channel);
        if (ladder != null) {
            draft.classify(seat, ladder);
        }
        return ladder == null || !seat.isAtGoal(ladder);
    }

    /** Whether a link without limit would give it more. A seat without a slot is a request's, which marks it itself. */
    private static boolean isShort(Draft draft, Seat seat) {
        Ladder ladder = draft.lineup.ladder(seat.channel);
        if (ladder == null || seat.slot() == Ledger.NONE) {
            return false;
        }
        draft.classify(seat, ladder);
        return draft.wishWithoutCeiling(seat, ladder).penalty(seat.heldTier()) > 0;
    }

    /** Whether the record must be made, even if it moves nobody. */
    boolean mustSave() {
        return !corrections.isEmpty();
    }

    /** Adds the corrections to a record, but for those viewers that it marks by placing them. */
    void save(Draft draft, SiteRecord.Builder record, boolean scarce) {
        for (int i = 0; i < record.getChangesCount() && (scarce || mustSave()); i++) {
            placed(draft, record.getChanges(i));
        }
        corrections.forEach((viewer, rationed) -> {
            if (rationed) {
                record.addNewClaims(viewer);
            } else {
                record.addLapsedClaims(viewer);
            }
        });
    }

    private void placed(Draft draft, Change change) {
        if (!corrections.isEmpty()) {
            corrections.remove(change.getViewer());
        }
        // The ledger counts every move for budget as rationing, even one that gives no claim.
        boolean forBudget = change.getReason() == Reason.BUDGET || change.getReason() == Reason.PRIORITY;
        if (forBudget && !change.getRationed()) {
            Seat seat = draft.seatOf(change.getViewer());
            if (seat.rank < LOWEST_RANK || seat.knowsGoal()) {
                corrections.put(change.getViewer(), false);
            }
        }
    }
}
