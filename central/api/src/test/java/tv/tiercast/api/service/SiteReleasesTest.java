package tv.tiercast.api.service;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.controller.query.SiteState;
import tv.tiercast.protocol.vitals.NodeVitals;

class SiteReleasesTest {
    @Test
    void everyNodeThatIsHeardIsListedUnderItsRelease() {
        SiteState.Builder site = SiteState.newBuilder()
                .setConnected(true)
                .addVitals(node("agent", "7"))
                .addVitals(node("forwarder", "7")
                        .addAttached(node("relay", "6"))
                        .addAttached(node("relay", "7"))
                        .addAttached(node("monitor", "")));
        List<SiteState> sites = List.of(
                site.build(),
                site.setSite(1)
                        .setForwarderDown(true)
                        .addVitals(node("standby", "6"))
                        .build(),
                site.setSite(2).setConnected(false).build(),
                SiteState.newBuilder().setSite(3).setConnected(true).build());
        assertThat(SiteReleases.of(sites))
                .map(nodes -> nodes.getRole() + "/" + nodes.getVersion() + "/" + nodes.getSites())
                .containsExactly(
                        "agent//3",
                        "agent/7/0,1",
                        "standby/6/1",
                        "forwarder//3",
                        "forwarder/7/0",
                        "relay/6/0",
                        "relay/7/0",
                        "monitor//0");
    }

    private static NodeVitals.Builder node(String role, String version) {
        return NodeVitals.newBuilder().setRole(role).setVersion(version);
    }
}
