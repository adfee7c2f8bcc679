package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.protocol.viewer.Answer.Outcome.ADMITTED;
import static tv.tiercast.protocol.viewer.Answer.Outcome.PENDING;
import static tv.tiercast.protocol.viewer.Answer.Outcome.REFUSED;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.viewer.Answer;
import tv.tiercast.runtime.Address;
import tv.tiercast.simulator.Machine;
import tv.tiercast.simulator.SimNetwork;

/** A request is carried out, and its viewer does not hear so. */
class LostAnswersTest {
    private final AgentRig rig = new AgentRig();
    private final Player viewer = rig.watching(1, 5);

    @Test
    void anAnswerThatWasLongInComingIsRepeatedUnasked() {
        rig.controllers.withholding = true;
        viewer.ask(6);
        rig.run(10_000);
        int heard = viewer.answers.size();
        rig.await("a retry's answer", 10_000, () -> viewer.answers.size() > heard);
        assertThat(viewer.answers).last().extracting(Answer::getOutcome).isEqualTo(PENDING);

        viewer.deaf = true;
        rig.controllers.withholding = false;
        rig.await("the change", 2_000, () -> rig.holdings.get(1L).getChannel() == 6);
        rig.run(300);
        viewer.deaf = false;
        assertThat(viewer.outcome(300).getOutcome()).isEqualTo(ADMITTED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLeaveThatWasDoneAndForgottenIsNotRefused(boolean agentRestarts) {
        rig.keepSomeoneHeard();
        viewer.deaf = true;
        viewer.reporting = false;
        viewer.ask(0);
        rig.run(100);
        assertThat(rig.holdings).isEmpty();
        rig.run(300_000);
        rig.controllers.declare(900_000); // any record forgets old departures
        rig.run(50);
        assertThat(rig.controllers.ledger.departures().keyOf(1)).isZero();
        if (agentRestarts) {
            rig.agent.restart();
        }

        viewer.deaf = false;
        assertThat(viewer.outcome(10_000).getOutcome()).isEqualTo(ADMITTED);
        assertThat(viewer.answers).extracting(Answer::getOutcome).doesNotContain(REFUSED);
    }

    @Test
    void anAgentThatMissedAWholeSessionTellsItsViewerThatItHasEnded() {
        Machine standby = rig.startStandby("standby", Address.loopback(7501));
        rig.run(3_000);
        viewer.tune(0);
        rig.run(100);
        SimNetwork.Partition apart = rig.world.network().partition(standby, rig.forwarder);
        rig.world.network().resetLinks(standby, rig.forwarder);
        viewer.tune(6);
        viewer.deaf = true;
        viewer.ask(0);
        rig.run(100);
        rig.agent.kill();
        apart.heal();
        viewer.deaf = false;

        assertThat(viewer.outcome(30_000).getOutcome()).isEqualTo(ADMITTED);
        rig.run(2_000);
        assertThat(viewer.assignment.getChannel()).isZero();
        assertThat(viewer.assignment.getReason()).isEqualTo(Reason.LEFT);
    }
}
