package tv.tiercast.api.server;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.api.client.ClientProfile;
import tv.tiercast.api.client.OperatorClient;
import tv.tiercast.api.model.BudgetRequest;
import tv.tiercast.core.lineup.BuiltIn;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.runtime.Address;

class PlannedShareTest {
    @Test
    void aShareThatTheClientHasPlannedFollowsTheUplink(@TempDir Path folder) throws Exception {
        NetworkConfig.Builder network = BuiltIn.network(2).toBuilder();
        network.addSitesBuilder().setUplinkKbps(12_346).setTvShare(1);
        BudgetRequest.Builder half = BudgetRequest.newBuilder().setStartsWallMs(System.currentTimeMillis() + 3_600_000);
        half.addBudgetsBuilder().setSite(0).setShare(0.5);

        try (ThreeControllers cluster = new ThreeControllers(folder, Address.LOOPBACK, network.build());
                OperatorClient client = new OperatorClient(ClientProfile.load(cluster.keys.profile()))) {
            OperatorClient.await(client.declare(half.build()));
            cluster.call(
                    "PUT",
                    "/v1/config",
                    "{'config': " + cluster.get("/v1/config").body().replaceAll("\\b12346\\b", "100000") + "}");

            ThreeControllers.await(() -> cluster.get("/v1/budgets")
                            .json()
                            .at("/budgets/0/least_kbps")
                            .asLong()
                    == 50_000);
        }
    }
}
