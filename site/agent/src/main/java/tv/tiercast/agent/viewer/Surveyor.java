package tv.tiercast.agent.viewer;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import tv.tiercast.core.link.LinkFilter;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.core.link.LinkSurvey;
import tv.tiercast.core.link.UpstreamLoss;
import tv.tiercast.protocol.site.Digest;
import tv.tiercast.protocol.site.SiteRequest;

/** Turns a site's reports into the link states that digests and requests carry. */
final class Surveyor {
    /** A standby's count of a silence is behind by less than this. */
    private static final int BRIEF_EVERY_MS = 5_000;

    private final LinkSurvey survey;
    private final Ladders ladders;
    private final PortLines lines;
    private final LongSupplier sleptUntilMs;
    private final Consumer<Session> briefAgain;
    private long forgottenBeforeMs;

    Surveyor(ViewerLane lane, Ladders ladders, PortLines lines, UpstreamLoss upstream, Consumer<Session> briefAgain) {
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
        sessions.forEach(session -> session.filter().forgetBefore(wokeMs + 1));
        return true;
    }

    /** Lists the viewers whose state has changed since the last call, and dates the digest. */
    void listChanges(SessionTable sessions, boolean blind, long nowMs, long aheadMs, Digest.Builder digest) {
        survey.begin(nowMs + aheadMs, aheadMs);
        lines.clear();
        for (int slot = 0; slot < sessions.size(); slot++) {
            survey(sessions, slot, blind, nowMs, digest);
        }
        lines.divide(nowMs + aheadMs, (session, link) -> listIfChanged(session, link, digest), digest::addLines);
        digest.setOldestMeasurementMs(survey.oldestMeasurementMs());
    }

    private void survey(SessionTable sessions, int slot, boolean blind, long nowMs, Digest.Builder digest) {
        SessionRow row = sessions.row(slot);
        LinkFilter filter = row.filter();
        // A state fits one channel's ladder, and we cannot tell which channel a viewer with a request will be on.
        int[] ladder = blind || row.requestUnderWay()
                ? null
                : ladders.stepsOf(row.channel(), sessions.all().get(slot));
        int link = ladder == null
                ? row.isMember() ? filter.unsurveyedState() : LinkState.NONE
                : survey.survey(filter, row.channel(), ladder, row.kbps());
        if (ladder != null && row.mayHoldUndated()) {
            link = sessions.all().get(slot).withoutUndatedRaise(link, ladder, nowMs);
        }
        int steps = filter.silentMs() / BRIEF_EVERY_MS;
        if (steps != row.briefedSteps()) {
            row.setBriefedSteps(steps);
            briefAgain.accept(sessions.all().get(slot));
        }
        if (!row.hasPort() || !lines.add(sessions.all().get(slot), link)) {
            listIfChanged(row, link, digest);
        }
    }

    private static void listIfChanged(SessionRow session, int link, Digest.Builder digest) {
        if (link != session.digestedLink()) {
            session.setDigestedLink(link);
            digest.addViewer(session.viewer()).addLink(link);
        }
    }

    /** Lists every state of the last survey, for a replica that has missed some. */
    static void listAll(List<Session> sessions, Digest.Builder digest) {
        digest.setFull(true).clearViewer().clearLink();
        for (Session session : sessions) {
            if (session.digestedLink() > LinkState.NONE) {
                digest.addViewer(session.viewer).addLink(session.digestedLink());
            }
        }
    }

    /** Made anew for each sending, so that a repeated request does not carry an old measurement. */
    SiteRequest describe(PendingRequest ask, long nowMs) {
        Session session = ask.session;
        SiteRequest.Builder request = SiteRequest.newBuilder()
                .setSeq(ask.seq)
                .setViewer(session.viewer)
                .setRequestKey(ask.key())
                .setChannel(ask.channel)
                .setExpired(ask.isExpiry())
                .setPriority(ask.priority)
                .setDevice(ask.device);
        if (ask.ticket.getIssuedUs() != 0) {
            request.setTicket(ask.ticket);
        }
        int[] ladder = ladders.of(ask.channel);
        if (ladder != null) {
            int link = ask.channel == session.channel()
                    ? session.withoutUndatedRaise(
                            survey.forRepeatedChannel(
                                    session.filter(), session.channel(), ladder, session.kbps(), nowMs),
                            ladder,
                            nowMs)
                    : survey.forRequest(session.filter(), session.channel(), ladder, session.kbps(), nowMs);
            request.setLink(lines.forRequest(ask, link, nowMs))
                    .setOldestMeasurementMs(lines.oldestMeasurementMs(session, nowMs));
        }
        return request.build();
    }
}
