package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tv.tiercast.protocol.vitals.Concern;
import tv.tiercast.runtime.Address;
import tv.tiercast.simulator.Machine;

class LoneAgentTest {
    private final AgentRig rig = new AgentRig();

    @Test
    void aStandbyThatNeverWasIsAdviceAndOneThatIsLostIsAWarning() {
        rig.watching(1, 5);
        assertThat(noStandbyAfter(70_000).getAdvice()).isTrue();

        rig.controllers.replaced = "its own certificate from before a renewal";
        rig.agent.kill();
        rig.agent.restart();
        assertThat(noStandbyAfter(70_000).getAdvice()).isTrue();

        Machine standby = rig.startStandby("standby", Address.loopback(7501));
        rig.run(5_000);
        standby.kill();
        assertThat(noStandbyAfter(15_000).getAdvice()).isFalse();
    }

    @Test
    void aRestartedAgentDoesNotWaitAMinuteForAStandbyThatTheSiteHasLost() {
        rig.watching(1, 5);
        rig.controllers.hadSecondAgent = true;
        rig.agent.kill();
        rig.agent.restart();
        assertThat(noStandbyAfter(15_000).getAdvice()).isFalse();
    }

    private Concern noStandbyAfter(int ms) {
        rig.run(ms);
        rig.await("vitals", 3_000, () -> rig.controllers.summary.getVitalsCount() > 0);
        Concern concern = rig.controllers.summary.getVitals(0).getConcerns(0);
        assertThat(concern.getName()).isEqualTo("no_standby");
        return concern;
    }

    @Test
    void aSilentViewerExpires260SecondsAfterARestart() {
        rig.keepSomeoneHeard();
        Player viewer = rig.watching(1, 5);
        viewer.reporting = false;
        viewer.deaf = true;
        rig.run(64_000);
        rig.agent.restart();
        rig.run(260_000);
        assertThat(rig.holdings).containsKey(1L);
        rig.run(15_000);
        assertThat(rig.holdings).isEmpty();
    }

    @Test
    void aSilenceThatEndedJustBeforeARestartStartsAfresh() {
        rig.keepSomeoneHeard();
        speakOnceAfterALongSilence(() -> {});
        rig.agent.restart();
        rig.run(255_000);
        assertThat(rig.holdings).containsKey(1L);
    }

    @Test
    void soDoesOneWhoseEndTheForwarderNeverSaved() {
        rig.keepSomeoneHeard();
        speakOnceAfterALongSilence(rig.forwarder::kill);
        rig.run(40_000);
        rig.agent.kill();
        rig.forwarder.restart();
        rig.agent.restart();
        rig.run(200_000);
        assertThat(rig.holdings).containsKey(1L);
    }

    @Test
    void soDoesOneThatEndedInAShortOutageOfTheForwarder() {
        rig.keepSomeoneHeard();
        speakOnceAfterALongSilence(rig.forwarder::kill);
        rig.agent.kill();
        rig.forwarder.restart();
        rig.agent.restart();
        rig.run(255_000);
        assertThat(rig.holdings).containsKey(1L);
    }

    @Test
    void soDoesOneThatEndedWhileARunningForwarderWasOutOfReach() {
        rig.keepSomeoneHeard();
        speakOnceAfterALongSilence(() -> rig.world.network().partition(rig.agent, rig.forwarder));
        rig.agent.kill();
        rig.world.network().healAll();
        rig.agent.restart();
        rig.run(255_000);
        assertThat(rig.holdings).containsKey(1L);
    }

    private void speakOnceAfterALongSilence(Runnable justBefore) {
        Player viewer = rig.watching(1, 5);
        viewer.reporting = false;
        rig.run(240_000);
        justBefore.run();
        viewer.reporting = true;
        rig.run(1_100);
        viewer.reporting = false;
        viewer.deaf = true;
    }
}
