package tv.tiercast.agent.viewer;

import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.viewer.Answer;
import tv.tiercast.protocol.viewer.Report;
import tv.tiercast.protocol.viewer.Request;
import tv.tiercast.protocol.viewer.ToViewer;

/** Sorts each request into a new one, a retry or a replay, so that it takes effect once and its answer stays put. */
final class RequestDesk {
    /**
     * An older request is refused unseen. This is far shorter than a session lasts after its last request, so a
     * recording is useless by the time the session that would recognise it has gone.
     */
    static final long MAX_AGE_MS = 30_000;

    /** No session is forgotten sooner after its last request. It allows for a request that was dated ahead. */
    private static final long FORGOTTEN_AFTER_MS = Sessions.SILENCE_MS - 2_000;

    /** The newest report of a viewer that sends one a second, over a sound path, is no older. */
    private static final long NEW_REPORT_MS = 1_500;

    static final int MAX_DEVICE_CHARS = 64;

    private final Sessions sessions;
    private final AgentRequestQueue queue;
    private final AssignmentAnnouncer announcer;
    private final Keyring keyring;
    private final PortLines lines;
    private final Standing site;

    RequestDesk(
            Sessions sessions,
            AgentRequestQueue queue,
            AssignmentAnnouncer announcer,
            Keyring keyring,
            PortLines lines,
            Standing site) {
        this.lines = lines;
        this.sessions = sessions;
        this.queue = queue;
        this.announcer = announcer;
        this.keyring = keyring;
        this.site = site;
    }

    /** Whether it is newer than all that the viewer has asked before, and recent. Only such a request has effects. */
    boolean isNew(Session session, Request request, long nowMs) {
        return isUnseen(session, request) && request.getId() / 1_000 >= nowMs - MAX_AGE_MS;
    }

    /** Whether it would be new but for its date. It was long on its way, or its viewer's clock has slept. */
    boolean isOverdue(Session session, Request request, long nowMs) {
        return isUnseen(session, request) && !isNew(session, request, nowMs);
    }

    /** Whether it was the last to be admitted in a session that has expired, however long ago. */
    boolean beganExpiredSession(Session session, Request request) {
        return sessions.expired.lastAskedFor(
                session.viewer, request.getMadeUnder() ^ request.getId(), request.getChannel());
    }

    private boolean isUnseen(Session session, Request request) {
        return request.getMadeUnder() == session.clock().clockId(site.clockId())
                && request.getId() > session.requests.newestId
                && !sessions.mayHaveTurnedAway(session, request.getId());
    }

    void onNew(Session session, Credential ticket, Request request, long nowMs) {
        Entitlement own = Entitlement.forRequest(session, ticket, keyring);
        PendingRequest ask = new PendingRequest(session, request, own.priority(), own.term(session.relayed), nowMs);
        ask.credential = ticket;
        Reason lapse = ask.lapse();
        session.requests.newestId = ask.id;
        sessions.open(session.viewer); // room may have come free since its Hello
        if (ask.isLeave()) {
            queue.add(ask);
        } else if (ask.channel < 0 || ask.channel > Ledger.MAX_CHANNEL) {
            queue.settle(ask, ask.refused(Reason.UNKNOWN_CHANNEL), nowMs);
        } else if (ask.device.length() > MAX_DEVICE_CHARS) {
            queue.settle(ask, ask.refused(Reason.UNPLAYABLE), nowMs);
        } else if (lapse != null) {
            queue.settle(ask, ask.refused(lapse), nowMs);
        } else if (sessions.isFullFor(session.viewer)) {
            queue.settle(ask, ask.refused(sessions.whyFull()), nowMs);
        } else if (!lines.makeRoomFor(session)) {
            queue.settle(ask, ask.refused(Reason.LINE_FULL), nowMs);
        } else if (!queue.makeRoomFor(ask)) {
            queue.settle(ask, ask.refused(Reason.OVERLOAD), nowMs);
        } else {
            ask.cameMeasured = seemsNew(request.getReport(), nowMs);
            queue.add(ask);
        }
    }

    private static boolean seemsNew(Report report, long nowMs) {
        return (report.hasBandwidthKbps() || report.hasReceivedKbps())
                && nowMs - report.getMeasuredMs() < NEW_REPORT_MS;
    }

    /** Answers a request that is not new. It changes nothing in the ledger. */
    void onOld(Session session, Credential ticket, Request request, ViewerEndpoint from, long nowMs) {
        PendingRequest ask = new PendingRequest(session, request, ticket.priority(), nowMs);
        RequestHistory history = session.requests;
        boolean ours = ViewerClock.same(ask.madeUnder, site.clockId());
        PendingRequest unsettled = ours ? history.unsettled(ask.id) : null;
        boolean reused = history.knowsAsAnother(ask);
        if (unsettled != null && !reused && !unsettled.needsAnswerToRetry(from, nowMs)) {
            return;
        }
        Answer answer;
        if (reused) {
            answer = ask.refused(Reason.ID_IN_USE).build();
        } else if (beganExpiredSession(session, request)) {
            answer = ask.admitted().build();
        } else if (!ours) {
            answer = queue.inherit(ask);
        } else if (unsettled != null) {
            answer = ask.pending().build();
        } else {
            answer = history.answer(ask.madeUnder, ask.id);
            answer = answer != null ? answer : unseen(ask).build();
        }
        announcer.send(session, from, ToViewer.newBuilder().setAnswer(answer), nowMs);
    }

    private Answer.Builder unseen(PendingRequest ask) {
        RequestHistory history = ask.session.requests;
        if (history.mayHaveForgotten(ask.id)) {
            return ask.pending().setReason(Reason.TOO_OLD);
        }
        if (ask.isLeave() && ask.id / 1_000 < ask.arrivedMs - FORGOTTEN_AFTER_MS) {
            return ask.pending()
                    .setReason(Reason.AGENT_CHANGED); // it may have been done in a session that is forgotten
        }
        if (ask.madeUnder != ask.session.clock().clockId(site.clockId())) {
            return ask.refused(Reason.AGENT_CHANGED); // its date cannot be trusted; a client asks again at once
        }
        if (ask.id < history.newestId) {
            return ask.refused(Reason.SUPERSEDED);
        }
        // A recent one is not new only because it may have been turned away in a session that is forgotten.
        return ask.refused(ask.id / 1_000 < ask.arrivedMs - MAX_AGE_MS ? Reason.TOO_OLD : sessions.whyFull());
    }
}
