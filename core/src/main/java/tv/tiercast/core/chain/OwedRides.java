package tv.tiercast.core.chain;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Groups;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.link.LinkFilter;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.core.link.SecondLook;
import tv.tiercast.core.plan.Work;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.Refusal;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.SiteRecordOrBuilder;
import tv.tiercast.protocol.site.SiteRequest;

/**
 * A viewer whose group must close is owed a higher one that is open anyway, if its link carries that. The planner knows only the
 * last survey, which lacks a viewer that has a request under way, or whose reports are unread or too old for a slow log. So the
 * site looks again before it lowers a viewer past such a group. See journal/bugs/lowered-for-want-of-a-survey.md.
 */
final class OwedRides {
    /** How long planning waits for reports, or for a quicker log. */
    private static final long PATIENCE_MS = 3_000;

    private static final long RETRY_MS = 100;
    private static final long LONG_AGO = Long.MIN_VALUE / 2;

    /** Each plan may lower other viewers than the last. */
    private static final int MOST_PLANS = 3;

    /** A viewer that a record lowers, the ceiling that it was planned with, and the groups that stay open above it. */
    private record Passed(int slot, int ceilingKbps, List<Integer> higherKbps) {
        /** Whether this ceiling allows a group that the planned one does not. */
        boolean gainsBy(int otherKbps) {
            return higherKbps.stream().anyMatch(kbps -> kbps > ceilingKbps && kbps <= otherKbps);
        }
    }

    private final SiteWorld world;
    private long doubtedSinceMs;
    private long doubtedMs = LONG_AGO;
    private long doubtedAtSeq;
    private long waitsUntilMs;

    OwedRides(SiteWorld world) {
        this.world = world;
    }

    /** Nothing but a budget is worth planning before then. */
    long waitsUntilMs() {
        return waitsUntilMs;
    }

    /**
     * The next record, or null if there is none, or none before {@link #waitsUntilMs}.
     *
     * @param measured plans this work on that ledger
     * @param blind plans on it without measurements
     */
    SiteRecord.@Nullable Builder plan(
            Work work,
            Ledger before,
            Supplier<SiteRecord.@Nullable Builder> measured,
            Function<Work, SiteRecord.@Nullable Builder> blind) {
        SiteRecord.Builder record = measured.get();
        List<Passed> passed = passedIn(record, before);
        Map<Integer, SecondLook> looks = new TreeMap<>();
        for (int plans = 1; plans < MOST_PLANS && lookAgain(passed, work, before, looks); plans++) {
            // A record that is dropped takes the states of those that it moved with it.
            looks.forEach((slot, look) -> world.measurements().take(look, before, slot));
            record = measured.get();
            passed = passedIn(record, before);
        }
        if (record == null || passed.isEmpty()) {
            return record;
        }
        Budget budget = work.budget();
        if (budget != null) {
            // It waits for nothing, and must not expire. If it cuts nothing, it goes alone, so that the rest can wait.
            SiteRecord.Builder alone = before.fits(budget) ? blind.apply(Work.of(budget)) : null;
            return alone != null && passedIn(alone, before).isEmpty() ? alone : record;
        }
        if (world.surveyAheadMs() > LinkFilter.HARMLESS_AHEAD_MS) {
            return avoid(blind.apply(work), work, before, blind);
        }
        if (passed.stream()
                .anyMatch(each -> each.gainsBy(lookAt(each, work, before).mayShowKbps()))) {
            // Reports come within a second or two, so each request has a patience of its own.
            doubtedMs = before.throughSeq() == doubtedAtSeq ? doubtedMs : LONG_AGO;
            doubtedAtSeq = before.throughSeq();
            if (waits()) {
                return null;
            }
        }
        // That no ride is owed holds no longer than a measurement does.
        long oldestMs = Math.max(0, world.nowMs() + world.surveyAheadMs() - LinkFilter.WINDOW_MS);
        return record.setOldestMeasurementMs(
                record.hasOldestMeasurementMs() ? Math.min(record.getOldestMeasurementMs(), oldestMs) : oldestMs);
    }

    /**
     * For a site whose log is too slow for what it has measured to hold: this record if it lowers nobody past an open group, or else one that
     * admits to the cheapest seat. A request for which even that is too much waits, and at last is refused.
     *
     * @param planned without measurements
     */
    SiteRecord.@Nullable Builder avoid(
            SiteRecord.@Nullable Builder planned,
            Work work,
            Ledger before,
            Function<Work, SiteRecord.@Nullable Builder> blind) {
        if (!passesForRequest(planned, before)) {
            return planned;
        }
        SiteRequest first = work.requests().get(0);
        SiteRecord.Builder record = blind.apply(Work.frugal(first));
        if (first.getChannel() == 0 || !passesForRequest(record, before)) {
            return record;
        }
        return waits()
                ? null
                : SiteRecord.newBuilder()
                        .setThroughSeq(first.getSeq())
                        .addRefusals(Refusal.newBuilder()
                                .setViewer(first.getViewer())
                                .setRequestKey(first.getRequestKey())
                                .setChannel(first.getChannel())
                                .setReason(Reason.OVERLOAD));
    }

    /** Begins a wait, unless doubts have kept coming for too long. */
    private boolean waits() {
        long nowMs = world.nowMs();
        doubtedSinceMs = nowMs - doubtedMs > PATIENCE_MS ? nowMs : doubtedSinceMs;
        doubtedMs = nowMs;
        boolean patient = nowMs - doubtedSinceMs < PATIENCE_MS;
        waitsUntilMs = patient ? nowMs + RETRY_MS : waitsUntilMs;
        return patient;
    }

    /** Adds the looks that show room for a group that the plan knew of none for, and returns whether any is new. */
    private boolean lookAgain(List<Passed> passed, Work work, Ledger before, Map<Integer, SecondLook> looks) {
        int known = looks.size();
        for (Passed each : passed) {
            SecondLook look = lookAt(each, work, before);
            if (LinkState.isFresh(look.link()) && each.gainsBy(LinkState.ceilingKbps(look.link()))) {
                looks.put(each.slot, look);
            }
        }
        return looks.size() > known;
    }

    private SecondLook lookAt(Passed passed, Work work, Ledger before) {
        return world.lookAgain(before.viewer(passed.slot), !work.isEmpty());
    }

    private static boolean passesForRequest(SiteRecord.@Nullable Builder record, Ledger before) {
        return record != null
                && record.getThroughSeq() != 0
                && !passedIn(record, before).isEmpty();
    }

    /** Those whom the record lowers for others' sake, though their channels have groups above those that they hold. */
    private static List<Passed> passedIn(@Nullable SiteRecordOrBuilder record, Ledger before) {
        List<Passed> passed = List.of();
        Map<Integer, Multiset<Integer>> groups = null;
        for (int i = 0; record != null && i < record.getChangesCount(); i++) {
            Change move = record.getChanges(i);
            int slot = isForOthers(move.getReason()) ? before.slotOf(move.getViewer()) : Ledger.NONE;
            if (slot == Ledger.NONE || move.getKbps() >= before.kbps(slot)) {
                continue;
            }
            if (groups == null) {
                groups = groupsAfter(record, before);
                passed = new ArrayList<>(0);
            }
            List<Integer> higherKbps = requireNonNull(groups.get(move.getChannel())).elementSet().stream()
                    .filter(kbps -> kbps > before.kbps(slot))
                    .toList();
            if (!higherKbps.isEmpty()) {
                passed.add(new Passed(slot, move.getCeilingKbps(), higherKbps));
            }
        }
        return passed;
    }

    private static boolean isForOthers(Reason reason) {
        return reason == Reason.BUDGET || reason == Reason.PRIORITY || reason == Reason.CONSOLIDATION;
    }

    /** The rates that the viewers have, of each channel that the record touches. */
    private static Map<Integer, Multiset<Integer>> groupsAfter(SiteRecordOrBuilder record, Ledger before) {
        Groups open = before.groups();
        Function<Integer, Multiset<Integer>> ratesBefore = channel -> {
            Multiset<Integer> rates = HashMultiset.create();
            for (int group = open.first(channel); group != Ledger.NONE; group = open.next(group)) {
                rates.add(open.kbps(group), open.members(group));
            }
            return rates;
        };
        Map<Integer, Multiset<Integer>> byChannel = new HashMap<>();
        for (Change change : record.getChangesList()) {
            int slot = before.slotOf(change.getViewer());
            if (slot != Ledger.NONE) {
                byChannel.computeIfAbsent(before.channel(slot), ratesBefore).remove(before.kbps(slot));
            }
            byChannel.computeIfAbsent(change.getChannel(), ratesBefore).add(change.getKbps());
        }
        return byChannel;
    }
}
