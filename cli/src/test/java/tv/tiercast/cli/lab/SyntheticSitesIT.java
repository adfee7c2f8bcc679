package tv.tiercast.cli.lab;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.cli.Distribution;

class SyntheticSitesIT {
    private static final int PORT = 23_870;

    @Test
    void aControllerStoresTheirRequestsAndBothKindsOfCut(@TempDir Path home) throws Exception {
        Files.writeString(home.resolve("few.yaml"), """
                duration_s: 4
                sites: {count: 4, viewers: 100, spread: 0}
                zaps_per_hour: 400
                events:
                  - {at_s: 0.2, do: budget, sites: 0-1, to_share_of_need: 0.3}
                  - {at_s: 1, do: budget, sites: 2-3, to_share_of_need: 0.3, by: link}
                """);
        try (Distribution tiercast = new Distribution(home)) {
            tiercast.run("keys", "create", "keys", "--controller=127.0.0.1:" + PORT);
            tiercast.run("keys", "enrol", "keys", "agent", "sites", "--sites=all");
            tiercast.run("synthetic", "init", "few.yaml", "--keys=keys/controller-0", "--data=data");
            tiercast.start("controller", "--keys=keys/controller-0", "--data=data")
                    .says("controller ready");

            JsonNode figures = tiercast.run(
                            "synthetic",
                            "play",
                            "few.yaml",
                            "--keys=keys/sites",
                            "--settle-s=0",
                            "--cluster=keys/cluster.json",
                            "--controller=127.0.0.1:" + (PORT + 1))
                    .json();

            assertThat(figures.at("/tune_ms/n").asInt()).isPositive();
            assertThat(figures.at("/calm/store_ms/n").asInt()).isPositive();
            assertThat(figures.get("store_p99_by_second_ms")).hasSize(4);
            assertThat(figures.get("slowest_site_by_cut_ms")).hasSize(2);
            assertThat(figures.get("cuts_unanswered").asInt()).isZero();
            JsonNode status = tiercast.run("status", "--cluster=keys/cluster.json", "--json")
                    .json();
            assertThat(status.at("/totals/viewers").asInt()).isEqualTo(400);
        }
    }
}
