package tv.tiercast.core.chain;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.CutRecord;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.LedgerDifference;
import tv.tiercast.core.ledger.LinkKbps;
import tv.tiercast.core.ledger.RejectedRecordException;
import tv.tiercast.protocol.chain.BrokenRule;
import tv.tiercast.protocol.chain.ChainStep;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.SiteRecord;

/**
 * A ledger that was delivered, the steps that follow it, and the ledger that they lead to. An owner has one, and
 * a {@link Rebuild} makes one. Callers change neither ledger, and ask for them again after each change of the chain.
 */
public final class Chain {
    /** A step of the tail, with what it leaves. */
    record Entry(ChainStep step, SiteFacts facts, @Nullable CutRecord cut) {
        LinkKbps loads() {
            return facts.loads();
        }

        Budget budget() {
            return facts.budget();
        }

        long version() {
            return Steps.versionOf(step);
        }
    }

    /** The ledger of a step in the middle of the tail is made by applying at most this much to a copy of the base. */
    static final int NEAR_BYTES = 256 << 10;

    private final List<Entry> tail = new ArrayList<>();
    private Ledger base;
    private Ledger end;
    private SiteFacts baseFacts;
    private int tailBytes;

    /** Takes the ledger over. */
    Chain(Ledger base) {
        this.base = base;
        this.end = new Ledger(base);
        this.baseFacts = SiteFacts.of(base);
    }

    public Ledger base() {
        return base;
    }

    public Ledger end() {
        return end;
    }

    public SiteFacts baseFacts() {
        return baseFacts;
    }

    public SiteFacts endFacts() {
        return tail.isEmpty() ? baseFacts : tail.get(tail.size() - 1).facts;
    }

    /** The newest step, with the counts of the ledger that it leads to. */
    ChainStep countedEnd() {
        Entry last = tail.get(tail.size() - 1);
        ChainStep.Builder step = last.step.toBuilder();
        if (last.cut != null && last.step.getRecord().hasCohorts()) {
            step.getCountsBuilder().setMoved(last.cut.moved());
        }
        SiteFacts parent = tail.size() == 1 ? baseFacts : tail.get(tail.size() - 2).facts;
        boolean sameLinks = step.hasRecord() && !step.getRecord().hasBudget();
        return last.facts.countedIn(step.build(), sameLinks ? parent.loads() : LinkKbps.NOTHING);
    }

    /** The steps that are not known to be delivered. They may yet be voided. */
    public List<ChainStep> tail() {
        return tail.stream().map(Entry::step).toList();
    }

    int tailBytes() {
        return tailBytes;
    }

    List<Entry> entries() {
        return Collections.unmodifiableList(tail);
    }

    /**
     * Drops all that follows the step's parent, and adds the step. Or throws {@link BrokenRuleException}.
     *
     * @param step its version is above the end's, by a bounded amount
     */
    void add(ChainStep step) {
        try {
            if (step.hasOpening()) {
                Ledger opened = Ledger.fromSnapshot(step.getOpening());

                replaceTail(0, opened, step, null);
            } else {
                addRecord(step);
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

    /** Whether a table has the version of a record here but not its effect, as when a void was installed only in part. */
    boolean isSkippedBy(Ledger table) {
        if (countThrough(table.version()) == 0) {
            return false;
        }
        Ledger logged = at(table.version());
        return logged.throughSeq() != table.throughSeq()
                || !LinkKbps.allowedBy(logged.budget()).equals(LinkKbps.allowedBy(table.budget()))
                || logged.budget().getRevision() != table.budget().getRevision()
                || !LedgerDifference.moves(table, logged).isEmpty();
    }

    /** Makes the first step of the tail the base. */
    ChainStep advance() {
        Entry first = tail.remove(0);
        ChainStep step = first.step;
        baseFacts = first.facts;
        tailBytes -= Steps.uncountedBytes(step);
        if (Steps.needsCopy(step)) {
            base = follow(base, step);
        } else {
            base.applyChecked(step.getRecord());
        }
        return step;
    }

    /** A copy, on which the record of this version can be planned. */
    static Ledger copyBefore(Ledger parent, long version) {
        Ledger copy = new Ledger(parent);
        skipTo(copy, version - 1);
        return copy;
    }

    /** A cut that has yet to be added, with a change for each viewer. */
    SiteRecord inRows(SiteRecord cut) {
        Ledger parent = parentOf(cut);
        return requireNonNull(apply(new Ledger(parent), cut)).inRows(parent);
    }

    /** Whether a void may follow this version without showing that it was delivered. */
    boolean isInReach(long version) {
        if (version == base.version() || version == end.version()) {
            return true;
        }
        int count = countThrough(version);
        return count > 0 && bytesOfFirst(count) <= NEAR_BYTES;
    }

    /** The ledger of the base, or of a step in the tail. */
    Ledger at(long version) {
        if (version == end.version() || version == base.version()) {
            return version == end.version() ? end : base;
        }
        Ledger ledger = new Ledger(base);
        for (Entry entry : tail.subList(0, countThrough(version))) {
            ledger = follow(ledger, entry.step);
        }
        return ledger;
    }

    Ledger parentOf(SiteRecord record) {
        if (!isInReach(record.getParent())) {
            throw new BrokenRuleException(BrokenRule.UNKNOWN_PARENT, "version " + record.getParent() + " is not kept");
        }
        return at(record.getParent());
    }

    private void addRecord(ChainStep step) {
        SiteRecord record = step.getRecord();
        Ledger parent = parentOf(record);

        if (!Steps.needsCopy(step)) {
            end.check(List.of(record));

            end.applyChecked(record);
            tail.add(new Entry(step, SiteFacts.of(end), null));
            tailBytes += Steps.uncountedBytes(step);
            return;
        }
        Ledger next = new Ledger(parent);
        CutRecord cut = apply(next, record);

        replaceTail(countThrough(record.getParent()), next, step, cut);
    }

    private void replaceTail(int kept, Ledger next, ChainStep step, @Nullable CutRecord cut) {
        tail.subList(kept, tail.size()).clear();
        tail.add(new Entry(step, SiteFacts.of(next), cut));
        tailBytes = bytesOfFirst(tail.size());
        end = next;
    }

    private int bytesOfFirst(int steps) {
        return tail.subList(0, steps).stream()
                .mapToInt(entry -> Steps.uncountedBytes(entry.step))
                .sum();
    }

    /** How many steps of the tail lead to this version; 0 if it is not in the tail. */
    int countThrough(long version) {
        int count = version > base.version() ? tail.size() : 0;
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

    static @Nullable CutRecord apply(Ledger ledger, SiteRecord record) {
        skipTo(ledger, record.getVersion() - 1);
        if (Steps.onlyLowers(record)) {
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
}
