package tv.tiercast.checker.replay;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import tv.tiercast.checker.replay.Commit.Kind;
import tv.tiercast.checker.replay.Commit.Placement;
import tv.tiercast.protocol.forwarder.Decision;
import tv.tiercast.protocol.forwarder.Delivery;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.SiteSnapshot;

/**
 * Reads the steps of a site that plans: records, cuts and openings. A step is dated by the faults that may have held it up,
 * and never by its own time of day.
 */
final class ChainFeed extends CommitFeed {

    private long openingVersion;

    ChainFeed(ReplayedSite site, List<PromiseRule> rules) {
        super(site, rules);
    }

    @Override
    void readDecisions(Delivery delivery, Function<ReplayedViewer, Place> held) {

        for (Decision decision : delivery.getDecisionsList()) {
            SiteRecord record = decision.getRecord();
            if (decision.getSnapshot().getVersion() > version()) {
                noteDecidedAfter(undatedAfterUs());
                onSnapshot(decision);
            } else if (follows(record)) {
                noteDecidedAfter(undatedAfterUs());
                site.endDoubt();
                onRecord(kindOf(record), decision, held);
            }
        }
    }

    @Override
    boolean isReplanned(long committedVersion) {
        return committedVersion < openingVersion;
    }

    /** What stands for a voided version has no parent. */
    private boolean follows(SiteRecord record) {
        return record.getParent() != 0 && record.getParent() == version() && !isHidden();
    }

    private static Kind kindOf(SiteRecord record) {
        return record.getEarly() ? Kind.CUT : Kind.RECORD;
    }

    private void onSnapshot(Decision decision) {
        SiteSnapshot snapshot = decision.getSnapshot();
        List<Decision> log =
                site.isDoubted() ? site.log().grantedWith(snapshot.getOwner().getEpoch()) : List.of();
        boolean opens = !site.isInGap() || Openings.isOneAfter(snapshot, version());
        if (opens) {
            site.outages().onNewOwner(acceptedUs());
        }
        if (!opens || log == null || (site.isInGap() && (log.isEmpty() || isHidden()))) {
            takeFallback();
            jumpTo(decision);
            return;
        }
        openingVersion = snapshot.getVersion();
        log.forEach(this::carry);
        takeFallback();
        if (site.isInGap() && mayHaveCutUnseen(decision.getBudgetKbps())) {
            takeLowerings(snapshot);
        }
        open(decision);
    }

    private void takeLowerings(SiteSnapshot opening) {
        List<Placement> lowered = new ArrayList<>();
        forEachPlace(opening, (viewer, to) -> {
            if (to.channel() == viewer.committed().channel()
                    && to.kbps() < viewer.committed().kbps()) {
                lowered.add(place(viewer, to, viewer.place(), false));
            }
        });
        commit(Kind.FALLBACK, lowered, List.of());
    }

    /** The forwarder may have saved a cut in its last moment, which neither a watcher nor the controllers got. */
    private boolean mayHaveCutUnseen(long openingKbps) {
        return site.caps().stream()
                .anyMatch(cap -> cap.kbps() < site.table().assignedKbps()
                        && cap.kbps() != openingKbps // the opening is judged by that one itself
                        && cap.fromUs() <= acceptedUs()
                        && cap.untilUs() >= undatedAfterUs()
                        && cap.untilUs() <= acceptedUs() + ReplayedSite.SETTLE_US);
    }

    /** A step that was stored, and that takes effect only through the opening, is judged as it was planned. */
    private void carry(Decision stored) {
        if (stored.getSnapshot().getVersion() > version()) {
            jumpTo(stored);
        } else if (follows(stored.getRecord())) {
            onRecord(kindOf(stored.getRecord()), stored, ReplayedViewer::place);
        }
    }

    /** A standby's fallback never enters the chain, but the next opening starts from it. */
    private void takeFallback() {
        if (site.table().fallbackNumber() == 0) {
            return;
        }
        List<Placement> fallen = new ArrayList<>();
        for (ReplayedViewer viewer : site.table().viewers()) {
            if (hasFallen(viewer)) {
                fallen.add(place(viewer, viewer.place(), viewer.place(), false));
            }
        }
        commit(Kind.FALLBACK, fallen, List.of());
    }

    private void open(Decision opening) {
        List<Placement> placements = new ArrayList<>();
        readSnapshot(opening, (viewer, to) -> {
            Place from = viewer.committed();
            if (!to.sameGroup(from)) {
                placements.add(place(viewer, to, viewer.place(), false));
            } else if (to.isMember()) {
                // A new number alone is no move, so it ends no wait and excuses nothing.
                viewer.commit(new Place(to.number(), to.channel(), to.kbps(), from.reason(), from.sinceUs()), false);
            }
        });
        commit(Kind.OPENING, placements, List.of());
    }
}
