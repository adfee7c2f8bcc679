package tv.tiercast.agent.viewer;

import com.google.common.math.IntMath;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import tv.tiercast.core.link.LinkFilter;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.core.link.LinkSurvey;
import tv.tiercast.core.link.SecondLook;
import tv.tiercast.core.link.UpstreamLoss;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.site.LinkStates;
import tv.tiercast.protocol.site.SiteRequest;
import tv.tiercast.protocol.site.Survey;

/** Turns a site's reports into the link states that surveys and requests carry. */
final class Surveyor {
    /** So many viewers take about a millisecond. */
    private static final int PART = 4_096;

    /** What the states of one part of the sessions rest on. */
    private record Basis(long oldestMeasurementMs, long version) {}

    /** The state that a viewer had until a survey left it out for its request. */
    private record SetAside(int link, long sinceMs) {}

    private final Map<Session, SetAside> setAside = new HashMap<>(0);
    private final LinkSurvey survey;
    private final Ladders ladders;
    private final PortLines lines;
    private final LongSupplier sleptUntilMs;
    private final Consumer<Session> briefAgain;
    private final PassedReports passed;
    private final List<Basis> parts = new ArrayList<>(1);
    /** The next part of the round that is under way; 0 if none is. */
    private int nextPart;

    private long forgottenBeforeMs;

    Surveyor(
            ViewerLane lane,
            Ladders ladders,
            PortLines lines,
            UpstreamLoss upstream,
            Consumer<Session> briefAgain,
            PassedReports passed) {
        this.passed = passed;
        this.survey = new LinkSurvey(upstream);
        this.briefAgain = briefAgain;
        this.ladders = ladders;
        this.sleptUntilMs = lane.sleptUntilMs();
        this.lines = lines;
    }

    void countPeriod(long periodMs) {
        survey.countPeriod(periodMs);
    }

    /** Site time stands still while the machine sleeps, so earlier reports are older than their dates say. */
    boolean noticeSleep(List<Session> sessions) {
        long wokeMs = sleptUntilMs.getAsLong();
        if (wokeMs == forgottenBeforeMs) {
            return false;
        }
        forgottenBeforeMs = wokeMs;
        passed.forget();
        sessions.forEach(session -> session.filter().forgetBefore(wokeMs + 1));
        return true;
    }

    long forgottenBeforeMs() {
        return forgottenBeforeMs;
    }

    boolean isInRound() {
        return nextPart > 0;
    }

    /**
     * Surveys the next part of the viewers, or all that are left of the round. It lists those whose state has changed, and
     * dates the listing by the oldest part. A site with shared lines is surveyed in one go, since each line needs all its screens.
     *
     * @param version of the ledger that the sessions have followed
     */
    void listChanges(
            SessionTable sessions, boolean toEnd, long version, long nowMs, long aheadMs, Survey.Builder listing) {
        int count = Math.max(1, IntMath.divide(sessions.size(), PART, RoundingMode.CEILING));
        if (isInRound()) {
            survey.resume(nowMs + aheadMs, aheadMs);
        } else {
            survey.begin(nowMs + aheadMs, aheadMs);
            setAside.entrySet()
                    .removeIf(each ->
                            !each.getKey().requestUnderWay() || nowMs - each.getValue().sinceMs > LinkFilter.WINDOW_MS);
        }
        boolean hasLines = !lines.isEmpty();
        lines.beginSurvey();
        for (int slot = 0; hasLines && slot < Math.min(sessions.size(), nextPart * PART); slot++) {
            // The site's first shared line has come up in this round.
            lines.add(sessions.all().get(slot), LinkState.NONE);
        }
        for (int first = nextPart;
                nextPart < count && (nextPart == first || toEnd || hasLines || !lines.isEmpty());
                nextPart++) {
            for (int slot = nextPart * PART; slot < Math.min(sessions.size(), (nextPart + 1) * PART); slot++) {
                survey(sessions, slot, nowMs, listing);
            }
            Basis basis = new Basis(survey.oldestMeasurementMs(), version);
            if (nextPart < parts.size()) {
                parts.set(nextPart, basis);
            } else {
                parts.add(basis);
            }
        }
        if (nextPart >= count) {
            nextPart = 0;
            parts.subList(count, parts.size()).clear();
        }
        lines.divide(
                nowMs + aheadMs,
                (session, link) -> listOnLine(session, session.requestUnderWay() ? unsurveyed(session) : link, listing),
                listing::addLines);
        listing.setOldestMeasurementMs(Long.MAX_VALUE).setSurveyedVersion(version);
        for (Basis part : parts) {
            listing.setOldestMeasurementMs(Math.min(listing.getOldestMeasurementMs(), part.oldestMeasurementMs))
                    .setSurveyedVersion(Math.min(listing.getSurveyedVersion(), part.version));
        }
    }

    private void survey(SessionTable sessions, int slot, long nowMs, Survey.Builder listing) {
        SessionRow row = sessions.row(slot);
        LinkFilter filter = row.filter();
        if (row.requestUnderWay() && LinkState.isFresh(row.surveyedLink())) {
            setAside.put(sessions.all().get(slot), new SetAside(row.surveyedLink(), nowMs));
        }
        // A state fits one channel's ladder, and we cannot tell which channel a viewer with a request will be on.
        // Its line is divided with it all the same, or its mates would be lowered in its place.
        int[] ladder = row.requestUnderWay() && !row.hasPort() ? null : ladders.stepsOf(row.channel(), sessions, slot);
        int link = ladder == null ? unsurveyed(row) : survey.survey(filter, row.channel(), ladder, row.kbps());
        if (ladder != null && row.mayHoldUndated()) {
            link = sessions.all().get(slot).withoutUndatedRaise(link, ladder, nowMs);
        }
        if (ladder != null
                && !LinkState.showsGoal(link)
                && !row.mayHoldUndated()
                && !(row.hasPort() && lines.limits(sessions.all().get(slot)))) {
            link = survey.withWish(link, filter, ladder);
        }
        boolean silent = filter.silentMs() >= ViewerBriefs.SILENCE_BRIEFED_AFTER_MS;
        if (silent != row.briefedAsSilent()) {
            row.setBriefedAsSilent(silent);
            briefAgain.accept(sessions.all().get(slot));
        }
        if (!row.hasPort() || !lines.add(sessions.all().get(slot), link)) {
            if (callsForMoveDown(row, link)) {
                passed.passOn(sessions.all().get(slot));
            }
            listIfChanged(row, link, listing);
        }
    }

    private void listOnLine(Session session, int link, Survey.Builder listing) {
        if (callsForMoveDown(session, link)) {
            lines.witnessesOf(session).forEach(passed::passOn);
        }
        listIfChanged(session, link, listing);
    }

    /** With more loss than at the last survey, a lower tier may score better. */
    private static boolean callsForMoveDown(SessionRow row, int link) {
        return LinkState.ceilingKbps(link) < row.kbps()
                || LinkState.lossLevel(link) > LinkState.lossLevel(Math.max(LinkState.NONE, row.surveyedLink()));
    }

    private static int unsurveyed(SessionRow row) {
        return row.isMember() ? row.filter().unsurveyedState() : LinkState.NONE;
    }

    private static void listIfChanged(SessionRow session, int link, Survey.Builder listing) {
        if (link != session.surveyedLink() || session.isUnlisted()) {
            session.setSurveyedLink(link);
            listing.addViewer(session.viewer()).addLink(link);
        }
    }

    /** Lists every state of the last survey, for a replica that has missed some. */
    static void listAll(List<Session> sessions, Survey.Builder listing) {
        listing.setFull(true).clearViewer().clearLink();
        for (Session session : sessions) {
            if (session.surveyedLink() > LinkState.NONE) {
                listing.addViewer(session.viewer).addLink(session.surveyedLink());
            }
        }
    }

    /** The same for a query, to which a viewer is no less measured for having made a request. */
    void show(List<Session> sessions, LinkStates.Builder states) {
        for (Session session : sessions) {
            SetAside earlier = setAside.get(session);
            int link = earlier == null ? session.surveyedLink() : earlier.link;
            if (link > LinkState.NONE) {
                states.addViewer(session.viewer).addLink(link);
            }
        }
    }

    SecondLook lookAgain(Session session, long nowMs, long aheadMs) {
        int[] ladder = ladders.of(session.channel());
        // What the division of a line has denied a screen is its mates' due.
        if (ladder == null
                || session.mayHoldUndated()
                || LinkState.isCrowded(Math.max(LinkState.NONE, session.surveyedLink()))) {
            return SecondLook.NOTHING;
        }
        SecondLook own = survey.lookAgain(session.filter(), session.channel(), ladder, session.kbps(), nowMs, aheadMs);
        return lines.limits(session)
                ? own.on(lines.limitsFor(session, nowMs + aheadMs), lines.oldestMeasurementMs(session, nowMs + aheadMs))
                : own;
    }

    /** Made anew for each sending, so that a repeated request does not carry an old measurement. */
    SiteRequest describe(PendingRequest ask, long nowMs, long aheadMs) {
        Session session = ask.session;
        SiteRequest.Builder request = SiteRequest.newBuilder()
                .setSeq(ask.seq)
                .setViewer(session.viewer)
                .setRequestKey(ask.key())
                .setChannel(ask.channel)
                .setExpired(ask.end() == Reason.EXPIRED)
                .setStopped(ask.end() == Reason.STOPPED)
                .setPriority(ask.priority)
                .setDevice(ask.device);
        if (ask.ticket.getPriorityValue() != 0) {
            request.setTicket(ask.ticket);
        }
        int[] ladder = ladders.of(ask.channel);
        if (ladder != null) {
            boolean same = ask.channel == session.channel();
            int own = survey.forRequest(
                    session.filter(), session.channel(), same, ladder, session.kbps(), nowMs, aheadMs);
            int link = same ? session.withoutUndatedRaise(own, ladder, nowMs) : own;
            if (!same && !LinkState.isFresh(link) && ask.arrivedMs == session.doubtfulTuneMs) {
                // Whether its report is new or old, the lowest tier is within its link.
                link = LinkState.of(ladder[0], 0, LinkState.THIN);
            }
            request.setLink(link)
                    .setUndated(session.mayHoldUndated())
                    .addAllLines(lines.limitsFor(session, nowMs + aheadMs))
                    .setOldestMeasurementMs(lines.oldestMeasurementMs(session, nowMs + aheadMs));
        }
        return request.build();
    }
}
