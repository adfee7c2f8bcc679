package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.protocol.viewer.Answer.Outcome.ADMITTED;
import static tv.tiercast.protocol.viewer.Answer.Outcome.PENDING;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.datagram.Datagrams;
import tv.tiercast.protocol.viewer.Answer;
import tv.tiercast.runtime.Platform;
import tv.tiercast.simulator.Machine;

/** A lane that is given more datagrams than it can read. Short pauses of the agent let them pile up. */
class OverloadTest {
    private final AgentRig rig = new AgentRig();
    private final Player viewer = rig.watching(1, 5);
    private final Player noisy = rig.watching(2, 5);
    private final byte[] hello = noisy.sent.get(0);

    @Test
    void oneViewersHellosAreAnsweredAtTwentyASecond() {
        noisy.received = 0;
        for (int ms = 0; ms < 2_000; ms++) {
            IntStream.range(0, 10).forEach(i -> noisy.sendRaw(hello));
            rig.run(1);
        }

        assertThat(noisy.received).isBetween(40, 52);
        assertThat(rig.player(3).tune(5).getOutcome()).isEqualTo(ADMITTED);
    }

    @Test
    void oneAddressHasOnlySoManyBadTicketsChecked() {
        noisy.received = 0;
        for (int i = 0; i < 2_000; i++) {
            byte[] forged = Arrays.copyOf(hello, hello.length);
            Datagrams.writeHeader(forged, Datagrams.FROM_VIEWER, ScriptedControllers.SITE, 100 + i);
            noisy.sendRaw(forged);
        }
        rig.run(20);

        assertThat(noisy.received).isBetween(500, 530);
        assertThat(rig.player(3).tune(5).getOutcome()).isEqualTo(ADMITTED);
    }

    @Test
    void aLaneThatIsBehindServesRequestsAndKeepsViewersMeasured() {
        askAndMoveAnother(5);
    }

    @Test
    void soItDoesWhenAMoveComesWithTheRequest() {
        askAndMoveAnother(0);
    }

    private void askAndMoveAnother(int looksBetween) {
        stayBehind(6_000);
        viewer.ask(6);

        for (int i = 0; i < 30; i++) {
            if (i == looksBetween) {
                rig.controllers.declare(1_600);
            }
            stayBehind(200);
            assertThat(LinkState.isFresh(rig.controllers.measurements.link(1)))
                    .as("look %d", i)
                    .isTrue();
        }

        assertThat(viewer.settled.getOutcome()).isEqualTo(ADMITTED);
        assertThat(noisy.assignment.getKbps()).isEqualTo(800);
    }

    @Test
    void aRequestBehindALateOneIsToldAtOnceAndIsNotRepeated() {
        rig.controllers.withholding = true;
        noisy.ask(6);
        rig.run(600);
        viewer.reporting = false;
        viewer.sent.clear();
        viewer.answers.clear();
        viewer.ask(6);
        rig.run(400);

        assertThat(viewer.answers).map(Answer::getOutcome).containsExactly(PENDING);
        assertThat(viewer.sent)
                .filteredOn(sent -> Datagrams.readFromViewer(sent, sent.length).hasRequest())
                .hasSize(1);
    }

    @Test
    void aRequestThatIsAboutToBeRefusedIsNotCalledPending() {
        rig.cutOff();
        noisy.ask(0);
        rig.run(3_000);
        viewer.answers.clear();
        viewer.tune(6);

        assertThat(viewer.answers).map(Answer::getOutcome).containsExactly(Answer.Outcome.REFUSED);
    }

    @Test
    void aLaneThatIsBehindAnswersOneOfTheHellosThatPiledUp() {
        stayBehind(200);
        viewer.received = 0;
        List.of(1, 2, 3, 4, 5).forEach(retry -> viewer.sendRaw(viewer.sent.get(0)));
        stayBehind(200);

        assertThat(viewer.received).isEqualTo(1);
    }

    @Test
    void aLaneThatIsBehindAsksForNoHelloBecauseAReportIsLate() {
        stayBehind(400);
        viewer.hints.clear();
        viewer.reportDelayMs = 1_100;
        stayBehind(10_000);

        assertThat(viewer.hints).isEmpty();
    }

    /** Until then it could claim no room from a lower priority's request. */
    @ParameterizedTest
    @ValueSource(longs = {3_400, 12_000})
    void aViewerThatWakesWhileTheLaneIsBehindSoonShowsItsGoal(long sleepMs) {
        Machine bedroom = rig.world.machine("bedroom");
        Platform box = bedroom.boot();
        Player sleeper = new Player(rig, rig.ticket(3), box, box.newLoop("sleeper"));
        assertThat(sleeper.tune(5).getOutcome()).isEqualTo(ADMITTED);
        rig.run(4_000);
        bedroom.sleep();
        stayBehind(sleepMs);
        bedroom.wake();

        stayBehind(3_600);

        assertThat(LinkState.showsGoal(rig.controllers.measurements.link(3))).isTrue();
    }

    @Test
    void reportsThatWaitedForAPausedLaneDrawNoHello() {
        stayBehind(400);
        viewer.hints.clear();

        pileUp(6_000);
        stayBehind(1_000);

        assertThat(viewer.hints).isEmpty();
    }

    @Test
    void timeSpentBehindIsNotSilence() {
        rig.keepSomeoneHeard();
        viewer.reporting = false;
        rig.run(250_000);
        stayBehind(20_000);
        assertThat(rig.holdings).containsKey(1L);

        rig.run(15_000);
        assertThat(rig.holdings).doesNotContainKey(1L);
    }

    private void stayBehind(long ms) {
        for (long spentMs = 0; spentMs < ms; spentMs += 200) {
            pileUp(20);
            rig.run(180);
        }
    }

    private void pileUp(long pauseMs) {
        byte[] report = noisy.sent.stream()
                .filter(sent -> Datagrams.readFromViewer(sent, sent.length).hasReport())
                .findFirst()
                .orElseThrow();
        rig.agent.pause();
        IntStream.range(0, 2_100).forEach(i -> noisy.sendRaw(report));
        rig.run(pauseMs);
        rig.agent.resume();
    }
}
