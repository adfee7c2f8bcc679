package tv.tiercast.checker.replay;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tv.tiercast.checker.replay.Commit.Kind;
import tv.tiercast.checker.replay.Commit.Placement;
import tv.tiercast.checker.replay.Commit.Refused;
import tv.tiercast.protocol.forwarder.Decision;
import tv.tiercast.protocol.forwarder.Delivery;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.Refusal;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.SiteSnapshot;
import tv.tiercast.protocol.ledger.SiteTiers;

/** Follows a site's committed ledger, record by record where the forwarder shows them, and else by net effects. */
abstract sealed class CommitFeed permits ChainFeed, MendFeed {
    final ReplayedSite site;
    private final List<PromiseRule> rules;
    private long version;
    private long configVersion;
    private SiteTiers tiers = SiteTiers.getDefaultInstance();
    private @Nullable Catalog whole;
    private @Nullable Catalog own;
    private long budgetKbps;
    private long decidedAfterUs = Long.MIN_VALUE / 2;
    private long undatedAfterUs;
    private long acceptedUs;
    private long atUs;
    private long lastVersion;

    /** The next record may not follow what is known. A table that is first seen under a fallback hides the committed one. */
    private boolean hidden;

    CommitFeed(ReplayedSite site, List<PromiseRule> rules) {
        this.site = site;
        this.rules = rules;
    }

    /** Makes commits of the decisions that a delivery shows. */
    abstract void readDecisions(Delivery delivery, Function<ReplayedViewer, Place> held);

    /** Whether a later decision of the same delivery has planned this version again. */
    abstract boolean isReplanned(long committedVersion);

    /** Call before the table changes. {@code held} gives what the forwarder was delivering to a viewer. */
    void beforeDelivery(Delivery delivery, long deliveredUs, Function<ReplayedViewer, Place> held) {
        atUs = deliveredUs;
        acceptedUs = deliveredUs - delivery.getSavingUs();
        lastVersion = delivery.getVersion();
        undatedAfterUs = site.outages().decidedAfterUs(Math.min(acceptedUs, site.gapSinceUs()), acceptedUs);
        readDecisions(delivery, held);
    }

    long version() {
        return version;
    }

    long acceptedUs() {
        return acceptedUs;
    }

    /** The earliest that what is being delivered may have been planned, by the faults alone. */
    long undatedAfterUs() {
        return undatedAfterUs;
    }

    long decidedAfterUs() {
        return decidedAfterUs;
    }

    /** The next commit was planned after this time, and so are all that follow. */
    void noteDecidedAfter(long afterUs) {
        decidedAfterUs = Math.max(decidedAfterUs, afterUs);
    }

    boolean isHidden() {
        return hidden;
    }

    /** The site may have gone back to a ledger that was never seen. */
    void loseTrack() {
        hidden = true;
    }

    /** Catches up with whatever the table has gained that was not shown. */
    void afterStep(Delivery delivery, DeliveryStep step) {
        if (delivery.getVersion() <= version) {
            return;
        }
        noteDecidedAfter(undatedAfterUs);
        boolean inStep = !step.afterGap() && step.versionBefore() == version && !hidden;
        hidden = delivery.getFallbackNumber() != 0;
        Kind kind = !inStep ? Kind.JUMP : delivery.getVersion() == version + 1 ? Kind.RECORD : Kind.INSTALL;
        List<Placement> placements = new ArrayList<>();
        List<ReplayedViewer> touched = inStep
                ? step.moves().stream().map(DeliveryStep.Move::viewer).toList()
                : site.table().viewers();
        touched.forEach(viewer -> placeIfNew(kind, viewer, viewer.place(), placements));
        version = delivery.getVersion();
        configVersion = delivery.getConfigVersion();
        tiers = delivery.getTiers();
        budgetKbps = delivery.getBudgetKbps();
        commit(kind, placements, List.of());
    }

    /** Whether the fallback that stands has put the viewer below its committed tier. */
    boolean hasFallen(ReplayedViewer viewer) {
        Place place = viewer.place();
        return place.number() > site.table().version()
                && place.channel() == viewer.committed().channel()
                && place.kbps() < viewer.committed().kbps();
    }

    static boolean isWithdrawn(SiteRecord record, Change change) {
        return record.getWithdrawnList().contains(change.getViewer());
    }

    static int channelOf(Change change) {
        return change.getGone() ? 0 : change.getChannel();
    }

    void onRecord(Kind kind, Decision decision, Function<ReplayedViewer, Place> held) {
        SiteRecord record = decision.getRecord();
        budgetKbps = decision.getBudgetKbps();
        version = record.getVersion();
        if (record.hasOwner()) {
            site.outages().onNewOwner(acceptedUs);
        }
        configVersion = record.getConfigVersion() == 0 ? configVersion : record.getConfigVersion();
        tiers = record.hasBudget() ? record.getBudget().getTiers() : tiers;
        List<Placement> placements = new ArrayList<>(record.getChangesCount());
        for (Change change : record.getChangesList()) {
            ReplayedViewer viewer = site.table().viewer(change.getViewer());
            int channel = channelOf(change);
            Place to = new Place(version, channel, channel == 0 ? 0 : change.getKbps(), change.getReason(), atUs);
            boolean requested =
                    change.getRequestKey() != 0 && !isWithdrawn(record, change) && noteRequest(viewer, channel);
            placements.add(place(viewer, to, held.apply(viewer), requested));
        }
        List<Refused> refusals = new ArrayList<>(0);
        for (Refusal refusal : record.getRefusalsList()) {
            ReplayedViewer viewer = site.table().viewer(refusal.getViewer());
            noteRequest(viewer, refusal.getChannel());
            if (refusal.getReason() == Reason.BUDGET || refusal.getReason() == Reason.PRIORITY) {
                refusals.add(new Refused(viewer, refusal.getChannel()));
            }
        }
        commit(kind, placements, refusals);
    }

    /** Takes a snapshot as the net effect of records that are not known. */
    void jumpTo(Decision decision) {
        List<Placement> placements = new ArrayList<>();
        readSnapshot(
                decision,
                (viewer, to) -> placeIfNew(
                        Kind.JUMP,
                        viewer,
                        new Place(to.number(), to.channel(), to.kbps(), Reason.REASON_UNSPECIFIED, to.sinceUs()),
                        placements));
        commit(Kind.JUMP, placements, List.of());
    }

    /** Moves on to a snapshot's version, and hands over the place that it has for each viewer, member or not. */
    void readSnapshot(Decision decision, BiConsumer<ReplayedViewer, Place> onPlace) {
        SiteSnapshot snapshot = decision.getSnapshot();
        hidden = false;
        budgetKbps = decision.getBudgetKbps();
        version = snapshot.getVersion();
        configVersion = snapshot.getConfigVersion();
        tiers = snapshot.getBudget().getTiers();
        forEachPlace(snapshot, onPlace);
    }

    void forEachPlace(SiteSnapshot snapshot, BiConsumer<ReplayedViewer, Place> onPlace) {
        for (int row = 0; row < snapshot.getViewerCount(); row++) {
            Reason reason = row < snapshot.getReasonCount() ? Reason.forNumber(snapshot.getReason(row)) : null;
            onPlace.accept(
                    site.table().viewer(snapshot.getViewer(row)),
                    new Place(
                            snapshot.getNumber(row),
                            snapshot.getChannel(row),
                            snapshot.getKbps(row),
                            reason == null ? Reason.REASON_UNSPECIFIED : reason,
                            atUs));
        }
        LongSet members = new LongOpenHashSet(snapshot.getViewerList());
        for (ReplayedViewer viewer : site.table().viewers()) {
            if (!members.contains(viewer.id())) {
                onPlace.accept(viewer, Place.NOWHERE);
            }
        }
    }

    private void placeIfNew(Kind kind, ReplayedViewer viewer, Place to, List<Placement> placements) {
        Place from = viewer.committed();
        if (!to.sameGroup(from) || (to.isMember() && to.number() != from.number())) {
            boolean mayBeRequested = kind == Kind.JUMP || to.reason() == Reason.REQUESTED;
            boolean asked = viewer.firstSentUs(to.channel(), decidedAfterUs) <= acceptedUs + ReplayedSite.SLACK_US;
            placements.add(place(viewer, to, from, mayBeRequested && asked));
        }
    }

    static Placement place(ReplayedViewer viewer, Place to, Place held, boolean requested) {
        Place from = viewer.committed();
        // A net effect is worked out after its step, when the viewer holds the new place already.
        int settledKbps = to.equals(viewer.place()) ? from.kbps() : viewer.settledKbps(from.channel());
        viewer.commit(to, requested);
        return new Placement(
                viewer,
                from,
                to,
                held.channel() == from.channel() ? held.kbps() : Placement.NOT_HELD,
                settledKbps,
                requested);
    }

    /** A record that settles a request was planned after that was sent. Returns whether there was such a request. */
    private boolean noteRequest(ReplayedViewer viewer, int channel) {
        long sentUs = viewer.firstSentUs(channel, decidedAfterUs);
        boolean found = sentUs <= acceptedUs + ReplayedSite.SLACK_US;
        decidedAfterUs = found ? Math.max(decidedAfterUs, sentUs - ReplayedSite.SLACK_US) : decidedAfterUs;
        return found;
    }

    /** It is the same object for as long as nothing changes, which rules rely on. */
    private @Nullable Catalog catalog() {
        Catalog present = site.catalog(configVersion, atUs);
        if (!Objects.equals(present, whole) || own == null || !own.tiers().equals(tiers)) {
            whole = present;
            own = present == null ? null : present.at(tiers);
        }
        return own;
    }

    void commit(Kind kind, List<Placement> placements, List<Refused> refusals) {
        Commit commit = new Commit(
                kind,
                version,
                budgetKbps,
                catalog(),
                decidedAfterUs,
                acceptedUs,
                version == lastVersion,
                isReplanned(version),
                placements,
                refusals);
        rules.forEach(rule -> rule.onCommit(commit));
    }
}
