package tv.tiercast.cli.lab;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.cli.Distribution;

/** How little a move harms the picture depends on the machine, so that is measured in the docs and not here. */
@Tag("linux")
class VideoIT {
    @Test
    void theVideoDemoKeepsThePromisesAndJudgesEveryKindOfMove(@TempDir Path home) throws Exception {
        try (Distribution tiercast = new Distribution(home)) {
            JsonNode summary = tiercast.run("demo", "--video", "--json").json();

            assertThat(summary.get("violations")).hasSize(7).allMatch(count -> count.asLong() == 0);
            JsonNode damage = summary.get("picture_damage_s");
            assertThat(damage).hasSize(4).allMatch(kind -> kind.get("n").asInt() > 0);
            assertThat(damage.at("/forced_move/n").asInt()
                            + damage.at("/bystander/n").asInt())
                    .isEqualTo(12);
            // Without any picture each would be charged all of its 2.5 s, or more.
            assertThat(damage).allMatch(kind -> kind.get("mean").asDouble() < 2.4);
            assertThat(damage.at("/forced_move/max").asDouble()).isPositive();
            assertThat(summary.at("/last_packet_ms/mean").asDouble()).isPositive();
        }
    }

    @Test
    void aFleetTooLargeForRealVideoIsRefused(@TempDir Path home) throws Exception {
        Files.writeString(home.resolve("large.yaml"), "data_plane: linux\n");
        try (Distribution tiercast = new Distribution(home)) {
            assertThat(tiercast.start("run", "large.yaml").ends(2).all()).contains("at most 8 sites");
        }
    }
}
