package tv.tiercast.checker.rules;

import com.google.common.collect.Lists;
import java.util.Map;
import java.util.Optional;
import tv.tiercast.checker.history.EmergencyOrder;
import tv.tiercast.checker.history.Fault;
import tv.tiercast.checker.replay.Catalog;
import tv.tiercast.checker.replay.Check;
import tv.tiercast.checker.replay.Commit;
import tv.tiercast.checker.replay.DeliveryStep;
import tv.tiercast.checker.replay.Place;
import tv.tiercast.checker.replay.PlayableTiers;
import tv.tiercast.checker.replay.Promise;
import tv.tiercast.checker.replay.PromiseRule;
import tv.tiercast.checker.replay.ReplayedSite;
import tv.tiercast.checker.replay.ReplayedViewer;
import tv.tiercast.checker.replay.Request;
import tv.tiercast.protocol.config.Emergency;
import tv.tiercast.protocol.forwarder.Decision;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.SiteTiers;

/**
 * A site shows just the emergency broadcast that was asked for, to everyone who can play it, and for just that time. Each viewer
 * then has the channel that it last asked for. A cut-off site ends it by itself, and may do nothing else with that record.
 * {@link LinkPriorityRule} judges how long a shared link may keep a viewer from either channel.
 */
final class EmergencyRule implements PromiseRule {
    /** How far a site's time of day may be from the lab's. */
    private static final long CLOCK_US = 1_500_000;

    private final ReplayedSite site;
    private Emergency shown = Emergency.getDefaultInstance();
    private boolean reportedLate;

    EmergencyRule(ReplayedSite site) {
        this.site = site;
    }

    @Override
    public void onCommit(Commit commit) {
        Catalog catalog = commit.catalog();
        if (catalog == null || !catalog.tiers().hasEmergency()) {
            return;
        }
        Emergency listed = catalog.tiers().getEmergency();
        site.judge(Check.ALERT);
        if (orderOf(listed, commit.acceptedUs()).isEmpty()) {
            site.report(
                    Promise.DURABLE,
                    null,
                    commit.acceptedUs(),
                    "it shows an emergency broadcast that nobody asked for");
        }
        for (ReplayedViewer viewer : site.table().viewers()) {
            Place place = viewer.committed();
            PlayableTiers menu = catalog.menu(listed.getChannel(), viewer.device());
            if (place.isMember()
                    && catalog.isPaidFor(listed.getChannel(), viewer.device())
                    && (place.channel() != listed.getChannel() || !(place.isParked() || menu.offers(place.kbps())))) {
                site.report(
                        Promise.NEVER_DROPPED,
                        viewer,
                        commit.acceptedUs(),
                        "it has " + place + " during an emergency broadcast on channel " + listed.getChannel());
            }
        }
    }

    @Override
    public void onStep(DeliveryStep step) {
        Emergency before = shown;
        shown = step.delivery().getTiers().getEmergency();
        if (step.endsUnheard()) {
            checkUnheard(before, step);
        }
        for (DeliveryStep.Move move : step.moves()) {
            if (move.viewer().isAlert(move.from())
                    && move.to().isMember()
                    && !move.viewer().isAlert(move.to())) {
                site.judge(Check.WAY_BACK);
                if (!mayBeLastWish(move.viewer(), move.to())) {
                    site.report(
                            Promise.DURABLE,
                            move.viewer(),
                            step.atUs(),
                            "it came back from an emergency broadcast to " + move.to()
                                    + ", which is not what it last asked for");
                }
            }
        }
    }

    @Override
    public void onTime(long atUs) {
        long fromUs = atUs - ReplayedSite.SETTLE_US;
        Map.Entry<Long, EmergencyOrder> newest = site.emergencies().floorEntry(atUs);
        if (newest == null
                || newest.getKey() > fromUs
                || reportedLate
                || !site.watched(fromUs, atUs)
                || hadWrongClock(atUs)) {
            return;
        }
        EmergencyOrder order = newest.getValue();
        boolean calm = site.outages().calm(fromUs, atUs);
        boolean onlyCutOff =
                CutOffRule.cutOffSinceUs(site, atUs) < fromUs && site.outages().locallyCalm(Long.MIN_VALUE, atUs);
        boolean overdue =
                orderOf(shown, atUs).filter(own -> own.getUntilUs() < fromUs).isPresent();
        boolean other = shown.getChannel() != order.getChannel()
                && (order.getChannel() == 0 || order.getUntilUs() > atUs + CLOCK_US);
        reportedLate = (overdue && (calm || onlyCutOff)) || (other && calm);
        if (reportedLate) {
            site.report(
                    Promise.DURABLE,
                    null,
                    atUs,
                    overdue
                            ? "it still shows an emergency broadcast that ended 5 s ago"
                            : "it has not followed the operator's word on emergency broadcasts for 5 s");
        }
    }

    /** After a gap the broadcast itself may not have been seen, so any that was due will do. */
    private void checkUnheard(Emergency ended, DeliveryStep step) {
        site.judge(Check.UNHEARD_WAY_BACK);
        long atUs = step.atUs();
        boolean due = (step.afterGap()
                        ? site.emergencies().headMap(atUs, true).values().stream()
                        : orderOf(ended, atUs).filter(order -> !shown.equals(ended)).stream())
                .anyMatch(order ->
                        order.getChannel() != 0 && (order.getUntilUs() <= atUs + CLOCK_US || hadWrongClock(atUs)));
        if (!due
                || !site.outages()
                        .any(atUs - ReplayedSite.SETTLE_US, atUs, span -> !span.hits(Fault.Target.FORWARDER))) {
            site.report(
                    Promise.CUT_OFF,
                    null,
                    atUs,
                    "it delivered a record that was not stored, and that no end of a broadcast in a cut-off called for");
        }
        step.delivery().getDecisionsList().stream()
                .map(Decision::getRecord)
                .filter(SiteRecord::getUnheard)
                .flatMap(record -> record.getChangesList().stream())
                .forEach(change -> checkUnheard(change, step.delivery().getTiers(), atUs));
        for (DeliveryStep.Move move : step.moves()) {
            if (!step.afterGap() && move.from().isMember() != move.to().isMember()) {
                site.report(
                        Promise.CUT_OFF,
                        move.viewer(),
                        atUs,
                        "the end of a broadcast took it from " + move.from() + " to " + move.to());
            }
        }
    }

    /** Everyone comes back to the slate, its lowest tier or the lowest in service, unless another broadcast follows. */
    private void checkUnheard(Change change, SiteTiers tiers, long atUs) {
        ReplayedViewer viewer = site.table().viewer(change.getViewer());
        Place to = new Place(0, change.getChannel(), change.getKbps(), change.getReason(), atUs);
        if (change.getGone()
                || change.getRequestKey() != 0
                || !(to.isParked()
                        || to.channel() == shown.getChannel()
                        || site.mayBeLowestTier(to, viewer.device())
                        || site.catalogsBy(atUs).stream()
                                .anyMatch(catalog ->
                                        catalog.at(tiers).wayBackKbps(to.channel(), viewer.device()) == to.kbps()))) {
            site.report(
                    Promise.CUT_OFF,
                    viewer,
                    atUs,
                    "the end of a broadcast did more than take it back to a lowest tier");
        }
    }

    private boolean hadWrongClock(long atUs) {
        return site.outages()
                .any(Long.MIN_VALUE, atUs, span -> span.fault().getDetail().contains("clock"));
    }

    private Optional<EmergencyOrder> orderOf(Emergency listed, long byUs) {
        return site.emergencies().headMap(byUs, true).values().stream()
                .filter(order -> order.getChannel() != 0
                        && order.getChannel() == listed.getChannel()
                        && order.getUntilWallMs() == listed.getUntilWallMs())
                .findAny();
    }

    /** The last request that it had heard admitted, or a later one that was not refused. */
    private static boolean mayBeLastWish(ReplayedViewer viewer, Place place) {
        for (Request request : Lists.reverse(viewer.requests())) {
            if (!request.isRefused() && request.channel() == place.channel()) {
                return true;
            }
            if (request.isAdmitted() && request.settledUs() < place.sinceUs() - ReplayedSite.SLACK_US) {
                return false;
            }
        }
        return false;
    }
}
