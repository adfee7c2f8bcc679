package tv.tiercast.core.ledger;

import static tv.tiercast.core.ledger.CohortRuleWriter.FLAG_BITS;
import static tv.tiercast.core.ledger.CohortRuleWriter.FOR_BUDGET;
import static tv.tiercast.core.ledger.CohortRuleWriter.RATIONED;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.CohortRules;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteRecord;

/** Carries out a record's {@link CohortRules} in one flat pass over a ledger, and remembers whom they moved. */
final class CohortMoves {
    private static final int STAYS = -1;

    private final SiteRecord record;
    private final CohortRules rules;
    private final IntArrayList slots = new IntArrayList();
    private final IntArrayList outcomes = new IntArrayList();

    /** If this throws {@link RejectedRecordException}, the ledger is spoiled, so it must be a copy. */
    CohortMoves(Ledger ledger, SiteRecord record) {
        this.record = record;
        this.rules = record.getCohorts();
        int cohortsPerGroup = ledger.deviceCount() * Priorities.COUNT;
        int[] outcomeByCohort = read(ledger, cohortsPerGroup);
        ledger.applyWithoutFitting(record);
        for (int slot = 0; slot < ledger.size(); slot++) {
            int outcome =
                    outcomeByCohort[ledger.group(slot) * cohortsPerGroup + CohortRuleWriter.cohortOf(ledger, slot)];
            if (outcome != STAYS) {
                move(ledger, slot, outcome | (ledger.isRationed(slot) ? RATIONED : 0));
            }
        }
        RecordCheck.checkLoad(ledger.site(), ledger.version(), ledger.loadKbps(), ledger.budgetKbps());
        LinkCheck.checkLoads(ledger);
    }

    /** The same record with a change for each viewer. No fallback changes the slots or channels that the ledger supplies. */
    SiteRecord inRows(Ledger ledger) {
        SiteRecord.Builder rows = record.toBuilder().clearCohorts();
        Change.Builder move = Change.newBuilder();
        for (int i = 0; i < slots.size(); i++) {
            int outcome = outcomes.getInt(i);
            int place = outcome >>> FLAG_BITS;
            rows.addChanges(move.setViewer(ledger.viewer(slots.getInt(i)))
                    .setChannel(ledger.channel(slots.getInt(i)))
                    .setKbps(rules.getToKbps(place))
                    .setAddress(rules.getToAddress(place))
                    .setSource(rules.getToSource(place))
                    .setReason(reasonOf(outcome))
                    .setRationed((outcome & RATIONED) != 0));
        }
        return rows.build();
    }

    int count() {
        return slots.size();
    }

    private void move(Ledger ledger, int slot, int outcome) {
        int place = outcome >>> FLAG_BITS;
        ledger.move(
                slot,
                rules.getToKbps(place),
                rules.getToAddress(place),
                rules.getToSource(place),
                reasonOf(outcome),
                (outcome & RATIONED) != 0);
        slots.add(slot);
        outcomes.add(outcome);
    }

    /** Checks that the rules only lower, and lays them out by the ledger's own group ids and devices. */
    private int[] read(Ledger ledger, int cohortsPerGroup) {
        int places = rules.getToKbpsCount();
        require(
                rules.getKbpsCount() == rules.getChannelCount()
                        && rules.getRuleCountCount() == rules.getChannelCount()
                        && rules.getOutcomeCount() == rules.getCohortCount()
                        && rules.getToAddressCount() == places
                        && rules.getToSourceCount() == places,
                "have columns that differ in length");
        require(record.getChangesCount() == 0, "come with changes");
        int[] devices = new int[rules.getDeviceNamesCount()];
        Arrays.setAll(devices, named -> ledger.deviceIndexOf(rules.getDeviceNames(named)));
        int[] outcomeByCohort = new int[ledger.groups().limit() * cohortsPerGroup];
        Arrays.fill(outcomeByCohort, STAYS);
        int rule = 0;
        for (int i = 0; i < rules.getChannelCount(); i++) {
            int group = ledger.groups().find(rules.getChannel(i), rules.getKbps(i));
            require(group != Ledger.NONE, "name a group that has no members");
            require(isBelow(rules.getRuleCount(i), rules.getCohortCount() - rule + 1), "are fewer than they say");
            for (int end = rule + rules.getRuleCount(i); rule < end; rule++) {
                int cohort = rules.getCohort(rule);
                int place = rules.getOutcome(rule) >>> FLAG_BITS;
                require(
                        isBelow(cohort, devices.length * Priorities.COUNT)
                                && devices[cohort / Priorities.COUNT] != Ledger.NONE,
                        "name a device that the table lacks");
                require(place < places && isBelow(rules.getToKbps(place), rules.getKbps(i)), "may only lower or park");
                int own = devices[cohort / Priorities.COUNT] * Priorities.COUNT + cohort % Priorities.COUNT;
                outcomeByCohort[group * cohortsPerGroup + own] = rules.getOutcome(rule);
            }
        }
        return outcomeByCohort;
    }

    private void require(boolean holds, String otherwise) {
        if (!holds) {
            throw RecordCheck.malformed(record.getSite(), "a fallback's rules " + otherwise);
        }
    }

    private static boolean isBelow(int unsigned, int limit) {
        return Integer.compareUnsigned(unsigned, limit) < 0;
    }

    private static Reason reasonOf(int outcome) {
        return (outcome & FOR_BUDGET) != 0 ? Reason.BUDGET : Reason.CONSOLIDATION;
    }
}
