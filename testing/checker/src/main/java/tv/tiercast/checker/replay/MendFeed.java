package tv.tiercast.checker.replay;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import tv.tiercast.checker.replay.Commit.Kind;
import tv.tiercast.checker.replay.Commit.Placement;
import tv.tiercast.protocol.forwarder.Decision;
import tv.tiercast.protocol.forwarder.Delivery;
import tv.tiercast.protocol.forwarder.Holding;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.SiteRecord;

/** Reads the records of controllers that plan, with the mends that answer a site's fallbacks and its expired records. */
final class MendFeed extends CommitFeed {
    private final RecordDates dates;
    private long lastMendVersion;

    MendFeed(ReplayedSite site, List<PromiseRule> rules) {
        super(site, rules);
        this.dates = new RecordDates(site);
    }

    @Override
    void readDecisions(Delivery delivery, Function<ReplayedViewer, Place> held) {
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
            SiteRecord record = decision.getRecord();
            if (decision.getSnapshot().getVersion() > version()) {
                noteDecidedAfter(undatedAfterUs());
                jumpTo(decision);
            } else if (record.getVersion() == version() + 1 && !isHidden()) {
                noteDecidedAfter(Math.min(undatedAfterUs(), dates.plannedAfterUs(record, acceptedUs(), newestWallMs)));
                if (record.getMendId() != 0) {
                    startFromFallback(record, record.getVersion() == lastMendVersion, held);
                }
                onRecord(record.getMendId() == 0 ? Kind.RECORD : Kind.MEND, decision, heldBy(record, delivery, held));
            }
        }
    }

    @Override
    boolean isReplanned(long committedVersion) {
        return committedVersion < lastMendVersion;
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
            boolean fallen = answersFallback && hasFallen(viewer);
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
            Place then = viewer.heldIn(record.getInstalledVersion(), decidedAfterUs());
            return then.channel() == now.channel() && then.kbps() < now.kbps() ? then : now;
        };
    }

    private boolean deliversOnlyChanges(Delivery delivery) {
        return !delivery.getWhole()
                && delivery.getFallbackNumber() == 0
                && !site.table().isAheadOf(delivery);
    }
}
