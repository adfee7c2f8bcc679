package tv.tiercast.lab.summary;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import tv.tiercast.checker.history.RequestSent;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.viewer.Answer;

/** Times one site's joins and channel changes, from when they were due. Leaves are not counted. */
final class RequestMeter {
    private final int site;
    private final SummaryFacts run;
    private final Figures figures;
    private final Long2ObjectOpenHashMap<RequestSent> open = new Long2ObjectOpenHashMap<>();

    RequestMeter(int site, SummaryFacts run, Figures figures) {
        this.site = site;
        this.run = run;
        this.figures = figures;
    }

    void onRequest(long viewer, RequestSent request, long nowUs) {
        if (request.getChannel() == 0) {
            return;
        }
        if (request.getId() == 0) {
            unsettled(request, nowUs);
        } else {
            open.put(viewer, request);
        }
    }

    void onAnswer(long viewer, Answer answer, long nowUs) {
        RequestSent request = open.get(viewer);
        boolean admitted = answer.getOutcome() == Answer.Outcome.ADMITTED;
        // After AGENT_CHANGED the client asks again, and the same wait goes on.
        boolean refused = answer.getOutcome() == Answer.Outcome.REFUSED && answer.getReason() != Reason.AGENT_CHANGED;
        if (request == null
                || request.getId() != answer.getId()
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
            recordTune(request, nowUs);
        } else {
            figures.refused.add(new Figures.Refused(answer.getReason(), Priorities.rank(request.getPriority())));
            figures.refusal.record(nowUs - request.getDueUs());
        }
    }

    void finish(long endUs) {
        open.values().forEach(request -> unsettled(request, endUs));
    }

    private void unsettled(RequestSent request, long endUs) {
        figures.askedByRank[Priorities.rank(request.getPriority())]++;
        figures.pending++;
        recordTune(request, endUs);
    }

    private void recordTune(RequestSent request, long endUs) {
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
