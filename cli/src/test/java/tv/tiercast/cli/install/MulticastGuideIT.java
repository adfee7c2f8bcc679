package tv.tiercast.cli.install;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.cli.Distribution;

/** Runs the shell blocks of the multicast guide, in a network of their own, with a player that has no screen. */
@Tag("linux")
class MulticastGuideIT {
    private static final String PREAMBLE = """
            trap 'kill $(jobs -p); wait' EXIT
            export PATH="$0:$PATH:/usr/sbin:/sbin" SDL_VIDEODRIVER=dummy SDL_AUDIODRIVER=dummy FFREPORT=file=%p.log:level=48
            """;

    @Test
    void theGuideEndsWithARealPlayerChangingTier(@TempDir Path home) throws Exception {
        try (Distribution shell = new Distribution(home)) {
            String said = shell.startProgram(List.of(
                            "timeout",
                            "240",
                            "unshare",
                            "--map-root-user",
                            "--net",
                            "bash",
                            "-ec",
                            PREAMBLE + Guides.commandsOf("multicast.md"),
                            Distribution.ROOT.resolve("cli/target/tiercast/bin").toString()))
                    .ends(0)
                    .all();

            assertThat(said)
                    .contains("port line1 grp 232.1.1.1 src 192.0.2.1 permanent", "br0 is a plain bridge again");
        }
        assertThat(Files.readAllLines(home.resolve("ffplay.log")))
                .anyMatch(line -> line.matches("Video frame changed from size:640x360 .* to size:320x180 .*"));
    }
}
