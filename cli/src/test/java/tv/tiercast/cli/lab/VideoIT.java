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

            assertPromisesAndPictures(summary);
            assertThat(summary.get("picture_damage_s"))
                    .hasSize(4)
                    .allMatch(kind -> kind.get("n").asInt() > 0);
            assertThat(summary.at("/box_tiers/0")
                            .asText()
                            .chars()
                            .filter(Character::isDigit)
                            .distinct())
                    .hasSizeGreaterThan(1);
        }
    }

    /** The cut is deeper than the demo's, and no priority spares a screen. */
    @Test
    void aCutToThirtyPercentKeepsThePromisesAndThePictures(@TempDir Path home) throws Exception {
        Files.writeString(home.resolve("deep.yaml"), """
                name: deep
                data_plane: linux
                seed: 3
                duration_s: 40
                sites: {count: 1, viewers: 12, spread: 0, uplink_mbps: 100}
                channels: {count: 12}
                links: {phone: fiber, tablet: fiber, tv: fiber}
                zaps_per_hour: 0
                turnover_per_hour: 0
                events:
                  - {at_s: 5, do: budget, by: link, to_share_of_need: 0.3, for_s: 4}
                  - {at_s: 33, do: kill, node: forwarder-of-site-0, for_s: 1}
                """);
        try (Distribution tiercast = new Distribution(home)) {
            assertPromisesAndPictures(tiercast.run("run", "deep.yaml", "--json").json());
        }
    }

    @Test
    void aFleetTooLargeForRealVideoIsRefused(@TempDir Path home) throws Exception {
        Files.writeString(home.resolve("large.yaml"), "data_plane: linux\n");
        try (Distribution tiercast = new Distribution(home)) {
            assertThat(tiercast.start("run", "large.yaml").ends(2).all()).contains("at most 8 sites");
        }
    }

    private static void assertPromisesAndPictures(JsonNode summary) {
        assertThat(summary.get("violations")).hasSize(7).allMatch(count -> count.asLong() == 0);
        JsonNode damage = summary.get("picture_damage_s");
        assertThat(damage.at("/planned_move/n").asInt()).isPositive();
        assertThat(damage.at("/restart/n").asInt()).isPositive();
        assertThat(damage.at("/forced_move/n").asInt()
                        + damage.at("/bystander/n").asInt())
                .isEqualTo(12);
        // Without any picture each would be charged all of its 2.5 s, or more.
        assertThat(damage).allMatch(kind -> kind.get("mean").asDouble() < 2.4);
        assertThat(damage.at("/forced_move/max").asDouble()).isPositive();
        assertThat(summary.at("/last_packet_ms/mean").asDouble()).isPositive();
    }
}
