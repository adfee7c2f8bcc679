package tv.tiercast.controller.site;

import org.jspecify.annotations.Nullable;
import tv.tiercast.controller.format.Formats;
import tv.tiercast.controller.node.ClusterView;
import tv.tiercast.controller.node.DeclarationSeals;
import tv.tiercast.controller.operator.LastOpener;
import tv.tiercast.controller.operator.SiteOrigin;
import tv.tiercast.controller.operator.SiteView;
import tv.tiercast.controller.wire.SiteImage;
import tv.tiercast.controller.wire.SiteStep;
import tv.tiercast.controller.wire.SiteWrite;
import tv.tiercast.core.chain.ChainKeeper;
import tv.tiercast.core.chain.Declared;
import tv.tiercast.core.chain.SiteFacts;
import tv.tiercast.core.ledger.CallClock;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.LinkKbps;
import tv.tiercast.core.ledger.PlannedBudgets;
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
    final DeclarationHistory audit = new DeclarationHistory();
    final NewsLog news = new NewsLog();

    private final int site;
    private ChainKeeper keeper;
    private SiteFolds folds;

    /** Only while an earlier release's entries are replayed. */
    private @Nullable EarlierSite earlier;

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
        this.site = site;
        keeper = new ChainKeeper(new Ledger(site));
        folds = new SiteFolds(keeper, SiteImage.getDefaultInstance());
    }

    public SiteLog(SiteImage stored, long wallMs) {
        SiteImage image = EarlierSite.converted(stored);
        keeper = new ChainKeeper(image.getKept());
        site = keeper.delivered().site();
        folds = new SiteFolds(keeper, image);
        restoredIndex = image.getLogIndex();
        logIndex = restoredIndex;
        budgetVersion = image.getBudgetVersion();
        ports = image.getPorts();
        restoredOpener = image.hasRestoredOpener() ? image.getRestoredOpener() : null;
        figureRevision = image.getFigureRevision();
        openedGeneration = image.getGeneration();
        grantedGeneration = Math.max(openedGeneration, image.getGrantedGeneration());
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
        folds.saveTo(image);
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
        boolean applied = earlier().apply(step, record, keeper, folds.stories(), (before, after) -> {
            budgetVersion = record.getVersion();
            audit.add(before, after, record.getWallMs());
        });
        if (applied) {
            openedGeneration = Math.max(openedGeneration, step.getGeneration());
            grantedGeneration = openedGeneration;
        }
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

    /** @param format that of the log's entry */
    SiteReceipt append(SiteAppend append, int format, long wallMs, ChainKeeper.Delivery watcher) {
        ChainKeeper present = keeper();
        if (format < Formats.ENTRY) {
            return earlier().append(append, present, counted -> store(counted, wallMs, watcher));
        }
        earlier = null;
        return store(append, wallMs, watcher);
    }

    SiteFolds folds() {
        keeper();
        return folds;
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
        if (earlier != null) {
            earlier.handOver((converted, folded) -> {
                keeper = converted;
                folds = new SiteFolds(converted, folded);
            });
        }
        return keeper;
    }

    SiteFacts delivered() {
        return keeper().delivered();
    }

    SiteFacts stored() {
        return keeper().end();
    }

    Declared declared() {
        return keeper().declared();
    }

    int site() {
        return site;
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

    private EarlierSite earlier() {
        earlier = earlier != null ? earlier : new EarlierSite();
        return earlier;
    }

    private SiteReceipt store(SiteAppend append, long wallMs, ChainKeeper.Delivery watcher) {
        return keeper.append(append, wallMs, followsLoss(), (step, lateWallMs, before) -> {
            folds.onDelivered(step);
            if (step.isOpening()) {
                onOpened(step.opening().getOpening(), before, wallMs);
            } else if (step.changesBudget()) {
                onBudget(step.budget(), step.version(), before, wallMs);
            }
            watcher.accept(step, lateWallMs, before);
        });
    }

    private void onOpened(SiteSnapshot opening, SiteFacts before, long wallMs) {
        restoredOpener = null;

        onBudget(opening.getBudget(), opening.getVersion(), before, wallMs);
        if (opening.getOwner().equals(keeper.granted())) {
            openedGeneration = grantedGeneration;
        }
    }

    private void onBudget(Budget budget, long version, SiteFacts before, long wallMs) {
        audit.addStarts(before.budget(), budget, wallMs);
        budgetVersion = version;
        if (!LinkKbps.allowedBy(budget).equals(LinkKbps.allowedBy(before.budget()))) {
            figureRevision = budget.getRevision();
        }
    }
}
