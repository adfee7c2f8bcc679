package tv.tiercast.api.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import tv.tiercast.api.model.Status;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.config.TierConfig;

class OldNodesTest {
    private static final NetworkConfig PLAIN = network(tier -> tier.setWidth(854));
    private static final NetworkConfig SOURCED = network(tier -> tier.setSource(1));

    @Test
    void whatAnOldNodeWouldIgnoreIsRefusedUntilAllAreNew() {
        assertThatThrownBy(() -> OldNodes.requireAbleToRun(SOURCED, PLAIN, status("0.2.0", "")))
                .hasMessageContainingAll("the source address of channel 7 at 900 kbit/s", "the forwarder of sites 2-5");
        assertThatThrownBy(
                        () -> OldNodes.requireAbleToRun(network(tier -> tier.setHdr("pq")), PLAIN, status("", "0.2.0")))
                .hasMessageContainingAll("HDR", "controller 0");
        assertThatThrownBy(() -> OldNodes.requireAbleToRun(network(tier -> tier.setWidth(1150)), PLAIN, status("", "")))
                .hasMessageContaining("width");
        assertThatCode(() -> OldNodes.requireAbleToRun(SOURCED, PLAIN, status("0.2.0", "0.2.0")))
                .doesNotThrowAnyException();
    }

    @Test
    void otherChangesGoThroughAndANodeThatTurnsUpLaterRaisesAnAlarm() {
        Status old = status("0.2.0", "");
        assertThatCode(() -> {
                    OldNodes.requireAbleToRun(PLAIN, SOURCED, old);
                    OldNodes.requireAbleToRun(SOURCED, SOURCED, old);
                })
                .doesNotThrowAnyException();
        assertThat(OldNodes.alarms(PLAIN, old)).isEmpty();
        assertThat(OldNodes.alarms(SOURCED, old))
                .singleElement()
                .asString()
                .contains("old_node", "forwarder of sites 2-5");
    }

    private static Status status(String controller, String forwarder) {
        Status.Builder status = Status.newBuilder();
        status.addControllersBuilder().setVersion(controller);
        status.addControllersBuilder().setId(1).setGone(true);
        status.addSiteNodesBuilder().setRole("forwarder").setSites("2-5").setVersion(forwarder);
        return status.build();
    }

    private static NetworkConfig network(Consumer<TierConfig.Builder> edit) {
        NetworkConfig.Builder network = NetworkConfig.newBuilder();
        edit.accept(network.addChannelsBuilder()
                .setNumber(7)
                .addTiersBuilder()
                .setKbps(900)
                .setHeight(480));
        return network.build();
    }
}
