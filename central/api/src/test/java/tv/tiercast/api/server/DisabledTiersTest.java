package tv.tiercast.api.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.core.lineup.BuiltIn;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.runtime.Address;

class DisabledTiersTest {
    private static final String TIERS = "/v1/disabled-tiers";

    @Test
    void aDisabledTierIsAuditedOutlastsARollbackAndEndsByTimeOrByCall(@TempDir Path folder) throws Exception {
        NetworkConfig.Builder network = BuiltIn.network(2).toBuilder();
        while (network.getChannels(1).getTiersCount() > 2) {
            network.getChannelsBuilder(1).removeTiers(2);
        }
        try (ThreeControllers cluster = new ThreeControllers(folder, Address.LOOPBACK, network.build())) {
            assertThat(cluster.call("PUT", TIERS + "/2/800", "{}").status()).isEqualTo(200);
            assertThat(cluster.call("PUT", TIERS + "/2/400", "{}").body()).contains("the last tier of channel 2");
            assertThat(cluster.call("PUT", TIERS + "/2/801", "{}").body()).contains("it has [400, 800]");
            assertThat(cluster.call("PUT", TIERS + "/nowhere/800", "{}").status())
                    .isEqualTo(404);
            assertThat(cluster.call("PUT", TIERS + "/1/800", "{'expires_in_s': 99999999999}")
                            .status())
                    .isEqualTo(400);

            assertThat(cluster.call("PUT", "/v1/config", "{'roll_back_to': 1}").status())
                    .isEqualTo(200);
            assertThat(channels(cluster)).containsExactly("2");
            assertThat(cluster.get("/v1/audit").body()).contains("tier disable", "channel 2 at 800 kbit/s");

            cluster.call("PUT", TIERS + "/1/800", "{'expires_in_s': 3600}");
            assertThat(channels(cluster)).containsExactly("1", "2");
            cluster.call("PUT", TIERS + "/1/800", "{'expires_in_s': 1}");
            ThreeControllers.await(() -> channels(cluster).size() == 1);
            assertThat(cluster.call("DELETE", TIERS + "/2/800", "").status()).isEqualTo(200);
            assertThat(channels(cluster)).isEmpty();
        }
    }

    @Test
    void disablingManyTiersKeepsTheNetworkBeforeForARollback(@TempDir Path folder) throws Exception {
        try (ThreeControllers cluster = new ThreeControllers(folder, Address.LOOPBACK, BuiltIn.network(10))) {
            ObjectNode renamed = (ObjectNode) cluster.get("/v1/config").json();
            ((ObjectNode) renamed.at("/channels/0")).put("name", "mistake");
            assertThat(cluster.call("PUT", "/v1/config", "{'config': " + renamed + "}")
                            .status())
                    .isEqualTo(200);
            for (int channel = 1; channel <= 10; channel++) {
                assertThat(cluster.call("PUT", TIERS + "/" + channel + "/800", "{}")
                                .status())
                        .isEqualTo(200);
            }

            assertThat(cluster.get("/v1/config?version=1").status()).isEqualTo(200);
            assertThat(cluster.get("/v1/config?version=2").status()).isEqualTo(200);
            assertThat(cluster.get("/v1/config/versions")
                            .json()
                            .path("previous_network")
                            .asLong())
                    .isEqualTo(1);
        }
    }

    @Test
    void noChangeLeavesAChannelOnlyDisabledTiers(@TempDir Path folder) throws Exception {
        try (ThreeControllers cluster = new ThreeControllers(folder, Address.LOOPBACK, BuiltIn.network(1))) {
            cluster.call("PUT", TIERS + "/1/400", "{}");
            ObjectNode network = (ObjectNode) cluster.get("/v1/config").json();
            var lowest = network.at("/channels/0/tiers/0");
            ((ObjectNode) network.at("/channels/0")).putArray("tiers").add(lowest);

            assertThat(cluster.call("PUT", "/v1/config", "{'config': " + network + "}")
                            .body())
                    .contains("only disabled tiers");
        }
    }

    private static List<String> channels(ThreeControllers cluster) {
        return cluster.get(TIERS).json().findValuesAsText("channel");
    }
}
