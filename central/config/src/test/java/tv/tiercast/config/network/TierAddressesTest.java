package tv.tiercast.config.network;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Test;
import tv.tiercast.core.lineup.BuiltIn;
import tv.tiercast.core.lineup.InventedAddresses;
import tv.tiercast.protocol.config.NetworkConfig;

class TierAddressesTest {
    private final NetworkConfig bare = TierAddresses.builtInCatalog();
    private final NetworkConfig running = TierAddresses.fill(bare, NetworkConfig.getDefaultInstance());

    @Test
    void anInventedAddressStaysMarkedUntilARealOneIsGiven() {
        assertThat(lacking(running)).hasSize(BuiltIn.CHANNELS);
        assertThat(TierAddresses.fill(bare, running)).isEqualTo(running);
        assertThat(TierAddresses.fill(running, running)).isEqualTo(running);
        assertThat(NetworkExport.toYaml(running)).doesNotContain("address");

        NetworkConfig.Builder edited = running.toBuilder();
        edited.getChannelsBuilder(0).getTiersBuilderList().forEach(tier -> tier.setAddress(tier.getAddress() + 4));
        assertThat(lacking(TierAddresses.fill(edited.build(), running)))
                .doesNotContain(1)
                .contains(2);
    }

    @Test
    void anAddressThatWasStoredWithoutAMarkCountsAsReal() {
        NetworkConfig stored = BuiltIn.network(BuiltIn.CHANNELS);
        assertThat(TierAddresses.fill(bare, stored)).isEqualTo(stored);
    }

    private static Set<Integer> lacking(NetworkConfig network) {
        return InventedAddresses.of(network).namesByChannel().keySet();
    }
}
