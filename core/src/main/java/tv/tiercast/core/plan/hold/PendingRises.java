package tv.tiercast.core.plan.hold;

import java.util.ArrayList;
import java.util.List;
import tv.tiercast.protocol.ledger.UplinkHold;

/** The rises of a budget that have not yet lasted for their hold. Each is larger, and due later, than the one before. */
final class PendingRises {
    static final long NEVER = Long.MAX_VALUE;

    /** Past this, the two that are due closest together become one, at the earlier time. */
    private static final int MAX_SIZE = 16;

    /** The budget has been at least so large since a hold before {@code dueMs}. */
    private record Rise(long kbps, long dueMs) {}

    private final List<Rise> rises = new ArrayList<>(0);

    /**
     * Takes the present budget. A fall leaves a rise its time, for as much of it as is left.
     *
     * @param grantedKbps what needs no more waiting
     * @param dueMs for whatever is new
     */
    void follow(long budgetKbps, long grantedKbps, long dueMs) {
        rises.removeIf(rise -> rise.kbps <= grantedKbps);
        long atMs = dueMs;
        while (!rises.isEmpty() && (last().kbps >= budgetKbps || last().dueMs >= atMs)) {
            atMs = Math.min(atMs, rises.remove(rises.size() - 1).dueMs);
        }
        if (budgetKbps > grantedKbps) {
            rises.add(new Rise(budgetKbps, atMs));
        }
        if (rises.size() > MAX_SIZE) {
            mergeClosest();
        }
    }

    /** When the first is due, or {@link #NEVER}. */
    long nextDueMs() {
        return rises.isEmpty() ? NEVER : rises.get(0).dueMs;
    }

    /** Removes those that are due by then, and returns the largest. */
    long takeDue(long atMs) {
        long kbps = 0;
        while (nextDueMs() <= atMs) {
            kbps = rises.remove(0).kbps;
        }
        return kbps;
    }

    void saveAsEarly(UplinkHold.Builder hold) {
        hold.setOfferedKbps(rises.isEmpty() ? 0 : rises.get(0).kbps).setEarlyWaveMs(nextDueMs());
        rises.stream().skip(1).forEach(rise -> hold.addFurtherKbps(rise.kbps).addFurtherWaveMs(rise.dueMs));
    }

    void restoreEarly(UplinkHold saved) {
        rises.clear();
        if (saved.getEarlyWaveMs() != NEVER) {
            follow(saved.getOfferedKbps(), saved.getEarlyKbps(), saved.getEarlyWaveMs());
        }
        for (int i = 0; i < Math.min(saved.getFurtherKbpsCount(), saved.getFurtherWaveMsCount()); i++) {
            follow(saved.getFurtherKbps(i), saved.getEarlyKbps(), saved.getFurtherWaveMs(i));
        }
    }

    /** The last of the late rises is always to what the early wave has, which is all that release 0.4.0 saves. */
    void saveAsLate(UplinkHold.Builder hold) {
        hold.setLateWaveMs(nextDueMs());
        for (int i = 1; i < rises.size(); i++) {
            hold.addLateStepKbps(rises.get(i - 1).kbps).addFurtherLateWaveMs(rises.get(i).dueMs);
        }
    }

    void restoreLate(UplinkHold saved) {
        rises.clear();
        long dueMs = saved.getLateWaveMs();
        for (int i = 0; i < Math.min(saved.getLateStepKbpsCount(), saved.getFurtherLateWaveMsCount()); i++) {
            follow(saved.getLateStepKbps(i), saved.getLateKbps(), dueMs);
            dueMs = saved.getFurtherLateWaveMs(i);
        }
        if (dueMs != NEVER) {
            follow(saved.getEarlyKbps(), saved.getLateKbps(), dueMs);
        }
    }

    private Rise last() {
        return rises.get(rises.size() - 1);
    }

    private void mergeClosest() {
        int closest = 1;
        for (int i = 2; i < rises.size(); i++) {
            closest = gapBeforeMs(i) < gapBeforeMs(closest) ? i : closest;
        }
        Rise later = rises.remove(closest);
        rises.set(closest - 1, new Rise(later.kbps, rises.get(closest - 1).dueMs));
    }

    private long gapBeforeMs(int index) {
        return rises.get(index).dueMs - rises.get(index - 1).dueMs;
    }
}
