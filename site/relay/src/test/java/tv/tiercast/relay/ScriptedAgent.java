package tv.tiercast.relay;

import com.google.protobuf.ByteString;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tv.tiercast.protocol.datagram.DatagramKey;
import tv.tiercast.protocol.datagram.Datagrams;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ticket.MasterKeys;
import tv.tiercast.protocol.ticket.SiteKey;
import tv.tiercast.protocol.viewer.Answer;
import tv.tiercast.protocol.viewer.Assignment;
import tv.tiercast.protocol.viewer.FromViewer;
import tv.tiercast.protocol.viewer.Identify;
import tv.tiercast.protocol.viewer.Redirect;
import tv.tiercast.protocol.viewer.Report;
import tv.tiercast.protocol.viewer.ToViewer;
import tv.tiercast.protocol.viewer.Welcome;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.DatagramPort;
import tv.tiercast.runtime.Platform;
import tv.tiercast.simulator.Machine;
import tv.tiercast.simulator.World;

/** An agent that admits every request on one tier, unless it is told to refuse. Channel N's group has the address N. */
final class ScriptedAgent {
    static final Address ADDRESS = Address.loopback(7500);
    static final SiteKey KEY = new SiteKey(0, MasterKeys.generate(1, () -> 1));

    /** Each as "viewer:channel". */
    final List<String> requests = new ArrayList<>();

    final Map<Long, String> devices = new HashMap<>();

    final Map<Long, Report> reports = new HashMap<>();
    final Map<Long, ByteString> claims = new HashMap<>();
    final Machine machine;
    Reason refusal;
    boolean refusesOnlyJoins;
    ByteString lapsedClaims;
    boolean keyRetired;
    /** The requests that it misses meanwhile are another agent's afterwards. */
    boolean down;

    private boolean cutOff;
    boolean shutsOut;
    Runnable onRequest = () -> {};

    private final World world;
    private final DatagramPort port;
    private final Map<Long, Assignment> places = new HashMap<>();
    private final Map<Long, Long> requestKeys = new HashMap<>();
    private final Map<Long, Runnable> waitingLeaves = new HashMap<>();
    private final List<Long> missed = new ArrayList<>();
    private InetSocketAddress relay;
    private long version;

    ScriptedAgent(World world) {
        this.world = world;
        machine = world.machine("agent");
        Platform platform = machine.boot();
        port = platform.network().bind(ADDRESS, platform.newLoop("agent"), this::onDatagram);
    }

    int channelOf(long viewer) {
        return places.getOrDefault(viewer, Assignment.getDefaultInstance()).getChannel();
    }

    void move(long viewer, int kbps) {
        place(viewer, channelOf(viewer), kbps);
        send(viewer, ToViewer.newBuilder());
    }

    /** Meanwhile it refuses every request but a plain leave, which waits. */
    void setCutOff(boolean is) {
        cutOff = is;
        waitingLeaves.values().forEach(Runnable::run);
        waitingLeaves.clear();
    }

    /** As if the session had ended before this agent started. */
    void forget(long viewer) {
        places.remove(viewer);
    }

    /** As if another player had asked. */
    void tune(long viewer, int channel) {
        place(viewer, channel, 1_000);
        requestKeys.put(viewer, -1L);
        if (claims.containsKey(viewer)) {
            send(viewer, ToViewer.newBuilder());
        }
    }

    private void onDatagram(InetSocketAddress from, byte[] data, int length) {
        long viewer = Datagrams.viewer(data);
        FromViewer message = Datagrams.readFromViewer(data, length);
        relay = from;
        if (down) {
            missed.add(message.getRequest().getId());
        } else if (message.hasRequest() && missed.contains(message.getRequest().getId())) {
            Answer.Builder answer = Answer.newBuilder()
                    .setMadeUnder(1)
                    .setId(message.getRequest().getId())
                    .setOutcome(Answer.Outcome.REFUSED)
                    .setReason(Reason.AGENT_CHANGED);
            send(viewer, ToViewer.newBuilder().setAnswer(answer));
        } else if (keyRetired
                || (message.hasHello()
                        && !Datagrams.verify(
                                DatagramKey.of(KEY.secretFor(message.getHello().getClaims())), data, length))) {
            hint(viewer, Identify.Cause.BAD_TICKET);
        } else if (shutsOut(viewer) && !message.hasHello()) {
            hint(viewer, Identify.Cause.UNKNOWN_VIEWER);
        } else if (message.hasHello()) {
            claims.put(viewer, message.getHello().getClaims());
            Welcome.Builder welcome = Welcome.newBuilder()
                    .setNonce(message.getHello().getNonce())
                    .setShutOut(shutsOut(viewer))
                    .setLapsed(message.getHello().getClaims().equals(lapsedClaims));
            send(viewer, ToViewer.newBuilder().setWelcome(welcome.setClockId(1).setNowMs(siteMs())));
        } else if (message.hasCheckIn()) {
            claims.put(viewer, message.getCheckIn().getClaims());
            send(
                    viewer,
                    ToViewer.newBuilder()
                            .setRedirect(Redirect.newBuilder()
                                    .setAddress(ADDRESS.toString())
                                    .setEpoch(1)));
        } else if (message.hasRequest()) {
            int channel = message.getRequest().getChannel();
            requests.add(viewer + ":" + channel);
            onRequest.run();
            Answer.Builder answer = Answer.newBuilder()
                    .setMadeUnder(1)
                    .setId(message.getRequest().getId());
            long endsKey = message.getRequest().getEndsKey();
            if (cutOff && channel == 0 && !message.getRequest().getTentative()) {
                byte[] kept = data.clone();
                waitingLeaves.put(viewer, () -> onDatagram(from, kept, length));
                answer.setOutcome(Answer.Outcome.PENDING);
            } else if (cutOff) {
                answer.setOutcome(Answer.Outcome.REFUSED).setReason(Reason.CUT_OFF);
            } else if (message.getRequest().getTentative()
                    && siteMs() - message.getRequest().getId() / 1_000 > 500) {
                answer.setOutcome(Answer.Outcome.REFUSED).setReason(Reason.TOO_OLD);
            } else if (endsKey != 0 && endsKey != requestKeys.get(viewer)) {
                answer.setOutcome(Answer.Outcome.REFUSED).setReason(Reason.SUPERSEDED);
            } else if (refusal == null || channel == 0 || (refusesOnlyJoins && channelOf(viewer) != 0)) {
                requestKeys.put(viewer, answer.getMadeUnder() ^ answer.getId());
                devices.put(viewer, message.getRequest().getDevice());
                place(viewer, channel, channel == 0 ? 0 : 1_000);
                answer.setOutcome(Answer.Outcome.ADMITTED);
            } else {
                answer.setOutcome(Answer.Outcome.REFUSED).setReason(refusal);
            }
            reports.put(viewer, message.getRequest().getReport());
            send(viewer, ToViewer.newBuilder().setAnswer(answer));
        }
    }

    private long siteMs() {
        return 1_000 + world.nowMs();
    }

    private boolean shutsOut(long viewer) {
        return shutsOut && (lapsedClaims == null || lapsedClaims.equals(claims.get(viewer)));
    }

    private void hint(long viewer, Identify.Cause cause) {
        byte[] hint = new byte[Datagrams.MAX_BYTES];
        port.send(relay, hint, Datagrams.writeIdentify(hint, 0, viewer, cause));
    }

    private void place(long viewer, int channel, int kbps) {
        places.put(
                viewer,
                Assignment.newBuilder()
                        .setNumber(++version)
                        .setChannel(channel)
                        .setKbps(kbps)
                        .setAddress(channel)
                        .build());
    }

    private void send(long viewer, ToViewer.Builder message) {
        if (places.containsKey(viewer)) {
            message.setAssignment(places.get(viewer));
        }
        byte[] data = new byte[Datagrams.MAX_BYTES];
        port.send(
                relay,
                data,
                Datagrams.write(data, 0, viewer, message.build(), DatagramKey.of(KEY.secretFor(claims.get(viewer)))));
    }
}
