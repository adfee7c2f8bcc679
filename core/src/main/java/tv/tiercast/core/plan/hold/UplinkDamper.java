package tv.tiercast.core.plan.hold;

import tv.tiercast.protocol.ledger.UplinkHold;

/**
 * How much of a budget may be spent on moving viewers up. A cut counts at once. Each rise counts once it has lasted: first
 * for the two highest priorities, then for the rest, and at a different moment for each site. The wait grows each time
 * that a cut undoes a recovery.
 */
final class UplinkDamper {
    /** This rank and the lower priorities recover in the second wave. */
    static final int FIRST_LATE_RANK = 2;

    private static final long[] HOLD_MS = {2_000, 30_000, 120_000};
    private static final long SPREAD_MS = 4_000;
    static final long WAVE_GAP_MS = 3_000;
    private static final long FORGIVE_MS = 180_000;

    /** A fall by less than one part in this many is a reading's wobble, unless it goes below the load. */
    private static final long LEAST_CUT_DIVISOR = 10;

    private static final long NEVER = PendingRises.NEVER;

    private final long spreadMs;
    private long budgetKbps;
    private int strikes;
    private boolean recovered;
    private long lastCutMs;
    private long lastRiseMs;
    /** The highest load that the present spell of cuts has interrupted. A dip that leaves room for it is no cut. */
    private long uncutLoadKbps;
    /** The last budget that was below the load. A rise that took the load no higher was no recovery. */
    private long bittenKbps;

    // What each wave may spend.
    private long earlyKbps = NEVER;
    private long lateKbps = NEVER;
    private final PendingRises rises = new PendingRises();
    private final PendingRises lateRises = new PendingRises();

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
        rises.follow(budgetKbps, earlyKbps, lastRiseMs + HOLD_MS[strikes] + spreadMs);
        lateRises.follow(earlyKbps, lateKbps, nowMs + WAVE_GAP_MS);
        boolean wave = false;
        for (long dueMs = rises.nextDueMs(); nowMs >= dueMs; dueMs = rises.nextDueMs()) {
            earlyKbps = rises.takeDue(dueMs);
            lateRises.follow(earlyKbps, lateKbps, dueMs + WAVE_GAP_MS);
            recovered |= scarce && uncutLoadKbps > 0; // a rise that follows no cut is no recovery
            wave = true;
        }
        // After the early wave, which would otherwise hold this one back when both are due at once.
        if (nowMs >= lateRises.nextDueMs()) {
            lateKbps = lateRises.takeDue(nowMs);
            wave = true;
        }
        return wave;
    }

    long budgetKbps() {
        return budgetKbps;
    }

    /** Whether its last cut is not yet forgiven. */
    boolean wasCutLately() {
        return uncutLoadKbps > 0;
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
        UplinkHold.Builder hold = UplinkHold.newBuilder()
                .setStrikes(strikes)
                .setRecovered(recovered)
                .setLastCutMs(lastCutMs)
                .setLastRiseMs(lastRiseMs)
                .setUncutLoadKbps(uncutLoadKbps)
                .setBittenKbps(bittenKbps)
                .setEarlyKbps(earlyKbps)
                .setLateKbps(lateKbps);
        rises.saveAsEarly(hold);
        lateRises.saveAsLate(hold);
        return hold.build();
    }

    /** Carries on from what a ledger with this budget has saved. */
    void restore(UplinkHold saved, long savedBudgetKbps) {
        budgetKbps = savedBudgetKbps;
        strikes = Math.max(0, Math.min(saved.getStrikes(), HOLD_MS.length - 1));
        recovered = saved.getRecovered();
        lastCutMs = saved.getLastCutMs();
        lastRiseMs = saved.getLastRiseMs();
        uncutLoadKbps = saved.getUncutLoadKbps();
        bittenKbps = saved.getBittenKbps();
        earlyKbps = saved.getEarlyKbps();
        lateKbps = saved.getLateKbps();
        rises.restoreEarly(saved);
        lateRises.restoreLate(saved);
    }

    long nextWaveMs() {
        return Math.min(rises.nextDueMs(), lateRises.nextDueMs());
    }

    private void countStrikes(long newBudgetKbps, long loadKbps, boolean scarce, long nowMs) {
        if (nowMs - lastCutMs > FORGIVE_MS + HOLD_MS[strikes]) {
            strikes = 0;
            uncutLoadKbps = 0;
            recovered = false;
        }
        boolean bites = newBudgetKbps < loadKbps;
        boolean deep = newBudgetKbps < Math.min(uncutLoadKbps, budgetKbps - budgetKbps / LEAST_CUT_DIVISOR);
        if (newBudgetKbps > budgetKbps) {
            lastRiseMs = nowMs;
        } else if (newBudgetKbps < budgetKbps && (bites || (scarce && deep))) {
            lastCutMs = nowMs;
            uncutLoadKbps = Math.max(uncutLoadKbps, loadKbps);
            if (bites) {
                strikes = Math.min(strikes + (recovered && loadKbps > bittenKbps ? 1 : 0), HOLD_MS.length - 1);
                recovered = false;
                bittenKbps = newBudgetKbps;
            }
        }
    }
}
