package tv.tiercast.core.chain;

import org.jspecify.annotations.Nullable;
import tv.tiercast.core.chain.Tenure.Outcome;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.SiteTerms;
import tv.tiercast.core.plan.SitePlanner;
import tv.tiercast.protocol.chain.SiteGrant;
import tv.tiercast.protocol.forwarder.Install;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.SiteSnapshot;

/** Opens a site under a grant: it fences the forwarder, reads its table, stores an {@link Opening}, and installs that. */
final class SiteOpener implements Tenure {
    /** A viewer reports every second, and may first have to say Hello. */
    static final long LISTENS_MS = 1_500;

    private static final long LOOKS_EVERY_MS = 20;

    /** An opening that has been sent to the controllers, and the table that it was made from. */
    private record Proposal(
            SiteSnapshot snapshot, Ledger ledger, long uncutLoadKbps, long tableNumber, boolean restsOnLog) {}

    private final SiteParts parts;
    private final Appender appender;
    private final long endEpoch;
    private final @Nullable Chain log;
    private final long listensUntilMs;
    private long looksAtMs = Long.MIN_VALUE;
    private @Nullable Proposal proposal;
    private boolean installing;
    private @Nullable ChainWriter writer;
    private Outcome outcome = Outcome.GOES_ON;

    SiteOpener(SiteParts parts, SiteGrant grant) {
        this.parts = parts;
        this.appender = new Appender(parts.world(), parts.limits(), grant.getOwner(), grant.getFirstVersion());
        this.endEpoch = grant.getEndEpoch();
        this.log = grant.hasChain() ? Chain.of(grant.getChain()) : null;
        this.listensUntilMs = parts.world().nowMs() + LISTENS_MS;
        parts.copy().fence(grant.getOwner().getEpoch());
    }

    @Override
    public Appender appender() {
        return appender;
    }

    /** Whether the opening is on its way to the forwarder, so that nothing else may be sent there. */
    boolean isInstalling() {
        return installing;
    }

    /** The owner that follows; null until the forwarder has confirmed the opening. */
    @Nullable
    ChainWriter writer() {
        return writer;
    }

    @Override
    public long dueAtMs() {
        return looksAtMs > parts.world().nowMs() ? looksAtMs : Long.MAX_VALUE;
    }

    @Override
    public Outcome advance() {
        TableCopy copy = parts.copy();
        if (outcome != Outcome.GOES_ON || installing || !copy.isRead()) {
            return outcome;
        }
        if (copy.isShutOut()) {
            return Outcome.REPLACED;
        }
        boolean alone = copy.isWholeUnder(endEpoch);
        if ((!alone && log == null) || !appender.isWithin(VersionSpans.REPAIRING)) {
            return Outcome.OPEN_AGAIN;
        }
        if (proposal == null || isOutdated(proposal)) {
            // One opening is under way at a time, so that a reading which wobbles cannot flood a shrunken link.
            long nowMs = parts.world().nowMs();
            if (appender.wasAnswered() && nowMs >= looksAtMs && parts.world().hasTimeToPlan()) {
                Opening opening = new Opening(copy, log, alone, parts.world());
                if (opening.awaitsViewers() && nowMs < listensUntilMs) {
                    looksAtMs = nowMs + LOOKS_EVERY_MS;
                    return outcome;
                }
                if (alone) {
                    copy.onOpeningAlone();
                }
                propose(opening);
            }
        } else if (appender.storedVersion() >= proposal.ledger.version()
                && parts.limits().mayDeliver(proposal.uncutLoadKbps > proposal.ledger.budgetKbps())) {
            install(proposal);
        }
        return outcome;
    }

    private boolean isOutdated(Proposal proposed) {
        Ledger opened = proposed.ledger;
        return proposed.tableNumber != parts.copy().delivered().version()
                || (opened.loadKbps() > parts.limits().maxLoadKbps(opened.budget()) && !relieves(opened))
                || holdsEndedCut(proposed);
    }

    /** The controllers judge a cut by their base, so they may not store one that is above the declarations. */
    private boolean relieves(Ledger opened) {
        return opened.loadKbps() < parts.copy().delivered().loadKbps()
                && parts.copy().isAtForwarder()
                && (appender.storedVersion() >= opened.version()
                        || !parts.limits().isOverDeclared(opened));
    }

    private boolean holdsEndedCut(Proposal proposed) {
        return parts.limits().hasEnded(proposed.uncutLoadKbps, proposed.ledger.budget());
    }

    private void propose(Opening opening) {
        SiteWorld world = parts.world();
        SiteTerms.Wanted settings = world.settings();
        if (settings == null || !opening.canBeFittedUnder(settings.catalog())) {
            return;
        }
        world.onOpening(opening.budget(), parts.copy().table(), parts.copy().restsOnDisk() || opening.restsOnLog());
        SiteSnapshot snapshot = opening.fit(
                appender.owner(),
                appender.nextVersion(),
                settings.catalog(),
                ledger -> parts.limits().wanted(ledger, settings),
                world.nowMs(),
                world.wallMs());
        if (proposal == null) {
            parts.limits().onRepair();
        } else if (holdsEndedCut(proposal)) {
            parts.limits().onCutDropped();
        }
        long tableNumber = parts.copy().delivered().version();
        proposal = new Proposal(
                snapshot, Ledger.fromSnapshot(snapshot), opening.loadKbps(), tableNumber, opening.restsOnLog());
        // The opening ends the tail, of which history must first have what was delivered.
        if (!parts.copy().mayBeUndelivered()
                && (log == null || !log.isSkippedBy(parts.copy().table()))) {
            appender.onDelivered(parts.copy().table().version());
        } else {
            appender.onDelivered(parts.copy().confirmedVersion());
        }
        appender.add(opening.stepOf(snapshot, proposal.ledger));
        appender.awaitAnswer();
    }

    private void install(Proposal stored) {
        installing = true;
        Install.Builder install = Install.newBuilder()
                .setEpoch(appender.owner().getEpoch())
                .setSnapshot(stored.snapshot)
                .setWitnessed(true);
        // No request may take effect above the limit, even until the next install.
        SiteLimits.EarlyCut cut =
                stored.restsOnLog && parts.calls().isSaved() ? parts.limits().earlyCutOf(stored.ledger) : null;
        Ledger opened = cut == null ? stored.ledger : addCut(install, cut);
        parts.copy().onSent(opened.version());
        parts.calls().install(install, answer -> {
            if (!answer.hasInstalled()) {
                outcome = Outcome.after(answer);
                return;
            }
            writer = new ChainWriter(parts, appender, opened);
            if (cut != null) {
                appender.onCutDelivered(stored.ledger.version(), opened.version());
            }
        });
    }

    /** Returns the ledger that the install then leads to. */
    private Ledger addCut(Install.Builder install, SiteLimits.EarlyCut cut) {
        SiteRecord record = new SitePlanner()
                .cut(cut.uncut(), cut.catalog(), cut.budget(), parts.world().nowMs())
                .setEarly(true)
                .setSite(cut.uncut().site())
                .setVersion(appender.nextVersion())
                .setParent(cut.uncut().version())
                .setWallMs(parts.world().wallMs())
                .build();
        Chain chain = new Chain(cut.uncut());
        install.addRecords(chain.inRows(record)).setDeadlineUs(parts.limits().leaseEndUs());
        chain.add(Steps.of(record), null);
        appender.add(Steps.of(record));
        return chain.end();
    }
}
