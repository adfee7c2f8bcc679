package tv.tiercast.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("linux")
class ManyHomesIT {
    @Test
    void eachHomeBehindASnoopingSwitchHasItsStoryAndEachChannelOneStream(@TempDir Path home) throws Exception {
        assertThat(BoxesIT.run(home, "many_homes.py", "--homes=100"))
                .contains("Each of 100 homes has a story", "after the relay's death");
    }
}
