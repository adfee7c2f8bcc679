package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.config.NetworkConfig;

/** The viewer holds 2,500 kbit/s. The next tier, of 4,500, is in another codec, and the one after has 9,000. */
class SkippedTiersTest {
    private final AgentRig rig = new AgentRig();

    @ParameterizedTest
    @CsvSource({"false, 50000, 9000", "true, 50000, 4500", "false, 3000, 2500"})
    void aLoneReportIsGoodForOneStepThatTheDeviceCanPlay(boolean switchesCodec, int linkKbps, int ceilingKbps) {
        NetworkConfig.Builder network = rig.controllers.network.toBuilder();
        network.getChannelsBuilder(4).getTiersBuilder(4).setCodec("h264");
        network.getDevicesBuilder(2).setSwitchesCodec(switchesCodec);
        rig.controllers.network = network.setVersion(2).build();
        rig.agent.restart();
        rig.run(3_000);
        Player viewer = rig.watching(1, 5);
        viewer.bandwidthKbps = linkKbps;

        for (int second = 0; second <= 40; second++) {
            viewer.reporting = second % 4 == 0;
            rig.run(1_000);
        }
        viewer.reporting = false;
        rig.run(1_000);

        int link = rig.controllers.measurements.link(1);
        assertThat(LinkState.isFresh(link)).isTrue();
        assertThat(LinkState.ceilingKbps(link)).isEqualTo(ceilingKbps);
    }
}
