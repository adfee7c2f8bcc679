package tv.tiercast.cli.install;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.cli.Distribution;

/** Runs the install guide of 0.5.0, from the release archive, outside the checkout, in a network of their own. */
@Tag("linux")
class EarlierGuideIT {
    private static final String ARCHIVE = "tiercast-0.8.0.tar.gz";
    private static final String PREAMBLE = """
            trap 'kill $(jobs -p); wait' EXIT
            export PATH="$PATH:/usr/sbin:/sbin"
            """;
    private static final String AFTERWARDS = """
            tiercast site 0
            cp -r tiercast-0.8.0/examples/network edited
            echo '      - {kbps: 9000, height: 1080, codec: h264}' >>edited/network.yaml
            tiercast config apply edited/network.yaml || echo "refused with $?"
            """;

    @Test
    void theGuideEndsWithAViewerAtASiteThatSteersRealVideo(@TempDir Path home) throws Exception {
        Files.copy(Distribution.ROOT.resolve("cli/target").resolve(ARCHIVE), home.resolve(ARCHIVE));
        String script = PREAMBLE
                + Guides.commandsBefore("## 3.", "multicast.md")
                + Files.readString(Distribution.ROOT.resolve("cli/src/test/resources/install/by-hand.sh"))
                + AFTERWARDS;
        try (Distribution shell = new Distribution(home)) {
            String said = shell.startProgram(
                            List.of("timeout", "240", "unshare", "--map-root-user", "--net", "bash", "-ec", script))
                    .ends(0)
                    .all();

            assertThat(said)
                    .containsPattern("channel 2 .*kbit/s.*239\\.20\\.2\\.")
                    .doesNotContain("steers no video")
                    .contains("no address: films at 9000 kbit/s", "refused with 2");
        }
        assertThat(home.resolve("tiercast-0.8.0/journal")).doesNotExist();
        assertThat(home.resolve("tiercast-0.8.0/systemd/tiercast-agent.service"))
                .exists();
        assertThat(home.resolve("tiercast-0.8.0/common/protocol/src/main/protobuf/tiercast/viewer.proto"))
                .exists();
    }
}
