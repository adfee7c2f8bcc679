package tv.tiercast.controller.site;

import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.controller.format.Formats;
import tv.tiercast.controller.node.ClusterView;
import tv.tiercast.controller.node.DeclarationSeals;
import tv.tiercast.controller.operator.LastOpener;
import tv.tiercast.controller.operator.SiteOrigin;
import tv.tiercast.controller.operator.SiteView;
import tv.tiercast.controller.story.ViewerHistory;
import tv.tiercast.controller.wire.SiteImage;
import tv.tiercast.controller.wire.SiteStep;
import tv.tiercast.controller.wire.SiteWrite;
import tv.tiercast.core.chain.ChainKeeper;
import tv.tiercast.core.chain.Declared;
import tv.tiercast.core.chain.HiddenCuts;
import tv.tiercast.core.chain.SiteFacts;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.CallClock;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.LedgerDifference;
import tv.tiercast.core.ledger.PlannedBudgets;
import tv.tiercast.core.ledger.RejectedRecordException;
import tv.tiercast.protocol.chain.EndedCut;
import tv.tiercast.protocol.chain.SiteAppend;
import tv.tiercast.protocol.chain.SiteClaim;
import tv.tiercast.protocol.chain.SiteGrant;
import tv.tiercast.protocol.chain.SiteReceipt;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Owner;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.SiteSnapshot;
import tv.tiercast.protocol.ports.PortsWrite;
import tv.tiercast.protocol.ports.SitePorts;

/** The replicated part of a site: its {@link ChainKeeper}, and the histories that follow from the writes. */
public final class SiteLog {
    private static final Logger LOG = LoggerFactory.getLogger(SiteLog.class);

    final ViewerHistory history = new ViewerHistory();
    final DeclarationHistory audit = new DeclarationHistory();
    final NewsLog news = new NewsLog();

    private ChainKeeper keeper;

    /** The ledger while entries of 0.6.0 or earlier are applied to it. The keeper is made anew from it when next asked for. */
    private @Nullable Ledger inherited;

    private SitePorts ports = SitePorts.getDefaultInstance();
    private @Nullable LastOpener restoredOpener;
    private long restoredIndex;
    private long logIndex;
    private long budgetVersion;
    private long figureRevision;
    private long grantedGeneration;
    private long openedGeneration;
    private @Nullable ClusterView viewed;
    private SiteOrigin origin = SiteOrigin.getDefaultInstance();

    public SiteLog(int site) {
        keeper = new ChainKeeper(new Ledger(site));
    }

    public SiteLog(SiteImage image, long wallMs) {
        keeper = image.hasKept()
                ? new ChainKeeper(image.getKept())
                : new ChainKeeper(Ledger.fromSnapshot(image.getLedger()));
        restoredIndex = image.getLogIndex();
        logIndex = restoredIndex;
        budgetVersion = image.getBudgetVersion();
        ports = image.getPorts();
        restoredOpener = image.hasRestoredOpener() ? image.getRestoredOpener() : null;
        figureRevision = image.getFigureRevision();
        openedGeneration = image.getGeneration();
        grantedGeneration = Math.max(openedGeneration, image.getGrantedGeneration());
        history.load(image);
        news.load(image.getNews());
        audit.load(image, wallMs);
    }

    public SiteImage image() {
        SiteImage.Builder image = SiteImage.newBuilder()
                .setFormat(Formats.IMAGE)
                .setLogIndex(logIndex)
                .setKept(keeper().toMessage())
                .setBudgetVersion(budgetVersion)
                .setFigureRevision(figureRevision)
                .setGeneration(openedGeneration)
                .setGrantedGeneration(grantedGeneration)
                .addAllDeclared(audit.all())
                .setListsDeclared(true);
        if (ports.getVersion() != 0) {
            image.setPorts(ports);
        }
        if (restoredOpener != null) {
            image.setRestoredOpener(restoredOpener);
        }
        if (news.noted().getSerializedSize() > 0) {
            image.setNews(news.noted());
        }
        history.save(image);
        return image.build();
    }

    /** Whether a snapshot may leave it out. */
    public boolean isBlank() {
        return logIndex == 0 && delivered().version() == 0 && restoredOpener == null;
    }

    /** Applies a step that release 0.6.0 or an earlier one has logged. */
    public void inherit(long index, SiteStep step) {
        if (!enter(index)) {
            return;
        }
        SiteRecord record = Formats.recordOf(step);
        Ledger before = inherited != null ? inherited : base();
        Budget budgetBefore = before.budget();
        boolean adopts = step.hasAdopted();
        Ledger ledger = adopts ? Ledger.fromSnapshot(step.getAdopted()) : before;
        int[] notes = ViewerHistory.notesOn(record, ledger);
        try {
            ledger.apply(record);
        } catch (RejectedRecordException e) {
            LOG.warn("An earlier release's record is rejected, as it was then: {}", e.getMessage());
            return;
        }
        inherited = ledger;
        if (adopts) {
            history.adopt(step.getAdopted());
        }
        history.add(record, notes, ledger.size());
        if (adopts || record.hasBudget()) {
            budgetVersion = record.getVersion();
            audit.add(budgetBefore, ledger.budget(), record.getWallMs());
        }
        openedGeneration = Math.max(openedGeneration, step.getGeneration());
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
                onOpened(step.getOpening(), step.getEndedCut(), before, wallMs);
            } else {
                history.add(inRows, ViewerHistory.notesOn(inRows, before), before.size());
                if (inRows.hasBudget()) {
                    onBudget(inRows.getBudget(), inRows.getVersion(), before, wallMs);
                }
            }
            watcher.accept(step, inRows, before);
        });
    }

    void store(PortsWrite write) {
        if (write.getReplacesVersion() == ports.getVersion()) {
            ports = write.getTable();
        }
    }

    SitePorts ports() {
        return ports;
    }

    /** Whether a ports table of this version is one that the controllers have lost. A site may write no other. */
    boolean hasLostPorts(long version, ClusterView fleet) {
        return version > ports.getVersion() && version < fleet.settings().getGeneration();
    }

    /** Takes any other write. */
    void revise(SiteWrite write, long wallMs) {
        Budget before = declared().asBudget();
        Budget after = switch (write.getCallCase()) {
            case DECLARATION -> CallClock.take(before, write.getDeclaration(), write.getGeneration());
            case HANDED_BACK ->
                AdoptedBudget.of(before, write.getHandedBack().getDeclarationsList(), write.getGeneration());
            case RESEALED ->
                DeclarationSeals.replaceIn(before, write.getResealed().getDeclarationsList());
            case NORMAL_KBPS -> PlannedBudgets.under(write.getNormalKbps(), before);
            default -> PlannedBudgets.at(write.getExpireWallMs(), before, write.getGeneration() != 0);
        };
        keeper().revise(declared -> declared.revised(after));
        audit.add(before, after, wallMs);
    }

    /** The generation in which the site has yet to be granted; 0 if it has been. */
    long awaitedIn(ClusterView fleet) {
        return awaitsClaim(fleet) ? originIn(fleet).getAwaitedIn() : 0;
    }

    /** Whether a release up to 0.6.0 has named the site's last owner. Those sealed no declaration. */
    boolean hasInheritedOwner() {
        Owner owner = keeper().granted();
        return owner.getEpoch() != 0 && !keeper().isGranted(owner.getClockId());
    }

    LastOpener lastOpener() {
        return restoredOpener != null ? restoredOpener : SiteView.openerOf(delivered());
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

    SiteFacts delivered() {
        return keeper().chain().baseFacts();
    }

    SiteFacts stored() {
        return keeper().chain().endFacts();
    }

    Declared declared() {
        return keeper().declared();
    }

    int site() {
        return keeper.chain().baseFacts().site();
    }

    /** Whether the site has yet to be opened since a restore or a recovery, so that the base may be far behind it. */
    boolean followsLoss() {
        return openedGeneration < grantedGeneration;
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
        return openedGeneration < originIn(fleet).getAwaitedIn();
    }

    /** The same since it was last granted, so that the grant and the settings here may be older than the site's. */
    boolean awaitsClaim(ClusterView fleet) {
        return grantedGeneration < originIn(fleet).getAwaitedIn()
                || originIn(fleet).hasUnheard();
    }

    @SuppressWarnings("ReferenceEquality") // a view is replaced when anything changes
    private SiteOrigin originIn(ClusterView fleet) {
        if (fleet != viewed) {
            viewed = fleet;
            origin = fleet.originOf(site());
        }
        return origin;
    }

    /** A standby's cut, and requests that an earlier owner left stored, show in no record. */
    private void onOpened(SiteSnapshot opening, EndedCut endedCut, Ledger before, long wallMs) {
        if (before.owner().getEpoch() != 0 && !followsLoss()) { // otherwise nobody knows when its viewers came
            SiteRecord cut = HiddenCuts.over(before, endedCut);
            Ledger last = cut == null ? before : before.amendedBy(cut.getChangesList());
            if (cut != null) {
                history.add(
                        cut.toBuilder().setWallMs(wallMs).build(), ViewerHistory.notesOn(cut, before), before.size());
            }
            SiteRecord moves = SiteRecord.newBuilder()
                    .setVersion(opening.getVersion())
                    .setWallMs(wallMs)
                    .addAllChanges(LedgerDifference.moves(last, base()))
                    .addAllRefusals(LedgerDifference.refusals(before, base()))
                    .build();
            history.add(moves, ViewerHistory.notesOn(moves, before), opening.getViewerCount());
        }
        restoredOpener = null;
        history.adopt(opening);
        onBudget(opening.getBudget(), opening.getVersion(), before, wallMs);
        if (opening.getOwner().equals(keeper.granted())) {
            openedGeneration = grantedGeneration;
        }
    }

    private void onBudget(Budget budget, long version, Ledger before, long wallMs) {
        audit.addStarts(before.budget(), budget, wallMs);
        budgetVersion = version;
        if (Budgets.effectiveKbps(budget) != before.budgetKbps()) {
            figureRevision = budget.getRevision();
        }
    }
}
