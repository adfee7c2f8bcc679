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
 * Reads a site's steps: records, cuts and openings. A step is dated by the faults that may have held it up,
 * and never by its own time of day.
 */
final class ChainFeed {

    private final ReplayedSite site;
    private final CommitFeed commits;

    private boolean opened;

    ChainFeed(ReplayedSite site, CommitFeed commits) {
        this.site = site;
        this.commits = commits;
    }

    /** Call before the table changes. {@code held} gives what the forwarder was delivering to a viewer. */
    void readDecisions(Delivery delivery, Function<ReplayedViewer, Place> held) {

        for (Decision decision : delivery.getDecisionsList()) {
            SiteRecord record = decision.getRecord();
            if (decision.getSnapshot().getVersion() > commits.version()) {
                commits.dateByFaults();
                onSnapshot(decision);
            } else if (decision.hasRecord() && follows(record)) {
                commits.dateByFaults();
                site.endDoubt();
                commits.onRecord(kindOf(record), decision, held);
            }
        }
    }

    /** Call once the rules have judged the step, since an opening is judged by the doubt that it ends. */
    void afterStep(long atUs) {
        if (opened) {
            site.onOpened(atUs);
        }
        opened = false;
    }

    private boolean follows(SiteRecord record) {
        return !DeliveryStep.isPadding(record) && record.getParent() == commits.version() && !commits.isHidden();
    }

    private static Kind kindOf(SiteRecord record) {
        return record.getEarly() ? Kind.CUT : Kind.RECORD;
    }

    private void onSnapshot(Decision decision) {
        SiteSnapshot snapshot = decision.getSnapshot();
        List<Decision> log =
                site.isDoubted() ? site.log().grantedWith(snapshot.getOwner().getEpoch()) : List.of();
        boolean opens = !site.isInGap() || Openings.isOneAfter(snapshot, commits.version());
        opened = opens;
        if (opens) {
            site.outages().onNewOwner(commits.acceptedUs());
            site.outages().onOpenedBy(snapshot.getOwner().getClockId(), commits.acceptedUs());
        }
        if (!opens || log == null || (site.isInGap() && (log.isEmpty() || commits.isHidden()))) {
            takeFallback();
            commits.jumpTo(decision);
            return;
        }
        commits.expectOpening(snapshot.getVersion());
        log.forEach(this::carry);
        takeFallback();
        if (site.isInGap()) {
            UnseenCuts cuts = new UnseenCuts(site, commits, decision);
            if (!cuts.isEmpty()) {
                takeLowerings(snapshot, cuts);
            }
        }
        open(decision);
    }

    private void takeLowerings(SiteSnapshot opening, UnseenCuts cuts) {
        List<Placement> lowered = new ArrayList<>();
        commits.forEachPlace(opening, (viewer, to) -> {
            if (to.channel() == viewer.committed().channel()
                    && to.kbps() < viewer.committed().kbps()
                    && cuts.mayHaveLowered(viewer)) {
                lowered.add(CommitFeed.place(viewer, to, viewer.place(), false));
            }
        });
        commits.commit(Kind.FALLBACK, lowered);
    }

    /** A step that was stored, and that takes effect only through the opening, is judged as it was planned. */
    private void carry(Decision stored) {
        if (stored.getSnapshot().getVersion() > commits.version()) {
            commits.jumpTo(stored);
        } else if (follows(stored.getRecord())) {
            commits.onRecord(kindOf(stored.getRecord()), stored, ReplayedViewer::place);
        }
    }

    /** A standby's fallback never enters the chain, but the next opening starts from it. */
    private void takeFallback() {
        if (site.table().fallbackNumber() == 0) {
            return;
        }
        List<Placement> fallen = new ArrayList<>();
        for (ReplayedViewer viewer : site.table().viewers()) {
            Place place = viewer.place();
            if (place.number() > site.table().version()
                    && place.channel() == viewer.committed().channel()
                    && place.kbps() < viewer.committed().kbps()) {
                fallen.add(CommitFeed.place(viewer, place, place, false));
            }
        }
        commits.commit(Kind.FALLBACK, fallen);
    }

    private void open(Decision opening) {
        List<Placement> placements = new ArrayList<>();
        commits.readSnapshot(opening, (viewer, to) -> {
            Place from = viewer.committed();
            if (!to.sameGroup(from)) {
                placements.add(CommitFeed.place(viewer, to, viewer.place(), false));
            } else if (to.isMember()) {
                // A new number alone is no move, so it ends no wait and excuses nothing.
                viewer.commit(new Place(to.number(), to.channel(), to.kbps(), from.reason(), from.sinceUs()), false);
            }
        });
        commits.commit(Kind.OPENING, placements);
    }
}
