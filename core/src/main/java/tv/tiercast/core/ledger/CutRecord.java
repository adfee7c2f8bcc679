package tv.tiercast.core.ledger;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.SiteRecord;

/** A record that cuts the budget of any link below its load, and only lowers or parks. No other may be delivered before it is stored. */
public final class CutRecord {
    private final SiteRecord record;

    /** Null if the record has a change for each viewer. */
    private final @Nullable CohortMoves moves;

    private CutRecord(SiteRecord record, @Nullable CohortMoves moves) {
        this.record = record;
        this.moves = moves;
    }

    /** If this throws {@link RejectedRecordException}, the ledger is spoiled, so it must be a copy. */
    public static CutRecord applyTo(Ledger ledger, SiteRecord record) {
        checkOnlyLowers(ledger, record);
        if (record.hasCohorts()) {
            return new CutRecord(record, new CohortMoves(ledger, record));
        }
        ledger.apply(record);
        return new CutRecord(record, null);
    }

    /** Whether the last of these moves viewers by rules for cohorts. In an install, no other may. */
    public static boolean endWithRules(List<SiteRecord> records) {
        return !records.isEmpty() && records.get(records.size() - 1).hasCohorts();
    }

    /** As {@link #applyTo(Ledger, SiteRecord)}, for a cut that follows the empty records of the versions that it skips. */
    public static CutRecord applyTo(Ledger ledger, List<SiteRecord> records) {
        for (SiteRecord skipped : records.subList(0, records.size() - 1)) {
            if (skipped.getChangesCount() > 0) {
                throw RecordCheck.malformed(ledger.site(), "rules for cohorts follow only records that move nobody");
            }
            ledger.apply(skipped);
        }
        return applyTo(ledger, records.get(records.size() - 1));
    }

    /**
     * The record with a change for each viewer, in place of rules for cohorts.
     *
     * @param ledger the one that it was applied to, or a copy from which that differs only by cuts
     */
    public SiteRecord inRows(Ledger ledger) {
        return moves == null ? record : moves.inRows(ledger);
    }

    /** How many viewers it has moved. */
    public int moved() {
        return moves == null ? record.getChangesCount() : moves.count();
    }

    private static void checkOnlyLowers(Ledger ledger, SiteRecord record) {
        if (!record.hasBudget()
                || !LinkCheck.treeOf(ledger, record.getBudget()).equals(ledger.tree())
                || ledger.fits(record.getBudget())
                || record.hasOwner()
                || record.getThroughSeq() != 0
                || record.getConfigVersion() != 0
                || record.getRefusalsCount() > 0
                || record.getIdleLeavesCount() > 0) {
            throw RecordCheck.malformed(
                    ledger.site(), "a fallback cuts the budget below the load, and settles nothing");
        }
        for (int i = 0; i < record.getChangesCount(); i++) {
            Change change = record.getChanges(i);
            int slot = ledger.slotOf(change.getViewer());
            if (slot == Ledger.NONE
                    || change.getGone()
                    || Priorities.isValid(change.getPriority())
                    || change.getChannel() != ledger.channel(slot)
                    || change.getKbps() >= ledger.kbps(slot)) {
                throw RecordCheck.malformed(
                        ledger.site(), "a fallback may only lower or park viewer " + change.getViewer());
            }
        }
    }
}
