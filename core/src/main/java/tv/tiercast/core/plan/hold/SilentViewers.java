package tv.tiercast.core.plan.hold;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Comparator;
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
import tv.tiercast.protocol.ledger.ClaimAges;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteRecord;

/**
 * A viewer that was below its goal for budget when last measured keeps its claim for a while if it falls silent. The
 * ledger's {@code rationed} mark says who was, so that a successor knows it too, and this class keeps that mark true.
 * Silence is timed on a clock that runs only while the site as a whole is measured. The ledger also keeps how long
 * each claimant has been silent, so that changes of leader do not prolong a claim.
 */
final class SilentViewers {
    private static final long CLAIM_MS = 15_000;

    /** It has nobody to keep room from. */
    private static final int LOWEST_RANK = Priorities.COUNT - 1;

    /** While a claim is kept, a measured site is planned at least this often. A longer gap was an outage. */
    private static final long LONGEST_GAP_MS = 5_500;

    private static final long SAVE_EVERY_MS = 1_000;

    /** The longest silences are saved. The others' turn comes as those lapse. */
    private static final int MAX_SAVED = 2_000;

    /** The marks that the record being planned must change. */
    private Map<Long, Boolean> corrections = new LinkedHashMap<>();

    /** When each viewer fell silent, and those of them that are rationed. */
    private final Long2LongOpenHashMap sinceMs = new Long2LongOpenHashMap(0);

    private final LongSet claimants = new LongOpenHashSet(0);
    private long clockMs;
    private long savedClockMs = -SAVE_EVERY_MS;

    /** What the last planner saved, until the site is first measured. */
    private @Nullable ClaimAges inherited;

    /** This agent's viewers may have been silent for any time before this planner first sees them measured. */
    private boolean joinedLate;

    SilentViewers(Ledger ledger) {
        inherited = ledger.holds().claimAges();
        joinedLate = ledger.holds().saved().hasSiteMs();
    }

    /** The site is measured. The first time, counts the silence from before this planner, but for an outage. */
    void catchUp(long nowMs) {
        if (inherited == null) {
            joinedLate = false;
            return;
        }
        long gapMs = inherited.hasAtMs() ? Math.max(0, nowMs - inherited.getAtMs()) : 0;
        long countedMs = gapMs > LONGEST_GAP_MS ? 0 : gapMs;
        for (int i = 0; i < Math.min(inherited.getViewerCount(), inherited.getSilentMsCount()); i++) {
            sinceMs.put(inherited.getViewer(i), clockMs - countedMs - inherited.getSilentMs(i));
        }
        inherited = null;
    }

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
        } else if (joinedLate && draft.isSilentAt(slot)) {
            sinceMs.put(viewer, clockMs - CLAIM_MS);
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

    /** Whether the ledger's silences are out of date. */
    boolean hasAged(Ledger ledger) {
        return claimants.isEmpty()
                ? ledger.holds().claimAges().getViewerCount() > 0
                : clockMs - savedClockMs >= SAVE_EVERY_MS;
    }

    ClaimAges saveAges(long nowMs) {
        savedClockMs = clockMs;
        ClaimAges.Builder claimAges = ClaimAges.newBuilder().setAtMs(nowMs);
        claimants
                .longStream()
                .boxed()
                .sorted(Comparator.<Long>comparingLong(viewer -> sinceMs.get(viewer.longValue()))
                        .thenComparing(Comparator.naturalOrder()))
                .limit(MAX_SAVED)
                .mapToLong(Long::longValue)
                .forEachOrdered(viewer -> claimAges.addViewer(viewer).addSilentMs((int)
                        Math.min(CLAIM_MS, clockMs - sinceMs.get(viewer))));
        return claimAges.build();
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
