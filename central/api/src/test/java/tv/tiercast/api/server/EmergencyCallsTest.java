package tv.tiercast.api.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.core.lineup.BuiltIn;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.config.SiteConfig;
import tv.tiercast.runtime.Address;

class EmergencyCallsTest {
    private static final String PATH = "/v1/emergencies";

    @Test
    void theNewestBroadcastCountsAndEachOutlastsARollback(@TempDir Path folder) throws Exception {
        NetworkConfig.Builder network = BuiltIn.network(3).toBuilder();
        for (String region : List.of("North East", "north-east", "south")) {
            network.addSites(SiteConfig.newBuilder()
                    .setId(network.getSitesCount())
                    .setRegion(region)
                    .setUplinkKbps(1_000)
                    .setTvShare(1));
        }
        try (ThreeControllers cluster = new ThreeControllers(folder, Address.LOOPBACK, network.build())) {
            assertThat(cluster.call("PUT", PATH, "{'channel': '1', 'region': '', 'expires_in_s': 60}")
                            .body())
                    .contains("give either");
            assertThat(cluster.call("PUT", PATH, "{'channel': '1', 'everywhere': true}")
                            .body())
                    .contains("needs a length");
            assertThat(cluster.call("PUT", PATH, "{'channel': '1', 'region': 'west', 'expires_in_s': 60}")
                            .status())
                    .isEqualTo(404);

            cluster.call("PUT", PATH, "{'channel': '1', 'everywhere': true, 'expires_in_s': 600}");
            assertThat(cluster.call("PUT", PATH, "{'channel': '3', 'region': 'NORTHEAST', 'expires_in_s': 600}")
                            .json()
                            .findValuesAsText("pending_sites"))
                    .containsExactly("2", "0,1");

            ObjectNode fewer = (ObjectNode) cluster.get("/v1/config").json();
            fewer.withArray("channels").remove(2);
            assertThat(cluster.call("PUT", "/v1/config", "{'config': " + fewer + "}")
                            .body())
                    .contains("channel 3 carries an emergency broadcast");
            assertThat(cluster.call("PUT", "/v1/config", "{'roll_back_to': 1}").status())
                    .isEqualTo(200);

            assertThat(cluster.call("DELETE", PATH + "?region=south", "").body())
                    .contains("one runs everywhere");
            assertThat(cluster.call("DELETE", PATH + "?region=north-east", "")
                            .json()
                            .findValuesAsText("pending_sites"))
                    .containsExactly("0-2");
            assertThat(cluster.get("/v1/audit").body()).contains("channel 3 in North East, for 600 s", "emergency end");
        }
    }
}
