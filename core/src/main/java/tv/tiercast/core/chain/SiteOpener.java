package tv.tiercast.core.chain;

import org.jspecify.annotations.Nullable;
import tv.tiercast.core.chain.Tenure.Outcome;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.LinkKbps;
import tv.tiercast.core.lineup.SiteTerms;
import tv.tiercast.core.plan.SitePlanner;
import tv.tiercast.protocol.chain.SiteGrant;
import tv.tiercast.protocol.forwarder.Install;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.SiteSnapshot;

/** Opens a site under a grant: it fences the forwarder, reads its table, stores an {@link Opening}, and installs that. */
final class SiteOpener implements Tenure {
    /** An opening that has been sent to the controllers, and the table that it was made from. */
    private record Proposal(Opening opening, SiteSnapshot snapshot, Ledger ledger, LinkKbps uncut, long tableNumber) {}

    /** An early cut that goes in the opening's install, and the ledger that it leads to. */
    private record FurtherCut(SiteRecord record, SiteRecord inRows, Ledger ledger) {}

    private final SiteParts parts;
    private final Appender appender;
    private final long endEpoch;
    private final @Nullable Chain log;
    private @Nullable Proposal proposal;
    private boolean installing;
    private @Nullable ChainWriter writer;
    private Outcome outcome = Outcome.GOES_ON;

    SiteOpener(SiteParts parts, SiteGrant grant) {
        this.parts = parts;
        this.appender = new Appender(parts.world(), parts.limits(), grant.getOwner(), grant.getFirstVersion());
        this.endEpoch = grant.getEndEpoch();
        this.log = grant.hasChain() ? new Rebuild(grant.getChain()).chain() : null;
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
        return Long.MAX_VALUE;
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
        if (proposal != null && !appender.wasAnswered()) {
            return outcome; // one is under way at a time, so that a reading which wobbles cannot flood a shrunken link
        }
        FurtherCut cut = proposal == null ? null : furtherCut(proposal);
        if (proposal == null || isOutdated(proposal, cut != null)) {
            if (parts.world().hasTimeToPlan()) {
                if (alone) {
                    copy.onOpeningAlone();
                }
                propose(new Opening(copy, log, alone));
            }
        } else if (appender.storedVersion() >= proposal.ledger.version()
                && parts.limits().mayDeliver(proposal.uncut.isAbove(LinkKbps.allowedBy(proposal.ledger.budget())))) {
            install(proposal, cut);
        }
        return outcome;
    }

    /** What is rolled forward may not take effect above the limit, even until the next install. */
    private boolean isOutdated(Proposal proposed, boolean takesACut) {
        Ledger opened = proposed.ledger;
        boolean mayExceed =
                relieves(opened) && (takesACut || !proposed.opening.source().rollsForward());
        return proposed.tableNumber != parts.copy().delivered().version()
                || (parts.limits().isOverloaded(opened) && !mayExceed)
                || holdsEndedCut(proposed);
    }

    /** The controllers judge a cut by their base, so they may not store one that is above the declarations. */
    private boolean relieves(Ledger opened) {
        LinkKbps loads = LinkKbps.carriedBy(opened);
        LinkKbps delivered = LinkKbps.carriedBy(parts.copy().delivered());
        return delivered.isAbove(loads)
                && !loads.hasGrownPast(parts.limits().maxLoads(opened.budget()), delivered)
                && parts.copy().isAtForwarder()
                && (appender.storedVersion() >= opened.version()
                        || !parts.limits().isOverDeclared(opened));
    }

    private boolean holdsEndedCut(Proposal proposed) {
        return parts.limits().hasEnded(proposed.uncut, proposed.ledger.budget());
    }

    private void propose(Opening opening) {
        SiteWorld world = parts.world();
        SiteTerms.Wanted settings = world.settings();
        if (settings == null || !opening.canBeFittedUnder(settings.catalog())) {
            return;
        }
        OpeningSource source = opening.source();
        world.onOpening(
                source.ledger().budget(), parts.copy().table(), parts.copy().restsOnDisk() || source.fromLog());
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
        proposal = new Proposal(opening, snapshot, Ledger.fromSnapshot(snapshot), opening.loads(), tableNumber);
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

    private void install(Proposal stored, @Nullable FurtherCut cut) {
        installing = true;
        Install.Builder install = Install.newBuilder()
                .setEpoch(appender.owner().getEpoch())
                .setSnapshot(stored.snapshot)
                .setWitnessed(true);
        Ledger opened = cut == null ? stored.ledger : cut.ledger;
        if (cut != null) {
            install.addRecords(cut.inRows).setDeadlineUs(parts.limits().leaseEndUs());
            appender.add(SiteFacts.of(cut.ledger).countedIn(Steps.of(cut.record)));
        }
        Invariants.require(
                opened.version() > parts.copy().delivered().version(), "an opening numbers above all that was told");
        parts.copy().onSent(opened);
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

    /** Null unless an opening that rolls forward is above a limit that has sunk meanwhile, and an early cut can mend that. */
    private @Nullable FurtherCut furtherCut(Proposal proposed) {
        SiteLimits.EarlyCut cut =
                proposed.opening.source().rollsForward() && parts.calls().isSaved()
                        ? parts.limits().earlyCutOf(proposed.ledger)
                        : null;
        if (cut == null) {
            return null;
        }
        SiteRecord record = new SitePlanner()
                .cut(cut.uncut(), cut.catalog(), cut.budget(), parts.world().nowMs())
                .setEarly(true)
                .setSite(cut.uncut().site())
                .setVersion(appender.nextVersion())
                .setParent(cut.uncut().version())
                .setWallMs(parts.world().wallMs())
                .build();
        Chain chain = new Chain(cut.uncut());
        SiteRecord inRows = chain.inRows(record);
        chain.add(Steps.of(record));
        // A cut goes by cohorts, and cannot tell whose request is in doubt. A new opening can.
        return proposed.opening.parksBesideDoubt(proposed.ledger, chain.end())
                ? null
                : new FurtherCut(record, inRows, chain.end());
    }
}
