package tv.tiercast.checker;

import java.util.ArrayList;
import java.util.List;
import tv.tiercast.checker.history.Fault;
import tv.tiercast.checker.history.PartVerdict;
import tv.tiercast.checker.history.Tally;
import tv.tiercast.checker.history.UnreadReports;
import tv.tiercast.checker.history.Window;
import tv.tiercast.checker.replay.Place;
import tv.tiercast.checker.replay.ReplayedSite;
import tv.tiercast.checker.replay.ReplayedViewer;
import tv.tiercast.checker.replay.Request;
import tv.tiercast.checker.replay.RunFacts;
import tv.tiercast.protocol.ledger.Reason;

/** How much a history shows. One that shows too little proves nothing. */
public final class RunCoverage {
    private static final long ANSWER_US = 2_000_000;
    private static final long STRANDED_US = 20_000_000;
    private static final long EXPIRY_GRACE_US = 20_000_000;

    /** A dropped report excuses a late raise, so an agent that is too slow to read must not get far by that. */
    private static final int MOST_DROPPED_PERCENT = 2;

    /** For an agent to empty its socket after a fault. */
    private static final long DRAIN_US = 1_000_000;

    /** For restarted nodes to warm up, and to work off what a fault has left waiting. */
    private static final long BACKLOG_US = 20_000_000;

    private long servedSites;
    private long comparedLedgers;
    private long darkSites;
    private long viewers;
    private long admitted;
    private long refused;
    private long shed;
    private long unsettled;
    private long stranded;
    private long answeredLate;
    private long overstayed;
    private long viewerSeconds;
    private long reports;
    private long dropped;
    private long worstLagUs;

    RunCoverage() {}

    public long viewers() {
        return viewers;
    }

    public long admitted() {
        return admitted;
    }

    public long refused() {
        return refused;
    }

    /** Viewers whose last request had no final answer by the end. */
    public long unsettled() {
        return unsettled;
    }

    /** Requests that a running agent left without any answer for 2 s. That is a goal, not a promise. */
    public long answeredLate() {
        return answeredLate;
    }

    /** Sleepers whose sessions were kept well past their expiry, not counting the time of faults or earlier owners. That is a goal too. */
    public long overstayed() {
        return overstayed;
    }

    /** Sites whose forwarder was down or without its table at the end. */
    public long darkSites() {
        return darkSites;
    }

    /** Sites for which a controller's ledger was there to compare. */
    public long comparedLedgers() {
        return comparedLedgers;
    }

    /** The most that the lab's viewers ever ran behind their schedule. */
    long worstLagUs() {
        return worstLagUs;
    }

    /** @param window the cluster was starting before it, and no request fell due after it */
    void add(ReplayedSite site, Window window, long endUs) {
        boolean longCalm =
                endUs >= window.getEndUs() + STRANDED_US && site.outages().calm(endUs - STRANDED_US, endUs);
        servedSites += site.table().version() > 0 ? 1 : 0;
        comparedLedgers += site.ledger() != null ? 1 : 0;
        darkSites += site.isInSight(endUs) ? 0 : 1;
        for (ReplayedViewer viewer : site.table().viewers()) {
            viewers++;
            overstayed += viewer.sleeps().stream().anyMatch(sleep -> outlasted(site, viewer, sleep, endUs)) ? 1 : 0;
            Request last = null;
            for (Request request : viewer.requests()) {
                admitted += request.isAdmitted() ? 1 : 0;
                refused += request.isRefused() ? 1 : 0;
                shed += request.sentUs() >= window.getStartUs() && isShedWithNoFault(site, request) ? 1 : 0;
                long dueUs = request.sentUs() + ANSWER_US;
                boolean late = Math.min(request.firstAnswerUs(), endUs) > dueUs;
                answeredLate += late && site.agentCouldAnswer(request.sentUs() - ANSWER_US, dueUs) ? 1 : 0;
                last = request;
            }
            boolean waits = viewer.hasUnsentRequest() || (last != null && !last.isSettled());
            unsettled += waits ? 1 : 0;
            stranded += waits && longCalm ? 1 : 0;
        }
    }

    private static boolean isShedWithNoFault(ReplayedSite site, Request request) {
        return request.reason() == Reason.OVERLOAD
                && site.outages().calm(request.sentUs() - BACKLOG_US, request.settledUs());
    }

    private static boolean outlasted(ReplayedSite site, ReplayedViewer viewer, ReplayedViewer.Sleep sleep, long endUs) {
        long wokeUs = Math.min(sleep.untilUs(), endUs);
        Place held = viewer.delivered().stream()
                .filter(place -> place.sinceUs() <= wokeUs)
                .reduce((first, second) -> second)
                .orElse(null);
        long dueUs = site.outages().silentSinceUs(wokeUs, ReplayedSite.EXPIRY_US + EXPIRY_GRACE_US);
        return held != null
                && held.isMember()
                && sleep.fromUs() < dueUs
                && site.outages().keptItsOwner(dueUs, wokeUs);
    }

    void add(Tally tally) {
        viewerSeconds +=
                tally.getViewerSecondsList().stream().mapToLong(Long::longValue).sum() - tally.getRefusedSeconds();
        reports += tally.getReportsSent();
        worstLagUs =
                tally.getWorstLagUsList().stream().reduce(Math.max(worstLagUs, tally.getColdStartLagUs()), Math::max);
    }

    /** Counts what an agent's socket dropped, unless a fault of that agent explains it. */
    void add(UnreadReports unread, RunFacts run) {
        boolean explained = unread.getSitesList().stream()
                .anyMatch(site -> run.outages(site)
                        .any(
                                unread.getFromUs() - DRAIN_US,
                                unread.getUntilUs(),
                                span -> span.hits(Fault.Target.AGENT)));
        dropped += explained ? 0 : unread.getDropped();
    }

    PartVerdict.Coverage toMessage() {
        return PartVerdict.Coverage.newBuilder()
                .setServedSites(servedSites)
                .setComparedLedgers(comparedLedgers)
                .setDarkSites(darkSites)
                .setViewers(viewers)
                .setAdmitted(admitted)
                .setRefused(refused)
                .setShed(shed)
                .setUnsettled(unsettled)
                .setStranded(stranded)
                .setAnsweredLate(answeredLate)
                .setOverstayed(overstayed)
                .setViewerSeconds(viewerSeconds)
                .setReports(reports)
                .setDropped(dropped)
                .setWorstLagUs(worstLagUs)
                .build();
    }

    void add(PartVerdict.Coverage part) {
        servedSites += part.getServedSites();
        comparedLedgers += part.getComparedLedgers();
        darkSites += part.getDarkSites();
        viewers += part.getViewers();
        admitted += part.getAdmitted();
        refused += part.getRefused();
        shed += part.getShed();
        unsettled += part.getUnsettled();
        stranded += part.getStranded();
        answeredLate += part.getAnsweredLate();
        overstayed += part.getOverstayed();
        viewerSeconds += part.getViewerSeconds();
        reports += part.getReports();
        dropped += part.getDropped();
        worstLagUs = Math.max(worstLagUs, part.getWorstLagUs());
    }

    /** The reasons, if any, why this is too little for a pass. */
    List<String> doubts(int sites) {
        List<String> doubts = new ArrayList<>();
        if (servedSites < sites) {
            doubts.add("only " + servedSites + " of " + sites + " sites were seen to deliver a table");
        }
        if (stranded > 0) {
            doubts.add(
                    stranded + " viewers still had a request unsettled 20 s after the last fault and the last request");
        }
        if (shed > 0) {
            doubts.add(shed + " requests were refused as OVERLOAD, with no fault in the 20 s before");
        }
        if (admitted == 0) {
            doubts.add("no viewer was admitted");
        }
        if (reports == 0 || reports < viewerSeconds / 4) {
            doubts.add("only " + reports + " reports were sent in " + viewerSeconds + " viewer-seconds");
        }
        if (dropped * 100 > reports * MOST_DROPPED_PERCENT) {
            doubts.add("agents with no fault left " + dropped + " datagrams unread, which is over "
                    + MOST_DROPPED_PERCENT + "% of the " + reports + " reports");
        }
        return doubts;
    }
}
