package tv.tiercast.controller.site;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import tv.tiercast.controller.node.ClusterView;
import tv.tiercast.controller.operator.ViewerEvent;
import tv.tiercast.controller.wire.SiteImage;
import tv.tiercast.controller.wire.SiteStep;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.SiteRecord;

/** The replicated part of a site: its ledger, and what follows from the records applied to it. */
public final class SiteLog {
    private static final int FORMER_CLOCKS = 16;

    private final RecordTail tail = new RecordTail();
    private final ViewerHistory history = new ViewerHistory();
    final DeclarationHistory declared = new DeclarationHistory();
    final Lineage lineage = new Lineage();
    private final LongArrayList formerClockIds = new LongArrayList();
    private Ledger ledger;
    private long logIndex;
    private long budgetVersion;
    private long figureVersion;
    private long mendId;
    private long generation;

    public SiteLog(int site) {
        ledger = new Ledger(site);
    }

    public SiteLog(SiteImage image, long wallMs) {
        ledger = Ledger.fromSnapshot(image.getLedger());
        logIndex = image.getLogIndex();
        budgetVersion = image.getBudgetVersion();
        figureVersion = image.getFigureVersion() == 0 ? budgetVersion : image.getFigureVersion();
        mendId = image.getMendId();
        generation = image.getGeneration();
        lineage.load(image);
        formerClockIds.addAll(image.getFormerClockIdsList());
        image.getTailList().forEach(tail::add);
        history.load(image);
        declared.load(image, wallMs);
    }

    /** Returns false if a snapshot already held the step. Throws what {@link Ledger#apply} throws. */
    boolean apply(long index, LogStep decoded) {
        // An entry may hold several of a site's steps.
        if (index < logIndex || (index == logIndex && decoded.record().getVersion() <= ledger.version())) {
            return false;
        }
        logIndex = index;
        SiteStep step = decoded.encoded();
        SiteRecord record = decoded.record();
        Ledger target = step.hasAdopted() ? Ledger.fromSnapshot(step.getAdopted()) : ledger;
        long clockIdBefore = target.owner().getClockId();
        Budget budgetBefore = ledger.budget();
        int[] notes = ViewerHistory.notesOn(record, target);
        target.apply(record);
        ledger = target;
        if (step.hasAdopted()) {
            tail.keepNewest(0);
            history.adopt(step.getAdopted());
            long from = step.hasLeaptFrom()
                    ? step.getLeaptFrom()
                    : step.getAdopted().getVersion();
            lineage.goOnFrom(from, step.getAdopted().getStamp());
            lineage.add(from + 1, record.getStamp());
            mendId = 0;
        }
        lineage.add(record.getVersion(), record.getStamp());
        generation = Math.max(generation, step.getGeneration());
        if (record.hasOwner()) {
            retire(clockIdBefore);
        }
        if (record.hasBudget() || step.hasAdopted()) {
            budgetVersion = record.getVersion();
            if (step.hasAdopted() || ledger.budgetKbps() != Budgets.effectiveKbps(budgetBefore)) {
                figureVersion = budgetVersion;
            }
            declared.add(budgetBefore, ledger.budget(), record.getWallMs());
        }
        mendId = Math.max(mendId, record.getMendId());
        tail.add(step.getRecord());
        history.add(record, notes, ledger.size());
        return true;
    }

    void forgetRecordsThrough(long version) {
        tail.keepNewest(ledger.version() - version);
    }

    public ByteString encode() {
        SiteImage.Builder image = SiteImage.newBuilder()
                .setFormat(Formats.VERSION)
                .setLogIndex(logIndex)
                .setLedger(ledger.snapshot())
                .setBudgetVersion(budgetVersion)
                .setFigureVersion(figureVersion)
                .setMendId(mendId)
                .setGeneration(generation)
                .addAllDeclared(declared.all())
                .setListsDeclared(true)
                .addAllFormerClockIds(formerClockIds)
                .addAllTail(tail.toSave());
        history.save(image);
        lineage.save(image);
        return image.build().toByteString();
    }

    public Ledger ledger() {
        return ledger;
    }

    /** The version from which the ledger has had its present budget. */
    long budgetVersion() {
        return budgetVersion;
    }

    /** The last record that changed the budget's figure, which a renewal or a refusal does not. */
    long figureVersion() {
        return figureVersion;
    }

    /** The link monitor's reading, as committed. */
    OptionalLong capacityKbps() {
        return Budgets.link(ledger.budget());
    }

    /** The owner's newest mend that has been answered. */
    long mendId() {
        return mendId;
    }

    /** Whether the controllers may have lost history since the site last said what it holds. */
    boolean isUnreported(ClusterView fleet) {
        return generation < fleet.originOf(ledger.site()).getAwaitedIn();
    }

    /** Whether it has all that a site with this record has. The records of a ledger without an owner reach no site. */
    boolean includes(long version, long stamp) {
        return version <= (isOwned() ? ledger.version() : 0) && lineage.agreesWith(version, stamp);
    }

    boolean isOwned() {
        return ledger.owner().getEpoch() != 0;
    }

    boolean isOwner(long clockId) {
        return isOwned() && ledger.owner().getClockId() == clockId;
    }

    /** A clock never owns a site twice: its requests would be numbered, and carried out, again. */
    boolean wasOwner(long clockId) {
        return formerClockIds.contains(clockId);
    }

    /** Null if they are no longer kept. */
    @Nullable
    List<ByteString> recordsAfter(long version) {
        return tail.newest(ledger.version() - version);
    }

    ViewerHistory history() {
        return history;
    }

    List<ViewerEvent> story(long viewer) {
        return history.story(viewer);
    }

    private void retire(long clockId) {
        mendId = 0;
        formerClockIds.add(clockId);
        if (formerClockIds.size() > FORMER_CLOCKS) {
            formerClockIds.removeLong(0);
        }
    }
}
