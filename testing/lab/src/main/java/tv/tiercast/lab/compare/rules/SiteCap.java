package tv.tiercast.lab.compare.rules;

import java.util.List;

/**
 * Under shortage, one bitrate cap for the whole site: the highest that fits. If not even the lowest tiers fit, they go
 * through admission control.
 */
final class SiteCap implements Baseline.Shortage {
    private final AdmissionControl lastResort = new AdmissionControl();
    private final long raiseIntervalMs;
    private int capKbps = Integer.MAX_VALUE;
    private long changedMs;

    /** @param raiseIntervalMs how long after a change the cap may rise */
    SiteCap(long raiseIntervalMs) {
        this.raiseIntervalMs = raiseIntervalMs;
    }

    @Override
    public void fit(List<ComparedViewer> viewers, int[] tiers, long budgetKbps, long nowMs) {
        int next = nowMs - changedMs >= raiseIntervalMs ? Integer.MAX_VALUE : capKbps;
        int highestKbps = cap(viewers, tiers, next);
        while (next > 0 && loadKbps(viewers, tiers) > budgetKbps) {
            next = highestKbps - 1;
            int lowered = cap(viewers, tiers, next);
            next = lowered == 0 ? 0 : next;
            highestKbps = lowered;
        }
        if (next == 0) {
            lastResort.fit(viewers, tiers, budgetKbps, nowMs);
        }
        if (next != capKbps) {
            capKbps = next;
            changedMs = nowMs;
        }
    }

    /** Applies a cap. Returns the highest rate left that a lower cap could still lower, or 0. */
    private static int cap(List<ComparedViewer> viewers, int[] tiers, int kbps) {
        int highestKbps = 0;
        for (int i = 0; i < tiers.length; i++) {
            ComparedViewer viewer = viewers.get(i);
            tiers[i] = Math.min(tiers[i], Baseline.highestUnder(viewer, kbps));
            if (tiers[i] > Baseline.highestUnder(viewer, 0)) {
                highestKbps = Math.max(highestKbps, viewer.wanted().kbps(tiers[i]));
            }
        }
        return highestKbps;
    }

    private static long loadKbps(List<ComparedViewer> viewers, int[] tiers) {
        Load load = new Load();
        for (int i = 0; i < tiers.length; i++) {
            load.add(viewers.get(i).wanted(), tiers[i]);
        }
        return load.kbps();
    }
}
