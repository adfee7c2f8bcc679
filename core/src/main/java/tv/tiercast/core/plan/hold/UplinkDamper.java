package tv.tiercast.core.plan.hold;

import tv.tiercast.protocol.ledger.UplinkHold;

/**
 * How much of a budget may be spent on moving viewers up. A cut counts at once. A rise counts once it has lasted: first
 * for the two highest priorities, then for the rest, and at a different moment for each site. The wait grows each time
 * that a cut undoes a recovery.
 */
final class UplinkDamper {
    /** This rank and the lower priorities recover in the second wave. */
    static final int FIRST_LATE_RANK = 2;

    private static final long[] HOLD_MS = {2_000, 30_000, 120_000};
    private static final long SPREAD_MS = 4_000;
    private static final long WAVE_GAP_MS = 3_000;
    private static final long FORGIVE_MS = 180_000;

    /** While the uplink keeps dipping, shallower dips are worth following only if they leave this many times more. */
    private static final double WORTHWHILE_RISE = 1.5;

    private static final long NEVER = Long.MAX_VALUE;

    private final long spreadMs;
    private long budgetKbps;
    private int strikes;
    private boolean recovered;
    private long lastCutMs;
    private long lastRiseMs;

    // What each wave may spend, and the lowest budget since the wait for the next first wave began.
    private long earlyKbps = NEVER;
    private long lateKbps = NEVER;
    private long offeredKbps;
    private long earlyWaveMs = NEVER;
    private long lateWaveMs = NEVER;

    /** {@code phase}, from 0 to 1, is the site's place among those that recover together. */
    UplinkDamper(double phase) {
        spreadMs = (long) (phase * SPREAD_MS);
    }

    /**
     * Takes the budget and load of each planning.
     *
     * @param scarce whether the budget has been binding
     * @return whether a wave of recovery is due
     */
    boolean observe(long newBudgetKbps, long loadKbps, boolean scarce, long nowMs) {
        countStrikes(newBudgetKbps, loadKbps, scarce, nowMs);
        budgetKbps = newBudgetKbps;
        boolean trusting = !scarce && strikes == 0;
        earlyKbps = trusting ? budgetKbps : Math.min(earlyKbps, budgetKbps);
        lateKbps = trusting ? budgetKbps : Math.min(lateKbps, budgetKbps);
        offeredKbps = Math.min(offeredKbps, budgetKbps);

        boolean wave = false;
        if (nowMs >= earlyWaveMs && isWorthwhile()) {
            earlyKbps = offeredKbps;
            lateWaveMs = Math.min(lateWaveMs, earlyWaveMs + WAVE_GAP_MS);
            recovered |= scarce;
            wave = true;
        }
        // After the early wave, which would otherwise hold this one back when both are due at once.
        if (nowMs >= lateWaveMs) {
            lateKbps = earlyKbps;
            lateWaveMs = NEVER;
            wave = true;
        }
        // On a steady uplink, rises that came while a wave was awaited follow it closely, or more could put them off.
        long latestMs = nowMs >= earlyWaveMs && strikes == 0 ? earlyWaveMs + HOLD_MS[0] : NEVER;
        if (nowMs >= earlyWaveMs || budgetKbps == earlyKbps) {
            earlyWaveMs = NEVER;
        }
        if (earlyWaveMs == NEVER && budgetKbps > earlyKbps) {
            offeredKbps = budgetKbps;
            earlyWaveMs = Math.max(nowMs + 1, Math.min(latestMs, lastRiseMs + HOLD_MS[strikes] + spreadMs));
        }
        return wave;
    }

    long budgetKbps() {
        return budgetKbps;
    }

    /** For raising a viewer. The slate is never damped: nobody stays parked while the lowest tiers fit. */
    long capKbps(int rank) {
        return rank < FIRST_LATE_RANK ? earlyKbps : lateKbps;
    }

    /** For a viewer that has to be placed anyway. It is held down only while the uplink is flapping. */
    long placingCapKbps(int rank) {
        return strikes > 0 ? capKbps(rank) : budgetKbps;
    }

    UplinkHold save() {
        return UplinkHold.newBuilder()
                .setStrikes(strikes)
                .setRecovered(recovered)
                .setLastCutMs(lastCutMs)
                .setLastRiseMs(lastRiseMs)
                .setEarlyKbps(earlyKbps)
                .setLateKbps(lateKbps)
                .setOfferedKbps(offeredKbps)
                .setEarlyWaveMs(earlyWaveMs)
                .setLateWaveMs(lateWaveMs)
                .build();
    }

    /** Carries on from what a ledger with this budget has saved. */
    void restore(UplinkHold saved, long savedBudgetKbps) {
        budgetKbps = savedBudgetKbps;
        strikes = Math.max(0, Math.min(saved.getStrikes(), HOLD_MS.length - 1));
        recovered = saved.getRecovered();
        lastCutMs = saved.getLastCutMs();
        lastRiseMs = saved.getLastRiseMs();
        earlyKbps = saved.getEarlyKbps();
        lateKbps = saved.getLateKbps();
        offeredKbps = saved.getOfferedKbps();
        earlyWaveMs = saved.getEarlyWaveMs();
        lateWaveMs = saved.getLateWaveMs();
    }

    long nextWaveMs() {
        return Math.min(earlyWaveMs, lateWaveMs);
    }

    private void countStrikes(long newBudgetKbps, long loadKbps, boolean scarce, long nowMs) {
        if (nowMs - lastCutMs > FORGIVE_MS + HOLD_MS[strikes]) {
            strikes = 0;
            recovered = false;
        }
        boolean bites = newBudgetKbps < loadKbps;
        if (newBudgetKbps > budgetKbps) {
            lastRiseMs = nowMs;
        } else if (newBudgetKbps < budgetKbps && (scarce || bites)) {
            lastCutMs = nowMs;
            if (recovered && bites) {
                strikes = Math.min(strikes + 1, HOLD_MS.length - 1);
                recovered = false;
            }
        }
    }

    private boolean isWorthwhile() {
        boolean steady = strikes == 0 || lastCutMs + HOLD_MS[strikes] <= earlyWaveMs;
        return offeredKbps > earlyKbps * (steady ? 1 : WORTHWHILE_RISE);
    }
}
