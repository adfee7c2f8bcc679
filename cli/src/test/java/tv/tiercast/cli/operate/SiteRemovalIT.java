package tv.tiercast.cli.operate;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.api.client.OperatorClient;
import tv.tiercast.api.model.ConfigChange;
import tv.tiercast.api.model.ConfigRequest;
import tv.tiercast.api.wire.Endpoints;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ticket.Ticket;

class SiteRemovalIT {
    @Test
    void aSiteThatHasOnlyJustAdmittedAViewerIsNotRemoved(@TempDir Path home) throws Exception {
        try (LocalCluster cluster = new LocalCluster(home)) {
            cluster.start(LocalCluster.EXAMPLE.resolve("network.yaml"));
            try (ViewerCrowd crowd = new ViewerCrowd(cluster);
                    OperatorClient client = new OperatorClient(cluster.profile())) {
                NetworkConfig network = client.call(Endpoints.CONFIG, ConfigRequest.getDefaultInstance());
                int last = network.getSitesCount() - 1;
                for (int site = 0; site <= last; site++) {
                    ConfigChange removal = ConfigChange.newBuilder()
                            .setConfig(network.toBuilder().removeSites(site))
                            .build();
                    crowd.join(
                            Ticket.parse(client.ticket(site + 1, site, Priority.BASIC)
                                    .getTicket()),
                            "tv",
                            1);
                    if (site == last) {
                        // The controllers then never hear that the join was delivered.
                        cluster.killBothAgents();
                        cluster.awaitStatus(status -> status.getTotals().getSitesConnected() == 0);
                    }

                    assertThatThrownBy(() -> client.call(Endpoints.CONFIG_APPLY, removal))
                            .hasMessageContaining("still have viewers, or may have: " + site);
                }
            }
        }
    }
}
