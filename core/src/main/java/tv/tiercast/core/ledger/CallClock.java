package tv.tiercast.core.ledger;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.CallTimes;
import tv.tiercast.protocol.ledger.Declaration;

/** Dates a source's calls in the order in which they are taken, whatever the clocks said, for {@link DeclarationJoin}. */
public final class CallClock {
    private CallClock() {}

    /**
     * As {@link Budgets#takeOrRefuse}, and dates the call if it is taken.
     *
     * @param unreportedIn the generation in which the site has yet to report; 0 if it has
     */
    public static Budget take(Budget before, Declaration call, long unreportedIn) {
        Budget next = Budgets.takeOrRefuse(before, call);
        Declaration earlier = Budgets.find(before, call.getSource());
        Declaration taken = Budgets.find(next, call.getSource());
        if (taken == null || Objects.equals(taken, earlier)) {
            return next;
        }
        if (earlier != null && !Budgets.isNewer(taken, earlier)) {
            CallTimes.Builder times = of(earlier).toBuilder();
            if (taken.getFenceToken() != earlier.getFenceToken()) {
                times.setUnfencedMs(times.getWithdrewMs());
            }
            return with(next, taken.toBuilder().setTimes(times.setOvertaken(times.getOvertaken() + 1)));
        }
        String source = Budgets.sourceOf(call);
        long lastMs = Math.max(
                takenMs(Budgets.find(before, source)), takenMs(Budgets.find(before, Budgets.readingOf(source))));
        CallTimes times = following(
                earlier == null ? Declaration.getDefaultInstance() : earlier,
                call,
                Math.max(call.getMadeWallMs(), lastMs + 1),
                unreportedIn);
        return with(next, taken.toBuilder().setTimes(times).setUnreportedIn(unreportedIn));
    }

    /** What an earlier release has taken goes by its time of day. */
    static CallTimes of(@Nullable Declaration call) {
        if (call == null) {
            return CallTimes.getDefaultInstance();
        }
        if (call.hasTimes()) {
            return call.getTimes();
        }
        long withdrewMs = Budgets.isWithdrawal(call) ? call.getMadeWallMs() : call.getWithdrewWallMs();
        return CallTimes.newBuilder()
                .setTakenMs(call.getMadeWallMs())
                .setWithdrewMs(withdrewMs)
                .setUnfencedMs(ReadingFence.isFence(call) ? 0 : withdrewMs)
                .setUnreportedFromMs(call.getMadeWallMs())
                .build();
    }

    static long takenMs(@Nullable Declaration call) {
        return of(call).getTakenMs();
    }

    private static CallTimes following(Declaration earlier, Declaration call, long nowMs, long unreportedIn) {
        CallTimes last = of(earlier);
        CallTimes.Builder times = last.toBuilder().setTakenMs(nowMs);
        if (Budgets.isWithdrawal(call)) {
            times.setWithdrewMs(nowMs).clearOvertaken();
            if (!ReadingFence.isFence(call)) {
                times.setUnfencedMs(nowMs);
            } else if (earlier.getFenceToken() != call.getToken()) {
                times.setUnfencedMs(last.getWithdrewMs());
            }
        }
        if (Budgets.isOtherTokensReading(call, earlier)) {
            times.setOtherTokenMs(last.getTakenMs());
        }
        if (unreportedIn == 0) {
            times.clearUnreportedFromMs();
        } else if (earlier.getUnreportedIn() != unreportedIn) {
            times.setUnreportedFromMs(nowMs);
        }
        return times.build();
    }

    private static Budget with(Budget budget, Declaration.Builder dated) {
        return budget.toBuilder()
                .setDeclarations(Budgets.indexOf(budget, dated.getSource()), dated)
                .build();
    }
}
