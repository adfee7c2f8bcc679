package tv.tiercast.lab.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tv.tiercast.lab.conduct.Node;
import tv.tiercast.lab.scenario.Action;
import tv.tiercast.lab.scenario.NodeName;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.SiteSet;
import tv.tiercast.runtime.real.RealLoop;
import tv.tiercast.runtime.real.RealPlatform;

class WiringTest {
    private static final Node CONTROLLER = Node.controller(0);
    private static final int ROUND_TRIP_MS = 40;

    private final RealPlatform platform = RealPlatform.withoutLinks();
    private final Wiring wiring = new Wiring(() -> platform.newLoop("wires"), ROUND_TRIP_MS, 0);
    private Socket agent;
    private Socket controller;

    @BeforeEach
    void connect() throws IOException {
        try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            Address wire = wiring.lay(
                    new Wiring.End(Node.agent(0), SiteSet.parse("3")),
                    Wiring.End.of(CONTROLLER),
                    Address.loopback(server.getLocalPort()));
            agent = new Socket(wire.host(), wire.port());
            controller = server.accept();
        }
    }

    @AfterEach
    void close() throws IOException {
        agent.close();
        controller.close();
        platform.close();
    }

    @Test
    void neverDeliversBeforeTheRoundTrip() throws IOException {
        long start = System.nanoTime();
        assertPasses(agent, controller);
        assertPasses(controller, agent);
        assertThat((System.nanoTime() - start) / 1e6).isGreaterThanOrEqualTo(ROUND_TRIP_MS);
    }

    @Test
    void aCutOffHoldsBytesAndTheCloseUntilItEnds() throws IOException {
        Runnable heal = wiring.impair(new Action.CutOff(SiteSet.parse("0-5")), List.of());
        agent.getOutputStream().write(7);
        agent.close();
        assertSilent(controller);
        heal.run();
        assertThat(controller.getInputStream().readAllBytes()).containsExactly(7);
    }

    @Test
    void aCallerThatClosesBeforeItIsConnectedThroughLosesNothing() throws IOException {
        try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            RealLoop loop = platform.newLoop("busy");
            Address wire = new Wire(loop, Address.loopback(server.getLocalPort())).address();
            CompletableFuture<Void> closed = new CompletableFuture<>();
            loop.execute(closed::join);
            try (Socket caller = new Socket(wire.host(), wire.port())) {
                caller.getOutputStream().write(7);
            } finally {
                closed.complete(null);
            }
            try (Socket callee = server.accept()) {
                assertThat(callee.getInputStream().readAllBytes()).containsExactly(7);
            }
        }
    }

    @Test
    void aCutOffLosesDatagrams() throws IOException {
        try (DatagramSocket target = new DatagramSocket(0, InetAddress.getLoopbackAddress());
                DatagramSocket caller = new DatagramSocket()) {
            caller.connect(wiring.lay(
                            new Wiring.End(Node.agent(0), SiteSet.parse("3")),
                            Wiring.End.of(CONTROLLER),
                            Address.loopback(target.getLocalPort()))
                    .resolve());
            DatagramPacket packet = new DatagramPacket(new byte[1], 1);
            Runnable heal = wiring.impair(new Action.CutOff(SiteSet.parse("0-5")), List.of());
            caller.send(new DatagramPacket(new byte[] {1}, 1));
            target.setSoTimeout(300);
            assertThatThrownBy(() -> target.receive(packet)).isInstanceOf(SocketTimeoutException.class);
            heal.run();
            caller.send(new DatagramPacket(new byte[] {2}, 1));
            target.send(receive(target));
            assertThat(receive(caller).getData()).containsExactly(2);
        }
    }

    @Test
    void eachCallerGetsTheAnswerToItsOwnDatagram() throws IOException {
        try (DatagramSocket target = new DatagramSocket(0, InetAddress.getLoopbackAddress());
                DatagramSocket first = new DatagramSocket();
                DatagramSocket second = new DatagramSocket()) {
            Address wire = new Wire(platform.newLoop("wire"), Address.loopback(target.getLocalPort())).address();
            first.send(new DatagramPacket(new byte[] {1}, 1, wire.resolve()));
            second.send(new DatagramPacket(new byte[] {2}, 1, wire.resolve()));
            for (DatagramPacket question : List.of(receive(target), receive(target))) {
                target.send(question);
            }
            assertThat(receive(first).getData()).containsExactly(1);
            assertThat(receive(second).getData()).containsExactly(2);
        }
    }

    @Test
    void aCutOffOfOtherSitesChangesNothing() throws IOException {
        wiring.impair(new Action.CutOff(SiteSet.parse("4")), List.of());
        assertPasses(agent, controller);
    }

    @Test
    void aOneWayIsolationHoldsOnlyWhatTheControllerSends() throws IOException {
        wiring.impair(
                new Action.Isolate(NodeName.parse("controller-0"), Action.Isolate.From.SITES, true, false),
                List.of(CONTROLLER));
        assertPasses(agent, controller);
        controller.getOutputStream().write(7);
        assertSilent(agent);
    }

    private static DatagramPacket receive(DatagramSocket socket) throws IOException {
        DatagramPacket packet = new DatagramPacket(new byte[1], 1);
        socket.setSoTimeout(60_000);
        socket.receive(packet);
        return packet;
    }

    private static void assertPasses(Socket from, Socket to) throws IOException {
        from.getOutputStream().write(1);
        to.setSoTimeout(60_000);
        assertThat(to.getInputStream().read()).isEqualTo(1);
    }

    private static void assertSilent(Socket socket) throws IOException {
        socket.setSoTimeout(300);
        assertThatThrownBy(() -> socket.getInputStream().read()).isInstanceOf(SocketTimeoutException.class);
        socket.setSoTimeout(60_000);
    }
}
