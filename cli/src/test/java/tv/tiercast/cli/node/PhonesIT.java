package tv.tiercast.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("linux")
class PhonesIT {
    @Test
    void unmodifiedPlayersPlayThroughEveryKindOfMove(@TempDir Path home) throws Exception {
        assertThat(BoxesIT.run(home, "phones.py", "story"))
                .contains("A standard tv on ch1 at 1,500 kbit/s", "all show the slate", "a planned move");
    }

    @Test
    void onlyThePhonesOnNarrowLinksAreLoweredAndTheStandbyTakesOver(@TempDir Path home) throws Exception {
        assertThat(BoxesIT.run(home, "phones.py", "links"))
                .contains("down to 500 kbit/s: its own link", "takes every new connection", "the site carries nothing");
    }
}
