package tv.tiercast.checker.rules;

import static tv.tiercast.checker.replay.Promise.DURABLE;
import static tv.tiercast.checker.replay.ReplayedSite.SETTLE_US;
import static tv.tiercast.checker.replay.ReplayedSite.SLACK_US;

import tv.tiercast.checker.history.Fault;
import tv.tiercast.checker.replay.Check;
import tv.tiercast.checker.replay.DeliveryStep;
import tv.tiercast.checker.replay.Place;
import tv.tiercast.checker.replay.PromiseRule;
import tv.tiercast.checker.replay.ReplayedSite;
import tv.tiercast.checker.replay.ReplayedViewer;
import tv.tiercast.checker.replay.Request;
import tv.tiercast.protocol.forwarder.Delivery;
import tv.tiercast.protocol.viewer.Answer;

/**
 * An acknowledged assignment is never silently lost: it changes only by a later, numbered one that
 * the viewer is told of. A request has one final answer and takes effect once.
 */
final class DurableRule implements PromiseRule {
    private final ReplayedSite site;
    private final LedgerComparison ledger;
    private final TableLoss loss;

    DurableRule(ReplayedSite site) {
        this.site = site;
        this.ledger = new LedgerComparison(site);
        this.loss = new TableLoss(site);
    }

    @Override
    public void onStep(DeliveryStep step) {
        ledger.onStep(step);
        loss.onStep(step);
        for (DeliveryStep.Move move : step.moves()) {
            if (move.isOnlyHandoff()) {
                continue;
            }
            site.judge(Check.NUMBERING);

            if (move.to().number() <= step.versionBefore()
                    || move.to().number() > site.table().number()
                    || (move.to().number() <= move.from().number()
                            && !move.to().sameGroup(move.from())
                            && move.to().isMember())) {
                site.report(
                        DURABLE,
                        move.viewer(),
                        step.atUs(),
                        "between versions " + step.versionBefore() + " and "
                                + site.table().version() + " it went from " + move.from() + " to " + move.to());
            }
        }
    }

    @Override
    public void onGap(long atUs) {
        loss.onGap(atUs);
    }

    @Override
    public void onOlderTable(Delivery table, long atUs) {
        loss.onOlderTable(table.getVersion(), atUs);
    }

    @Override
    public void onAnswer(ReplayedViewer viewer, Request request, Answer answer, long atUs) {
        if (answer.getOutcome() == (request.isAdmitted() ? Answer.Outcome.REFUSED : Answer.Outcome.ADMITTED)) {
            site.report(DURABLE, viewer, atUs, request + " was both admitted and refused");
        }
    }

    @Override
    public void onEnd(long atUs) {
        loss.onEnd(atUs);
        for (ReplayedViewer viewer : site.table().viewers()) {
            for (Place place : RequestEffects.unrequested(site, viewer)) {
                if (place.isMember() && !RequestEffects.wasRefused(viewer, place)) {
                    site.report(DURABLE, viewer, place.sinceUs(), "no request of its own is left to explain " + place);
                }
            }
            viewer.heard().forEach(heard -> checkDelivered(viewer, heard));
            checkTold(viewer, Math.min(atUs, site.seenUntilUs()));
        }
        ledger.compare();
    }

    /** What a viewer has heard must be what it holds, or must have been replaced by a later assignment. */
    private void checkDelivered(ReplayedViewer viewer, Place heard) {
        if (!heard.isMember()) {
            return;
        }
        for (Place place : viewer.delivered()) {
            if (place.number() == heard.number() && place.isMember()) {
                if (!place.sameGroup(heard)) {
                    site.report(DURABLE, viewer, heard.sinceUs(), "it heard " + heard + " but was given " + place);
                }
                return;
            }
        }
        // A short stay can be missed altogether, if nobody was watching the forwarder then.
        boolean stillThere = viewer.place().isMember() && site.table().version() >= heard.number();
        boolean alwaysWatched = site.outages().locallyCalm(Long.MIN_VALUE, heard.sinceUs())
                && site.watched(heard.sinceUs() - SETTLE_US, heard.sinceUs() + SLACK_US);
        if (viewer.place().number() < heard.number() && (stillThere || alwaysWatched)) {
            site.report(DURABLE, viewer, heard.sinceUs(), "it heard " + heard + " but is left with " + viewer.place());
        }
    }

    private void checkTold(ReplayedViewer viewer, long endUs) {
        Place place = viewer.place();
        if (!place.isMember()
                || place.sinceUs() > endUs - SETTLE_US
                || !site.outages().locallyCalm(endUs - SETTLE_US, endUs)
                || !isKnownToAgent(viewer, endUs)) {
            return;
        }
        site.judge(Check.TELLING);
        if (viewer.heard().stream().noneMatch(heard -> heard.number() >= place.number())) {
            site.report(DURABLE, viewer, place.sinceUs(), "it was never told of " + place);
        }
        viewer.heard().stream()
                .filter(heard -> heard.number() > place.number()
                        && !heard.sameGroup(place)
                        && heard.sinceUs() < endUs - SETTLE_US)
                .findFirst()
                .ifPresent(heard -> site.report(
                        DURABLE, viewer, endUs, "it still follows " + heard + ", though it holds " + place));
    }

    /** A new agent cannot reach a viewer that has sent it nothing: one that is leaving, or whose reports are lost or late. */
    private boolean isKnownToAgent(ReplayedViewer viewer, long endUs) {
        long lastHeardUs =
                viewer.heard().stream().mapToLong(Place::sinceUs).max().orElse(Long.MIN_VALUE);
        boolean silent = viewer.hasAskedToLeave()
                || viewer.link().between(endUs - SETTLE_US, endUs).missedAll();
        long fromUs = viewer.hasAskedToLeave() ? lastHeardUs : Math.max(lastHeardUs, endUs - 4 * SETTLE_US);
        return !silent || !site.outages().any(fromUs, endUs, span -> span.hits(Fault.Target.AGENT));
    }
}
