package tv.tiercast.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.cli.Distribution;

/** ffmpeg multicasts two tiers on loopback, one source-specific and in RTP, and {@code watch} follows a real cluster. */
@Tag("linux")
class WatchVideoIT {
    private static final String NETWORK = """
            sites: [{site: 0, uplink_mbps: 100}, {site: 1, uplink_mbps: 100}, {site: 2, uplink_mbps: 100}, {site: 3, uplink_mbps: 100}]
            channels:
              - number: 1
                name: bars
                fps: 25
                tiers:
                  - {kbps: 900, height: 360, codec: h264, address: "239.77.1.1:15004"}
                  - {kbps: 4000, height: 1080, codec: h264, address: "127.0.0.1@232.77.1.2:15004"}
              - {number: 2, name: off-air, fps: 25, tiers: [{kbps: 900, height: 360, codec: h264, address: "239.77.2.1:15004"}]}
            """;

    @TempDir
    static Path home;

    private static LocalCluster cluster;
    private static Distribution tiercast;

    @BeforeAll
    static void start() throws Exception {
        cluster = new LocalCluster(home);
        tiercast = cluster.tiercast;
        cluster.start(Files.writeString(home.resolve("network.yaml"), NETWORK));
        String encoding = " -c:v libx264 -preset ultrafast -g 25 -sc_threshold 0 ";
        program("ffmpeg -nostdin -v error -re -f lavfi -i testsrc2=r=25:d=600"
                + encoding + "-s 160x90 -f mpegts udp://239.77.1.1:15004?localaddr=127.0.0.1&ttl=0&pkt_size=1316"
                + encoding + "-s 320x180 -f rtp_mpegts rtp://232.77.1.2:15004?localaddr=127.0.0.1&ttl=0"
                // Another sender to the same group, which a source-specific join must not hear.
                + encoding + "-s 64x36 -f mpegts udp://232.77.1.2:15004?localaddr=127.0.0.2&ttl=0&pkt_size=1316");
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void aCutGivesOneStreamThatChangesSizeAndDecodesCleanly() throws Exception {
        Distribution.Command watch = tiercast.start("watch", "--channel=bars", "--output=-");
        LocalCluster.eventually(() -> assertThat(widthsIn(watch.outFile())).contains("320"));

        tiercast.run("budget", 0, 1);
        LocalCluster.eventually(() -> assertThat(widthsIn(watch.outFile())).contains("160"));
        watch.process().toHandle().destroy();
        watch.process().waitFor();

        assertThat(Files.readString(watch.errFile())).contains("down to 900").doesNotContain("lost");
        assertThat(widthsIn(watch.outFile())).containsExactly("320", "160");
        assertThat(program("ffmpeg -nostdin -v warning -i " + watch.outFile().getFileName() + " -f null -")
                        .ends(0)
                        .all())
                .isEmpty();
    }

    @Test
    void aParkedViewerSeesTheSlateUntilItsPictureReturns() throws Exception {
        Distribution.Command watch = tiercast.start("watch", "--site=1", "--channel=bars", "--output=-");
        LocalCluster.eventually(() -> assertThat(widthsIn(watch.outFile())).contains("320"));

        tiercast.run("budget", 1, 0.1);
        LocalCluster.eventually(() -> assertThat(widthsIn(watch.outFile())).contains("1280"));
        tiercast.run("budget", 1, 2);
        LocalCluster.eventually(() -> assertThat(widthsIn(watch.outFile())).containsExactly("320", "1280", "160"));
        watch.process().toHandle().destroy();
        watch.process().waitFor();
    }

    @Test
    void itSaysWhyThereIsNoPicture() throws Exception {
        tiercast.start("watch", "--site=1", "--channel=off-air", "--interface=lo")
                .says("Nothing of the group arrives on lo");
        assertThat(tiercast.start("watch", "--site=1", "--interface=none0")
                        .ends(2)
                        .all())
                .contains("no interface 'none0'");
        assertThat(tiercast.start("watch", "--site=1", "--channel=bars", "--output=/dev/full")
                        .ends(1)
                        .all())
                .contains("session ended", "cannot write the video: No space left");
    }

    private static List<String> widthsIn(Path video) {
        try {
            Distribution.Command probe =
                    program("ffprobe -v quiet -show_entries frame=width -of default=nw=1:nk=1 " + video.getFileName());
            probe.process().waitFor();
            return probe.all().lines().distinct().toList();
        } catch (Exception e) {
            throw new IllegalStateException(e);
        }
    }

    private static Distribution.Command program(String words) throws Exception {
        return tiercast.startProgram(List.of(words.split(" ", -1)));
    }
}
