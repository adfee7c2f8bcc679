package tv.tiercast.lab.audience;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.lab.scenario.Action;
import tv.tiercast.lab.summary.DeliveryTable;

/** What a site's uplink really carries. When it is oversubscribed, it drops packets from the lowest precedence up. */
final class TrueUplink {
    private static final long STILL = Long.MAX_VALUE;

    private final long baseKbps;
    private final DeliveryTable table;
    /** The overloads of about the last second, oldest first. */
    private final Deque<Overload> overloads = new ArrayDeque<>(0);

    private OptionalLong declaredKbps = OptionalLong.empty();
    private OptionalLong plannedKbps = OptionalLong.empty();
    private OptionalLong readingKbps = OptionalLong.empty();
    private OptionalLong unreadKbps = OptionalLong.empty();
    private long overloadedUntilUs = Long.MIN_VALUE;

    private static final class Overload {
        final long fromUs;
        final double[] lossByPrecedence = new double[Priorities.COUNT];
        long untilUs = STILL;

        Overload(long fromUs) {
            this.fromUs = fromUs;
        }
    }

    TrueUplink(long baseKbps, DeliveryTable table) {
        this.baseKbps = baseKbps;
        this.table = table;
    }

    long capacityKbps() {
        long kbps = Math.min(declaredKbps.orElse(plannedKbps.orElse(baseKbps)), plannedKbps.orElse(Long.MAX_VALUE));
        return Math.min(Math.min(kbps, unreadKbps.orElse(Long.MAX_VALUE)), readingKbps.orElse(Long.MAX_VALUE));
    }

    OptionalLong readingKbps() {
        return readingKbps;
    }

    void apply(BudgetSchedule.Step step, long nowUs) {
        if (step.by() == Action.Budget.By.LINK) {
            readingKbps = step.kbps();
        } else if (step.by() == Action.Budget.By.PLAN) {
            plannedKbps = step.kbps();
        } else if (step.by() == Action.Budget.By.NOBODY) {
            unreadKbps = step.kbps();
        } else {
            declaredKbps = step.kbps();
        }
        onLoadOrCapacity(nowUs);
    }

    void onLoadOrCapacity(long nowUs) {
        if (overloadedUntilUs == STILL) {
            overloadedUntilUs = Math.max(nowUs, overloads.getLast().fromUs);
            overloads.getLast().untilUs = overloadedUntilUs;
        }
        while (!overloads.isEmpty() && overloads.getFirst().untilUs < nowUs - 2 * Pacer.US_PER_SECOND) {
            overloads.removeFirst();
        }
        long roomKbps = capacityKbps();
        if (table.loadKbps() <= roomKbps) {
            return;
        }
        Overload overload = new Overload(Math.max(nowUs, overloadedUntilUs));
        for (int precedence = 0; precedence < Priorities.COUNT; precedence++) {
            long loadKbps = table.loadKbps(precedence);
            overload.lossByPrecedence[precedence] = loadKbps <= roomKbps ? 0 : 1 - (double) roomKbps / loadKbps;
            roomKbps = Math.max(0, roomKbps - loadKbps);
        }
        overloads.add(overload);
        overloadedUntilUs = STILL;
    }

    /** Whether anything may have been dropped in the second before; if not, the other two questions give nothing. */
    boolean overloadedBefore(long atUs) {
        return overloadedUntilUs > atUs - Pacer.US_PER_SECOND;
    }

    boolean dropsAt(long atUs, int precedence) {
        return overloads.stream()
                .anyMatch(each -> each.fromUs <= atUs && atUs < each.untilUs && each.lossByPrecedence[precedence] > 0);
    }

    /** The same as {@link #lossBefore}, for the precedence that lost most. */
    double worstLossBefore(long atUs) {
        return IntStream.range(0, Priorities.COUNT)
                .mapToDouble(precedence -> Math.min(1, lossBefore(atUs, precedence)))
                .max()
                .orElse(0);
    }

    /** The share of packets dropped in the second before. */
    double lossBefore(long atUs, int precedence) {
        double lostUs = 0;
        for (Overload each : overloads) {
            long spanUs = Math.min(atUs, each.untilUs) - Math.max(atUs - Pacer.US_PER_SECOND, each.fromUs);
            lostUs += Math.max(0, spanUs) * each.lossByPrecedence[precedence];
        }
        return lostUs / Pacer.US_PER_SECOND;
    }
}
