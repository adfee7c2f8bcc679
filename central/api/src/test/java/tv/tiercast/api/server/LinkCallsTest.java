package tv.tiercast.api.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Streams;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.api.model.Backup;
import tv.tiercast.api.setup.ClusterInit;
import tv.tiercast.api.setup.RestoreChoices;
import tv.tiercast.api.wire.JsonFiles;
import tv.tiercast.core.lineup.BuiltIn;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.config.SiteConfig;
import tv.tiercast.runtime.Address;

class LinkCallsTest {
    @Test
    void aLinksBudgetsAreItsOwnAndOutlastARestoreAndTheLinkItself(@TempDir Path folder) throws Exception {
        NetworkConfig.Builder network = BuiltIn.network(2).toBuilder();
        SiteConfig.Builder site =
                network.addSitesBuilder().setUplinkKbps(50_000).setTvShare(1);
        site.addLinksBuilder().setName("east").setKbps(20_000).setTvShare(0.5);
        site.addLinksBuilder().setName("west").setKbps(30_000).setTvShare(1);
        try (ThreeControllers cluster = new ThreeControllers(folder, Address.LOOPBACK, network.build())) {
            assertThat(declare(cluster, "north", "'kbps': 1").path("error").asText())
                    .contains("no link 'north'", "east, west");
            assertThat(declare(cluster, "east", "'kbps': 20001").path("error").asText())
                    .contains("more than the link's rate");
            assertThat(declare(cluster, "east", "'share': 0.3")
                            .path("budget_kbps")
                            .asLong())
                    .isEqualTo(3_000);
            assertThat(declare(cluster, "", "'kbps': 40000").path("budget_kbps").asLong())
                    .isEqualTo(40_000);
            JsonNode read = cluster.call(
                            "POST",
                            "/v1/link-readings",
                            "{'readings': [{'site': 0, 'link': 'west', 'uplink_kbps': 7000}, {'site': 0, 'link': 'east', 'uplink_kbps': 8000}, {'site': 0, 'link': 'north', 'uplink_kbps': 1}]}")
                    .json();
            assertThat(read.findValuesAsText("budget_kbps")).containsExactly("7000", "3000", "0");
            assertThat(read.at("/sites/2/state").asText()).isEqualTo("refused");
            List<String> all =
                    List.of("operator  40000", "operator east 3000", "monitoring east 4000", "monitoring west 7000");
            assertThat(listed(cluster)).hasSameElementsAs(all);

            String renamed = "{'config': " + cluster.get("/v1/config").body().replace("east", "orient") + "}";
            assertThat(cluster.call("POST", "/v1/config/preview", renamed).body())
                    .contains("no longer binds, since no link is named east")
                    .doesNotContain("named west");
            cluster.call("PUT", "/v1/config", renamed);
            ThreeControllers.await(() -> cluster.get("/v1/sites/0")
                    .json()
                    .at("/links/0/name")
                    .asText()
                    .equals("orient"));
            assertThat(cluster.get("/v1/sites/0")
                            .json()
                            .at("/links/0/budget_kbps")
                            .asLong())
                    .isEqualTo(10_000);

            Path file = Files.writeString(
                    folder.resolve("backup.json"), cluster.get("/v1/backup").body());
            Backup backup = JsonFiles.read(file, Backup.newBuilder()).build();
            cluster.start(
                    folder.resolve("restored"),
                    (id, data) ->
                            ClusterInit.restore(cluster.keys.controllerKeys(id), data, backup, RestoreChoices.NONE));
            ThreeControllers.await(
                    () -> cluster.get("/v1/config").json().path("version").asLong() > 1_000_000);
            assertThat(listed(cluster)).hasSameElementsAs(all);
            assertThat(cluster.get("/v1/sites/0")
                            .json()
                            .at("/summary/budget_kbps")
                            .asLong())
                    .isEqualTo(40_000);

            declare(cluster, "east", "'withdraw': true");
            ThreeControllers.await(() -> listed(cluster).size() == 3);
            assertThat(listed(cluster)).doesNotContain("operator east 3000");
        }
    }

    private static JsonNode declare(ThreeControllers cluster, String link, String figure) {
        return cluster.call("POST", "/v1/budgets", "{'link': '" + link + "', 'budgets': [{'site': 0, " + figure + "}]}")
                .json()
                .at("/sites/0");
    }

    private static List<String> listed(ThreeControllers cluster) {
        return Streams.stream(cluster.get("/v1/budgets").json().path("budgets"))
                .map(one -> one.path("source").asText() + " " + one.path("link").asText() + " "
                        + one.path("least_kbps").asText())
                .toList();
    }
}
