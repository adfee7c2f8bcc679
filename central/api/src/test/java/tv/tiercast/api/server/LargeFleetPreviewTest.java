package tv.tiercast.api.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.api.client.OperatorClient;
import tv.tiercast.api.model.ConfigChange;
import tv.tiercast.api.model.WhatIfRequest;
import tv.tiercast.api.wire.Endpoints;
import tv.tiercast.core.lineup.BuiltIn;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.runtime.Address;

class LargeFleetPreviewTest {
    private static final int SITES = 1000;

    @Test
    void aPreviewLooksAtEverySite(@TempDir Path folder) throws Exception {
        NetworkConfig.Builder fleet = BuiltIn.network(2).toBuilder();
        IntStream.range(0, SITES)
                .forEach(id -> fleet.addSitesBuilder()
                        .setId(id)
                        .setUplinkKbps(1_000_000)
                        .setTvShare(0.8));
        try (ThreeControllers cluster = new ThreeControllers(folder, Address.LOOPBACK, fleet.build());
                OperatorClient client = new OperatorClient(cluster.profile())) {
            ConfigChange change =
                    ConfigChange.newBuilder().setConfig(fleet.removeChannels(1)).build();
            WhatIfRequest.Builder cut = WhatIfRequest.newBuilder();
            cut.addBudgetsBuilder().setSites("all").setKbps(1000);

            assertThat(client.call(Endpoints.CONFIG_PREVIEW, change).getImpact().getBySiteCount())
                    .isEqualTo(SITES);
            assertThat(client.call(Endpoints.WHAT_IF, cut.build()).getBySiteCount())
                    .isEqualTo(SITES);
        }
    }
}
