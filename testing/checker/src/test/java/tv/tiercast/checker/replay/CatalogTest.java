package tv.tiercast.checker.replay;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tv.tiercast.protocol.config.ChannelConfig;
import tv.tiercast.protocol.config.DeviceConfig;
import tv.tiercast.protocol.config.NetworkConfig;

class CatalogTest {
    @Test
    void onlyADeviceThatIsStatedNotToSwitchKeepsToOneCodec() {
        assertThat(rates(DeviceConfig.newBuilder())).containsExactly(48, 128, 256, 500, 900, 2000);
        assertThat(rates(DeviceConfig.newBuilder().setSwitchesCodec(true))).hasSize(6);
        assertThat(rates(DeviceConfig.newBuilder().setSwitchesCodec(false))).containsExactly(48, 128, 500, 2000);
        assertThat(rates(DeviceConfig.newBuilder().setSwitchesCodec(false).addCodecs("hevc")))
                .containsExactly(48, 128, 900);
    }

    private static int[] rates(DeviceConfig.Builder device) {
        ChannelConfig.Builder channel = ChannelConfig.newBuilder().setNumber(1);
        channel.addTiersBuilder().setKbps(48).setCodec("he-aac");
        channel.addTiersBuilder().setKbps(128).setCodec("aac");
        channel.addTiersBuilder().setKbps(256).setCodec("mp2");
        channel.addTiersBuilder().setKbps(500).setHeight(360).setCodec("h264");
        channel.addTiersBuilder().setKbps(900).setHeight(720).setCodec("hevc");
        channel.addTiersBuilder().setKbps(2000).setHeight(720).setCodec("h264");
        NetworkConfig network = NetworkConfig.newBuilder()
                .addChannels(channel)
                .addDevices(device.setName("tv"))
                .build();
        PlayableTiers menu = new Catalog(network).menu(1, "tv");
        return IntStream.range(0, menu.tiers()).map(menu::kbps).toArray();
    }
}
