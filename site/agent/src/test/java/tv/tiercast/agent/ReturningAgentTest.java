package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.protocol.viewer.Answer.Outcome.ADMITTED;
import static tv.tiercast.protocol.viewer.Answer.Outcome.PENDING;
import static tv.tiercast.protocol.viewer.Answer.Outcome.REFUSED;

import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.protocol.datagram.Datagrams;
import tv.tiercast.protocol.viewer.Answer;
import tv.tiercast.protocol.viewer.FromViewer;
import tv.tiercast.runtime.Address;
import tv.tiercast.simulator.SimNetwork;

/** An agent that starts while the site has no owner loses no time once it could serve it. */
class ReturningAgentTest {
    private static final Address SECOND = Address.loopback(7501);

    private final AgentRig rig = new AgentRig();
    private final Player viewer = rig.watching(1, 5);

    @Test
    void aRefusedLeaveIsNotCalledDoneByALaterAgent() {
        rig.agent.kill();
        viewer.ask(0);
        rig.run(10);
        FromViewer leave = lastSent();
        rig.agent.restart();
        assertThat(viewer.outcome(2_000).getId())
                .isNotEqualTo(leave.getRequest().getId());
        assertThat(outcomesOf(leave)).contains(REFUSED);

        rig.agent.restart();
        rig.run(3_000);
        viewer.answers.clear();
        for (int retry = 0; retry < 5; retry++) {
            repeat(leave);
        }
        assertThat(outcomesOf(leave)).hasSize(5).containsOnly(PENDING);
    }

    /** A 0.2.0 client asks for nothing else until its leave has a final answer. */
    @Test
    void aLeaveWhoseAnswerWasLostIsCalledDoneByEveryLaterAgent() {
        viewer.deaf = true;
        viewer.ask(0);
        rig.run(1);
        FromViewer leave = lastSent();
        rig.run(100);
        rig.agent.restart();
        viewer.deaf = false;
        assertThat(viewer.outcome(1_000).getId()).isEqualTo(leave.getRequest().getId());

        assertThat(outcomesAfterARestart(leave)).containsExactly(ADMITTED);
    }

    @Test
    void soIsTheLeaveOfAViewerWithoutASession() {
        viewer.ask(0);
        viewer.outcome(1_000);
        viewer.ask(0);
        rig.run(1);
        FromViewer idle = lastSent();
        assertThat(viewer.outcome(1_000).getOutcome()).isEqualTo(ADMITTED);

        assertThat(outcomesAfterARestart(idle)).containsExactly(ADMITTED);
    }

    @Test
    void aJoinIsNotRefusedOnceItsViewerHasLeft() {
        viewer.ask(6);
        rig.run(1);
        FromViewer join = lastSent();
        assertThat(viewer.outcome(1_000).getOutcome()).isEqualTo(ADMITTED);
        viewer.ask(0);
        viewer.outcome(1_000);

        assertThat(outcomesAfterARestart(join)).containsExactly(PENDING);
    }

    @Test
    void aLeaveThatNeverArrivedIsRefusedThoughItsViewerHasNoSession() {
        viewer.ask(0);
        viewer.outcome(1_000);
        rig.agent.kill();
        viewer.ask(0);
        rig.run(10);
        FromViewer lost = lastSent();
        rig.agent.restart();

        assertThat(viewer.outcome(2_000).getOutcome()).isEqualTo(ADMITTED);
        assertThat(outcomesOf(lost)).contains(REFUSED);
    }

    @Test
    void aStandbyThatSawALeaveDoneSaysSo() {
        rig.startStandby("standby", Address.loopback(7501));
        rig.run(3_000);
        viewer.deaf = true;
        viewer.ask(0);
        rig.run(1);
        FromViewer leave = lastSent();
        rig.run(100);
        rig.agent.kill();
        viewer.deaf = false;
        viewer.outcome(5_000);
        assertThat(outcomesOf(leave)).contains(ADMITTED);
    }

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
        rig.run(2_000);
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

    private List<Answer.Outcome> outcomesAfterARestart(FromViewer request) {
        rig.agent.restart();
        rig.run(3_000);
        viewer.answers.clear();
        repeat(request);
        return outcomesOf(request);
    }

    private FromViewer lastSent() {
        byte[] newest = viewer.sent.get(viewer.sent.size() - 1);
        return Datagrams.readFromViewer(newest, newest.length);
    }

    private void repeat(FromViewer request) {
        viewer.sendSealed(
                request.toBuilder().setClockId(lastSent().getClockId()).build());
        rig.run(500);
    }

    private List<Answer.Outcome> outcomesOf(FromViewer request) {
        return viewer.answers.stream()
                .filter(answer -> answer.getId() == request.getRequest().getId())
                .map(Answer::getOutcome)
                .toList();
    }
}
