package tv.tiercast.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An operator's jobs, with a datagram client, a web player, a box and a phone. */
@Tag("linux")
class AudienceJobsIT {
    @Test
    void packagesAndAStopHoldOnEveryWayIn(@TempDir Path home) throws Exception {
        assertThat(BoxesIT.run(home, "jobs.py"))
                .contains("in none of the packages", "at site 0: stopped", "The box is back");
    }
}
