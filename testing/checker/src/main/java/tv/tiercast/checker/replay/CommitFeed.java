package tv.tiercast.checker.replay;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import tv.tiercast.checker.replay.Commit.Kind;
import tv.tiercast.checker.replay.Commit.Placement;
import tv.tiercast.checker.replay.Commit.Refused;
import tv.tiercast.protocol.forwarder.Decision;
import tv.tiercast.protocol.forwarder.Delivery;
import tv.tiercast.protocol.forwarder.Holding;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.Refusal;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.SiteSnapshot;

/** Follows a site's committed ledger, record by record where the forwarder shows them, and else by net effects. */
final class CommitFeed {
    private final ReplayedSite site;
    private final List<PromiseRule> rules;
    private final RecordDates dates;
    private long version;
    private long configVersion;
    private long budgetKbps;
    private long decidedAfterUs = Long.MIN_VALUE / 2;
    private long undatedAfterUs;
    private long acceptedUs;
    private long atUs;
    private long lastVersion;
    private long lastMendVersion;

    /** The table was first seen under a fallback, which hides the committed one until it ends. */
    private boolean hidden;

    CommitFeed(ReplayedSite site, List<PromiseRule> rules) {
        this.site = site;
        this.rules = rules;
        this.dates = new RecordDates(site);
    }

    /** Call before the table changes. {@code held} gives what the forwarder was delivering to a viewer. */
    void beforeDelivery(Delivery delivery, long deliveredUs, Function<ReplayedViewer, Place> held) {
        atUs = deliveredUs;
        acceptedUs = deliveredUs - delivery.getSavingUs();
        lastVersion = delivery.getVersion();
        undatedAfterUs = dates.plannedAfterUs(acceptedUs);
        lastMendVersion = delivery.getDecisionsList().stream()
                .map(Decision::getRecord)
                .filter(record -> record.getMendId() != 0)
                .mapToLong(SiteRecord::getVersion)
                .max()
                .orElse(0);
        long newestWallMs = delivery.getDecisionsList().stream()
                .mapToLong(decision -> decision.getRecord().getWallMs())
                .max()
                .orElse(0);
        for (Decision decision : delivery.getDecisionsList()) {
            if (decision.getSnapshot().getVersion() > version) {
                hidden = false;
                decidedAfterUs = Math.max(decidedAfterUs, undatedAfterUs);
                budgetKbps = decision.getBudgetKbps();
                onSnapshot(decision.getSnapshot());
            } else if (decision.getRecord().getVersion() == version + 1 && !hidden) {
                decidedAfterUs =
                        Math.max(decidedAfterUs, dates.plannedAfterUs(decision.getRecord(), acceptedUs, newestWallMs));
                if (decision.getRecord().getMendId() != 0) {
                    startFromFallback(decision.getRecord(), version + 1 == lastMendVersion, held);
                }
                budgetKbps = decision.getBudgetKbps();
                onRecord(decision.getRecord(), heldBy(decision.getRecord(), delivery, held));
            }
        }
    }

    /** Catches up with whatever the table has gained that was not shown. */
    void afterStep(Delivery delivery, DeliveryStep step) {
        if (delivery.getVersion() <= version) {
            return;
        }
        decidedAfterUs = Math.max(decidedAfterUs, undatedAfterUs);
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
        budgetKbps = delivery.getBudgetKbps();
        commit(kind, placements, List.of());
    }

    /**
     * A fallback never enters the ledger, but its answer is judged against what was delivered. Earlier mends were planned
     * before it. Any of them may withdraw an admission that was never delivered, which is no new admission: the viewer has
     * been where it is all along.
     */
    private void startFromFallback(SiteRecord mend, boolean isAnswer, Function<ReplayedViewer, Place> held) {
        boolean answersFallback = isAnswer && site.table().fallbackNumber() != 0;
        List<Placement> starts = new ArrayList<>();
        for (Change change : mend.getChangesList()) {
            ReplayedViewer viewer = site.table().viewer(change.getViewer());
            Place place = viewer.place();
            boolean fallen = answersFallback
                    && place.number() > site.table().version()
                    && place.channel() == viewer.committed().channel()
                    && place.kbps() < viewer.committed().kbps();
            boolean withdrawn = isWithdrawn(mend, change) && place.channel() == channelOf(change);
            if (fallen || withdrawn) {
                starts.add(place(viewer, place, held.apply(viewer), withdrawn));
            }
        }
        if (answersFallback || !starts.isEmpty()) {
            commit(Kind.FALLBACK, starts, List.of());
        }
    }

    /**
     * A mend starts from the table that it names, and a new owner may install a later raise before the mend comes. A mend
     * that then leaves the viewer as it is has lowered it only if it goes below what the viewer held in that table.
     */
    private Function<ReplayedViewer, Place> heldBy(
            SiteRecord record, Delivery delivery, Function<ReplayedViewer, Place> held) {
        if (record.getMendId() == 0 || record.getInstalledVersion() == 0 || !deliversOnlyChanges(delivery)) {
            return held;
        }
        Map<Long, Holding> next = new HashMap<>();
        delivery.getHoldingsList().forEach(holding -> next.put(holding.getViewer(), holding));
        return viewer -> {
            Place now = held.apply(viewer);
            Holding after = next.get(viewer.id());
            if (after != null && (after.getChannel() != now.channel() || after.getKbps() < now.kbps())) {
                return now;
            }
            Place then = viewer.heldIn(record.getInstalledVersion(), decidedAfterUs);
            return then.channel() == now.channel() && then.kbps() < now.kbps() ? then : now;
        };
    }

    private boolean deliversOnlyChanges(Delivery delivery) {
        return !delivery.getWhole()
                && delivery.getFallbackNumber() == 0
                && !site.table().isAheadOf(delivery);
    }

    private static boolean isWithdrawn(SiteRecord record, Change change) {
        return record.getWithdrawnList().contains(change.getViewer());
    }

    private static int channelOf(Change change) {
        return change.getGone() ? 0 : change.getChannel();
    }

    private void onRecord(SiteRecord record, Function<ReplayedViewer, Place> held) {
        version = record.getVersion();
        if (record.hasOwner()) {
            site.outages().onNewOwner(acceptedUs);
        }
        configVersion = record.getConfigVersion() == 0 ? configVersion : record.getConfigVersion();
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
        commit(record.getMendId() == 0 ? Kind.RECORD : Kind.MEND, placements, refusals);
    }

    private void onSnapshot(SiteSnapshot snapshot) {
        version = snapshot.getVersion();
        configVersion = snapshot.getConfigVersion();
        List<Placement> placements = new ArrayList<>();
        for (int row = 0; row < snapshot.getViewerCount(); row++) {
            Place to = new Place(
                    snapshot.getNumber(row),
                    snapshot.getChannel(row),
                    snapshot.getKbps(row),
                    Reason.REASON_UNSPECIFIED,
                    atUs);
            placeIfNew(Kind.JUMP, site.table().viewer(snapshot.getViewer(row)), to, placements);
        }
        LongSet members = new LongOpenHashSet(snapshot.getViewerList());
        for (ReplayedViewer viewer : site.table().viewers()) {
            if (!members.contains(viewer.id())) {
                placeIfNew(Kind.JUMP, viewer, Place.NOWHERE, placements);
            }
        }
        commit(Kind.JUMP, placements, List.of());
    }

    private void placeIfNew(Kind kind, ReplayedViewer viewer, Place to, List<Placement> placements) {
        Place from = viewer.committed();
        if (!to.sameGroup(from) || (to.isMember() && to.number() != from.number())) {
            boolean mayBeRequested = kind == Kind.JUMP || to.reason() == Reason.REQUESTED;
            boolean asked = viewer.firstSentUs(to.channel(), decidedAfterUs) <= acceptedUs + ReplayedSite.SLACK_US;
            placements.add(place(viewer, to, from, mayBeRequested && asked));
        }
    }

    private static Placement place(ReplayedViewer viewer, Place to, Place held, boolean requested) {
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

    private void commit(Kind kind, List<Placement> placements, List<Refused> refusals) {
        Commit commit = new Commit(
                kind,
                version,
                budgetKbps,
                site.catalog(configVersion, atUs),
                decidedAfterUs,
                acceptedUs,
                version == lastVersion,
                version < lastMendVersion,
                placements,
                refusals);
        rules.forEach(rule -> rule.onCommit(commit));
    }
}
