package tv.tiercast.agent;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tv.tiercast.client.KnownAgents;
import tv.tiercast.client.SessionHost;
import tv.tiercast.client.ViewerSession;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.datagram.Datagrams;
import tv.tiercast.protocol.ticket.Ticket;
import tv.tiercast.protocol.viewer.Answer;
import tv.tiercast.protocol.viewer.Assignment;
import tv.tiercast.protocol.viewer.FromViewer;
import tv.tiercast.protocol.viewer.Identify;
import tv.tiercast.protocol.viewer.Request;
import tv.tiercast.protocol.viewer.ToViewer;
import tv.tiercast.protocol.viewer.Train;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.DatagramPort;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Platform;

/** A viewer, on the client library, that keeps a record of all that it sends and hears. */
final class Player implements SessionHost {
    final List<byte[]> sent = new ArrayList<>();
    final List<byte[]> checkIns = new ArrayList<>();
    final List<Answer> answers = new ArrayList<>();
    final List<Identify.Cause> hints = new ArrayList<>();
    final List<Long> leaves = new ArrayList<>();
    final List<Train> trains = new ArrayList<>();
    final long id;
    ViewerSession session;
    boolean relayed;
    Assignment assignment = Assignment.getDefaultInstance();
    Answer settled;
    int bandwidthKbps = 50_000;
    int receivedKbps = -1;

    /** By the assignment's number. */
    final Map<Long, Integer> firstToldFromPort = new HashMap<>();

    /** All datagrams but Ticks. */
    int received;

    int ticks;
    int lossPpm;
    long reportDelayMs;
    boolean reporting = true;
    boolean deaf;
    boolean mute;
    InetSocketAddress agent = AgentRig.AGENT.resolve();
    List<InetSocketAddress> others = List.of();
    /** False for a client of the first release. */
    boolean checksIn = true;

    /** As a client of the second release, which knows only the standby that was named last. */
    boolean knowsOneStandby;

    /** As a client of 0.5.0, which says Hello after every call. */
    boolean alwaysGreets;

    /** False for a client of 0.6.0, whose reports say nothing of the earliest time at which they were measured. */
    boolean takesTicks = true;

    boolean behindNat;
    private final Map<InetSocketAddress, Long> writtenUs = new HashMap<>();

    private final AgentRig rig;
    private final Platform home;
    private final Loop loop;
    private Ticket ticket;
    private final byte[] buffer = new byte[Datagrams.MAX_BYTES];
    private DatagramPort port;

    Player(AgentRig rig, Ticket ticket) {
        this(rig, ticket, rig.home, rig.homeLoop);
    }

    Player(AgentRig rig, Ticket ticket, Platform home, Loop loop) {
        this.rig = rig;
        this.home = home;
        this.loop = loop;
        this.ticket = ticket;
        id = ticket.viewer();
        session = new ViewerSession(ticket, "tv", this);
        changeAddress();
        loop.every(1, SECONDS, this::report);
    }

    /** Says Hello with this ticket, from the same address. */
    void renew(Ticket next) {
        ticket = next;
        session = new ViewerSession(next, "tv", this);
        ask(Ledger.MAX_CHANNEL + 1); // the agent refuses this by itself
    }

    void changeAddress() {
        if (port != null) {
            port.close();
        }
        port = home.network().bind(Address.loopback(0), loop, (from, data, length) -> {
            boolean natOpen = writtenUs.containsKey(from) && nowUs() - writtenUs.get(from) < 30_000_000;
            if (!deaf && (natOpen || !behindNat)) {
                ToViewer message = Datagrams.readToViewer(data, length);
                boolean isTick = message != null && message.hasTick();
                ticks += isTick ? 1 : 0;
                received += isTick ? 0 : 1;
                session.onDatagram(data, length, nowUs());
                firstToldFromPort.putIfAbsent(session.heldNumber(), from.getPort());
            }
        });
    }

    void ask(int channel) {
        settled = null;
        loop.execute(() -> session.request(channel, nowUs()));
    }

    Answer tune(int channel) {
        ask(channel);
        return outcome(2_000);
    }

    Answer leaveAfter(Answer admission) {
        settled = null;
        loop.execute(() -> session.request(0, admission.getMadeUnder() ^ admission.getId(), nowUs()));
        return outcome(2_000);
    }

    Answer tryToLeave() {
        beginTentativeLeave();
        return outcome(2_000);
    }

    void beginTentativeLeave() {
        settled = null;
        loop.execute(() -> session.request(0, 0, true, nowUs()));
    }

    Answer outcome(long limitMs) {
        rig.await("a final answer", limitMs, () -> settled != null);
        return settled;
    }

    void sendSealed(FromViewer message) {
        sendRaw(Arrays.copyOf(buffer, Datagrams.write(buffer, ticket.site(), id, message, ticket.key())));
    }

    /** Sends any bytes from this viewer's address. */
    void sendRaw(byte[] datagram) {
        loop.execute(() -> port.send(agent, datagram, datagram.length));
    }

    @Override
    public byte[] buffer() {
        return buffer;
    }

    @Override
    public void send(int written) {
        if (mute) {
            return;
        }
        int length = takesTicks ? written : leaveOutNotBefore(written);
        sent.add(Arrays.copyOf(buffer, length));
        writtenUs.put(agent, nowUs());
        port.send(agent, buffer, length);
    }

    private int leaveOutNotBefore(int length) {
        FromViewer.Builder message = Datagrams.readFromViewer(buffer, length).toBuilder();
        if (message.hasReport()) {
            message.getReportBuilder().clearNotBeforeMs();
        } else if (message.getRequest().hasReport()) {
            message.getRequestBuilder().getReportBuilder().clearNotBeforeMs();
        }
        return Datagrams.write(buffer, ticket.site(), id, message.build(), ticket.key());
    }

    @Override
    public boolean isRelayed() {
        return relayed;
    }

    @Override
    public long nonce() {
        return home.randomLong();
    }

    @Override
    public void wakeAt(long atUs) {
        loop.schedule(atUs - nowUs() + 1, MICROSECONDS, () -> session.onTimer(nowUs()));
    }

    @Override
    public void onAssignment(Assignment heard) {
        assignment = heard;
    }

    @Override
    public void onTrain(Train train) {
        trains.add(train);
    }

    @Override
    public void onSettled(Answer answer) {
        settled = answer;
    }

    @Override
    public void onRedirect(Address next) {
        KnownAgents moved = new KnownAgents(agent, others).movedTo(next.resolve());
        agent = moved.agent();
        others = moved.others();
    }

    @Override
    public boolean hasFoundAgent() {
        return !alwaysGreets;
    }

    @Override
    public boolean hasStandby() {
        return checksIn && !mute && !others.isEmpty();
    }

    @Override
    public void onStandbys(List<Address> standbys) {
        others = new KnownAgents(agent, others)
                .withStandbys(standbys.stream().map(Address::resolve).toList())
                .others();
    }

    @Override
    public void sendToStandbys(int count, int length) {
        checkIns.add(Arrays.copyOf(buffer, length));
        for (InetSocketAddress standby : new KnownAgents(agent, others).standbys(knowsOneStandby ? 1 : count)) {
            writtenUs.put(standby, nowUs());
            port.send(standby, buffer, length);
        }
    }

    @Override
    public void onAnswerHeard(Answer answer) {
        answers.add(answer);
    }

    @Override
    public void onRequest(Request request) {
        if (request.getChannel() == 0) {
            leaves.add(request.getMadeUnder() ^ request.getId());
        }
    }

    @Override
    public void onHint(Identify.Cause cause) {
        hints.add(cause);
    }

    private void report() {
        if (reporting) {
            session.measured(nowUs(), bandwidthKbps, receivedKbps, lossPpm, 0);
            int length = session.writeReport(buffer);
            if (length > 0 && reportDelayMs > 0) {
                byte[] late = Arrays.copyOf(buffer, length);
                loop.schedule(reportDelayMs * 1_000, MICROSECONDS, () -> sendRaw(late));
            } else if (length > 0) {
                send(length);
            }
        }
    }

    private long nowUs() {
        return Math.floorDiv(loop.nowNanos(), 1_000);
    }
}
