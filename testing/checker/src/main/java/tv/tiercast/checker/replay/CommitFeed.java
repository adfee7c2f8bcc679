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
final class CommitFeed {
    private final ReplayedSite site;
    private final List<PromiseRule> rules;
    private long version;
    private long configVersion;
    private SiteTiers tiers = SiteTiers.getDefaultInstance();
    private @Nullable Catalog whole;
    private @Nullable Catalog own;
    private ByLink budgets;
    private long decidedAfterUs = Long.MIN_VALUE / 2;
    private long undatedAfterUs;
    private long acceptedUs;
    private long atUs;
    private long openingVersion;

    /** The next record may not follow what is known. A table that is first seen under a fallback hides the committed one. */
    private boolean hidden;

    CommitFeed(ReplayedSite site, List<PromiseRule> rules) {
        this.site = site;
        this.rules = rules;
        this.budgets = site.table().budgets();
    }

    /** Call before the table changes. */
    void beginDelivery(Delivery delivery, long deliveredUs) {
        atUs = deliveredUs;
        acceptedUs = deliveredUs - delivery.getSavingUs();

        undatedAfterUs = site.outages().decidedAfterUs(Math.min(acceptedUs, site.gapSinceUs()), acceptedUs);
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

    /** Dates the next commit, and all that follow, by the faults. */
    void dateByFaults() {
        decidedAfterUs = Math.max(decidedAfterUs, undatedAfterUs);
    }

    /** The commits up to this version take effect only through that opening. */
    void expectOpening(long opening) {
        openingVersion = opening;
    }

    ByLink budgetsAfter(Decision decision) {
        return site.branches().budgets(decision.getBudgetKbps(), decision.getLinkBudgetKbpsMap());
    }

    boolean isHidden() {
        return hidden;
    }

    /** The site may have gone back to a ledger that was never seen. */
    void loseTrack() {
        hidden = true;
    }

    /** Catches up with whatever the table has gained that was not shown. */
    void afterStep(Delivery delivery) {
        if (delivery.getVersion() <= version) {
            return;
        }
        dateByFaults();

        hidden = delivery.getFallbackNumber() != 0;

        List<Placement> placements = new ArrayList<>();
        site.table().viewers().forEach(viewer -> placeIfNew(viewer, viewer.place(), placements));
        version = delivery.getVersion();
        configVersion = delivery.getConfigVersion();
        tiers = delivery.getTiers();
        budgets = site.table().budgets();
        commit(Kind.JUMP, placements);
    }

    void onRecord(Kind kind, Decision decision, Function<ReplayedViewer, Place> held) {
        SiteRecord record = decision.getRecord();
        budgets = budgetsAfter(decision);
        version = record.getVersion();

        configVersion = record.getConfigVersion() == 0 ? configVersion : record.getConfigVersion();
        tiers = record.hasBudget() ? record.getBudget().getTiers() : tiers;
        List<Placement> placements = new ArrayList<>(record.getChangesCount());
        for (Change change : record.getChangesList()) {
            ReplayedViewer viewer = site.table().viewer(change.getViewer());
            int channel = change.getGone() ? 0 : change.getChannel();
            Place to = new Place(version, channel, channel == 0 ? 0 : change.getKbps(), change.getReason(), atUs);
            boolean requested = change.getRequestKey() != 0 && noteRequest(viewer, channel);
            placements.add(place(viewer, to, held.apply(viewer), requested));
        }
        List<Refused> refusals = new ArrayList<>(0);
        List<Refused> forGroups = new ArrayList<>(0);
        for (Refusal refusal : record.getRefusalsList()) {
            ReplayedViewer viewer = site.table().viewer(refusal.getViewer());
            noteRequest(viewer, refusal.getChannel());
            if (refusal.getReason() == Reason.BUDGET || refusal.getReason() == Reason.PRIORITY) {
                refusals.add(new Refused(viewer, refusal.getChannel(), catalog()));
            } else if (refusal.getReason() == Reason.CONSOLIDATION) {
                forGroups.add(new Refused(viewer, refusal.getChannel(), catalog()));
            }
        }
        commit(kind, placements, refusals, forGroups);
    }

    /** Takes a snapshot as the net effect of records that are not known. */
    void jumpTo(Decision decision) {
        List<Placement> placements = new ArrayList<>();
        readSnapshot(
                decision,
                (viewer, to) -> placeIfNew(
                        viewer,
                        new Place(to.number(), to.channel(), to.kbps(), Reason.REASON_UNSPECIFIED, to.sinceUs()),
                        placements));
        commit(Kind.JUMP, placements);
    }

    /** Moves on to a snapshot's version, and hands over the place that it has for each viewer, member or not. */
    void readSnapshot(Decision decision, BiConsumer<ReplayedViewer, Place> onPlace) {
        SiteSnapshot snapshot = decision.getSnapshot();
        hidden = false;
        budgets = budgetsAfter(decision);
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

    private void placeIfNew(ReplayedViewer viewer, Place to, List<Placement> placements) {
        Place from = viewer.committed();
        if (!to.sameGroup(from) || (to.isMember() && to.number() != from.number())) {

            boolean asked = viewer.firstSentUs(to.channel(), decidedAfterUs) <= acceptedUs + ReplayedSite.SLACK_US;
            placements.add(place(viewer, to, from, asked));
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
    @Nullable
    Catalog catalog() {
        site.forgetReplacedCatalogs(atUs);
        Catalog present = site.catalog(configVersion, atUs);
        if (!Objects.equals(present, whole) || own == null || !own.tiers().equals(tiers)) {
            whole = present;
            own = present == null ? null : present.at(tiers);
            if (own != null) {
                site.notePlannedWith(own, atUs);
            }
        }
        return own;
    }

    void commit(Kind kind, List<Placement> placements) {
        commit(kind, placements, List.of(), List.of());
    }

    private void commit(Kind kind, List<Placement> placements, List<Refused> refusals, List<Refused> forGroups) {
        Commit commit = new Commit(
                kind,
                version,
                budgets,
                catalog(),
                decidedAfterUs,
                acceptedUs,
                version < openingVersion,
                placements,
                refusals,
                forGroups);
        rules.forEach(rule -> rule.onCommit(commit));
    }
}
