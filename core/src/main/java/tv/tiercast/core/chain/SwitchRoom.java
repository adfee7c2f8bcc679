package tv.tiercast.core.chain;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.chain.SwitchRefusals.Ask;
import tv.tiercast.core.ledger.Groups;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteRecord;

/**
 * Finds out by trying what a driven switch has room for. After a refusal, each record asks the switch for one thing: a new
 * group, or places in the open ones, first for all who want that and then line by line.
 */
final class SwitchRoom {
    /** The planner knows nothing of the switch, and would ask for the same moves again at once. */
    static final long REST_MS = 500;
    /** It outlasts the bars, so that what waits is tried alone again. */
    private static final long SHORT_FOR_MS = SwitchRefusals.BARRED_MS + 5_000;

    private record Attempt(Ask ask, List<Change> changes) {
        boolean isRequested() {
            return changes.stream().anyMatch(SplitChanges::isAsked);
        }
    }

    private final SwitchRefusals refusals = new SwitchRefusals();
    /** By their records' versions. */
    private final NavigableMap<Long, Attempt> underWay = new TreeMap<>();

    private long refusedAtMs = Long.MIN_VALUE / 2;

    /** The switch has had no room for something, which is not known. */
    void onShortage(long nowMs) {
        refusedAtMs = nowMs;
    }

    void onRefused(List<SiteRecord> records, Ledger table, Lineup catalog, long nowMs) {
        Attempt attempt = underWay.get(records.get(records.size() - 1).getVersion());
        if (attempt == null) {
            List<Change> changes = records.stream()
                    .flatMap(record -> record.getChangesList().stream())
                    .toList();
            SplitChanges split = new SplitChanges(changes, table, catalog.portRates());
            Ask ask = Ask.of(split.wanted, split);
            attempt = ask == null ? null : new Attempt(ask, split.wanted);
        }
        if (attempt != null) {
            refusals.add(attempt.ask, attempt.isRequested(), table.groups().carried(), nowMs);
        }
        onShortage(nowMs);
    }

    /** The records through this version are delivered or void. */
    void onDelivered(long version) {
        underWay.headMap(version, true).clear();
    }

    boolean isShort(long nowMs) {
        return nowMs - refusedAtMs < SHORT_FOR_MS;
    }

    /** Whether a move is under way that is likely to be refused, and so to void all that is planned behind it. */
    boolean triesAMove() {
        return !underWay.isEmpty() && !underWay.lastEntry().getValue().isRequested();
    }

    /**
     * The part of a record that asks the switch for one thing which it has not lately refused. A request for which there is no
     * such thing is refused.
     *
     * @param planned with at most one request, and no terms that the site must take
     * @param rationed false if it was planned without regard to the budget
     */
    SiteRecord.Builder confine(
            SiteRecord.Builder planned, long version, Ledger before, Lineup catalog, boolean rationed, long nowMs) {
        Lineup lineup = catalog.under(before.budget());
        SplitChanges split = new SplitChanges(planned.getChangesList(), before, lineup.portRates());
        if (split.wanted.isEmpty()) {
            return planned;
        }
        List<Change> asked = split.wanted.stream().filter(SplitChanges::isAsked).toList();
        SiteRecord.Builder record = planned.clone()
                .clearBudget()
                .clearLapsedClaims()
                .clearNewClaims()
                .clearChanges();
        boolean rests = asked.isEmpty() && nowMs - refusedAtMs < REST_MS;
        for (Attempt attempt : rests ? List.<Attempt>of() : attempts(split, before, lineup)) {
            if (refusals.bars(attempt.ask, nowMs) || attempt.isRequested() == asked.isEmpty()) {
                continue;
            }
            int mostGroups = refusals.mostGroups(attempt.isRequested(), nowMs);
            if (rationed
                    && attempt.changes.equals(split.wanted)
                    && hasAtMost(mostGroups, before.amendedBy(planned.getChangesList()), before)) {
                underWay.put(version, attempt);
                return planned;
            }
            for (List<Change> yielding : List.of(split.yieldingTo(attempt.changes), split.yielding)) {
                List<Change> changes = Stream.of(split.free, yielding, attempt.changes)
                        .flatMap(List::stream)
                        .toList();
                if (fits(changes, before, lineup, mostGroups)) {
                    underWay.put(version, attempt);
                    return record.addAllChanges(changes);
                }
            }
        }
        asked.forEach(change -> record.addRefusalsBuilder()
                .setViewer(change.getViewer())
                .setRequestKey(change.getRequestKey())
                .setChannel(change.getChannel())
                .setReason(Reason.SITE_FULL));
        return record.addAllChanges(split.free);
    }

    /** First the planned places, and then those in open groups that will do in place of a new one. */
    private List<Attempt> attempts(SplitChanges split, Ledger before, Lineup lineup) {
        List<Change> wanted = split.independent();
        List<Change> lesser = wanted.stream()
                .filter(split::opens)
                .map(change -> seated(change, before, lineup))
                .filter(Objects::nonNull)
                .filter(change -> SplitChanges.isAsked(change) || !split.keepsPlace(change))
                .toList();
        Comparator<Attempt> order = Comparator.comparing(Attempt::ask, refusals.inTurn())
                .thenComparing(attempt -> attempt.changes.stream().allMatch(split::gains))
                .thenComparingInt(attempt -> topRank(attempt.changes, before));
        return Stream.of(wanted, lesser)
                .flatMap(changes -> attemptsAt(changes, split).stream().sorted(order))
                .toList();
    }

    private static List<Attempt> attemptsAt(List<Change> changes, SplitChanges split) {
        List<List<Change>> parts = new ArrayList<>();
        for (List<Change> ofGroup : partsOf(changes, change -> Ask.ofGroup(change, split))) {
            Collection<List<Change>> lines = partsOf(ofGroup, split::lineOf);
            parts.add(ofGroup);
            parts.addAll(lines.size() > 1 ? lines : List.of());
        }
        return parts.stream()
                .map(part -> new Attempt(requireNonNull(Ask.of(part, split)), part))
                .toList();
    }

    private static <K> Collection<List<Change>> partsOf(List<Change> changes, Function<Change, K> key) {
        return changes.stream()
                .collect(groupingBy(key, LinkedHashMap::new, toList()))
                .values();
    }

    private static int topRank(List<Change> changes, Ledger before) {
        return changes.stream()
                .mapToInt(change -> before.slotOf(change.getViewer()))
                .map(slot -> slot == Ledger.NONE ? 0 : before.plannedRank(slot))
                .min()
                .orElseThrow();
    }

    private static boolean fits(List<Change> changes, Ledger before, Lineup lineup, int mostGroups) {
        Ledger after = before.amendedBy(changes);
        return after.fits(before.budget())
                && hasAtMost(mostGroups, after, before)
                && SplitChanges.channelsOf(changes).stream()
                        .allMatch(channel -> after.groups().carried(channel)
                                <= Math.max(lineup.maxGroups(), before.groups().carried(channel)));
    }

    private static boolean hasAtMost(int groups, Ledger after, Ledger before) {
        return after.groups().carried() <= Math.max(groups, before.groups().carried());
    }

    /** The change, for the best open group that is no higher and that the viewer can play; null if there is none. */
    private static @Nullable Change seated(Change change, Ledger before, Lineup lineup) {
        Ladder ladder = lineup.ladder(change.getChannel());
        if (ladder == null) {
            return null;
        }
        String device =
                change.getDevice().isEmpty() ? before.device(before.slotOf(change.getViewer())) : change.getDevice();
        int options = ladder.playable(lineup.device(device)) & ladder.upTo(change.getKbps());
        Groups open = before.groups();
        Change best = null;
        for (int group = open.first(change.getChannel()); group != Ledger.NONE; group = open.next(group)) {
            if ((ladder.bitOf(open.kbps(group)) & options) != 0) {
                best = change.toBuilder()
                        .setKbps(open.kbps(group))
                        .setAddress(open.address(group))
                        .setSource(open.source(group))
                        .build();
            }
        }
        return best;
    }
}
