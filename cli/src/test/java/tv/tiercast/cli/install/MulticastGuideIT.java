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
        assertThat(follow(Guides.commandsOf("multicast.md"), home))
                .contains("port line1 grp 232.1.1.1 src 192.0.2.1 permanent", "br0 is a plain bridge again");
        assertThat(Files.readAllLines(home.resolve("ffplay.log")))
                .anyMatch(line -> line.matches("Video frame changed from size:640x360 .* to size:320x180 .*"));
    }

    @Test
    void theGuideToTreesEndsWithAPictureOnABoxBehindACutLink(@TempDir Path home) throws Exception {
        String commands = Guides.commandsBefore("## 3.", "multicast.md") + Guides.commandsBefore("## 3.", "trees.md")
                + Guides.commandsBetween("## 4.", "## 5.", "multicast.md") + Guides.commandsFrom("## 3.", "trees.md")
                + "until grep -q 'Video frame changed .* to size:320x180' ffplay.log; do sleep 1; done\n"
                + "until tiercast why 1001 | grep 'The link olt1'; do sleep 1; done\n";
        assertThat(follow(commands, home)).contains("Way: uplink > ring > olt1");
    }

    private static String follow(String commands, Path home) throws Exception {
        String bin = Distribution.ROOT.resolve("cli/target/tiercast/bin").toString();
        try (Distribution shell = new Distribution(home)) {
            return shell.startProgram(List.of(
                            "timeout",
                            "240",
                            "unshare",
                            "--map-root-user",
                            "--net",
                            "bash",
                            "-ec",
                            PREAMBLE + commands,
                            bin))
                    .ends(0)
                    .all();
        }
    }
}
