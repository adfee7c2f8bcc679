package tv.tiercast.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.cli.Distribution;

/** What the players lose depends on the machine, so the script prints that, and the manual has the figures. */
@Tag("linux")
class BoxesIT {
    @Test
    void unmodifiedPlayersAreAdmittedAndPlayThroughEveryKindOfMove(@TempDir Path home) throws Exception {
        try (Distribution shell = new Distribution(home)) {
            String said = shell.startProgram(List.of(
                            Distribution.ROOT.resolve("tools/boxes/story.py").toString()))
                    .ends(0)
                    .all();

            assertThat(said).contains("A standard tv on ch1 at 1,500 kbit/s", "the site carries nothing");
        }
    }
}
