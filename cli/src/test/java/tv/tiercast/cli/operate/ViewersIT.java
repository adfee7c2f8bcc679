package tv.tiercast.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.cli.Distribution;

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
