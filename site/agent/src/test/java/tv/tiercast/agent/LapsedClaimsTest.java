package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.runtime.Address;
import tv.tiercast.simulator.Machine;
import tv.tiercast.simulator.SimNetwork;

/** The agent says when a viewer has been unmeasured for too long to keep a claim. */
class LapsedClaimsTest {
    private final AgentRig rig = new AgentRig();
    private final Player viewer = rig.watching(1, 5);

    @Test
    void aClaimLapsesAfterFifteenSecondsWithoutAStateUntilTheViewerIsMeasuredAgain() {
        fallSilent();
        rig.run(16_000);
        assertThat(link()).isEqualTo(LinkState.NONE);
        rig.run(3_500);
        assertThat(link()).isEqualTo(LinkState.LAPSED);

        viewer.reporting = true;
        rig.run(3_000);
        assertThat(LinkState.showsGoal(link())).isTrue();
    }

    @Test
    void timeInWhichTheSiteIsCutOffIsNoSilence() {
        fallSilent();
        SimNetwork.Partition cut = rig.cutOff();
        rig.run(30_000);
        cut.heal();

        rig.run(10_000);
        assertThat(link()).isEqualTo(LinkState.NONE);
        rig.run(15_000);
        assertThat(link()).isEqualTo(LinkState.LAPSED);
    }

    @Test
    void aStandbyGoesOnFromTheOwnersCount() {
        rig.startStandby("standby", Address.loopback(7501));
        fallSilent();
        rig.run(14_500);
        rig.agent.kill();

        rig.run(3_000);
        assertThat(link()).isEqualTo(LinkState.NONE);
        rig.run(4_000);
        assertThat(link()).isEqualTo(LinkState.LAPSED);
    }

    @Test
    void aStandbyHearsThatASilenceHasEnded() {
        rig.startStandby("standby", Address.loopback(7501));
        fallSilent();
        rig.run(25_000);
        viewer.reporting = true;
        fallSilent();
        rig.agent.kill();

        rig.run(10_000);
        assertThat(link()).isEqualTo(LinkState.NONE);
    }

    /** A report may have been lost with the agent. */
    @Test
    void aLoneAgentsRestartBeginsTheCountAnewAndAddsNothingToIt() {
        fallSilent();
        rig.run(14_500);
        rig.agent.restart();

        rig.run(14_000);
        assertThat(link()).isEqualTo(LinkState.NONE);
        rig.run(3_000);
        assertThat(link()).isEqualTo(LinkState.LAPSED);
    }

    @Test
    void aClaimLapsesAsSoonWithATakeoverAsWithout() {
        rig.startStandby("standby", Address.loopback(7501));
        fallSilent();
        rig.run(12_500);
        rig.agent.kill();
        rig.run(7_000);

        assertThat(link()).isEqualTo(LinkState.LAPSED);
    }

    @Test
    void aStandbyCountsNoTimeInWhichTheSiteIsCutOff() {
        Machine standby = rig.startStandby("standby", Address.loopback(7501));
        fallSilent();
        rig.run(8_000);
        SimNetwork.Partition cut = rig.world.network().partition(List.of(rig.agent, standby), List.of(rig.cluster));
        rig.run(30_000);
        rig.agent.kill();
        cut.heal();

        rig.run(8_000);
        assertThat(link()).isEqualTo(LinkState.NONE);
        rig.run(8_000);
        assertThat(link()).isEqualTo(LinkState.LAPSED);
    }

    @Test
    void aViewerThatReportsEverySixSecondsKeepsItsClaimOverARestart() {
        reportEverySixSeconds(6);
        rig.agent.restart();

        assertThat(reportEverySixSeconds(6)).doesNotContain(LinkState.LAPSED);
    }

    @Test
    void andWithoutOne() {
        reportEverySixSeconds(6);

        assertThat(reportEverySixSeconds(6)).doesNotContain(LinkState.LAPSED);
    }

    @Test
    void aViewerThatComesBackWhileItsAgentRestartsKeepsItsClaim() {
        fallSilent();
        rig.run(17_000);
        rig.agent.restart();
        viewer.reporting = true;

        for (int looks = 0; looks < 60; looks++) {
            rig.run(100);
            assertThat(link()).isNotEqualTo(LinkState.LAPSED);
        }
    }

    /** Returns the viewer's state after each second. */
    private List<Integer> reportEverySixSeconds(int times) {
        List<Integer> states = new ArrayList<>();
        for (int second = 0; second < 6 * times; second++) {
            viewer.reporting = second % 6 == 0;
            rig.run(1_000);
            states.add(link());
        }
        return states;
    }

    private void fallSilent() {
        rig.run(5_000);
        viewer.reporting = false;
    }

    private int link() {
        return rig.controllers.measurements.link(1);
    }
}
