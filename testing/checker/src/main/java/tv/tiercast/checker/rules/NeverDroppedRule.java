package tv.tiercast.checker.rules;

import static tv.tiercast.checker.replay.Promise.NEVER_DROPPED;
import static tv.tiercast.checker.replay.ReplayedSite.SLACK_US;

import java.util.stream.LongStream;
import tv.tiercast.checker.replay.Check;
import tv.tiercast.checker.replay.Commit;
import tv.tiercast.checker.replay.Place;
import tv.tiercast.checker.replay.PromiseRule;
import tv.tiercast.checker.replay.ReplayedSite;
import tv.tiercast.checker.replay.ReplayedViewer;
import tv.tiercast.checker.replay.Request;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.viewer.Answer;

/** Once admitted, a viewer is never in zero groups. Joins that cannot fit are refused explicitly. */
final class NeverDroppedRule implements PromiseRule {

    /** A sleeper's last few reports may have been lost. */
    private static final long LAST_HEARD_US = 10_000_000;

    private final ReplayedSite site;

    NeverDroppedRule(ReplayedSite site) {
        this.site = site;
    }

    @Override
    public void onCommit(Commit commit) {
        for (Commit.Placement move : commit.placements()) {
            if (commit.kind().isOneRecord()
                    && !move.from().isMember()
                    && move.to().isParked()) {
                site.report(NEVER_DROPPED, move.viewer(), commit.acceptedUs(), "its join was admitted to the slate");
            }
        }
    }

    @Override
    public void onAnswer(ReplayedViewer viewer, Request request, Answer answer, long atUs) {
        if (answer.getOutcome() == Answer.Outcome.REFUSED && answer.getReason() == Reason.REASON_UNSPECIFIED) {
            site.report(NEVER_DROPPED, viewer, atUs, request + " was refused without a reason");
        }
    }

    @Override
    public void onEnd(long atUs) {
        for (ReplayedViewer viewer : site.table().viewers()) {
            for (Place place : RequestEffects.unrequested(site, viewer)) {
                if (!place.isMember()
                        && !mayHaveExpired(viewer, place)
                        && place.sinceUs() < site.stoppedUs(viewer, false)) {
                    site.report(NEVER_DROPPED, viewer, place.sinceUs(), "it lost its group without leaving");
                } else if (place.isMember() && RequestEffects.wasRefused(viewer, place)) {
                    site.report(NEVER_DROPPED, viewer, place.sinceUs(), "a refused request took effect: " + place);
                }
            }
            viewer.requests().forEach(request -> checkAdmission(viewer, request));
        }
    }

    private void checkAdmission(ReplayedViewer viewer, Request request) {
        if (request.isAdmitted() && site.watched(request.sentUs() - SLACK_US, request.settledUs() + SLACK_US)) {
            site.judge(Check.ADMISSION);
            if (!RequestEffects.heldWhenAnswered(viewer, request)) {
                site.report(NEVER_DROPPED, viewer, request.settledUs(), request + " was admitted but not delivered");
            }
        }
    }

    /** A lab viewer reports for as long as it stays, unless it sleeps. Time without an agent is not silence. */
    private boolean mayHaveExpired(ReplayedViewer viewer, Place gone) {
        long atUs = gone.sinceUs();
        long decidedAfterUs = site.outages().decidedAfterUs(atUs, atUs);
        return LongStream.concat(
                        viewer.requests().stream()
                                .filter(request -> request.channel() == 0)
                                .mapToLong(Request::sentUs),
                        viewer.sleeps().stream()
                                .filter(sleep -> sleep.untilUs() >= decidedAfterUs)
                                .mapToLong(sleep -> sleep.fromUs() - LAST_HEARD_US))
                .anyMatch(silentUs -> atUs - silentUs - site.unreachableUs(silentUs, atUs) >= ReplayedSite.EXPIRY_US);
    }
}
