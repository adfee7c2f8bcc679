package tv.tiercast.agent.web;

import static io.netty.handler.codec.http.HttpResponseStatus.CONFLICT;
import static io.netty.handler.codec.http.HttpResponseStatus.NOT_FOUND;
import static io.netty.handler.codec.http.HttpResponseStatus.SERVICE_UNAVAILABLE;
import static io.netty.handler.codec.http.HttpResponseStatus.TOO_MANY_REQUESTS;
import static io.netty.handler.codec.http.HttpResponseStatus.UNAUTHORIZED;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.netty.channel.Channel;
import java.util.Iterator;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tv.tiercast.agent.viewer.Credential;
import tv.tiercast.agent.viewer.Entrance;
import tv.tiercast.agent.viewer.ReportPace;
import tv.tiercast.agent.viewer.Session;
import tv.tiercast.agent.viewer.TierInUse;
import tv.tiercast.agent.viewer.ViewerEndpoint;
import tv.tiercast.agent.viewer.ViewerMessageHandler;
import tv.tiercast.core.link.LinkFilter;
import tv.tiercast.protocol.ticket.Ticket;
import tv.tiercast.protocol.viewer.CheckIn;
import tv.tiercast.protocol.viewer.Confirm;
import tv.tiercast.protocol.viewer.FromViewer;
import tv.tiercast.protocol.viewer.Report;
import tv.tiercast.protocol.viewer.Request;
import tv.tiercast.protocol.viewer.ToViewer;

/**
 * Speaks the viewer protocol to a lane on behalf of web players, so that they get the very logic that datagrams do.
 * Its methods may be called from any thread; its state belongs to the lane's loop.
 */
final class WebProtocolAdapter {
    private static final String HOW_TO_DATE =
            " date it with 'clock' and 'measured_ms', or in CMCD with 'clock' and 'sent_ms'";

    private static final String ENDED = "the ticket has expired, or its key has been retired";
    private static final String DOUBTED = "the agent has only a table from a disk, which may be old; ask again";
    static final String OVERTAKEN = "a later request may have overtaken this one; ask again";
    private static final long READ_THE_NEWS_MS = 150;
    private static final long READ_THE_BACKLOG_MS = 2_000;
    static final int MAX_VISITS_PER_VIEWER = 8;
    /** Set by a proxy that follows each site's owner. Its players have one address, and must hear of no other. */
    static final String PROXY_HEADER = "Tiercast-Proxy";

    /** Hears what becomes of one connection's calls. */
    interface Visitor {
        /** Every call but a check-in brings a Welcome first, with the present assignment. */
        void onMessage(ToViewer message);

        /** Whether its player is shown the assignment, or that it has none, even if that is no news. */
        default boolean statesAssignment() {
            return false;
        }

        /** What it has heard of the assignment so far may be from an old disk. */
        default void onTableDoubted() {}

        /** The call has been taken as this request, whose answers follow. */
        void onRequest(RequestId id);

        /** The lane has dealt with the call, and sent all that it could at once. */
        default void onTaken() {}

        /** The call's dates are off, so the player should take the time from its Welcome. */
        default void onOutOfStep() {}

        /** The call's report is of little or no use. */
        void onUnmeasured(String why);

        /** The viewer sends undated reports, too far apart for one to be dated from the last. */
        default void onSeldomReports() {}

        /** The agent that the next message redirects to takes a pass that lasts until this Unix time. */
        default void onPassOffered(long untilS) {}

        void onRejected(Rejection rejection);

        /**
         * The request has no id, and may be older than its viewer's last. It is not taken unless its player repeats it.
         *
         * @param offered would date the repeat as of now
         */
        default void onOvertaken(RequestId offered) {
            onRejected(new Rejection(SERVICE_UNAVAILABLE, OVERTAKEN));
        }

        /** A new ticket was not taken, and the visit goes on under the old one. */
        default void onNotRenewed(Rejection rejection) {}
    }

    /** One connection's stay, during which it hears all that is sent to its viewer, on the channel's loop. */
    static final class Visit {
        private final Visitor visitor;
        private final Channel channel;
        private final boolean proxied;
        private final int site;
        private final long viewer;
        // These belong to the lane's loop.
        private Proof proof;
        private @Nullable Credential proven;
        private long lastRequestId;
        private boolean ended;

        Visit(Proof proof, Visitor visitor, Channel channel, boolean proxied) {
            this.proof = proof;
            this.visitor = visitor;
            this.channel = channel;
            this.proxied = proxied;
            this.site = proof.ticket().site();
            this.viewer = proof.ticket().viewer();
        }

        boolean isOfHolder(Ticket other) {
            return other.site() == site && other.viewer() == viewer;
        }

        private void deliver(ToViewer message) {
            channel.eventLoop().execute(() -> hear(message));
        }

        private void hear(ToViewer message) {
            if (!proxied) {
                visitor.onMessage(message);
            } else if (message.hasRedirect()) {
                visitor.onRejected(
                        new Rejection(SERVICE_UNAVAILABLE, "the site is moving to another agent; ask again"));
            } else {
                visitor.onMessage(message.toBuilder().clearStandby().build());
            }
        }
    }

    private final Entrance lane;
    private final WebConnections connections;
    private final LongSupplier connectionNanos;
    private final ListMultimap<Mailbox, Visit> visits = ArrayListMultimap.create(16, 1);
    private long lastRequestId;

    /** @param connectionNanos the clock by which connections date their calls */
    WebProtocolAdapter(Entrance lane, WebConnections connections, LongSupplier connectionNanos) {
        this.connectionNanos = connectionNanos;
        this.connections = connections;
        this.lane = lane;
    }

    /** Makes a call for a player whose newest assignment is {@code heldNumber}. */
    void call(Visit visit, Call call, long heldNumber) {
        Runnable taking = () -> {
            try {
                take(visit, call, heldNumber);
                visit.channel.eventLoop().execute(visit.visitor::onTaken);
            } catch (Rejection rejection) {
                visit.channel.eventLoop().execute(() -> visit.visitor.onRejected(rejection));
            }
        };
        onLane(visit, () -> {
            // A request goes through the controllers, but any other call is answered from memory.
            if (call.wish() == null && lane.mayHaveSleptThroughATakeover(visit.site)) {
                lane.loop().schedule(READ_THE_NEWS_MS, MILLISECONDS, () -> {
                    if (!visit.ended) {
                        onLane(visit, taking);
                    }
                });
            } else {
                taking.run();
            }
        });
    }

    /** Its caller has hung up. Just after a pause it may have waited unread for any time, and is dropped. */
    void takeAbandoned(Visit visit, Call call) {
        onLane(visit, () -> {
            if (lane.runningForMs() > READ_THE_BACKLOG_MS) {
                call(visit, call, 0);
                end(visit);
            }
        });
    }

    /** The visit's later calls are made with this ticket of the same viewer, if it is good. */
    void renew(Visit visit, Ticket ticket) {
        onLane(visit, () -> {
            try {
                visit.proven = authenticate(receptionOf(visit), Proof.of(ticket), false);
                visit.proof = Proof.of(ticket);
            } catch (Rejection rejection) {
                visit.channel.eventLoop().execute(() -> visit.visitor.onNotRenewed(rejection));
            }
        });
    }

    /** Follows a call of a player that does not say what it holds. See {@link ViewerMessageHandler#lookForExpiry}. */
    void lookForExpiry(Visit visit) {
        onLane(visit, () -> {
            Mailbox mailbox = mailboxOf(visit);
            if (visits.containsEntry(mailbox, visit)) {
                receptionOf(visit).lookForExpiry(visit.viewer, mailbox, lane.siteTimeUs() / 1_000);
            }
        });
    }

    /** A response has carried the assignment with this number. */
    void onResponded(Visit visit, long number) {
        onLane(visit, () -> receptionOf(visit).onResponded(visit.viewer, number));
    }

    /** Answers, on the lane's loop, whether this agent is the one for a site's players. */
    void askReadiness(int site, Consumer<Boolean> answer) {
        lane.loop().execute(() -> answer.accept(lane.serves(site)));
    }

    long wallMs() {
        return lane.wallMs();
    }

    void end(Visit visit) {
        lane.loop().execute(() -> {
            visit.ended = true;
            visits.remove(mailboxOf(visit), visit);
        });
    }

    /** A failure closes the connection, since nobody can say what became of a request. Its player asks again. */
    @SuppressWarnings("FutureReturnValueIgnored") // nothing waits for the close
    private void onLane(Visit visit, Runnable work) {
        lane.loop().execute(() -> {
            try {
                work.run();
            } catch (RuntimeException e) {
                lane.onFailure(visit.site, e);
                visit.channel.close();
            }
        });
    }

    private void take(Visit visit, Call call, long heldNumber) {
        Ticket ticket = visit.proof.ticket();
        ViewerMessageHandler reception = receptionOf(visit);
        Credential credential = authenticate(reception, visit.proof, call.leaves());
        // A datagram's receiver can tell a replaced agent by its epoch. A response is believed as it stands.
        if (lane.isIsolated(visit.site)) {
            throw new Rejection(
                    SERVICE_UNAVAILABLE, "the agent hears neither its forwarder nor a controller; ask another");
        }
        if (!call.checksIn() && (!reception.canAnswer() || lane.hasOldCopy(visit.site))) {
            throw new Rejection(SERVICE_UNAVAILABLE, "the agent has not read the table of site " + visit.site + " yet");
        }
        visit.proven = credential;
        ViewerEndpoint mailbox = visit.proof.onlyReports() ? new Receipt(this, visit) : enter(visit, reception);
        connections.onTicket(visit.channel, ticket.viewer());
        long nowUs = lane.siteTimeUs();
        Call.Wait wait = call.checkIn();
        if (wait != null) {
            CheckIn checkIn = CheckIn.newBuilder().setNonce(1).build();
            tell(
                    visit,
                    reception.onCheckIn(ticket.viewer(), credential, wait.clockId(), checkIn, mailbox, nowUs / 1_000));
            return;
        }
        reception.onCall(ticket.viewer(), credential, call.leaves() ? 0 : heldNumber, mailbox, nowUs / 1_000);
        Session session = reception.find(ticket.viewer());
        if (session == null) {
            throw new Rejection(SERVICE_UNAVAILABLE, "site " + ticket.site() + " has no room for another session");
        }
        boolean mayMislead = visit.visitor.statesAssignment() && reception.doubtsTable();
        if (mayMislead) {
            visit.channel.eventLoop().execute(visit.visitor::onTableDoubted);
        }
        if (mayBeOvertaken(visit, call.wish(), reception.lastAskedByUs(session))) {
            RequestId offered = newId(reception.clockId(session), nowUs);
            visit.channel.eventLoop().execute(() -> visit.visitor.onOvertaken(offered));
            return;
        }
        call = reviewDating(visit, call, session, nowUs / 1_000);
        TierInUse tier = session.tierInUse(lane.ladders(), nowUs / 1_000);
        FromViewer message = translate(visit, call, tier, reception.clockId(session), nowUs)
                .setHeldNumber(heldNumber)
                .build();
        if (!reception.onMessage(session, credential, message, mailbox, nowUs / 1_000)) {
            throw new Rejection(CONFLICT, "the call is dated on another clock, or ahead of this one; read it again");
        }
        if (mayMislead && call.wish() == null) {
            throw new Rejection(SERVICE_UNAVAILABLE, DOUBTED); // only now, since an opening must hear what it holds
        }
        if (session.isOutOfStep()) {
            visit.channel.eventLoop().execute(visit.visitor::onOutOfStep);
        }
    }

    /** One connection's calls keep their order. But TCP can deliver a call long after its player has gone on to another. */
    private boolean mayBeOvertaken(Visit visit, Call.@Nullable Wish wish, long lastAskedByUs) {
        return wish != null
                && wish.id() == null
                && lastAskedByUs != 0
                && lastAskedByUs != visit.lastRequestId
                && (wish.isOfAnyAge()
                        || wish.mayBeOlderThan(lane.siteTimeUs() - lastAskedByUs, connectionNanos.getAsLong()));
    }

    private RequestId newId(long clockId, long nowUs) {
        lastRequestId = Math.max(lastRequestId + 1, nowUs);
        return new RequestId(clockId, lastRequestId);
    }

    /** From now on the visit hears what is sent to its viewer. Those whose tickets are of no more use make room for it. */
    private Mailbox enter(Visit visit, ViewerMessageHandler reception) {
        Mailbox mailbox = mailboxOf(visit);
        if (!visits.containsEntry(mailbox, visit)) {
            if (visits.get(mailbox).size() >= MAX_VISITS_PER_VIEWER) {
                dismiss(
                        mailbox,
                        ticket -> !reception.honours(visit.viewer, ticket) || reception.isSpent(visit.viewer, ticket));
            }
            if (visits.get(mailbox).size() >= MAX_VISITS_PER_VIEWER) {
                throw new Rejection(TOO_MANY_REQUESTS, "a viewer may have " + MAX_VISITS_PER_VIEWER + " calls open");
            }
            visits.put(mailbox, visit);
        }
        return mailbox;
    }

    /** Ends the visits under such tickets. A socket stays open, so that its player can renew. */
    private void dismiss(Mailbox mailbox, Predicate<Credential> ended) {
        for (Iterator<Visit> open = visits.get(mailbox).iterator(); open.hasNext(); ) {
            Visit visit = open.next();
            if (ended.test(requireNonNull(visit.proven))) {
                open.remove();
                visit.channel.eventLoop().execute(() -> visit.visitor.onRejected(new Rejection(UNAUTHORIZED, ENDED)));
            }
        }
    }

    /**
     * Returns the call as it is to be taken. An undated report that may have come too late does not count. But a tune that no
     * connection can time is taken as new, and then raises nobody, since its player would otherwise stay on the lowest tier.
     */
    private static Call reviewDating(Visit visit, Call call, Session session, long nowMs) {
        ReportPace pace = session.undatedPace();
        Call.Reading reading = call.reading();
        if (call.hasUndatedReading()) {
            pace.onReport(nowMs);
        } else if (reading != null) {
            pace.onDatedReport();
        }
        if (pace.isSeldom()) {
            visit.channel.eventLoop().execute(visit.visitor::onSeldomReports);
        }
        // A tune's report must outlast its way to the planner.
        long mostMs = call.wish() == null ? LinkFilter.WINDOW_MS : LinkFilter.WINDOW_MS / 2;
        if (reading == null || !call.hasUndatedReading() || reading.ageNowMs() <= mostMs) {
            return call;
        }
        if (reading.ageMs() > LinkFilter.WINDOW_MS) {
            tellUnmeasured(visit, "the report is " + reading.ageMs() + " ms old");
            return call;
        }
        if (call.wish() == null) {
            String age =
                    reading.waitedMs() < Call.Reading.LONGEST_WAIT_MS ? reading.ageNowMs() + " ms old" : "of any age";
            tellUnmeasured(visit, "the report may be " + age + ";" + HOW_TO_DATE);
            return Call.PING;
        }
        if (reading.waitedMs() < Call.Reading.LONGEST_WAIT_MS) {
            tellUnmeasured(visit, "the report may be " + reading.ageNowMs() + " ms old;" + HOW_TO_DATE);
            session.onDoubtfulTune(nowMs);
            return call;
        }
        session.onReportOfUnknownAge(nowMs);
        return call.sentAfter(System.nanoTime());
    }

    private static void tellUnmeasured(Visit visit, String why) {
        visit.channel.eventLoop().execute(() -> visit.visitor.onUnmeasured(why));
    }

    private ViewerMessageHandler receptionOf(Visit visit) {
        ViewerMessageHandler reception = lane.reception(visit.site);
        if (reception == null) {
            throw new Rejection(NOT_FOUND, "site " + visit.site + " is not served at this address");
        }
        return reception;
    }

    /** @param leaving a spent ticket may hear the outcome of its leave again */
    private static Credential authenticate(ViewerMessageHandler reception, Proof proof, boolean leaving) {
        Ticket ticket = proof.ticket();
        if (proof.isPass() && proof.passUntilS() < reception.keyring().nowS()) {
            throw new Rejection(UNAUTHORIZED, "the pass has expired; repeat the call with your ticket");
        }
        Session session = reception.find(ticket.viewer());
        Credential credential = session == null ? null : session.credential();
        if (credential == null || !proof.proves(credential)) {
            credential = reception.credential(ticket.viewer(), ticket.claimBytes());
        }
        if (credential == null && (reception.keyring().mayLack(ticket.claims()) || !reception.knowsRetiredTickets())) {
            throw new Rejection(SERVICE_UNAVAILABLE, "the agent does not have the key of this ticket yet");
        }
        if (credential == null || !proof.proves(credential)) {
            throw new Rejection(UNAUTHORIZED, "the ticket is not genuine, or its key has been retired");
        }
        boolean honoured = reception.honours(ticket.viewer(), credential);
        if (!honoured && !reception.knowsRetiredTickets()) {
            throw new Rejection(SERVICE_UNAVAILABLE, "the agent does not know yet which ticket this session has");
        }
        if (!honoured || (!leaving && reception.isSpent(ticket.viewer(), credential))) {
            throw new Rejection(
                    UNAUTHORIZED,
                    reception.keyring().isStopped(ticket.viewer()) ? "an operator has stopped this viewer" : ENDED);
        }
        return credential;
    }

    private FromViewer.Builder translate(Visit visit, Call call, TierInUse tier, long clockId, long nowUs) {
        FromViewer.Builder message = FromViewer.newBuilder().setClockId(clockId);
        Call.Reading reading = call.reading();
        Report report = reading == null ? null : reading.reportOnTier().apply(tier);
        if (reading != null && reading.clockId() != 0) {
            message.setClockId(reading.clockId());
        } else if (reading != null && report != null) {
            report = report.toBuilder()
                    .setMeasuredMs(Math.max(0, nowUs / 1_000 - reading.ageNowMs()))
                    .build();
        }
        Call.Wish wish = call.wish();
        if (wish == null) {
            return report != null
                    ? message.setReport(report)
                    : message.setConfirm(Confirm.newBuilder().setSentMs(nowUs / 1_000));
        }
        RequestId id = wish.id() != null ? wish.id() : newId(clockId, nowUs);
        visit.lastRequestId = id.id();
        visit.channel.eventLoop().execute(() -> visit.visitor.onRequest(id));
        Request.Builder request = Request.newBuilder()
                .setMadeUnder(id.madeUnder())
                .setId(id.id())
                .setChannel(wish.channel())
                .setDevice(wish.device());
        return message.setRequest(report == null ? request : request.setReport(report));
    }

    private void tell(Visit visit, ToViewer message) {
        if (message.hasRedirect()) {
            long untilS = receptionOf(visit).keyring().nowS() + Proof.PASS_LASTS_S;
            visit.channel.eventLoop().execute(() -> visit.visitor.onPassOffered(untilS));
        }
        visit.deliver(message);
    }

    private Mailbox mailboxOf(Visit visit) {
        return new Mailbox(this, visit.site, visit.viewer);
    }

    /** The way back to one call with a pass for reports. Such a pass ends up in logs, so it is not told what is watched. */
    private record Receipt(WebProtocolAdapter door, Visit visit) implements ViewerEndpoint {
        @Override
        public void send(ToViewer message) {
            door.tell(visit, message.toBuilder().clearAssignment().build());
        }

        @Override
        public long fingerprint() {
            return Long.MIN_VALUE;
        }

        @Override
        public boolean isLossless() {
            return true;
        }

        @Override
        public boolean onlyReports() {
            return true;
        }
    }

    /** A web viewer's address: whichever of its connections are open at the time. */
    private record Mailbox(WebProtocolAdapter door, int site, long viewer) implements ViewerEndpoint {
        @Override
        public void send(ToViewer message) {
            ViewerMessageHandler reception = door.lane.reception(site);
            door.dismiss(this, ticket -> reception != null && !reception.honours(viewer, ticket));
            for (Visit visit : door.visits.get(this)) {
                door.tell(visit, message);
            }
        }

        @Override
        public long fingerprint() {
            return Long.MIN_VALUE;
        }

        @Override
        public boolean isLossless() {
            return true;
        }
    }
}
