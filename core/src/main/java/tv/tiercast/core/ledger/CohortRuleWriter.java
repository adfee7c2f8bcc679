package tv.tiercast.core.ledger;

import tv.tiercast.protocol.ledger.CohortRules;

/** Writes a fallback's moves as {@link CohortRules}, group by group. */
public final class CohortRuleWriter {
    static final int RATIONED = 1;
    static final int FOR_BUDGET = 2;
    static final int FLAG_BITS = 2;

    private final CohortRules.Builder rules = CohortRules.newBuilder();
    private int rulesBeforeGroup;

    /** The cohorts will be numbered by this table's devices. */
    public CohortRuleWriter(Ledger table) {
        for (int device = 0; device < table.deviceCount(); device++) {
            rules.addDeviceNames(table.deviceName(device));
        }
    }

    /** The viewer's cohort within its group. */
    public static int cohortOf(Ledger table, int slot) {
        return table.deviceIndex(slot) * Priorities.COUNT + table.rank(slot);
    }

    /** Returns the number by which rules name this tier, or the slate. */
    public int addPlace(int kbps, long address, int source) {
        return rules.addToKbps(kbps).addToAddress(address).addToSource(source).getToKbpsCount() - 1;
    }

    /**
     * Adds the rule for one cohort.
     *
     * @param forBudget whether the reason is the budget, and not consolidation
     * @param rationed whether the move puts the cohort below its goal
     */
    public void addRule(int cohort, int place, boolean forBudget, boolean rationed) {
        rules.addCohort(cohort)
                .addOutcome(place << FLAG_BITS | (forBudget ? FOR_BUDGET : 0) | (rationed ? RATIONED : 0));
    }

    /** Names the group of the rules that have been added since the last call. */
    public void endGroup(int channel, int kbps) {
        rules.addChannel(channel).addKbps(kbps).addRuleCount(rules.getCohortCount() - rulesBeforeGroup);
        rulesBeforeGroup = rules.getCohortCount();
    }

    public CohortRules build() {
        return rules.build();
    }
}
