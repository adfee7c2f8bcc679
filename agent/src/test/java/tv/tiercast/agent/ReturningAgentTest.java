package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.protocol.viewer.Answer.Outcome.ADMITTED;

import org.junit.jupiter.api.Test;
import tv.tiercast.runtime.Address;
import tv.tiercast.simulator.SimNetwork;

/** An agent that starts while the site has no owner loses no time once it could serve it. */
class ReturningAgentTest {
    private static final Address SECOND = Address.loopback(7501);

    private final Rig rig = new Rig();
    private final Player viewer = rig.watching(1, 5);

    @Test
    void aLeaveThatWaitedAtAnAgentWithoutTheSiteIsDoneAsSoonAsItHasIt() {
        SimNetwork.Partition cut = rig.cutOff();
        rig.agent.restart();
        rig.run(4_000);
        viewer.reporting = false;
        viewer.ask(0);
        rig.run(16_000);
        cut.heal();
        rig.await("the grant", 5_000, () -> rig.controllers.ledger.owner().getEpoch() == 2);
        assertThat(viewer.outcome(300).getOutcome()).isEqualTo(ADMITTED);
    }

    @Test
    void soIsOneThatWasMadeUnderTheAgentBeforeIt() {
        SimNetwork.Partition cut = rig.cutOff();
        viewer.reporting = false;
        viewer.ask(0);
        rig.run(100);
        rig.agent.restart();
        rig.run(19_500);
        cut.heal();
        rig.await("the grant", 5_000, () -> rig.controllers.ledger.owner().getEpoch() == 2);
        assertThat(viewer.outcome(300).getOutcome()).isEqualTo(ADMITTED);
    }

    @Test
    void aStandbyThatStartsBesideAnEmptyForwarderMendsItWithoutWaitingForAFirstOwner() {
        rig.agent.kill();
        rig.forwarder.kill();
        rig.forwarder.disk().erase();
        rig.forwarder.restart();
        rig.startAgent("second", SECOND, StartingRole.STANDBY);
        rig.run(5_000);
        assertThat(rig.holdings).containsKey(1L);
    }
}
