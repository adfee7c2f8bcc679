package tv.tiercast.lab.summary;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import tv.tiercast.checker.history.RequestSent;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.protocol.forwarder.Holding;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.viewer.Answer;

/** Times one site's joins and channel changes, from when they were due. Leaves are not counted. */
final class RequestMeter {
    private final int site;
    private final SummaryFacts run;
    private final Figures figures;
    private final PartTimer timer;
    private final Long2ObjectOpenHashMap<Open> open = new Long2ObjectOpenHashMap<>();

    private static final class Open {
        final RequestSent request;
        final long sentUs;
        long deliveredUs = Long.MAX_VALUE;

        Open(RequestSent request, long sentUs) {
            this.request = request;
            this.sentUs = sentUs;
        }
    }

    RequestMeter(int site, SummaryFacts run, Figures figures, PartTimer timer) {
        this.timer = timer;
        this.site = site;
        this.run = run;
        this.figures = figures;
    }

    void onRequest(long viewer, RequestSent request, long nowUs) {
        if (request.getChannel() == 0) {
            return;
        }
        if (request.getId() == 0) {
            unsettled(new Open(request, nowUs), nowUs);
            return;
        }
        Open former = open.get(viewer);
        boolean again = former != null && former.request.getDueUs() == request.getDueUs();
        open.put(viewer, new Open(request, former != null && again ? former.sentUs : nowUs));
        timer.onRequestDue(request.getDueUs());
    }

    void onHolding(long viewer, Holding after, long nowUs) {
        Open waiting = open.get(viewer);
        if (waiting != null && waiting.request.getChannel() == after.getChannel()) {
            waiting.deliveredUs = Math.min(waiting.deliveredUs, nowUs);
        }
    }

    void onAnswer(long viewer, Answer answer, long nowUs) {
        Open waiting = open.get(viewer);
        if (waiting == null) {
            return;
        }
        RequestSent request = waiting.request;
        boolean admitted = answer.getOutcome() == Answer.Outcome.ADMITTED;
        // After AGENT_CHANGED the client asks again, and the same wait goes on.
        boolean refused = answer.getOutcome() == Answer.Outcome.REFUSED && answer.getReason() != Reason.AGENT_CHANGED;
        if (request.getId() != answer.getId()
                || request.getMadeUnder() != answer.getMadeUnder()
                || !(admitted || refused)) {
            return;
        }
        open.remove(viewer);
        if (!run.measured(request.getDueUs())) {
            return;
        }
        figures.askedByRank[Priorities.rank(request.getPriority())]++;
        if (admitted) {
            figures.admitted++;
            recordTune(waiting, nowUs);
        } else {
            figures.refused.add(new Figures.Refused(answer.getReason(), Priorities.rank(request.getPriority())));
            figures.refusal.record(nowUs - request.getDueUs());
        }
    }

    void finish(long endUs) {
        open.values().forEach(waiting -> unsettled(waiting, endUs));
    }

    private void unsettled(Open waiting, long endUs) {
        figures.askedByRank[Priorities.rank(waiting.request.getPriority())]++;
        figures.pending++;
        recordTune(waiting, endUs);
    }

    private void recordTune(Open waiting, long endUs) {
        RequestSent request = waiting.request;
        timer.onTune(request.getDueUs(), waiting.sentUs, waiting.deliveredUs, endUs);
        long waitedUs = endUs - request.getDueUs();
        figures.tune.record(waitedUs);
        boolean metFault = run.outages().touched(site, request.getDueUs(), endUs);
        (metFault ? figures.tuneWithFault : figures.tuneWithoutFault).record(waitedUs);
        if (metFault && run.outages().lostAgent(site, request.getDueUs(), endUs)) {
            figures.tuneAgentLost.record(waitedUs);
        }
        if (run.failovers().unprovokedDuring(site, request.getDueUs(), endUs)) {
            figures.tuneUnprovoked.record(waitedUs);
        }
    }
}
