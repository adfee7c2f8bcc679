package tv.tiercast.agent.web;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tv.tiercast.protocol.GroupAddress;
import tv.tiercast.protocol.viewer.Assignment;

class PlayerJsonTest {
    @Test
    void aSourceStandsBesideItsGroupSoThatOlderPlayersStillReadTheGroup() {
        GroupAddress address = GroupAddress.parse("192.0.2.1@232.1.1.1:5004");
        Assignment.Builder assignment =
                Assignment.newBuilder().setChannel(1).setKbps(400).setAddress(address.packed());

        assertThat(PlayerJson.of(assignment.build()).has("source")).isFalse();
        assertThat(PlayerJson.of(assignment.setSource(address.source()).build()).toString())
                .contains("\"group\":\"232.1.1.1:5004\",\"source\":\"192.0.2.1\"");
    }
}
