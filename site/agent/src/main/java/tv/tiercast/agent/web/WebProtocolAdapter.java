package tv.tiercast.agent.web;

import static io.netty.handler.codec.http.HttpResponseStatus.CONFLICT;
import static io.netty.handler.codec.http.HttpResponseStatus.NOT_FOUND;
import static io.netty.handler.codec.http.HttpResponseStatus.SERVICE_UNAVAILABLE;
import static io.netty.handler.codec.http.HttpResponseStatus.TOO_MANY_REQUESTS;
import static io.netty.handler.codec.http.HttpResponseStatus.UNAUTHORIZED;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.netty.channel.Channel;
import java.util.function.Consumer;
import tv.tiercast.agent.viewer.Credential;
import tv.tiercast.agent.viewer.Entrance;
import tv.tiercast.agent.viewer.Session;
import tv.tiercast.agent.viewer.ViewerEndpoint;
import tv.tiercast.agent.viewer.ViewerMessageHandler;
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
    static final int MAX_VISITS_PER_VIEWER = 8;
    /** Set by a proxy that follows each site's owner. Its players have one address, and must hear of no other. */
    static final String PROXY_HEADER = "Tiercast-Proxy";

    /** Hears what becomes of one connection's calls. */
    interface Visitor {
        /** Every call but a check-in brings a Welcome first, with the present assignment. */
        void onMessage(ToViewer message);

        /** The call has been taken as this request, whose answers follow. */
        void onRequest(RequestId id);

        /** The lane has dealt with the call, and sent all that it could at once. */
        default void onTaken() {}

        /** The call's dates are off, so the player should take the time from its Welcome. */
        default void onOutOfStep() {}

        void onRejected(Rejection rejection);
    }

    /** One connection's stay, during which it hears all that is sent to its viewer, on the channel's loop. */
    record Visit(Ticket ticket, Visitor visitor, Channel channel, boolean proxied) {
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
    private final ListMultimap<Mailbox, Visit> visits = ArrayListMultimap.create(16, 1);
    private long lastRequestId;

    WebProtocolAdapter(Entrance lane, WebConnections connections) {
        this.connections = connections;
        this.lane = lane;
    }

    /** Makes a call for a player whose newest assignment is {@code heldNumber}. */
    void call(Visit visit, Call call, long heldNumber) {
        lane.loop().execute(() -> {
            try {
                take(visit, call, heldNumber);
                visit.channel.eventLoop().execute(visit.visitor::onTaken);
            } catch (Rejection rejection) {
                visit.channel.eventLoop().execute(() -> visit.visitor.onRejected(rejection));
            }
        });
    }

    /** Answers, on the lane's loop, whether this agent is the one for a site's players. */
    void askReadiness(int site, Consumer<Boolean> answer) {
        lane.loop().execute(() -> answer.accept(lane.serves(site)));
    }

    void end(Visit visit) {
        lane.loop().execute(() -> visits.remove(mailboxOf(visit), visit));
    }

    private void take(Visit visit, Call call, long heldNumber) {
        Ticket ticket = visit.ticket;
        ViewerMessageHandler reception = lane.reception(ticket.site());
        if (reception == null) {
            throw new Rejection(NOT_FOUND, "site " + ticket.site() + " is not served at this address");
        }
        Credential credential = authenticate(reception, ticket);
        Mailbox mailbox = mailboxOf(visit);
        if (!visits.containsEntry(mailbox, visit)) {
            if (visits.get(mailbox).size() >= MAX_VISITS_PER_VIEWER) {
                throw new Rejection(TOO_MANY_REQUESTS, "a viewer may have " + MAX_VISITS_PER_VIEWER + " calls open");
            }
            visits.put(mailbox, visit);
            connections.onTicket(visit.channel, ticket.viewer());
        }
        long nowUs = lane.siteTimeUs();
        if (call.checksIn()) {
            CheckIn checkIn = CheckIn.newBuilder().setNonce(1).build();
            reception.onCheckIn(ticket.viewer(), credential, 0, checkIn, mailbox, nowUs / 1_000);
            return;
        }
        reception.onHello(ticket.viewer(), credential, 0, mailbox, nowUs / 1_000);
        Session session = reception.find(ticket.viewer());
        if (session == null) {
            throw new Rejection(SERVICE_UNAVAILABLE, "site " + ticket.site() + " has no room for another session");
        }
        FromViewer message = translate(visit, call, session.kbps(), reception.clockId(session), nowUs)
                .setHeldNumber(heldNumber)
                .build();
        if (!reception.onMessage(session, credential, message, mailbox, nowUs / 1_000)) {
            throw new Rejection(CONFLICT, "the call is dated on another clock, or ahead of this one; read it again");
        }
        if (session.isOutOfStep()) {
            visit.channel.eventLoop().execute(visit.visitor::onOutOfStep);
        }
    }

    private static Credential authenticate(ViewerMessageHandler reception, Ticket ticket) {
        Session session = reception.find(ticket.viewer());
        Credential credential = session == null ? null : session.holderOf(ticket.key());
        if (credential == null && reception.keyring().isEmpty()) {
            throw new Rejection(SERVICE_UNAVAILABLE, "the agent has no keys for site " + ticket.site() + " yet");
        }
        if (credential == null) {
            credential = reception.keyring().credential(ticket.viewer(), ticket.claimBytes());
        }
        if (credential == null || !credential.hasKey(ticket.key())) {
            throw new Rejection(UNAUTHORIZED, "the ticket is not genuine, or its key has been retired");
        }
        if (!reception.honours(ticket.viewer(), credential)) {
            throw new Rejection(UNAUTHORIZED, "the ticket has expired");
        }
        return credential;
    }

    private FromViewer.Builder translate(Visit visit, Call call, int tierKbps, long clockId, long nowUs) {
        FromViewer.Builder message = FromViewer.newBuilder().setClockId(clockId);
        Call.Reading reading = call.reading();
        Report report = reading == null ? null : reading.reportOnTier().apply(tierKbps);
        if (reading != null && reading.clockId() != 0) {
            message.setClockId(reading.clockId());
        } else if (reading != null && report != null) {
            report = report.toBuilder()
                    .setMeasuredMs(Math.max(0, nowUs / 1_000 - reading.ageMs()))
                    .build();
        }
        Call.Wish wish = call.wish();
        if (wish == null) {
            return report != null
                    ? message.setReport(report)
                    : message.setConfirm(Confirm.newBuilder().setSentMs(nowUs / 1_000));
        }
        lastRequestId = Math.max(lastRequestId + 1, nowUs);
        RequestId id = wish.id() != null ? wish.id() : new RequestId(clockId, lastRequestId);
        visit.channel.eventLoop().execute(() -> visit.visitor.onRequest(id));
        Request.Builder request = Request.newBuilder()
                .setMadeUnder(id.madeUnder())
                .setId(id.id())
                .setChannel(wish.channel())
                .setDevice(wish.device());
        return message.setRequest(report == null ? request : request.setReport(report));
    }

    private Mailbox mailboxOf(Visit visit) {
        return new Mailbox(this, visit.ticket.site(), visit.ticket.viewer());
    }

    /** A web viewer's address: whichever of its connections are open at the time. */
    private record Mailbox(WebProtocolAdapter door, int site, long viewer) implements ViewerEndpoint {
        @Override
        public void send(ToViewer message) {
            for (Visit visit : door.visits.get(this)) {
                visit.channel.eventLoop().execute(() -> visit.hear(message));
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
