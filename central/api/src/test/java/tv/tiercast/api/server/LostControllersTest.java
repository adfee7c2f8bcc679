package tv.tiercast.api.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.api.client.OperatorClient;

class LostControllersTest {
    @Test
    void theTrailOutlivesTheControllerThatTookACallAndNothingIsClaimedWithoutAQuorum(@TempDir Path folder)
            throws Exception {
        try (ThreeControllers cluster = new ThreeControllers(folder)) {
            try (OperatorClient client =
                    new OperatorClient(cluster.profile().withControllers(cluster.members.subList(2, 3)))) {
                assertThat(client.declare("noc", 1, Map.of(3, 5000L)).join()).containsKey(3);
            }
            assertThat(cluster.call("POST", "/v1/controllers/9/drain", "{}").status())
                    .isEqualTo(400);
            assertThat(cluster.get("/v1/audit").body()).doesNotContain("drain");
            cluster.stop(2);
            ThreeControllers.await(() -> cluster.get("/v1/audit").body().contains("noc #1: 5 Mbit/s at sites 3"));

            cluster.stop(1);
            ThreeControllers.await(
                    () -> cluster.get("/v1/status").body().contains("They wait for 1 of controllers 1, 2"));
            JsonNode status = cluster.get("/v1/status").json();
            assertThat(status.at("/totals/sites_unknown").asInt()).isEqualTo(4);
            assertThat(status.at("/totals/budget_kbps").asInt()).isZero();
            assertThat(status.get("alarms").findValuesAsText("name")).containsOnly("no_quorum", "lost_redundancy");
            assertThat(cluster.get("/v1/sites").json().findValuesAsText("condition"))
                    .containsOnly("unknown");
            assertThat(cluster.get("/v1/viewers/5").body()).contains("it may be watching");
            assertThat(cluster.get("/v1/audit").json().get("incomplete").asBoolean())
                    .isTrue();
            assertThat(cluster.call("POST", "/v1/controllers/2/gone", "{}").status())
                    .isEqualTo(503);
            assertThat(cluster.get("/v1/audit").json().findValuesAsText("action"))
                    .endsWith("controller gone (unconfirmed)");
            assertThat(cluster.call("POST", "/v1/whatif", "{'budgets': [{'site': 0, 'kbps': 5}]}")
                            .status())
                    .isEqualTo(503);
        }
    }
}
