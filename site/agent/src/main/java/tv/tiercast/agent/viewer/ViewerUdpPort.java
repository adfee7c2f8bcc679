package tv.tiercast.agent.viewer;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.net.InetSocketAddress;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.protocol.datagram.Datagrams;
import tv.tiercast.protocol.viewer.FromViewer;
import tv.tiercast.protocol.viewer.Hello;
import tv.tiercast.protocol.viewer.Identify.Cause;
import tv.tiercast.protocol.viewer.TicketClaims;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.DatagramBatch;
import tv.tiercast.runtime.DatagramPort;
import tv.tiercast.runtime.Network;

/** A lane's UDP port. It lets in only datagrams that a ticket's holder sealed, and says what is wrong with the rest. */
public final class ViewerUdpPort implements ViewerLane.Door {
    private static final Logger LOG = LoggerFactory.getLogger(ViewerUdpPort.class);

    private static final long WARN_EVERY_MS = 60_000;

    /** Datagrams in a row. The first is always checked, as it may have waited while the machine slept. */
    private static final int SLEEP_CHECK_EVERY = 64;

    /** The size of an Identify. A shorter datagram gets none, so that a forged source address gains nothing. */
    private static final int IDENTIFY_BYTES = 25;

    private final Entrance lane;
    private final DatagramPort port;
    private final byte[] out = new byte[Datagrams.MAX_BYTES];
    private final DatagramShedder shedder = new DatagramShedder();
    private final FlatMessage report = new FlatMessage();
    private final ShortWay shortWay;
    private final TrainSender trains;
    private boolean open;
    private long quietUntilMs;
    private long sleptUntilMs;

    public ViewerUdpPort(Network network, Address listen, Entrance lane, LongSupplier random) {
        this.trains = new TrainSender(random);
        this.lane = lane;
        this.shortWay = new ShortWay(lane, shedder);
        this.port = network.bind(listen, lane.loop(), this::onDatagram);
    }

    public Address address() {
        return port.address();
    }

    /** Until this is called, on the loop, datagrams are dropped. */
    public void open() {
        open = true;
        port.letWait(QuietDatagrams.SIEVE, this::onBatch);
    }

    /** Reads the {@link QuietDatagrams} that have come since the last call. */
    public void readWaiting() {
        port.readWaiting();
    }

    /** A survey that lacks the reports which wait in the socket would take their viewers for unmeasured, and lower them. */
    public void catchUp() {
        port.catchUp();
    }

    @Override
    public ViewerEndpoint endpoint(InetSocketAddress address, int site, long viewer, Credential ticket) {
        return new DatagramEndpoint(port, out, address, site, viewer, ticket.key());
    }

    /** The way back to the sender of the datagram that is being handled. */
    private ViewerEndpoint sender(InetSocketAddress from, int site, long viewer, Credential ticket) {
        return new DatagramEndpoint(port.replyPort(), out, from, site, viewer, ticket.key());
    }

    private void onDatagram(InetSocketAddress from, byte[] data, int length) {
        if (!open) {
            return; // the constructor may still be binding, on another thread
        }
        if (port.readInARow() % SLEEP_CHECK_EVERY == 1) {
            sleptUntilMs = lane.sleptUntilMs();
        }
        try {
            take(from, data, length, port.readInARow());
        } catch (RuntimeException e) {
            lane.onFailure(Datagrams.site(data), e);
        }
    }

    private void onBatch(DatagramBatch batch, int backlog) {
        sleptUntilMs = lane.sleptUntilMs();
        long nowMs = lane.siteTimeUs() / 1_000;
        long recipient = DatagramEndpoint.fingerprintOf(port.replyPort());
        shortWay.begin(batch, recipient, sleptUntilMs, nowMs);
        for (int i = 0; i < batch.size(); i++) {
            try {
                take(batch, i, backlog, nowMs);
            } catch (RuntimeException e) {
                lane.onFailure(Datagrams.site(batch.data(i)), e);
                shortWay.begin(batch, recipient, sleptUntilMs, nowMs); // that site's rows are gone
            }
        }
    }

    private void take(DatagramBatch batch, int index, int backlog, long nowMs) {
        ViewerMessageHandler reception = shortWay.reception(index);
        if (reception != null) {
            noteBacklog(reception, backlog, nowMs);
        }
        byte[] data = batch.data(index);
        ShortWay.Outcome outcome = shortWay.take(batch, index);
        if (outcome == ShortWay.Outcome.UNUSUAL) {
            take(batch.sender(index), data, batch.length(index), backlog);
        } else if (outcome == ShortWay.Outcome.WRONG_CLOCK
                && shedder.wantsMessage(batch.fingerprint(index), Datagrams.viewer(data), nowMs)) {
            askForHello(batch.sender(index), data, Cause.WRONG_CLOCK);
        }
    }

    private void take(InetSocketAddress from, byte[] data, int length, int backlog) {
        if (!Datagrams.framed(length) || data[0] == Datagrams.TO_VIEWER) {
            return;
        }
        long nowMs = lane.siteTimeUs() / 1_000;
        long viewer = Datagrams.viewer(data);
        boolean flat =
                data[0] == Datagrams.FROM_VIEWER && report.read(data, length) && report.body == FlatMessage.Body.REPORT;
        if (!flat && !shedder.wantsMessage(from, viewer, nowMs)) {
            return;
        }
        Cause fault = data[0] == Datagrams.FROM_VIEWER
                ? admit(from, data, length, flat, backlog, nowMs)
                : Cause.UNKNOWN_VERSION;
        if (fault != null && length >= IDENTIFY_BYTES && (!flat || shedder.wantsMessage(from, viewer, nowMs))) {
            askForHello(from, data, fault);
        }
    }

    private void askForHello(InetSocketAddress from, byte[] data, Cause fault) {
        port.replyPort()
                .send(from, out, Datagrams.writeIdentify(out, Datagrams.site(data), Datagrams.viewer(data), fault));
    }

    /** Returns what was wrong with the datagram, if anything. With {@code flat}, it has been read into the report. */
    private @Nullable Cause admit(
            InetSocketAddress from, byte[] data, int length, boolean flat, int backlog, long nowMs) {
        int site = Datagrams.site(data);
        long viewer = Datagrams.viewer(data);
        ViewerMessageHandler reception = lane.reception(site);
        if (reception == null) {
            return Cause.UNKNOWN_SITE;
        }
        noteBacklog(reception, backlog, nowMs);
        FromViewer message = flat ? FromViewer.getDefaultInstance() : Datagrams.readFromViewer(data, length);
        if (message == null || (!flat && message.getBodyCase() == FromViewer.BodyCase.BODY_NOT_SET)) {
            return Cause.MALFORMED;
        }
        Session session = reception.find(viewer);
        Credential known = session != null && message.hasCheckIn() ? session.sealerOf(data, length) : null;
        if (known != null) {
            return checkIn(reception, message, from, data, known, nowMs);
        }
        if (message.hasHello() || message.hasCheckIn()) {
            return shedder.wantsHello(from, viewer, nowMs)
                    ? greet(reception, message, from, data, length, nowMs)
                    : null;
        }
        boolean isReport = flat || message.hasReport();
        boolean missedAMove = reception.hasMissedAMove(session, flat ? report.heldNumber : message.getHeldNumber());
        if (session != null
                && isReport
                && !shedder.wantsReport(session.rank(), nowMs - session.newestReportMs(), nowMs)
                && !missedAMove) {
            return null;
        }
        Credential ticket = session == null ? null : session.sealerOf(data, length);
        if (session != null && ticket != null) {
            ViewerEndpoint sender = sender(from, site, viewer, ticket);
            if (message.hasProbe()) {
                if (session.isMember() && !shedder.isBehind(nowMs) && !sender.isCongested()) {
                    trains.answer(viewer, message.getProbe(), sender, nowMs);
                }
                return null;
            }
            session.clock().noteSleep(sleptUntilMs);
            boolean taken = flat
                    ? reception.onReport(session, ticket, report, sender, nowMs)
                    : reception.onMessage(session, ticket, message, sender, nowMs);
            if (taken) {
                return !message.hasConfirm() && shedder.wantsResync(session.clock(), session.newestReportMs(), nowMs)
                        ? Cause.WRONG_CLOCK
                        : null;
            }
        }
        Credential expired = session != null && ticket == null ? session.turnedDown : null;
        if (session != null
                && expired != null
                && !session.honours(expired)
                && Datagrams.verify(expired.key(), data, length)) {
            boolean refused = message.hasRequest()
                    && reception.refuseAsExpired(
                            session, message.getRequest(), sender(from, site, viewer, expired), nowMs);
            return refused ? null : Cause.BAD_TICKET;
        }
        boolean recall = !isReport || missedAMove || (reception.hasLastingClock(nowMs) && shedder.mayRecall(nowMs));
        return !recall ? null : ticket == null ? Cause.UNKNOWN_VIEWER : Cause.WRONG_CLOCK;
    }

    private static boolean mayLackKey(ViewerMessageHandler reception, ByteString claims) {
        try {
            return reception.keyring().mayLack(TicketClaims.parseFrom(claims)) || !reception.knowsRetiredTickets();
        } catch (InvalidProtocolBufferException e) {
            return false;
        }
    }

    private @Nullable Cause greet(
            ViewerMessageHandler reception,
            FromViewer message,
            InetSocketAddress from,
            byte[] data,
            int length,
            long nowMs) {
        long viewer = Datagrams.viewer(data);
        if (reception.keyring().isEmpty()) {
            return Cause.NOT_READY;
        }
        Hello hello = message.getHello();
        ByteString claims =
                message.hasHello() ? hello.getClaims() : message.getCheckIn().getClaims();
        Credential ticket = reception.credential(viewer, claims);
        Session session = reception.find(viewer);
        if (ticket == null && session != null && session.isMember()) {
            ticket = session.sealerOf(data, length); // a member watches on when its key has been retired
        }
        if (ticket == null || !Datagrams.verify(ticket.key(), data, length)) {
            shedder.onBadTicket(from, nowMs);
            return ticket == null && mayLackKey(reception, claims) ? Cause.NOT_READY : Cause.BAD_TICKET;
        }
        if (message.hasHello() && reception.keyring().expired(ticket) && !reception.canAnswer()) {
            return Cause.NOT_READY;
        }
        if (session != null && !session.honours(ticket)) {
            if (message.hasCheckIn() || reception.keyring().isRetired(ticket.keyId())) {
                return reception.knowsRetiredTickets() ? Cause.BAD_TICKET : Cause.NOT_READY;
            }
            reception.turnDown(
                    session, ticket, hello.getNonce(), sender(from, Datagrams.site(data), viewer, ticket), nowMs);
            return null;
        }
        if (message.hasCheckIn()) {
            return checkIn(reception, message, from, data, ticket, nowMs);
        }
        if (session != null) {
            shedder.onHello(session.clock());
        }
        reception.onHello(viewer, ticket, hello.getNonce(), sender(from, Datagrams.site(data), viewer, ticket), nowMs);
        Session greeted = session != null ? session : reception.find(viewer);
        if (greeted != null) {
            greeted.relayed = hello.getRelayed();
        }
        return null;
    }

    private @Nullable Cause checkIn(
            ViewerMessageHandler reception,
            FromViewer message,
            InetSocketAddress from,
            byte[] data,
            Credential ticket,
            long nowMs) {
        long viewer = Datagrams.viewer(data);
        ViewerEndpoint sender = sender(from, Datagrams.site(data), viewer, ticket);
        sender.send(reception.onCheckIn(viewer, ticket, message.getClockId(), message.getCheckIn(), sender, nowMs));
        return null;
    }

    private void noteBacklog(ViewerMessageHandler reception, int backlog, long nowMs) {
        if (!shedder.observe(backlog, nowMs)) {
            return;
        }
        reception.onBehind(nowMs);
        if (nowMs >= quietUntilMs) {
            quietUntilMs = nowMs + WARN_EVERY_MS;
            LOG.warn("{} is behind with its datagrams. If this recurs, add a lane or a core", address());
        }
    }
}
