package tv.tiercast.lab.compare.rules;

/** An adaptive player's rule, with Shaka Player's constants: the lower of a fast and a slow exponential average. */
final class PlayerAverages implements Baseline.Picker {
    static final long SWITCH_INTERVAL_MS = 8_000;

    private static final double FAST_KEEP = StrictMath.pow(0.5, 1 / 2.0);
    private static final double SLOW_KEEP = StrictMath.pow(0.5, 1 / 5.0);
    private static final double UP_SHARE = 0.85;
    private static final double DOWN_SHARE = 0.95;

    // Each sum is divided by its weight, so that the first samples are not averaged with nothing.
    private double fastSum;
    private double fastWeight;
    private double slowSum;
    private double slowWeight;
    private long switchedMs = -SWITCH_INTERVAL_MS;

    @Override
    public void sample(int kbps) {
        fastSum = fastSum * FAST_KEEP + kbps;
        fastWeight = fastWeight * FAST_KEEP + 1;
        slowSum = slowSum * SLOW_KEEP + kbps;
        slowWeight = slowWeight * SLOW_KEEP + 1;
    }

    @Override
    public int pick(ComparedViewer viewer, int capKbps, int present, long nowMs) {
        if (present >= 0 && nowMs - switchedMs < SWITCH_INTERVAL_MS) {
            return present;
        }
        double estimateKbps = Math.min(fastSum / fastWeight, slowSum / slowWeight);
        int atLeast = Baseline.highestUnder(viewer, Math.min(capKbps, estimateKbps * UP_SHARE));
        if (present < 0) {
            return atLeast;
        }
        int atMost = Baseline.highestUnder(viewer, Math.min(capKbps, estimateKbps * DOWN_SHARE));
        int tier = Math.max(atLeast, Math.min(present, atMost));
        if (tier != present) {
            switchedMs = nowMs;
        }
        return tier;
    }
}
