package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.agent.ScriptedControllers.JOIN_KBPS;
import static tv.tiercast.agent.ScriptedControllers.RAISED_KBPS;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.simulator.SimNetwork;

/** A new owner plans with the reports that another agent took, for as long as they are fresh. */
class PassedReportsTest extends SiteThatPlans {
    @Test
    void anAgentThatRestartedInACutOffRegainsItsSiteWithTheStandInsReports() {
        SimNetwork.Partition cutOff = restartTheOwnerInACutOff();
        viewer.reporting = false;
        cutOff.heal();
        controllers.raiseGoals();

        awaitTold(RAISED_KBPS, 2_000);
        assertThat(controllers.owner().getViewerAddress()).isEqualTo(AgentRig.AGENT.toString());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void butRaisesNobodyOnThoseThatHaveGrownOld(boolean onTheWay) {
        SimNetwork.Partition cutOff = restartTheOwnerInACutOff();
        var lag = rig.world.network().blockOneWay(List.of(rig.forwarder), onTheWay ? List.of(rig.agent) : List.of());
        viewer.reporting = false;
        rig.run(4_000);
        lag.heal();
        cutOff.heal();
        controllers.raiseGoals();
        rig.run(5_000);

        assertThat(controllers.ledger.owner().getEpoch()).isGreaterThan(1);
        assertThat(rig.ratesHeld.get(1L)).containsExactly(JOIN_KBPS);
    }

    @Test
    void anOwnerThatIsReplacedHandsItsReportsOver() {
        rig.startRival("rival", STANDBY);
        rig.await("the grant", 10_000, () -> controllers.owner().getEpoch() == 2);
        viewer.reporting = false;
        controllers.raiseGoals();

        awaitTold(RAISED_KBPS, 1_000);
    }

    /** The standby stays cut off when the returned partition is healed. */
    private SimNetwork.Partition restartTheOwnerInACutOff() {
        rig.world.network().partition(startStandby(), rig.cluster);
        SimNetwork.Partition cutOff = rig.cutOff();
        rig.agent.kill();
        rig.run(6_000);
        rig.agent.restart();
        rig.run(6_000);
        assertThat(viewer.agent).isEqualTo(STANDBY.resolve());
        return cutOff;
    }
}
