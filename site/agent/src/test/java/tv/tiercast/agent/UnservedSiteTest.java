package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.protocol.viewer.Answer.Outcome.ADMITTED;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.forwarder.ForwarderNode;
import tv.tiercast.forwarder.ForwarderSettings;
import tv.tiercast.forwarder.plane.ByteCounters;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.SiteSet;
import tv.tiercast.simulator.SimNetwork;

/** An agent that still hears its controllers and its forwarder, but cannot serve the site, leaves no request waiting. */
class UnservedSiteTest {
    private final AgentRig rig = new AgentRig();
    private final Player viewer = rig.watching(1, 5);

    @Test
    void oneThatNoControllerHearsIsCutOff() {
        rig.run(300);
        rig.controllers.echoedMs = rig.controllers.siteNowMs();
        SimNetwork.Partition mute = rig.world.network().blockOneWay(List.of(rig.agent), List.of(rig.cluster));
        rig.run(2_000);
        assertThat(viewer.tune(6).getReason()).isEqualTo(Reason.CUT_OFF);

        mute.heal();
        rig.controllers.echoedMs = 0;
        rig.run(1_000);
        assertThat(viewer.tune(6).getOutcome()).isEqualTo(ADMITTED);
    }

    @Test
    void oneThatItsForwarderNoLongerHostsHasItsForwarderDown() {
        restartForwarderFor(SiteSet.parse("8"));
        assertThat(rig.controllers.summary.getForwarderDown()).isTrue();
        assertThat(viewer.tune(6).getReason()).isEqualTo(Reason.FORWARDER_DOWN);

        restartForwarderFor(AgentRig.SITES);
        assertThat(viewer.tune(6).getOutcome()).isEqualTo(ADMITTED);
    }

    @Test
    void anAgentThatLosesItToOneBehindAnotherForwarderSendsItsViewersThere() {
        Address listen = Address.loopback(7501);
        rig.startElsewhere(listen);
        rig.run(20_000);

        assertThat(rig.controllers.ledger.owner().getEpoch()).isEqualTo(2);
        assertThat(viewer.agent).isEqualTo(listen.resolve());
        assertThat(viewer.tune(6).getOutcome()).isEqualTo(ADMITTED);
    }

    private void restartForwarderFor(SiteSet sites) {
        rig.forwarder.kill();
        rig.forwarder.start(platform -> new ForwarderNode(
                platform, new ForwarderSettings(AgentRig.FORWARDER, Path.of("f"), sites), ByteCounters.FACTORY));
        rig.run(2_000);
    }
}
