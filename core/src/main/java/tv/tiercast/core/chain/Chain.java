package tv.tiercast.core.chain;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.CutRecord;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.RejectedRecordException;
import tv.tiercast.protocol.chain.BrokenRule;
import tv.tiercast.protocol.chain.ChainStep;
import tv.tiercast.protocol.chain.StoredChain;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.SiteRecord;

/**
 * A ledger that was delivered, the steps that follow it, and the ledger that they lead to. An owner has one, and so has each
 * replica. Callers change neither ledger, and ask for them again after each change of the chain.
 */
public final class Chain {
    /** A step of the tail, with the load and the budget that it leaves. */
    record Entry(
            ChainStep step,
            long loadKbps,
            Budget budget,
            @Nullable CutRecord cut) {
        long version() {
            return Steps.versionOf(step);
        }
    }

    private final List<Entry> tail = new ArrayList<>();
    private Ledger base;
    private Ledger end;

    /** Takes the ledger over. */
    Chain(Ledger base) {
        this.base = base;
        this.end = new Ledger(base);
    }

    static Chain of(StoredChain stored) {
        Chain chain = new Chain(Ledger.fromSnapshot(stored.getBase()));
        stored.getTailList().forEach(step -> chain.add(step, null));
        return chain;
    }

    StoredChain toMessage() {
        return StoredChain.newBuilder()
                .setBase(base.snapshot())
                .addAllTail(tail())
                .build();
    }

    public Ledger base() {
        return base;
    }

    public Ledger end() {
        return end;
    }

    /** The steps that are not known to be delivered. They may yet be voided. */
    public List<ChainStep> tail() {
        return tail.stream().map(Entry::step).toList();
    }

    List<Entry> entries() {
        return Collections.unmodifiableList(tail);
    }

    /**
     * Drops all that follows the step's parent, and adds the step. Or throws {@link BrokenRuleException}.
     *
     * @param step its version is above the end's, by a bounded amount
     * @param declared binds every step but an early cut; null if the step is known to obey
     */
    void add(ChainStep step, @Nullable Declared declared) {
        try {
            if (step.hasOpening()) {
                Ledger opened = Ledger.fromSnapshot(step.getOpening());
                requireWithin(opened, declared);
                replaceTail(0, opened, step, null);
            } else {
                addRecord(step, declared);
            }
        } catch (RejectedRecordException e) {
            throw new BrokenRuleException(BrokenRule.UNFIT_STEP, String.valueOf(e.getMessage()));
        }
    }

    /** Makes this version the base if it is in the tail, and returns the steps up to it. */
    List<ChainStep> advanceTo(long version) {
        List<ChainStep> steps = new ArrayList<>();
        for (int left = countThrough(version); left > 0; left--) {
            steps.add(advance());
        }
        return steps;
    }

    /** Makes the first step of the tail the base. */
    ChainStep advance() {
        ChainStep step = tail.remove(0).step;
        base = follow(base, step);
        return step;
    }

    /** A copy of the base, on which the record of this version can be planned. */
    Ledger baseBefore(long version) {
        Ledger copy = new Ledger(base);
        skipTo(copy, version - 1);
        return copy;
    }

    /** A cut of the base, with a change for each viewer. */
    SiteRecord inRows(SiteRecord cut) {
        return CutRecord.applyTo(baseBefore(cut.getVersion()), cut).inRows(base);
    }

    /** A record follows the end, or voids the tail and follows the base. */
    Ledger parentOf(SiteRecord record) {
        if (record.getParent() != end.version() && record.getParent() != base.version()) {
            throw new BrokenRuleException(BrokenRule.UNKNOWN_PARENT, "version " + record.getParent() + " is not kept");
        }
        return record.getParent() == end.version() ? end : base;
    }

    private void addRecord(ChainStep step, @Nullable Declared declared) {
        SiteRecord record = step.getRecord();
        Ledger parent = parentOf(record);
        Budget budget = record.hasBudget() ? record.getBudget() : end.budget();
        boolean obeys = declared == null || Budgets.effectiveKbps(budget) <= declared.limitKbps(budget);
        if (record.getVersion() == record.getParent() + 1 && !isCut(record) && obeys) {
            // The usual record, which the ledger's own check judges whole, needs no copy.
            end.apply(record);
            tail.add(new Entry(step, end.loadKbps(), budget, null));
            return;
        }
        Ledger next = new Ledger(parent);
        CutRecord cut = apply(next, record);
        requireWithin(next, record.getEarly() ? null : declared);
        replaceTail(parent == end ? tail.size() : 0, next, step, cut);
    }

    private void replaceTail(int kept, Ledger next, ChainStep step, @Nullable CutRecord cut) {
        tail.subList(kept, tail.size()).clear();
        tail.add(new Entry(step, next.loadKbps(), next.budget(), cut));
        end = next;
    }

    /** How many steps of the tail lead to this version; 0 if it is not in the tail. */
    int countThrough(long version) {
        int count = tail.size();
        while (count > 0 && tail.get(count - 1).version() != version) {
            count--;
        }
        return count;
    }

    /** The ledger after a step that is known to fit. It may be the same one, changed. */
    public static Ledger follow(Ledger ledger, ChainStep step) {
        if (step.hasOpening()) {
            return Ledger.fromSnapshot(step.getOpening());
        }
        apply(ledger, step.getRecord());
        return ledger;
    }

    private static @Nullable CutRecord apply(Ledger ledger, SiteRecord record) {
        skipTo(ledger, record.getVersion() - 1);
        if (isCut(record)) {
            return CutRecord.applyTo(ledger, record);
        }
        ledger.apply(record);
        return null;
    }

    /** By the very records that the forwarder gets, so that all three ledgers stay alike. */
    private static void skipTo(Ledger ledger, long version) {
        while (ledger.version() < version) {
            ledger.apply(Steps.skipping(ledger.site(), ledger.version() + 1));
        }
    }

    private static boolean isCut(SiteRecord record) {
        return record.getEarly() || record.hasCohorts();
    }

    private static void requireWithin(Ledger ledger, @Nullable Declared declared) {
        long loadKbps = ledger.loadKbps();
        long maxLoadKbps = declared == null ? Long.MAX_VALUE : declared.limitKbps(ledger.budget());
        if (loadKbps > maxLoadKbps) {
            throw new BrokenRuleException(
                    BrokenRule.OVER_THE_DECLARED, "it needs " + loadKbps + " kbit/s of a declared " + maxLoadKbps);
        }
    }
}
