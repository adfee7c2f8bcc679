package tv.tiercast.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static tv.tiercast.client.ViewerSessionTest.TICKET;

import com.google.protobuf.ByteString;
import java.net.InetSocketAddress;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import tv.tiercast.protocol.datagram.Datagrams;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.viewer.Assignment;
import tv.tiercast.protocol.viewer.FromViewer;
import tv.tiercast.protocol.viewer.Probe;
import tv.tiercast.protocol.viewer.Report;
import tv.tiercast.protocol.viewer.ToViewer;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.DatagramPort;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Platform;
import tv.tiercast.simulator.World;

/** A {@link Viewer} whose player knows only what it receives, and whose trains come 2 ms apart. */
class ProbingViewerTest implements ViewerListener {
    private static final Address AGENT = Address.loopback(7500);
    private static final long COOKIE = 77;

    private final World world = new World(3);
    private final Platform agent = world.machine("agent").boot();
    private final Loop loop = agent.newLoop("agent");
    private final DatagramPort port = agent.network().bind(AGENT, loop, this::answer);
    private InetSocketAddress viewer;
    private Report newest;

    @Test
    void itReportsItsLineOnceItHasBeenLowered() {
        var unused = new Viewer(world.machine("viewer").boot(), AGENT, TICKET, "tv", this).tune(5);
        world.runFor(Duration.ofSeconds(1));
        assignAndWatch(1, 4500, Reason.REQUESTED);
        assertThat(newest.hasBandwidthKbps()).isFalse();

        assignAndWatch(2, 1500, Reason.OWN_LINK);
        assertThat(newest.getBandwidthKbps()).isCloseTo(TrainArrivals.WIRE_BITS / 2, withinPercentage(10));
    }

    @Test
    void oneThatSpeaksForAScreenElsewhereDoesNotProbe() {
        Platform relay = world.machine("relay").boot();
        var unused = new Viewer(new ViewerPort(relay, relay.newLoop("relay"), AGENT, null), TICKET, "tv", this).tune(5);
        world.runFor(Duration.ofSeconds(1));
        assignAndWatch(1, 4500, Reason.REQUESTED);
        assignAndWatch(2, 1500, Reason.OWN_LINK);

        assertThat(newest.hasBandwidthKbps()).isFalse();
    }

    @Override
    public void onAssignment(Assignment assignment) {}

    @Override
    public Measurement measure() {
        return new Measurement(Measurement.UNKNOWN, 1400, 0, 0);
    }

    private void assignAndWatch(int number, int kbps, Reason reason) {
        ToViewer.Builder move = ToViewer.newBuilder();
        move.getAssignmentBuilder()
                .setNumber(number)
                .setChannel(5)
                .setKbps(kbps)
                .setReason(reason);
        loop.execute(() -> send(move));
        world.runFor(Duration.ofSeconds(10));
    }

    private void answer(InetSocketAddress from, byte[] data, int length) {
        viewer = from;
        FromViewer message = Datagrams.readFromViewer(data, length);
        ToViewer.Builder reply = ToViewer.newBuilder();
        if (message.hasHello()) {
            reply.getWelcomeBuilder()
                    .setNonce(message.getHello().getNonce())
                    .setClockId(9)
                    .setNowMs(1000);
            send(reply);
        } else if (message.hasReport()) {
            newest = message.getReport();
        } else if (message.hasProbe()) {
            Probe probe = message.getProbe();
            boolean whole = probe.getCookie() == COOKIE;
            reply.getTrainBuilder()
                    .setId(probe.getId())
                    .setCookie(COOKIE)
                    .setPadding(ByteString.copyFrom(new byte[whole ? 400 : 0]));
            for (long i = 0; i < (whole ? probe.getDatagrams() : 1); i++) {
                loop.schedule(2 * i, MILLISECONDS, () -> send(reply));
            }
        }
    }

    private void send(ToViewer.Builder message) {
        byte[] out = new byte[Datagrams.MAX_BYTES];
        port.send(viewer, out, Datagrams.write(out, TICKET.site(), TICKET.viewer(), message.build(), TICKET.key()));
    }
}
