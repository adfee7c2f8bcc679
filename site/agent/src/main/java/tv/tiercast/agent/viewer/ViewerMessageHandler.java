package tv.tiercast.agent.viewer;

import static tv.tiercast.agent.viewer.ClockSync.MAX_LEAD_MS;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.link.LinkFilter;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.viewer.CheckIn;
import tv.tiercast.protocol.viewer.FromViewer;
import tv.tiercast.protocol.viewer.Redirect;
import tv.tiercast.protocol.viewer.Request;
import tv.tiercast.protocol.viewer.Standby;
import tv.tiercast.protocol.viewer.ToViewer;

/**
 * Takes one site's authenticated viewer messages, from any transport. A message changes something only if it is newer,
 * in site time, than the viewer's others of its kind, so a repeated, late or replayed one is harmless.
 */
public final class ViewerMessageHandler {
    /** A report this soon after a telling may have crossed it. */
    private static final long CROSSING_MS = 250;

    /** A report that may be this old when it comes is answered with a Tick. On a quick path that is every fourth. */
    private static final long TICK_AT_AGE_MS = 300;

    /** A report that is dated so much earlier still counts. A lane that is behind lets leads grow to half of that. */
    private static final long MOST_USEFUL_LEAD_MS = 2 * ClockSync.LATE_MS;

    /** A viewer whose last report is so much older than another's has missed two, even if the lane thins them. */
    private static final long LEFT_BEHIND_MS = 3_200;

    private static final long UNREAD_MS = 500;

    final SessionTable table;

    private final Sessions sessions;
    private final RequestDesk desk;
    private final AssignmentAnnouncer announcer;
    private final StandbyAnnouncer standbyAnnouncer;
    private final Keyring keyring;
    private final Standing site;
    private final FlatMessage scratch = new FlatMessage();
    final LineLosses lineLosses = new LineLosses();
    private long firstVersion;
    private long installedVersion;
    private long gainedUs = 1;
    private boolean hadRequests;

    /** Of the reports that came by themselves. Requests overtake those, so only this shows how far they have been read. */
    private long newestReportMs;

    ViewerMessageHandler(
            Sessions sessions,
            RequestDesk desk,
            AssignmentAnnouncer announcer,
            StandbyAnnouncer standbyAnnouncer,
            Keyring keyring,
            Standing site) {
        this.table = sessions.table;
        this.sessions = sessions;
        this.desk = desk;
        this.announcer = announcer;
        this.standbyAnnouncer = standbyAnnouncer;
        this.keyring = keyring;
        this.site = site;
    }

    public Keyring keyring() {
        return keyring;
    }

    /** The clock id that this viewer should use. */
    public long clockId(Session session) {
        return session.clock().clockId(site.clockId());
    }

    public @Nullable Session find(long viewer) {
        return sessions.find(viewer);
    }

    /** What a genuine ticket with these claims would give this viewer; null if none could be genuine. */
    public @Nullable Credential credential(long viewer, ByteString claimBytes) {
        Session session = sessions.find(viewer);
        return keyring.credential(viewer, claimBytes, session != null && session.isMember());
    }

    /** See {@link Entitlement#honours}. */
    public boolean honours(long viewer, Credential ticket) {
        Session session = sessions.find(viewer);
        return session == null || session.honours(ticket);
    }

    /** Whether a ticket can ask for nothing, and has no session to keep. Only the owner knows who has none. */
    public boolean isSpent(long viewer, Credential ticket) {
        Session session = sessions.find(viewer);
        return keyring.lapsed(viewer, ticket)
                && site.caughtUp()
                && (session == null || (!session.isMember() && session.requests.idle()));
    }

    /**
     * The site time, in microseconds, by which the viewer had made its last request; 0 if it has made none. One that an earlier
     * agent took was made before this one gained the site.
     */
    public long lastAskedByUs(Session session) {
        boolean mayHaveAskedAnother =
                !site.caughtUp() || session.isMember() || site.departures().keyOf(session.viewer) != 0;
        return session.requests.newestId == 0 && mayHaveAskedAnother ? gainedUs : session.requests.newestId;
    }

    /** Whether it can say what a viewer holds, or whom to ask. Until it has read the site's table, it cannot. */
    public boolean canAnswer() {
        return installedVersion > 0 || site.caughtUp() || site.whereabouts().toOwner() != null;
    }

    /** Whether it knows who watches under a retired key. An old disk may lack the viewer, its renewal or the key. */
    public boolean knowsRetiredTickets() {
        return canAnswer() && !site.doubtsTable();
    }

    /**
     * Begins any call that comes over a connection. It cannot be a recording, so whatever it says, it is a Hello and a
     * sign of life.
     */
    public void onCall(long viewer, Credential ticket, long heldNumber, ViewerEndpoint from, long nowMs) {
        if (site.whereabouts().toOwner() == null) {
            Session session = sessions.open(viewer);
            settle(session, ticket, from);
            sessions.heard(session);
            noteUnseenEnd(session, heldNumber, false);
        }
        onHello(viewer, ticket, 0, from, nowMs);
    }

    /** Whether a viewer may have an assignment that is newer than this agent's table. */
    public boolean doubtsTable() {
        return site.doubtsTable();
    }

    /** Tells a player that does not say what it holds that its session has expired, if this agent saw it expire. */
    public void lookForExpiry(long viewer, ViewerEndpoint from, long nowMs) {
        Session session = sessions.find(viewer);
        if (sessions.expired.contains(viewer) && session != null && session.number() == 0) {
            noteUnseenEnd(session, 1, false);
            announcer.send(session, from, ToViewer.newBuilder(), nowMs);
        }
    }

    /** The assignment with this number has gone out in a response, which its viewer has no way to confirm. */
    public void onResponded(long viewer, long number) {
        Session session = sessions.find(viewer);
        if (session != null) {
            noteHeld(session, number);
        }
    }

    /** Opens or resumes a session, and answers with the clock. */
    public void onHello(long viewer, Credential ticket, long nonce, ViewerEndpoint from, long nowMs) {
        Session session = sessions.open(viewer);
        if (!from.onlyReports()) {
            session.offer(ticket, from);
        }
        if (redirected(session, from, nowMs)) {
            session.away = true;
            return;
        }
        if (from.isLossless()) {
            session.clock().onTold(nowMs);
        } else {
            session.clock().onHello(nowMs);
        }
        announcer.send(session, from, standbyAnnouncer.onHello(session, ticket, nonce, nowMs), nowMs);
    }

    /** Answers a Hello under a ticket that is not honoured. It gets the clock alone, so that it can ask and be refused. */
    void turnDown(Session session, Credential ticket, long nonce, ViewerEndpoint from, long nowMs) {
        session.turnedDown = ticket;
        if (!redirected(session, from, nowMs)) {
            from.send(ToViewer.newBuilder()
                    .setWelcome(standbyAnnouncer
                            .welcome(session, ticket, nowMs)
                            .setNonce(nonce)
                            .setShutOut(session.isMember()))
                    .build());
        }
    }

    /** Refuses such a ticket's request, unless it is not new, and so may have had another answer. Returns whether it did. */
    boolean refuseAsExpired(Session session, Request request, ViewerEndpoint from, long nowMs) {
        boolean isNew = desk.isNew(session, request, nowMs);
        if (isNew) {
            PendingRequest ask = new PendingRequest(session, request, Priority.PRIORITY_UNSPECIFIED, nowMs);
            from.send(ToViewer.newBuilder()
                    .setAnswer(ask.refused(Reason.TICKET_EXPIRED))
                    .build());
        }
        return isNew;
    }

    /**
     * Notes where a viewer can be reached if we take the site over, and returns the answer.
     *
     * @param clockId the owner's, on which the check-in is dated
     */
    public ToViewer onCheckIn(
            long viewer, Credential ticket, long clockId, CheckIn checkIn, ViewerEndpoint from, long nowMs) {
        if (site.whereabouts().toUs() == null && !sessions.isFullFor(viewer)) {
            Session session = sessions.findOrAdd(viewer);
            // One that came over a connection cannot be a recording.
            if (from.isLossless() || isNewestCheckIn(session, clockId, checkIn.getSentMs())) {
                session.settleAt(ticket, from);
                noteCheckIn(session, clockId, checkIn.getSentMs(), nowMs);
            }
        }
        return standbyAnnouncer.answer(sessions.find(viewer), clockId, checkIn, nowMs);
    }

    /** For one from the viewer's known address. Does nothing, and returns false, unless {@link #self} is all the answer. */
    boolean onRoutineCheckIn(int slot, FlatMessage checkIn, long nowMs) {
        Session session = table.all().get(slot);
        if (session.lostToOwner || !standbyAnnouncer.answersAsStandby(checkIn.clockId, nowMs)) {
            return false;
        }
        if (isNewestCheckIn(session, checkIn.clockId, checkIn.stampMs)) {
            noteCheckIn(session, checkIn.clockId, checkIn.stampMs, nowMs);
        }
        return true;
    }

    /** This agent, as a standby. */
    Standby.Builder self() {
        return site.whereabouts().self();
    }

    private void noteCheckIn(Session session, long clockId, long sentMs, long nowMs) {
        session.checkInClockId = clockId | 1;
        session.checkInMs = sentMs;
        session.checkInHeardMs = nowMs;
        session.away = true;
        sessions.checkedIn(session);
    }

    private boolean isNewestCheckIn(Session session, long clockId, long sentMs) {
        if (!ViewerClock.ofAnOwner(session.checkInClockId) || !ViewerClock.ofAnOwner(clockId)) {
            return !ViewerClock.ofAnOwner(session.checkInClockId);
        }
        return ViewerClock.isEarlier(session.checkInClockId, clockId)
                || (standbyAnnouncer.isOwners(clockId) && !standbyAnnouncer.isOwners(session.checkInClockId))
                || (!ViewerClock.isEarlier(clockId, session.checkInClockId) && sentMs > session.checkInMs);
    }

    /** The lane is behind with its datagrams, so a viewer that seems silent may not be. */
    void onBehind(long nowMs) {
        announcer.onBehind(nowMs);
        sessions.onBehind();
    }

    /** Any message but a Hello. Returns false if it is dated on another clock, or ahead of ours. */
    public boolean onMessage(Session session, Credential ticket, FromViewer message, ViewerEndpoint from, long nowMs) {
        if (message.hasReport()) {
            return onReport(session, ticket, scratch.set(message, message.getReport()), from, nowMs);
        }
        if (redirected(session, from, nowMs)) {
            return true;
        }
        Request request = message.getRequest();
        if (message.hasRequest() && standbyAnnouncer.putOff(session, request, from)) {
            return true;
        }
        long stampMs = request.getMadeUnder() == clockId(session)
                ? Long.divideUnsigned(request.getId(), 1_000)
                : message.getConfirm().getSentMs();
        if (!session.clock().admits(site.clockId(), message.getClockId(), stampMs, nowMs)) {
            return false;
        }
        noteHeld(session, message.getHeldNumber());
        undoRacedMove(session, ticket, stampMs, from, nowMs);
        if (message.hasRequest()) {
            onRequest(session, ticket, message, from, nowMs);
        } else if (locate(session, ticket, stampMs, from)) {
            onSignOfLife(session, message.getHeldNumber(), from, nowMs);
        }
        return true;
    }

    /** Returns false if it is dated on another clock, or ahead of ours. */
    boolean onReport(Session session, Credential ticket, FlatMessage report, ViewerEndpoint from, long nowMs) {
        if (site.whereabouts().toOwner() != null) {
            if (standbyAnnouncer.mayNotify(nowMs)) {
                redirected(session, from, nowMs);
            }
            return true;
        }
        if (!session.clock().admitsReport(site.clockId(), report.clockId, report.stampMs, nowMs)) {
            return false;
        }
        noteHeld(session, report.heldNumber);
        undoRacedMove(session, ticket, report.stampMs, from, nowMs);
        newestReportMs = Math.max(newestReportMs, report.stampMs);
        if (measure(session, report, Long.MAX_VALUE, nowMs)) {
            locate(session, ticket, report.stampMs, from);
            noteUnseenEnd(session, report.heldNumber, false);
            onSignOfLife(session, report.heldNumber, from, nowMs);
            if (needsTick(session, report, false, nowMs)) {
                from.send(TickWriter.message(report.clockId, nowMs));
            }
        } else if (report.heldNumber < session.number() && mayBeOvertaken(session, report, from, nowMs)) {
            announcer.send(session, from, ToViewer.newBuilder(), nowMs);
        }
        return true;
    }

    /** Whether a report or Confirm from the viewer's known address would need no reply, and tell nobody anything. */
    boolean expects(SessionRow row, FlatMessage message) {
        return message.heldNumber == row.number()
                && !row.contactChanged()
                && site.whereabouts().toOwner() == null;
    }

    /** As {@link #onReport}, for one that it {@link #expects}. */
    boolean onExpectedReport(SessionRow row, FlatMessage report, long nowMs) {
        if (!row.clock().admitsReport(site.clockId(), report.clockId, report.stampMs, nowMs)) {
            return false;
        }
        newestReportMs = Math.max(newestReportMs, report.stampMs);
        noteHeard(row, report, measure(row, report, Long.MAX_VALUE, nowMs));
        return true;
    }

    /** Whether to answer a report that was just taken. A lane that is behind lets the bounds of reports grow looser. */
    boolean needsTick(SessionRow row, FlatMessage report, boolean behind, long nowMs) {
        return report.notBeforeMs > 0
                && (behind ? report.stampMs - ClockSync.LATE_MS : nowMs - TICK_AT_AGE_MS) >= report.notBeforeMs
                && report.clockId == row.clock().clockId(site.clockId());
    }

    /** As {@link #onMessage}, for a Confirm that it {@link #expects}. */
    boolean onExpectedConfirm(SessionRow row, FlatMessage confirm, long nowMs) {
        if (!row.clock().admits(site.clockId(), confirm.clockId, confirm.stampMs, nowMs)) {
            return false;
        }
        noteHeard(row, confirm, confirm.stampMs > row.newestMessageMs());
        return true;
    }

    private void noteHeard(SessionRow row, FlatMessage message, boolean isNew) {
        row.setHeldNumber(Math.max(row.heldNumber(), message.heldNumber));
        if (isNew) {
            row.setNewestMessageMs(Math.max(row.newestMessageMs(), message.stampMs));
            sessions.heardAsUsual(row);
        }
    }

    /** Whether none of the site's viewers has been heard to report on time, counting from no earlier than {@code sinceMs}. */
    boolean lacksReports(long sinceMs, long nowMs) {
        return nowMs - Math.max(newestReportMs, sinceMs) > ClockSync.LATE_MS + UNREAD_MS;
    }

    /** Whether the viewer lacks recent reports by its own doing, and not because they wait to be read. */
    boolean hasMissedReports(SessionRow session) {
        return session.newestReportMs() < newestReportMs - LEFT_BEHIND_MS;
    }

    /** Whether the viewer has had a new number since this agent first read the site's table, and does not know it. */
    boolean hasNewsFor(SessionRow session) {
        return session.number() > Math.max(firstVersion, session.heldNumber());
    }

    /** Whether a viewer that says it holds this number has missed a move. A new number alone, as after an opening, is none. */
    boolean hasMissedAMove(@Nullable Session session, long heldNumber) {
        return session != null
                && session.movedNumber > Math.max(heldNumber == 0 ? firstVersion : heldNumber, session.heldNumber());
    }

    /** False while the agent is about to gain the site, when a Hello would soon have to be said again. */
    boolean hasLastingClock(long nowMs) {
        return ViewerClock.ofAnOwner(site.clockId())
                || site.whereabouts().toOwner() != null
                || site.obstacle(nowMs) != null;
    }

    /** Whether any viewer has made a request here since the last call. */
    boolean takeHadRequests() {
        boolean had = hadRequests;
        hadRequests = false;
        return had;
    }

    long installedVersion() {
        return installedVersion;
    }

    void onGained(long nowMs) {
        gainedUs = nowMs * 1_000;
    }

    void onInstalled(long version) {
        firstVersion = firstVersion == 0 ? version : firstVersion;
        installedVersion = version;
    }

    private void onRequest(Session session, Credential ticket, FromViewer message, ViewerEndpoint from, long nowMs) {
        hadRequests = true;
        Request request = message.getRequest();
        if (request.getChannel() == 0 && !site.caughtUp() && !session.isMember() && keyring.expired(ticket)) {
            return; // the site may yet turn out to have a session that another ticket governs
        }
        // A retry from before this clock may still bear a report that is dated on the old one.
        boolean datedHere = request.getMadeUnder() == clockId(session);
        if (datedHere && request.hasReport() && request.getReport().getMeasuredMs() <= nowMs + MAX_LEAD_MS) {
            measureForRequest(session, scratch.set(message, request.getReport()), nowMs);
        }
        if (desk.beganExpiredSession(session, request)) {
            noteUnseenEnd(session, 1, false);
        } else if (desk.isOverdue(session, request, nowMs)) {
            session.clock().doubt(nowMs);
            if (!from.isLossless() && session.clock().wasJustDoubted(nowMs)) {
                return; // after a Hello its viewer will make it anew, which is better than a refusal
            }
        }
        // Unlike an expiry, a stop ends a session while its joins are still owed their answers.
        if (request.getChannel() == 0 || keyring.isStopped(session.viewer)) {
            session.requests.hasWatched |= message.getHeldNumber() != 0;
        }
        if (request.getChannel() == 0) {
            noteUnseenEnd(session, message.getHeldNumber(), true);
        }
        if (desk.isNew(session, request, nowMs)) {
            session.setNewestMessageMs(Math.max(session.newestMessageMs(), request.getId() / 1_000));
            settle(session, ticket, from);
            sessions.heard(session);
            desk.onNew(session, ticket, request, nowMs);
        } else {
            desk.onOld(session, ticket, request, from, nowMs);
        }
    }

    private void onSignOfLife(Session session, long heldNumber, ViewerEndpoint from, long nowMs) {
        sessions.heard(session);
        if (heldNumber < session.number() && nowMs - session.toldMs > CROSSING_MS) {
            announcer.send(session, from, ToViewer.newBuilder(), nowMs);
        }
    }

    /** The viewer may think that it is watching, in a session that began and ended where this agent did not see it. */
    private void noteUnseenEnd(Session session, long heldNumber, boolean leaving) {
        if (heldNumber > session.number() && !session.isMember() && site.caughtUp() && session.requests.idle()) {
            session.setNumber(installedVersion);
            session.reason = leaving || site.departures().keyOf(session.viewer) != 0
                    ? Reason.LEFT
                    : keyring.isStopped(session.viewer) ? Reason.STOPPED : Reason.EXPIRED;
        }
    }

    private void noteHeld(Session session, long heldNumber) {

        session.setHeldNumber(Math.max(session.heldNumber(), Math.min(heldNumber, session.number())));
    }

    /** The newest message says where the viewer is. Returns whether this is it. */
    private boolean locate(Session session, Credential ticket, long stampMs, ViewerEndpoint from) {
        if (stampMs <= session.newestMessageMs()) {
            return false;
        }
        session.setNewestMessageMs(stampMs);
        settle(session, ticket, from);
        return true;
    }

    /** A viewer that has really moved does not send the same message from its old address too, so a copy outran this one. */
    private void undoRacedMove(Session session, Credential ticket, long stampMs, ViewerEndpoint from, long nowMs) {
        if (stampMs == session.newestMessageMs()
                && from.fingerprint() == session.formerFingerprint
                && !from.isLossless()) {
            settle(session, ticket, from);
            session.formerFingerprint = 0;
            onSignOfLife(session, session.heldNumber(), from, nowMs);
        }
    }

    /** Whether the newest report has come again from elsewhere. Either sender may be the viewer, so both are answered. */
    private static boolean mayBeOvertaken(Session session, FlatMessage report, ViewerEndpoint from, long nowMs) {
        return report.stampMs == session.newestReportMs()
                && nowMs - report.stampMs <= LinkFilter.WINDOW_MS
                && from.fingerprint() != session.fingerprint();
    }

    private void settle(Session session, Credential ticket, ViewerEndpoint from) {
        if (from.onlyReports()) {
            session.setContactChanged(session.contactChanged() || session.lastAgent != null);
            if (Entitlement.weighPass(session, ticket, keyring)) {
                sessions.doubtPriority(session);
            }
            return;
        }
        boolean moved = session.proven() && session.fingerprint() != from.fingerprint();
        session.formerFingerprint = moved ? session.fingerprint() : session.formerFingerprint;
        boolean replacesOwn = session.proven() && !moved && !from.isLossless() && !ticket.equals(session.credential());
        Entitlement.weigh(session, ticket, replacesOwn, keyring);
        session.settleAt(ticket, from);
        standbyAnnouncer.onHeard(session);
        if (moved && !from.isLossless()) {
            standbyAnnouncer.askForCheckIn(from);
        }
    }

    /** After a long silence nothing bounds its age. It may still keep a guess within the viewer's link, but raises nobody. */
    private void measureForRequest(Session session, FlatMessage report, long nowMs) {
        boolean unbounded = session.clock().leadMs(true, report.stampMs, report.notBeforeMs) > MOST_USEFUL_LEAD_MS;
        if (measure(session, report, unbounded ? ClockSync.LATE_MS : Long.MAX_VALUE, nowMs) && unbounded) {
            session.onReportOfUnknownAge(report.stampMs - ClockSync.LATE_MS);
        }
    }

    /** Returns whether it is the newest report. One that is too old for the filter is still a sign of life. */
    private boolean measure(SessionRow session, FlatMessage report, long mostLeadMs, long nowMs) {
        if (report.stampMs <= session.newestReportMs()) {
            return false;
        }
        session.setNewestReportMs(report.stampMs);
        lineLosses.note(session.viewer(), report, nowMs);
        ClockSync clock = session.clock();
        boolean onPresentReading = report.clockId == clock.clockId(site.clockId());
        long leadMs = Math.min(mostLeadMs, clock.leadMs(onPresentReading, report.stampMs, report.notBeforeMs));
        if (onPresentReading) {
            clock.follow(report.stampMs, report.notBeforeMs > 0, nowMs);
        }
        session.filter()
                .report(
                        clock.date(onPresentReading, report.stampMs, leadMs, nowMs),
                        nowMs,
                        report.bandwidthKbps,
                        report.receivedKbps,
                        report.lossPpm,
                        report.burstPackets);
        return true;
    }

    private boolean redirected(Session session, ViewerEndpoint from, long nowMs) {
        Redirect redirect = standbyAnnouncer.isGuest(session, nowMs)
                ? null
                : site.whereabouts().toOwner();
        if (redirect != null) {
            from.send(ToViewer.newBuilder().setRedirect(redirect).build());
        }
        return redirect != null;
    }
}
