package tv.tiercast.controller.chain;

import org.jspecify.annotations.Nullable;
import tv.tiercast.controller.node.ClusterView;
import tv.tiercast.controller.operator.SiteOrigin;
import tv.tiercast.controller.site.AdoptedBudget;
import tv.tiercast.controller.site.DeclarationHistory;
import tv.tiercast.controller.site.Formats;
import tv.tiercast.controller.site.LogStep;
import tv.tiercast.controller.site.ViewerHistory;
import tv.tiercast.controller.wire.SiteImage;
import tv.tiercast.controller.wire.SiteWrite;
import tv.tiercast.core.chain.ChainKeeper;
import tv.tiercast.core.chain.Declared;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.LedgerDifference;
import tv.tiercast.protocol.chain.SiteAppend;
import tv.tiercast.protocol.chain.SiteClaim;
import tv.tiercast.protocol.chain.SiteGrant;
import tv.tiercast.protocol.chain.SiteReceipt;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.SiteSnapshot;

/** The replicated part of a site: its {@link ChainKeeper}, and the histories that follow from the writes. */
public final class KeptLog {
    final ViewerHistory history = new ViewerHistory();
    final DeclarationHistory audit = new DeclarationHistory();
    private ChainKeeper keeper;

    /** The ledger while entries of 0.5.0 are applied to it. The keeper is made anew from it when next asked for. */
    private @Nullable Ledger inherited;

    private long restoredIndex;
    private long logIndex;
    private long budgetVersion;
    private long figureRevision;
    private long grantedGeneration;
    private long openedGeneration;

    public KeptLog(int site) {
        keeper = new ChainKeeper(new Ledger(site));
    }

    public KeptLog(SiteImage image, long wallMs) {
        keeper = image.hasKept()
                ? new ChainKeeper(image.getKept())
                : new ChainKeeper(Ledger.fromSnapshot(image.getLedger()));
        restoredIndex = image.getLogIndex();
        logIndex = restoredIndex;
        budgetVersion = image.getBudgetVersion();
        figureRevision = image.getFigureRevision();
        openedGeneration = image.getGeneration();
        grantedGeneration = Math.max(openedGeneration, image.getGrantedGeneration());
        history.load(image);
        audit.load(image, wallMs);
    }

    public SiteImage image() {
        SiteImage.Builder image = SiteImage.newBuilder()
                .setFormat(Formats.KEPT)
                .setLogIndex(logIndex)
                .setKept(keeper().toMessage())
                .setBudgetVersion(budgetVersion)
                .setFigureRevision(figureRevision)
                .setGeneration(openedGeneration)
                .setGrantedGeneration(grantedGeneration)
                .addAllDeclared(audit.all())
                .setListsDeclared(true);
        history.save(image);
        return image.build();
    }

    /** Whether a snapshot may leave it out. */
    public boolean isBlank() {
        return logIndex == 0 && base().version() == 0;
    }

    /** Applies a record that a controller of 0.5.0 or earlier has planned. Throws what {@link Ledger#apply} throws. */
    public void applyPlanned(long index, LogStep step) {
        if (!enter(index)) {
            return;
        }
        SiteRecord record = step.record();
        Ledger before = inherited != null ? inherited : base();
        Budget budgetBefore = before.budget();
        boolean adopts = step.encoded().hasAdopted();
        Ledger ledger = adopts ? Ledger.fromSnapshot(step.encoded().getAdopted()) : before;
        int[] notes = ViewerHistory.notesOn(record, ledger);
        ledger.apply(record);
        inherited = ledger;
        if (adopts) {
            history.adopt(step.encoded().getAdopted());
        }
        history.add(record, notes, ledger.size());
        if (adopts || record.hasBudget()) {
            budgetVersion = record.getVersion();
            audit.add(budgetBefore, ledger.budget(), record.getWallMs());
        }
        openedGeneration = Math.max(openedGeneration, step.encoded().getGeneration());
        grantedGeneration = openedGeneration;
    }

    /** Comes before each write. Returns false if a snapshot already held that entry. */
    boolean enter(long index) {
        logIndex = Math.max(logIndex, index);
        return index > restoredIndex;
    }

    SiteGrant claim(SiteClaim claim, long generation, long wallMs) {
        long epoch = keeper().granted().getEpoch();
        SiteGrant grant = keeper().claim(claim, wallMs);
        if (grant.getOwner().getEpoch() != epoch) {
            grantedGeneration = Math.max(grantedGeneration, generation);
        }
        return grant;
    }

    SiteReceipt append(SiteAppend append, long wallMs, ChainKeeper.Delivery watcher) {
        return keeper().append(append, (step, inRows, before) -> {
            if (step.hasOpening()) {
                onOpened(step.getOpening(), before, wallMs);
            } else {
                history.add(inRows, ViewerHistory.notesOn(inRows, before), before.size());
                if (inRows.hasBudget()) {
                    onBudget(inRows.getBudget(), inRows.getVersion(), before);
                }
            }
            watcher.accept(step, inRows, before);
        });
    }

    /** Takes any write but a claim or an append. */
    void revise(SiteWrite write, long wallMs) {
        Budget before = declared().asBudget();
        Budget after = switch (write.getCallCase()) {
            case DECLARATION ->
                AdoptedBudget.marked(
                        before, Budgets.takeOrRefuse(before, write.getDeclaration()), write.getGeneration());
            case HANDED_BACK ->
                AdoptedBudget.of(
                        before.toBuilder()
                                .clearDeclarations()
                                .addAllDeclarations(write.getHandedBack().getDeclarationsList())
                                .build(),
                        before.getDeclarationsList(),
                        write.getGeneration());
            default -> Budgets.expire(before, write.getExpireWallMs());
        };
        keeper().revise(declared -> declared.revised(after));
        audit.add(before, after, wallMs);
    }

    /** The generation in which the site has yet to be granted; 0 if it has been. */
    long awaitedIn(ClusterView fleet) {
        return awaitsClaim(fleet) ? fleet.originOf(site()).getAwaitedIn() : 0;
    }

    ChainKeeper keeper() {
        if (inherited != null) {
            keeper = new ChainKeeper(inherited);
            inherited = null;
        }
        return keeper;
    }

    Ledger base() {
        return keeper().chain().base();
    }

    Ledger end() {
        return keeper().chain().end();
    }

    Declared declared() {
        return keeper().declared();
    }

    int site() {
        return keeper.chain().base().site();
    }

    /** The version from which the base has had its budget. */
    long budgetVersion() {
        return budgetVersion;
    }

    /** Whether the base's figure would outlast a restart of the forwarder. */
    boolean isFigureSaved() {
        return keeper().isInForce(figureRevision);
    }

    /** Whether the controllers may have lost history since the site was last opened. */
    boolean isUnreported(ClusterView fleet) {
        return openedGeneration < fleet.originOf(site()).getAwaitedIn();
    }

    /** The same since it was last granted, so that the grant and the settings here may be older than the site's. */
    boolean awaitsClaim(ClusterView fleet) {
        SiteOrigin origin = fleet.originOf(site());
        return grantedGeneration < origin.getAwaitedIn() || origin.hasUnheard();
    }

    /** A standby's cut, and requests that an earlier owner left stored, show in no record. */
    private void onOpened(SiteSnapshot opening, Ledger before, long wallMs) {
        if (before.owner().getEpoch() != 0) { // otherwise nobody knows when its viewers came
            SiteRecord moves = SiteRecord.newBuilder()
                    .setVersion(opening.getVersion())
                    .setWallMs(wallMs)
                    .addAllChanges(LedgerDifference.moves(before, base()))
                    .addAllRefusals(LedgerDifference.refusals(before, base()))
                    .build();
            history.add(moves, ViewerHistory.notesOn(moves, before), opening.getViewerCount());
        }
        history.adopt(opening);
        onBudget(opening.getBudget(), opening.getVersion(), before);
        if (opening.getOwner().equals(keeper.granted())) {
            openedGeneration = grantedGeneration;
        }
    }

    private void onBudget(Budget budget, long version, Ledger before) {
        budgetVersion = version;
        if (Budgets.effectiveKbps(budget) != before.budgetKbps()) {
            figureRevision = budget.getRevision();
        }
    }
}
