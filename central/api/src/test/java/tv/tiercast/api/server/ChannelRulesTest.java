package tv.tiercast.api.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.core.lineup.BuiltIn;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.runtime.Address;

class ChannelRulesTest {
    private static final String RULES = "/v1/channel-rules";

    @Test
    void aRuleIsCheckedAuditedKeptByARollbackAndEndedByTimeOrByCall(@TempDir Path folder) throws Exception {
        try (ThreeControllers cluster = new ThreeControllers(folder, Address.LOOPBACK, BuiltIn.network(2))) {
            assertThat(put(cluster, 1, "{}")).contains("needs a priority");
            assertThat(put(cluster, 1, "{'priority': 'gold'}")).contains("not 'gold'");
            assertThat(put(cluster, 1, "{'reserve_kbps': 801}")).contains("no tier of 801");
            assertThat(put(cluster, 3, "{'reserve_kbps': 800}")).contains("no channel '3'");
            assertThat(put(cluster, 1, "{'reserve_kbps': 800, 'region': 'atlantis'}"))
                    .contains("no site is in region");
            assertThat(put(cluster, 1, "{'reserve_kbps': 800, 'lasts_s': 99999999999}"))
                    .contains("366 days");
            assertThat(put(cluster, 1, "{'reserve_kbps': 800, 'from_wall_ms': 5, 'lasts_s': 9}"))
                    .contains("would have ended");
            assertThat(cluster.call("DELETE", RULES + "/1?region=atlantis", "").status())
                    .isEqualTo(404);
            assertThat(channels(cluster)).isEmpty();

            put(cluster, 2, "{'priority': 'critical', 'reserve_kbps': 800}");
            assertThat(cluster.call("PUT", "/v1/config", "{'roll_back_to': 1}").status())
                    .isEqualTo(200);
            assertThat(cluster.get("/v1/audit").body()).contains("channel 2, at least critical, reserving 800 kbit/s");

            put(cluster, 1, "{'priority': 'premium', 'lasts_s': 3600}");
            assertThat(channels(cluster)).containsExactly("1", "2");
            put(cluster, 1, "{'priority': 'premium', 'lasts_s': 1}");
            put(cluster, 1, "{'priority': 'standard', 'lasts_s': 1}");
            ThreeControllers.await(() -> !cluster.get(RULES).body().contains("standard"));
            assertThat(channels(cluster)).as("a short rule leaves a long one").containsExactly("1", "2");
            assertThat(cluster.call("DELETE", RULES + "/1", "").status()).isEqualTo(200);
            assertThat(cluster.call("DELETE", RULES + "/2", "").status()).isEqualTo(200);
            assertThat(channels(cluster)).isEmpty();
            assertThat(cluster.get("/v1/audit").body()).contains("channel clear");
        }
    }

    @Test
    void aRegionThatHasARuleCannotBeRenamed(@TempDir Path folder) throws Exception {
        NetworkConfig.Builder network = BuiltIn.network(2).toBuilder();
        network.addSitesBuilder().setUplinkKbps(9_000).setTvShare(1).setRegion("north");
        try (ThreeControllers cluster = new ThreeControllers(folder, Address.LOOPBACK, network.build())) {
            String renamed = "{'config': " + cluster.get("/v1/config").body().replace("north", "east") + "}";
            put(cluster, 1, "{'reserve_kbps': 800, 'region': 'north'}");

            assertThat(cluster.call("PUT", "/v1/config", renamed).body()).contains("channel 1 in north", "no site");

            cluster.call("DELETE", RULES + "/1", "");
            assertThat(cluster.call("PUT", "/v1/config", renamed).status()).isEqualTo(200);
        }
    }

    @Test
    void norCanItsChannelOrItsTierBeRemoved(@TempDir Path folder) throws Exception {
        try (ThreeControllers cluster = new ThreeControllers(folder, Address.LOOPBACK, BuiltIn.network(2))) {
            put(cluster, 2, "{'reserve_kbps': 800}");

            for (String list : List.of("/channels", "/channels/1/tiers")) {
                JsonNode network = cluster.get("/v1/config").json();
                ((ArrayNode) network.at(list)).remove(1);
                assertThat(cluster.call("PUT", "/v1/config", "{'config': " + network + "}")
                                .body())
                        .contains("channel 2, reserving 800", "Clear that rule first");
            }
        }
    }

    private static String put(ThreeControllers cluster, int channel, String rule) {
        return cluster.call("PUT", RULES + "/" + channel, rule).body();
    }

    private static List<String> channels(ThreeControllers cluster) {
        return cluster.get(RULES).json().findValuesAsText("channel");
    }
}
