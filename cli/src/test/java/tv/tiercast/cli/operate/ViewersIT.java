package tv.tiercast.cli.operate;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.cli.Distribution;
import tv.tiercast.protocol.datagram.Datagrams;
import tv.tiercast.protocol.ticket.Ticket;
import tv.tiercast.protocol.viewer.FromViewer;
import tv.tiercast.protocol.viewer.Request;
import tv.tiercast.protocol.viewer.ToViewer;
import tv.tiercast.runtime.Address;

/** {@code watch} and the Python example, each at a site of its own in a real cluster. */
class ViewersIT {
    @TempDir
    static Path home;

    private static LocalCluster cluster;
    private static Distribution tiercast;

    @BeforeAll
    static void start() throws Exception {
        cluster = new LocalCluster(home);
        tiercast = cluster.tiercast;
        cluster.start(LocalCluster.EXAMPLE.resolve("network.yaml"));
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void watchShowsEachMoveWithItsReasonAndLeavesWhenStopped() throws Exception {
        Distribution.Command watch = tiercast.start("watch", "--site", "harbour");
        watch.says("Viewer \\d+ .* at site 0");
        watch.says("films at 4000 kbit/s \\(group 239.20.3.3:5004\\): it asked for this channel");

        tiercast.run("budget", 0, 1);
        watch.says("down to 900 kbit/s .*: no room in the site's budget");

        watch.process().toHandle().destroy();
        watch.says("session ended: it left");
    }

    @Test
    void watchNeedsOnlyATicketAndAnAgent() throws Exception {
        JsonNode seen = tiercast.run(
                        "watch",
                        "--ticket=" + cluster.ticket(7, 1),
                        "--agent=" + cluster.agent,
                        "--channel=3",
                        "--bandwidth-kbps=1500",
                        "--for=0",
                        "--json")
                .json();

        assertThat(seen.get("viewer").asLong()).isEqualTo(7);
        assertThat(seen.at("/assignments/0/kbps").asInt()).isEqualTo(900);
        assertThat(seen.get("left").asBoolean()).isTrue();
    }

    @Test
    void screensWhoseTicketsNameOnePortShareItsLine() throws Exception {
        Distribution.Command basic = watchBehindPort(21, "basic", 3);
        basic.says("channel 3 at 4000");

        Distribution.Command critical = watchBehindPort(22, "critical", 2);

        basic.says("down to \\d+ kbit/s .*: its own link");
        critical.says("up to");
        basic.process().destroy();
        critical.process().destroy();
        assertThat(tiercast.start("ticket", 23, "--site=1", "--port=a b")
                        .ends(2)
                        .all())
                .contains("no spaces");
    }

    private static Distribution.Command watchBehindPort(int viewer, String priority, int channel) throws Exception {
        JsonNode issued = tiercast.run("ticket", viewer, "--site=1", "--port=p1", "--priority", priority, "--json")
                .json();
        return tiercast.start(
                "watch",
                "--ticket=" + issued.get("ticket").asText(),
                "--agent=" + cluster.agent,
                "--channel=" + channel,
                "--bandwidth-kbps=6000");
    }

    @Test
    void watchSaysWhyItCannotJoin() throws Exception {
        assertThat(tiercast.start("watch", "--site=1", "--channel=99").ends(1).all())
                .contains("refused: unknown channel");
        assertThat(tiercast.start("watch", "--channel=cooking").ends(2).all()).contains("no channel named 'cooking'");
    }

    @Test
    void watchCallsOffAJoinThatIsNotSettled() throws Exception {
        Ticket ticket = Ticket.parse(cluster.ticket(10, 1));
        try (DatagramSocket agent = new DatagramSocket(0, InetAddress.getLoopbackAddress())) {
            agent.setSoTimeout(60_000);
            Distribution.Command watch = tiercast.start(
                    "watch", "--ticket=" + ticket.toText(), "--agent=127.0.0.1:" + agent.getLocalPort(), "--channel=3");

            assertThat(nextRequestAt(agent, ticket).getChannel()).isEqualTo(3);
            while (nextRequestAt(agent, ticket).getChannel() != 0) {
                assertThat(watch.process().isAlive()).isTrue();
            }
            assertThat(watch.ends(1).all()).contains("did not settle the join");
        }
    }

    /** As an agent that welcomes viewers, and answers no request. */
    private static Request nextRequestAt(DatagramSocket agent, Ticket ticket) throws IOException {
        while (true) {
            byte[] data = new byte[Datagrams.MAX_BYTES];
            DatagramPacket packet = new DatagramPacket(data, data.length);
            agent.receive(packet);
            FromViewer message = Datagrams.readFromViewer(data, packet.getLength());
            if (message.hasRequest()) {
                return message.getRequest();
            }
            if (message.hasHello()) {
                ToViewer.Builder reply = ToViewer.newBuilder();
                reply.getWelcomeBuilder()
                        .setNonce(message.getHello().getNonce())
                        .setClockId(1)
                        .setNowMs(1_000);
                packet.setLength(Datagrams.write(data, ticket.site(), ticket.viewer(), reply.build(), ticket.key()));
                agent.send(packet);
            }
        }
    }

    @Test
    void webPlayersAtTwoLanesLeaveTheAgentSomeOfItsFiles() throws Exception {
        List<Address> lanes = List.of(cluster.freeAddress(), cluster.freeAddress());
        List<String> tickets = List.of(cluster.ticket(11, 0), cluster.ticket(12, 1));
        Distribution.Command agent = cluster.addStandbyOfTwoLanes(800, lanes.get(0), lanes.get(1));
        List<Socket> players = new ArrayList<>();
        try {
            agent.says("agent ready");
            for (int site = 0; site < 2; site++) {
                int lane = site;
                LocalCluster.eventually(() -> assertThat(callOn(players, lanes.get(lane), tickets.get(lane)))
                        .contains("307"));
            }
            for (int i = 0; i < 900; i++) {
                assertThat(callOn(players, lanes.get(i % 2), tickets.get(i % 2)))
                        .as("player %d", i)
                        .startsWith("HTTP");
            }
        } finally {
            for (Socket player : players) {
                player.close();
            }
            agent.process().destroy();
        }
    }

    /** Makes a call on a new connection, which it leaves open. Returns the start of the response. */
    private static String callOn(List<Socket> open, Address agent, String ticket) {
        try {
            Socket player = new Socket(InetAddress.getLoopbackAddress(), agent.port());
            open.add(player);
            player.setSoTimeout(20_000);
            player.getOutputStream()
                    .write(("GET /v1/assignment?ticket=" + ticket + " HTTP/1.1\r\nHost: a\r\n\r\n").getBytes(UTF_8));
            return new String(player.getInputStream().readNBytes(12), UTF_8);
        } catch (IOException e) {
            return e.toString();
        }
    }

    @Test
    void thePythonViewerRidesOutFaultsOfItsNetworkAndItsNameServer() throws Exception {
        cluster.pythonTests().ends(0);
    }

    @Test
    void thePythonViewerJoinsIsMovedAndLeaves() throws Exception {
        Distribution.Command first = cluster.python(cluster.ticket(8, 2), "--channel=3");
        try {
            first.says("channel 3 at 4000 kbit/s in 239.20.3.3:5004 \\(requested\\)");
            tiercast.run("budget", 2, 1);
            first.says("channel 3 at 900 kbit/s in 239.20.3.1:5004 \\(budget\\)");
        } finally {
            first.process().destroy();
        }

        assertThat(cluster.python(cluster.ticket(9, 3), "--seconds=0").ends(0).all())
                .contains("session ended (left)");
    }
}
