package tv.tiercast.checker.priority;

import java.util.stream.IntStream;
import tv.tiercast.checker.replay.ByLink;
import tv.tiercast.checker.replay.Check;
import tv.tiercast.checker.replay.Commit;
import tv.tiercast.checker.replay.Commit.Placement;
import tv.tiercast.checker.replay.Promise;
import tv.tiercast.checker.replay.ReplayedSite;
import tv.tiercast.checker.replay.ReplayedViewer;

/**
 * Once a site's inputs have been steady for the longest hold, nobody is passed over, and at most 1% is unspent while
 * someone could use it. None of the excuses of {@link Raising} applies: no hold, no claim and no kept room lasts so long.
 */
final class Progress {
    private static final long LOOK_US = 5_000_000;

    /** A budget that stays within this share of itself is steady. */
    static final double WOBBLE = 0.01;

    private final ReplayedSite site;
    private final Ceilings ceilings;
    private long steadySinceUs;
    private ByLink least;
    private ByLink most;
    private long lookedUs = Long.MIN_VALUE / 2;

    Progress(ReplayedSite site, Ceilings ceilings) {
        this.site = site;
        this.ceilings = ceilings;
        this.least = site.table().budgets();
        this.most = least;
    }

    void onCommit(Commit commit, boolean sameCatalog) {
        least = least.with(commit.budgets(), Math::min);
        most = most.with(commit.budgets(), Math::max);
        if (!sameCatalog
                || IntStream.range(0, least.links()).anyMatch(link -> least.kbps(link) < (1 - WOBBLE) * most.kbps(link))
                || !commit.refusals().isEmpty()
                || commit.placements().stream().anyMatch(Progress::followsAnInput)) {
            steadySinceUs = commit.acceptedUs();
            least = commit.budgets();
            most = least;
        }
    }

    private static boolean followsAnInput(Placement placement) {
        return !placement.isMove()
                || (placement.to().isForLink()
                        && placement.to().kbps() < placement.from().kbps());
    }

    void check(Occupancy occupancy, long atUs) {
        long fromUs = atUs - StatedHold.LONGEST_WAIT_US;
        if (fromUs < steadySinceUs || atUs < lookedUs + LOOK_US) {
            return;
        }
        lookedUs = atUs;
        if (!site.outages().calm(fromUs, atUs) || !site.watched(fromUs, atUs - ReplayedSite.SETTLE_US)) {
            return;
        }
        site.judge(Check.STEADY_STATE);
        PassedOver state = new PassedOver(occupancy, least).holdingBackIfSpent();
        for (ReplayedViewer viewer : site.table().viewers()) {
            int kbps = state.isShort(viewer) ? state.tierKbps(viewer, ceilings.toRise(viewer, fromUs, atUs)) : 0;
            if (kbps != 0) {
                site.report(
                        Promise.PRIORITY,
                        viewer,
                        atUs,
                        "at priority " + viewer.priority() + " it was left at " + viewer.committed()
                                + ", though it could have had " + kbps + " and nothing had changed for "
                                + (atUs - steadySinceUs) / 1_000_000 + " s, " + state.describeLoad(viewer));
                return;
            }
        }
    }
}
