package tv.tiercast.checker.rules;

import tv.tiercast.checker.replay.Check;
import tv.tiercast.checker.replay.Promise;
import tv.tiercast.checker.replay.PromiseRule;
import tv.tiercast.checker.replay.ReplayedSite;
import tv.tiercast.checker.replay.ReplayedViewer;
import tv.tiercast.checker.replay.Request;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.viewer.Answer;

/** A ticket's packages and an operator's stop keep out those whom they should, and nobody else. */
final class EntitlementRule implements PromiseRule {
    private final ReplayedSite site;

    EntitlementRule(ReplayedSite site) {
        this.site = site;
    }

    @Override
    public void onAnswer(ReplayedViewer viewer, Request request, Answer answer, long atUs) {
        boolean admitted = answer.getOutcome() == Answer.Outcome.ADMITTED;
        if (admitted
                ? request.channel() != 0 && !request.packages().isEmpty()
                : answer.getReason() == Reason.NOT_ENTITLED) {
            site.judge(Check.ENTITLEMENT);
            if (site.catalogsBy(atUs).stream()
                    .noneMatch(catalog -> catalog.entitles(request.packages(), request.channel()) == admitted)) {
                site.report(
                        Promise.NEVER_DROPPED,
                        viewer,
                        atUs,
                        request + (admitted ? " was admitted" : " was refused as not entitled")
                                + ", though its packages are " + request.packages());
            }
        }
        long calmFromUs = request.sentUs() - ReplayedSite.SETTLE_US;
        if (admitted
                && request.channel() != 0
                && site.stoppedUs(viewer, true) < calmFromUs
                && site.outages().calm(calmFromUs, request.sentUs())) {
            site.report(Promise.DURABLE, viewer, atUs, request + " was admitted, though it had long been stopped");
        }
        if (answer.getReason() == Reason.STOPPED && atUs < site.stoppedUs(viewer, false)) {
            site.report(Promise.NEVER_DROPPED, viewer, atUs, request + " was refused, though nobody had stopped it");
        }
    }

    @Override
    public void onEnd(long atUs) {
        long endUs = Math.min(atUs, site.seenUntilUs());
        long fromUs = endUs - ReplayedSite.SETTLE_US;
        for (ReplayedViewer viewer : site.table().viewers()) {
            if (site.stoppedUs(viewer, true) < fromUs && site.outages().calm(fromUs, endUs)) {
                site.judge(Check.STOP);
                if (viewer.place().isMember()) {
                    site.report(Promise.DURABLE, viewer, endUs, "it was stopped, and still holds " + viewer.place());
                }
            }
        }
    }
}
