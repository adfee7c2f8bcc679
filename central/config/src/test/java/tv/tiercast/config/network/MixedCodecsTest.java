package tv.tiercast.config.network;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.protocol.config.DeviceConfig;
import tv.tiercast.protocol.config.NetworkConfig;

class MixedCodecsTest extends NetworkFolder {
    private static final String MIXED = channel("""
            fps: 25, tiers: [{kbps: 64, codec: aac}, {kbps: 500, height: 360, codec: h264},
              {kbps: 900, height: 720, codec: hevc}, {kbps: 2000, height: 720, codec: h264},
              {kbps: 4000, height: 1080, codec: hevc}]""");

    private static final String DEVICES = """
            devices:
              - {name: plain, distance_heights: 3, screen_lines: 1080}
              - {name: agile, distance_heights: 3, screen_lines: 1080, switches_codec: true}
              - {name: modern, distance_heights: 3, screen_lines: 1080, codecs: [hevc]}
              - {name: small, distance_heights: 3, screen_lines: 1080, max_height: 720}
            """;

    @Test
    void aDeviceKeepsToTheCodecOfItsLowestPictureUnlessItSwitches() {
        Ladder ladder = ladderOf(read(MIXED + DEVICES));

        assertThat(List.of(ladder.playable(0), ladder.playable(1), ladder.playable(2), ladder.playable(3)))
                .containsExactly(0b01011, 0b11111, 0b10101, 0b01011);
        assertThat(warnings)
                .singleElement()
                .asString()
                .contains("viewers on plain keep to h264, so they never get 1080p25", "switches_codec: true");
    }

    @Test
    void radioKeepsToOneDecoder() {
        String tiers = "tiers: [{kbps: 48, codec: he-aac}, {kbps: 128, codec: aac}, {kbps: 256, codec: mp2}]";

        assertThat(ladderOf(read(channel(tiers))).playable(0)).isEqualTo(0b011);
    }

    @Test
    void aNetworkThatWasStoredWithoutTheKeyIsPlannedAndExportedAsItRan() {
        NetworkConfig.Builder stored = read(MIXED).toBuilder();
        stored.getDevicesBuilderList().forEach(DeviceConfig.Builder::clearSwitchesCodec);

        assertThat(ladderOf(stored.build()).playable(0)).isEqualTo(0b11111);
        assertThat(ladderOf(read(NetworkExport.toYaml(stored.build()))).playable(0))
                .isEqualTo(0b11111);
        assertThat(NetworkDiff.between(stored.build(), read(MIXED)))
                .contains("~ device tv: switches_codec unstated -> false");
        assertThat(read(NetworkExport.toYaml(read(MIXED + DEVICES)))).isEqualTo(read(MIXED + DEVICES));
    }

    @Test
    void aNetworkOfOneCodecIsStoredAsBefore() {
        assertThat(read(SITE + "catalog: built-in").getDevicesList()).noneMatch(DeviceConfig::hasSwitchesCodec);
    }

    @Test
    void theExampleWithholdsNoPicture() {
        NetworkFile.read(Path.of("../../examples/network/network.yaml"), warnings::add);

        assertThat(warnings).noneMatch(warning -> warning.contains("keep to"));
    }

    private static Ladder ladderOf(NetworkConfig network) {
        return Lineup.of(network).ladders().get(0);
    }
}
