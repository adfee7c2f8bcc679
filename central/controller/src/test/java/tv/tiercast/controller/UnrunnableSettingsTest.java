package tv.tiercast.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tv.tiercast.controller.operator.Settings;
import tv.tiercast.controller.operator.SettingsEdits;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.runtime.BadInputException;

/** Two names that differ in memory, and are alike once they have been encoded. */
class UnrunnableSettingsTest {
    private final TestCluster cluster = new TestCluster();
    private final Settings first = cluster.operator(0).settings();

    @Test
    void theyAreRefusedBeforeTheyAreProposed() {
        assertThatThrownBy(() -> cluster.operator(0).updateSettings(unrunnable()))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining("defined twice");
    }

    @Test
    void aClusterThatAnEarlierReleaseLetThemIntoStartsWithItsData() throws Exception {
        cluster.declare(0, 1, TestCluster.declaration(1, 5_000));
        cluster.await(cluster.node(0).cluster().updateSettings(1, unrunnable().toByteString()));
        cluster.run(500);
        cluster.controllers.forEach(machine -> machine.restart());
        cluster.await("the cluster to be ready", () -> IntStream.range(0, 3).allMatch(cluster::isReady));

        assertThat(cluster.state(2, 1).getBudgetKbps()).isEqualTo(5_000);
        assertThat(cluster.operator(2).settings().getConfig())
                .isEqualTo(first.getConfig().toBuilder().setVersion(2).build());
        cluster.configure(config -> config.addSites(TestCluster.site(4)));
        assertThat(cluster.operator(0).settings().getEarlierConfigs(0).getChannelsList())
                .isEqualTo(first.getConfig().getChannelsList());
    }

    private Settings unrunnable() {
        NetworkConfig.Builder config = first.getConfig().toBuilder();
        config.getChannelsBuilder(0).setName("Sport \ud83c");
        config.getChannelsBuilder(1).setName("Sport \ud83e");
        return SettingsEdits.withConfig(first, config.build());
    }
}
