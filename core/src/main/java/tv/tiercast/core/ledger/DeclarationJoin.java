package tv.tiercast.core.ledger;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.ledger.CallTimes;
import tv.tiercast.protocol.ledger.Declaration;

/**
 * Joins two histories of a site's declarations, either of which may lack calls that the other has. No call is played
 * again. Each source keeps its later declaration, its later reading and its later withdrawal, and then that withdrawal ends
 * the reading or not. So the two may come in either order, and a history gains nothing from its own past.
 */
public final class DeclarationJoin {
    private static final Comparator<Declaration> BY_TURN = Comparator.comparingLong(Declaration::getSequence)
            .thenComparingLong(call -> call.getBorrowed() == 0 ? Long.MAX_VALUE : call.getBorrowed());

    /** Only copies of one call are equal in it. */
    private static final Comparator<Declaration> BY_TIME = Comparator.<Declaration>comparingLong(CallClock::takenMs)
            .thenComparing(BY_TURN)
            .thenComparingLong(Declaration::getMadeWallMs);

    private static final Comparator<Declaration> BY_WITHDRAWAL = Comparator.<Declaration>comparingLong(
                    call -> CallClock.of(call).getWithdrewMs())
            .thenComparingInt(call -> CallClock.of(call).getOvertaken())
            .thenComparingLong(Declaration::getFenceSequence);

    /** What one history has of a source. */
    private record Source(
            @Nullable Declaration declared, @Nullable Declaration reading) {
        static final Source NONE = new Source(null, null);

        Stream<Declaration> calls() {
            return Stream.concat(Stream.ofNullable(declared), Stream.ofNullable(reading));
        }
    }

    private DeclarationJoin() {}

    /** Oldest first. Where two copies of a call differ only in their seals or shares, it keeps the first's. */
    public static List<Declaration> of(List<Declaration> one, List<Declaration> other) {
        Map<String, Source> joined = bySource(one);
        bySource(other).forEach((name, source) -> joined.merge(name, source, DeclarationJoin::join));
        return joined.values().stream()
                .flatMap(Source::calls)
                .sorted(Comparator.comparingLong(CallClock::takenMs))
                .toList();
    }

    /** Whether they are copies of one call, as it was taken once. */
    public static boolean isSameCall(Declaration one, Declaration other) {
        return BY_TIME.compare(one, other) == 0;
    }

    /** Dates the calls that were taken while the site had yet to report after all of the site's, whatever the clocks said. */
    public static List<Declaration> datedAfter(List<Declaration> ours, List<Declaration> sites, long unreportedIn) {
        if (unreportedIn == 0) {
            return ours;
        }
        Map<String, Source> lost = bySource(sites.stream()
                .filter(call -> call.getUnreportedIn() != unreportedIn)
                .toList());
        List<Declaration> dated = new ArrayList<>();
        bySource(ours).forEach((name, source) -> {
            long fromMs = source.calls()
                    .filter(call -> call.getUnreportedIn() == unreportedIn)
                    .mapToLong(call -> CallClock.of(call).getUnreportedFromMs())
                    .min()
                    .orElse(0);
            source.calls()
                    .forEach(call -> dated.add(
                            call.getUnreportedIn() == unreportedIn
                                    ? movedPast(lost.getOrDefault(name, Source.NONE), call, fromMs)
                                    : call));
        });
        return dated;
    }

    private static Declaration movedPast(Source lost, Declaration call, long fromMs) {
        long byMs = lost.calls().mapToLong(CallClock::takenMs).max().orElse(0) + 1 - fromMs;
        Declaration.Builder moved = call.toBuilder();
        if (byMs > 0) {
            LongUnaryOperator later = ms -> ms < fromMs ? ms : ms + byMs;
            CallTimes times = CallClock.of(call);
            moved.getTimesBuilder()
                    .setTakenMs(later.applyAsLong(times.getTakenMs()))
                    .setWithdrewMs(later.applyAsLong(times.getWithdrewMs()))
                    .setUnfencedMs(later.applyAsLong(times.getUnfencedMs()))
                    .setOtherTokenMs(later.applyAsLong(times.getOtherTokenMs()))
                    .setUnreportedFromMs(later.applyAsLong(times.getUnreportedFromMs()));
        }
        return moved.setFoundNothing(call.getFoundNothing() && lost.calls().allMatch(PlannedBudgets::isOver))
                .build();
    }

    private static Source join(Source one, Source other) {
        Declaration declared = later(one.declared, other.declared);
        if (declared != null && one.declared != null && other.declared != null) {
            declared = withWithdrawals(declared, one.declared, other.declared);
        }
        Declaration reading = later(one.reading, other.reading);
        Source joined = new Source(declared, reading);
        // Without news nothing is judged anew, since the times of an earlier release's calls can mislead.
        return declared != null && reading != null && !joined.equals(one) && ends(declared, reading)
                ? new Source(declared, reading.toBuilder().setWithdrawn(true).build())
                : joined;
    }

    /** What would stand if the later of the two had been asked for after the other. */
    private static @Nullable Declaration later(@Nullable Declaration one, @Nullable Declaration other) {
        if (one == null || other == null) {
            return one == null ? other : one;
        }
        if (isSameCall(one, other)) {
            return PlannedBudgets.isFurther(other, one) || (PlannedBudgets.isOver(other) && !PlannedBudgets.isOver(one))
                    ? other
                    : one;
        }
        boolean undated = !one.hasTimes() && !other.hasTimes() && !one.getLinkReading();
        boolean inOrder = (undated ? BY_TURN.thenComparing(BY_TIME) : BY_TIME).compare(one, other) < 0;
        Declaration first = inOrder ? one : other;
        Declaration last = inOrder ? other : one;
        boolean countsAnew = Budgets.isOtherTokensReading(last, first)
                || CallClock.of(last).getOtherTokenMs() > CallClock.takenMs(first);
        if (countsAnew || Budgets.isNewer(last, first)) {
            return last;
        }
        return last.getBorrowed() == 0 ? first : Budgets.after(first, last);
    }

    private static Declaration withWithdrawals(Declaration newest, Declaration one, Declaration other) {
        boolean inOrder = BY_WITHDRAWAL.compare(one, other) < 0;
        Declaration first = inOrder ? one : other;
        Declaration last = inOrder ? other : one;
        boolean oneFence = first.getFenceToken() == last.getFenceToken()
                && CallClock.of(last).getUnfencedMs() < CallClock.of(first).getWithdrewMs();
        CallTimes times = CallClock.of(newest).toBuilder()
                .setWithdrewMs(CallClock.of(last).getWithdrewMs())
                .setUnfencedMs(Math.max(
                        CallClock.of(last).getUnfencedMs(),
                        oneFence
                                ? CallClock.of(first).getUnfencedMs()
                                : CallClock.of(first).getWithdrewMs()))
                .build();
        Declaration.Builder joined = newest.toBuilder()
                .setFenceToken(last.getFenceToken())
                .setFenceSequence(Math.max(last.getFenceSequence(), oneFence ? first.getFenceSequence() : 0));
        return (times.equals(CallClock.of(newest)) ? joined : joined.setTimes(times)).build();
    }

    private static boolean ends(Declaration declared, Declaration reading) {
        CallTimes times = CallClock.of(declared);
        long endedMs = ReadingFence.isPast(declared, reading) ? times.getUnfencedMs() : times.getWithdrewMs();
        return CallClock.takenMs(reading) < endedMs || ReadingFence.stops(declared, reading);
    }

    private static Map<String, Source> bySource(List<Declaration> calls) {
        Map<String, Source> sources = new TreeMap<>();
        for (Declaration call : calls) {
            String name = Budgets.sourceOf(call);
            Source known = sources.getOrDefault(name, Source.NONE);
            sources.put(
                    name,
                    name.equals(call.getSource()) ? new Source(call, known.reading) : new Source(known.declared, call));
        }
        return sources;
    }
}
