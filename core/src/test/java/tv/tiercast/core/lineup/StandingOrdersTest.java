package tv.tiercast.core.lineup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import tv.tiercast.protocol.config.ChannelConfig;
import tv.tiercast.protocol.config.DisabledTier;
import tv.tiercast.protocol.config.NetworkConfig;

/** The tier of 800 kbit/s is disabled, and a rule reserves it. */
class StandingOrdersTest {
    private final NetworkConfig plain = BuiltIn.network(1);
    private final NetworkConfig running = withOrders();
    private final NetworkConfig without = changed(channel -> channel.removeTiers(1));

    @Test
    void ordersFollowTheirTierToACorrectedRateAndBack() {
        NetworkConfig corrected = StandingOrders.carriedOver(
                List.of(running), changed(channel -> channel.getTiersBuilder(1).setKbps(910)));

        assertThat(corrected.getDisabledTiersList())
                .extracting(DisabledTier::getKbps)
                .containsExactly(910);
        assertThat(corrected.getChannelRules(0).getReserveKbps()).isEqualTo(910);
        assertThat(StandingOrders.carriedOver(List.of(corrected, running), plain))
                .isEqualTo(running);
    }

    @Test
    void anotherTierThatTakesARemovedOnesAddressStaysInService() {
        NetworkConfig shifted = changed(channel -> channel.removeTiers(1)
                .getTiersBuilder(1)
                .setAddress(plain.getChannels(0).getTiers(1).getAddress()));

        assertThat(StandingOrders.carriedOver(List.of(running), shifted).getDisabledTiersList())
                .isEmpty();
    }

    @Test
    void aRollbackBringsARemovedTierBackAsItLastWas() {
        assertThat(StandingOrders.carriedOver(List.of(without, running, plain), plain)
                        .getDisabledTiersList())
                .isEqualTo(running.getDisabledTiersList());
        assertThat(StandingOrders.carriedOver(List.of(without, plain, running), running)
                        .getDisabledTiersList())
                .isEmpty();
    }

    private NetworkConfig withOrders() {
        NetworkConfig.Builder network = plain.toBuilder();
        network.addDisabledTiersBuilder().setChannel(1).setKbps(800);
        network.addChannelRulesBuilder().setChannel(1).setReserveKbps(800);
        return network.build();
    }

    private NetworkConfig changed(Consumer<ChannelConfig.Builder> edit) {
        NetworkConfig.Builder network = plain.toBuilder();
        edit.accept(network.getChannelsBuilder(0));
        return network.build();
    }
}
