package tv.tiercast.api.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.core.lineup.BuiltIn;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.runtime.Address;

class PortsCallsTest {
    private static final String FLEET = "site,viewer,port~0,1,p1~0,2,p2~0,3,p3~1,4,p1~2,5,p1~";

    @Test
    void anUploadIsCheckedWholeAndAudited(@TempDir Path folder) throws Exception {
        try (ThreeControllers cluster = new ThreeControllers(folder)) {
            assertThat(states(upload(cluster, FLEET, ", 'dry_run': true")))
                    .containsExactly("checked", "checked", "checked");
            assertThat(cluster.get("/v1/sites/0/ports").status()).isEqualTo(404);
            assertThat(states(upload(cluster, "\uFEFF" + FLEET, ""))).containsExactly("stored", "stored", "stored");
            assertThat(states(cluster.get("/v1/ports"))).containsExactly("pending", "pending", "pending", "none");

            ThreeControllers.Response cutShort = upload(cluster, "site,viewer,port~1,4,p9~0,1,p1~", "");
            assertThat(cutShort.status()).isEqualTo(409);
            assertThat(cutShort.body()).contains("1 of 3 at site 0");
            assertThat(upload(cluster, "viewer,port~", ", 'site': '2'").status())
                    .isEqualTo(409);
            assertThat(upload(cluster, FLEET + "9,6,p1~", "").body()).contains("table:7: the network has no site");
            assertThat(upload(cluster, "", ", 'packed': [{'site': 1, 'rows': 'AAAA'}]")
                            .body())
                    .contains("site 1: the packed table cannot be read");
            assertThat(upload(cluster, "site,viewer,port,line_packages~1,4,p1,sprot~", ", 'dry_run': true")
                            .body())
                    .contains("the network has no package sprot");
            assertThat(portsAt(cluster, 1)).containsExactly("p1");

            assertThat(states(upload(cluster, "site,viewer,port~1,4,p1~0,1,p7~", ", 'allow_removal': true")))
                    .containsExactly("stored", "unchanged");
            assertThat(portsAt(cluster, 0)).containsExactly("p7");
            assertThat(portsAt(cluster, 2)).containsExactly("p1");
            assertThat(cluster.get("/v1/audit").json().findValuesAsText("detail"))
                    .filteredOn(detail -> detail.contains("viewers added"))
                    .containsExactly(
                            "5 viewers added, 0 changed and 0 removed at sites 0-2",
                            "with leave to remove: 0 viewers added, 1 changed and 2 removed at sites 0");

            cluster.stop(1);
            cluster.stop(2);
            assertThat(upload(cluster, FLEET, "").status()).isEqualTo(503);
        }
    }

    @Test
    void aFleetTakesSeveralBatchesAndPages(@TempDir Path folder) throws Exception {
        NetworkConfig.Builder network = BuiltIn.network(2).toBuilder().clearSites();
        StringBuilder table = new StringBuilder("site,viewer,port~");
        Random random = new Random(1);
        for (int site = 0; site < 600; site++) {
            network.addSitesBuilder().setId(site).setUplinkKbps(1_000_000).setTvShare(1);
            for (int line = 0; line < 100; line++) {
                table.append(site + "," + random.nextLong(1, 1L << 40) + ",p" + line + "~");
            }
        }
        try (ThreeControllers cluster = new ThreeControllers(folder, Address.LOOPBACK, network.build())) {
            assertThat(states(upload(cluster, table.toString(), "")))
                    .hasSize(600)
                    .containsOnly("stored");
            assertThat(states(upload(cluster, table.toString(), "")))
                    .hasSize(600)
                    .containsOnly("unchanged");
        }
    }

    private static ThreeControllers.Response upload(ThreeControllers cluster, String lines, String more) {
        return cluster.call("POST", "/v1/ports", "{'table': '" + lines.replace("~", "\\n") + "'" + more + "}");
    }

    private static List<String> states(ThreeControllers.Response response) {
        assertThat(response.status()).as(response.body()).isEqualTo(200);
        return response.json().findValuesAsText("state");
    }

    private static List<String> portsAt(ThreeControllers cluster, int site) {
        return cluster.get("/v1/sites/" + site + "/ports").json().findValuesAsText("port");
    }
}
