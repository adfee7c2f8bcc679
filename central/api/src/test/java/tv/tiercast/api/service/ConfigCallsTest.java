package tv.tiercast.api.service;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tv.tiercast.controller.operator.Settings;
import tv.tiercast.controller.operator.SettingsEdits;
import tv.tiercast.core.lineup.BuiltIn;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.config.TicketKey;
import tv.tiercast.replication.Replica;

class ConfigCallsTest {
    @Test
    void aLargeNetworkKeepsOnlyTheVersionsThatFitInALogEntry() {
        NetworkConfig.Builder large = BuiltIn.network(1).toBuilder();
        IntStream.range(0, 30_000)
                .forEach(id -> large.addSitesBuilder().setId(id).setName("x".repeat(50)));
        Settings settings = SettingsEdits.first(large.build(), TicketKey.getDefaultInstance(), ByteString.EMPTY);
        for (int i = 0; i < 8; i++) {
            settings = SettingsEdits.trimmed(SettingsEdits.withConfig(settings, large.build()));
        }
        assertThat(settings.getSerializedSize()).isLessThan(Replica.MAX_ENTRY_BYTES - (1 << 20));
        assertThat(settings.getEarlierConfigsList())
                .extracting(NetworkConfig::getVersion)
                .containsExactly(8L, 7L);
    }
}
