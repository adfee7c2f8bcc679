package tv.tiercast.checker.rules;

import static tv.tiercast.checker.replay.Promise.CUT_OFF;
import static tv.tiercast.checker.replay.ReplayedSite.SETTLE_US;
import static tv.tiercast.checker.replay.ReplayedSite.SLACK_US;

import java.util.List;
import tv.tiercast.checker.history.Fault;
import tv.tiercast.checker.history.FaultSpan;
import tv.tiercast.checker.history.History;
import tv.tiercast.checker.replay.Check;
import tv.tiercast.checker.replay.DeliveryStep;
import tv.tiercast.checker.replay.PromiseRule;
import tv.tiercast.checker.replay.ReplayedSite;
import tv.tiercast.checker.replay.ReplayedViewer;
import tv.tiercast.checker.replay.Request;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.viewer.Answer;

/**
 * A site cut off from the controllers notices within 2 s, keeps its last committed assignments and
 * refuses joins and channel changes. {@link TableLoss} covers a restart of its forwarder.
 */
final class CutOffRule implements PromiseRule {
    private static final long NOTICE_US = 2_000_000;
    private static final long ANSWER_US = 2_000_000 + SLACK_US;
    private static final long HELD_UP_US = 1_000_000;

    private final ReplayedSite site;

    CutOffRule(ReplayedSite site) {
        this.site = site;
    }

    /** When the site was cut off, if it still is at {@code atUs}; otherwise {@link History#NEVER_US}. */
    static long cutOffSinceUs(ReplayedSite site, long atUs) {
        long sinceUs = History.NEVER_US;
        for (FaultSpan span : site.outages().during(atUs + SLACK_US, atUs)) {
            boolean allDown = span.fault().getNodesCount() >= site.controllers()
                    && (span.is(Fault.Kind.KILL, Fault.Target.CONTROLLER)
                            || span.is(Fault.Kind.PAUSE, Fault.Target.CONTROLLER));
            if (span.fault().getKind() == Fault.Kind.CUT_OFF) {
                sinceUs = Math.min(sinceUs, span.fromUs());
            } else if (allDown) {
                sinceUs = Math.min(sinceUs, lastWordUs(site, span, atUs));
            }
        }
        return sinceUs;
    }

    /** What the controllers said before they all went down may be held up by another fault, and arrive later. */
    private static long lastWordUs(ReplayedSite site, FaultSpan allDown, long atUs) {
        long lastUs = allDown.fromUs();
        for (FaultSpan other : site.outages().during(allDown.fromUs() - HELD_UP_US, atUs)) {
            if (!other.equals(allDown) && canHoldUp(other) && other.fromUs() <= allDown.fromUs() + HELD_UP_US) {
                lastUs = Math.max(lastUs, (other.untilUs() <= atUs ? other.untilUs() : allDown.fromUs()) + HELD_UP_US);
            }
        }
        return lastUs;
    }

    private static boolean canHoldUp(FaultSpan span) {
        return !span.hits(Fault.Target.FORWARDER) && span.fault().getKind() != Fault.Kind.KILL;
    }

    @Override
    public void onStep(DeliveryStep step) {
        // What was committed before the cut reaches a troubled forwarder only once that trouble is over.
        // An early cut has only the 500 ms of a fallback, which FallbackRule judges.
        if (hasNoticed(step.atUs())
                && !step.cutEarly()
                && site.table().version() != step.versionBefore()
                && site.outages().locallyCalm(step.atUs() - SETTLE_US, step.atUs())) {
            site.report(
                    CUT_OFF,
                    step.moves().isEmpty() ? null : step.moves().get(0).viewer(),
                    step.atUs(),
                    "its table moved on to version " + site.table().version() + " while it was cut off");
        }
    }

    @Override
    public void onTime(long atUs) {
        if (hasNoticed(atUs)) {
            site.judge(Check.STANDSTILL);
        }
    }

    @Override
    public void onAnswer(ReplayedViewer viewer, Request request, Answer answer, long atUs) {
        if (request.channel() == 0 || cutOffSinceUs(site, atUs) + NOTICE_US + SLACK_US > request.sentUs()) {
            return;
        }
        site.judge(Check.ANSWER_WHILE_CUT_OFF);
        if (answer.getOutcome() == Answer.Outcome.ADMITTED) {
            site.report(CUT_OFF, viewer, atUs, request + " was admitted while the site was cut off");
        }
    }

    @Override
    public void onEnd(long atUs) {
        for (ReplayedViewer viewer : site.table().viewers()) {
            List<Request> requests = viewer.requests();
            for (int i = 0; i < requests.size(); i++) {
                Request request = requests.get(i);
                long dueUs = request.sentUs() + ANSWER_US;
                boolean kept = (i + 1 < requests.size() ? requests.get(i + 1).sentUs() : atUs) > dueUs;
                if (request.settledUs() > dueUs && kept && mustBeRefused(request, dueUs)) {
                    site.report(
                            CUT_OFF,
                            viewer,
                            dueUs,
                            request + " was not refused, though the site had long been cut off");
                }
            }
        }
    }

    /** A request made under an earlier agent is rightly pending, since that agent may have passed it on. */
    private boolean mustBeRefused(Request request, long dueUs) {
        long sinceUs = cutOffSinceUs(site, dueUs);
        boolean madeUnderEarlierAgent = request.reason() == Reason.AGENT_CHANGED
                && site.outages().any(request.sentUs() - 3 * SETTLE_US, dueUs, span -> span.hits(Fault.Target.AGENT));
        return request.channel() != 0
                && !madeUnderEarlierAgent
                && sinceUs + NOTICE_US + SLACK_US <= request.sentUs()
                && site.agentCouldAnswer(request.sentUs() - SLACK_US, dueUs);
    }

    private boolean hasNoticed(long atUs) {
        return cutOffSinceUs(site, atUs) + NOTICE_US + SLACK_US <= atUs;
    }
}
