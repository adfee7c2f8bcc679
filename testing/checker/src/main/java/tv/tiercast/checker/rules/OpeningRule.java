package tv.tiercast.checker.rules;

import static tv.tiercast.checker.replay.ReplayedSite.SLACK_US;

import tv.tiercast.checker.replay.Check;
import tv.tiercast.checker.replay.Commit;
import tv.tiercast.checker.replay.Commit.Placement;
import tv.tiercast.checker.replay.DeliveryStep;
import tv.tiercast.checker.replay.Openings;
import tv.tiercast.checker.replay.Place;
import tv.tiercast.checker.replay.Promise;
import tv.tiercast.checker.replay.PromiseRule;
import tv.tiercast.checker.replay.ReplayedSite;
import tv.tiercast.checker.replay.ReplayedViewer;

/**
 * An opening has no measurements, so it raises nobody, unless that raise was stored and the forwarder has restarted. It numbers every viewer anew, above all that any has heard. It parks
 * nobody for a request that the table shows was never delivered. {@code PriorityRule} judges whom it lowers.
 */
final class OpeningRule implements PromiseRule {
    private final ReplayedSite site;
    private long lastNumber;
    private boolean fellBack;

    OpeningRule(ReplayedSite site) {
        this.site = site;
    }

    @Override
    public void onCommit(Commit commit) {
        if (commit.kind() != Commit.Kind.OPENING) {
            return;
        }
        // What it rightly takes from the log has been committed before it.
        boolean admits = commit.placements().stream().anyMatch(move -> move.to().isMember() && !move.staysOnChannel());
        for (Placement move : commit.placements()) {
            if (admits && move.staysOnChannel() && move.to().isParked() && move.heldKbps() > 0) {
                site.report(
                        Promise.NEVER_DROPPED,
                        move.viewer(),
                        commit.acceptedUs(),
                        "an opening parked it, and carried out a request that had never been delivered");
            }
            // A stored raise may have been delivered in the forwarder's last moment, or to a disk that was lost.
            if (site.isDoubted()
                    && move.staysOnChannel()
                    && move.to().kbps() > Math.max(move.from().kbps(), move.settledKbps())) {
                checkRaise(move.viewer(), move.from(), move.to());
            }
        }
    }

    @Override
    public void onStep(DeliveryStep step) {
        if (step.bringsSnapshot()
                && (!step.afterGap()
                        || Openings.lieBetween(
                                step.versionBefore(), site.table().version()))) {
            site.table().viewers().forEach(viewer -> checkNumber(viewer, step));
        }
        if (step.bringsSnapshot() && !step.afterGap()) {
            site.judge(Check.UNMEASURED_OPENING);
            // After a restart its commits are judged instead, which know what was stored.
            step.moves().stream()
                    .filter(move -> move.isUp() && (fellBack || !site.isDoubted()))
                    .forEach(move -> checkRaise(move.viewer(), move.from(), move.to()));
        }
        lastNumber = site.table().number();
        fellBack = site.table().fallbackNumber() != 0;
    }

    private void checkRaise(ReplayedViewer viewer, Place from, Place to) {
        if (!site.mayBeLowestTier(to, viewer.device())) {
            site.report(
                    Promise.FRESH,
                    viewer,
                    to.sinceUs(),
                    "an opening, which has no measurements, raised it from " + from + " to " + to);
        }
    }

    private void checkNumber(ReplayedViewer viewer, DeliveryStep step) {
        Place place = viewer.place();
        if (!place.isMember()) {
            return;
        }
        site.judge(Check.RENUMBERING);
        long before = viewer.heard().stream()
                .filter(heard -> heard.sinceUs() < site.unseenSinceUs(step.atUs()) - SLACK_US)
                .mapToLong(Place::number)
                .reduce(lastNumber, Math::max);
        if (place.number() <= before) {
            site.report(
                    Promise.DURABLE,
                    viewer,
                    step.atUs(),
                    "an opening left it with " + place + ", though #" + before + " had been used");
        }
    }
}
