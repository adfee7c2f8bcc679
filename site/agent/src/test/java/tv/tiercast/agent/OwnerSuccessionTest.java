package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.protocol.viewer.Answer.Outcome.ADMITTED;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.site.ControllerFrame;
import tv.tiercast.protocol.viewer.Identify;
import tv.tiercast.runtime.Address;
import tv.tiercast.simulator.Machine;

/** Several failures at one site, together or in turn. The viewer sits behind a NAT. */
class OwnerSuccessionTest {
    private static final Address SECOND = Address.loopback(7501);
    private static final Address THIRD = Address.loopback(7502);

    private final AgentRig rig = new AgentRig();
    private final Player viewer = rig.watching(1, 5);
    private final Machine second = rig.startStandby("second", SECOND);

    OwnerSuccessionTest() {
        viewer.behindNat = true;
        rig.run(3_000);
    }

    @Test
    void aThirdAgentReachesTheViewersWhenTheOtherTwoFailTogether() {
        rig.startStandby("third", THIRD);
        rig.run(100_000);
        rig.controllers.declare(800);
        rig.agent.kill();
        second.kill();
        rig.await("the move", 200, () -> viewer.assignment.getKbps() == 800);
        assertThat(viewer.checkIns).hasSizeLessThan(8);
    }

    @Test
    void norDoesItWaitForASecondThatDiedAsItWasGrantedTheSite() {
        rig.startStandby("third", THIRD);
        rig.run(5_000);
        rig.agent.kill();
        rig.await("the grant", 200, () -> rig.controllers.grantees.contains(SECOND.toString()));
        second.kill();

        rig.await("the next grant", 300, () -> rig.controllers.grantees.contains(THIRD.toString()));
    }

    @Test
    void aViewerFindsAnAgentThatReturnsAfterTheOnesThatItWasLastToldOf() {
        Machine third = rig.startStandby("third", THIRD);
        rig.run(3_000);
        rig.agent.kill();
        rig.run(60_000);
        second.kill();
        third.kill();
        rig.agent.restart();
        rig.await("its return", 45_000, () -> viewer.agent.equals(AgentRig.AGENT.resolve()));
        assertThat(viewer.tune(6).getOutcome()).isEqualTo(ADMITTED);
    }

    @Test
    void aViewerThatOnceCheckedInButHasForgottenTheAgentDoesNotExpire() {
        rig.keepSomeoneHeard();
        viewer.knowsOneStandby = true;
        Machine third = rig.startStandby("third", THIRD);
        rig.run(3_000);
        for (Machine stalled : List.of(second, third)) {
            stalled.pause();
            rig.run(5_000);
            stalled.resume();
            rig.run(5_000);
        }
        rig.run(40_000);
        rig.agent.kill();
        second.kill();
        rig.run(300_000);
        assertThat(viewer.agent).isEqualTo(AgentRig.AGENT.resolve());
        assertThat(rig.holdings).containsKey(1L);
    }

    @Test
    void aSilentViewerExpires260SecondsAfterTheLastTakeover() {
        rig.keepSomeoneHeard();
        viewer.reporting = false;
        viewer.deaf = true;
        takeTurns(4, 64_000);
        rig.run(255_000);
        assertThat(rig.holdings).containsKey(1L);
        rig.run(20_000);
        assertThat(rig.holdings).isEmpty();
    }

    @Test
    void aViewerThatWasHeardWhileTheForwarderWasDownHasItsWhole260Seconds() {
        speakOnceBeforeTheOwnerDies(rig.forwarder::kill);
        rig.forwarder.restart();
        rig.run(255_000);
        assertThat(rig.holdings).containsKey(1L);
    }

    @Test
    void soHasOneThatWasHeardByAnOwnerThatTheStandbyCouldNotReplaceAtOnce() {
        speakOnceBeforeTheOwnerDies(() -> {
            rig.world.network().partition(second, rig.cluster);
            rig.world.network().partition(rig.agent, rig.forwarder);
            rig.run(4_000);
        });
        rig.run(255_000);
        assertThat(rig.holdings).containsKey(1L);
    }

    @Test
    void soHasOneThatWasHeardInTheMomentBeforeATakeover() {
        speakOnceBeforeTheOwnerDies(() -> rig.world.network().partition(rig.agent, rig.forwarder));
        rig.run(255_000);
        assertThat(rig.holdings).containsKey(1L);
    }

    @Test
    void soHasOneWhoseLastOwnerOutlivesTheTakeover() {
        speakOnceAfterALongSilence(200_000, () -> rig.world.network().partition(rig.agent, rig.forwarder));
        rig.run(4_000);
        rig.world.network().healAll();
        rig.run(251_000);

        assertThat(rig.controllers.ledger.owner().getViewerAddress()).isEqualTo(SECOND.toString());
        assertThat(rig.holdings).containsKey(1L);
    }

    private void speakOnceBeforeTheOwnerDies(Runnable fault) {
        speakOnceAfterALongSilence(240_000, fault);
        rig.agent.kill();
        rig.world.network().healAll();
    }

    private void speakOnceAfterALongSilence(long silentMs, Runnable fault) {
        rig.keepSomeoneHeard();
        viewer.checksIn = false;
        viewer.reporting = false;
        rig.run(silentMs);
        fault.run();
        viewer.ask(Ledger.MAX_CHANNEL + 1); // the agent refuses this by itself
        viewer.outcome(100);
        viewer.deaf = true;
        viewer.mute = true;
    }

    @Test
    void aSilenceThatHasEndedIsNotHandedOn() {
        rig.keepSomeoneHeard();
        viewer.checksIn = false;
        viewer.behindNat = false;
        viewer.reporting = false;
        rig.run(240_000);
        viewer.reporting = true;
        rig.run(1_100);
        viewer.reporting = false;
        viewer.deaf = true;
        rig.agent.restart();
        rig.run(255_000);
        assertThat(rig.holdings).containsKey(1L);
    }

    @Test
    void aViewerThatHasLeftIsForgottenDespiteTakeovers() {
        viewer.tune(0);
        viewer.reporting = false;
        takeTurns(1, 50_000);
        viewer.deaf = true;
        takeTurns(6, 50_000);
        viewer.deaf = false;
        viewer.hints.clear();
        viewer.agent =
                Address.parse(rig.controllers.ledger.owner().getViewerAddress()).resolve();
        viewer.ask(5);
        rig.run(20);
        assertThat(viewer.hints).startsWith(Identify.Cause.UNKNOWN_VIEWER);
    }

    @Test
    void onlyOneAgentStandsInAtACutOffSite() {
        rig.world.network().partition(List.of(rig.agent, second), List.of(rig.cluster));
        rig.agent.kill();
        rig.run(3_000);
        rig.agent.restart();
        for (int seconds = 0; seconds < 60; seconds++) {
            rig.run(1_000);
            assertThat(viewer.agent).isEqualTo(SECOND.resolve());
        }
    }

    @Test
    void oneStandsInAtASiteThatHearsButIsNotHeard() {
        rig.controllers.echoedMs = 1_000_001; // each agent's first millisecond
        rig.run(300);
        rig.world.network().blockOneWay(List.of(rig.agent, second), List.of(rig.cluster));
        rig.run(2_000);
        rig.agent.kill();
        rig.run(2_000);
        assertThat(viewer.agent).isEqualTo(SECOND.resolve());
        assertThat(viewer.tune(6).getReason()).isEqualTo(Reason.CUT_OFF);
    }

    @Test
    void anOwnerThatIsNotHeardIsReplacedThoughItsStandbysLinksKeepStalling() {
        rig.world
                .network()
                .tapFrames((from, to, frame) ->
                        from.equals(rig.cluster) && to.equals(rig.agent) ? withoutEcho(frame) : frame);
        rig.world.network().blockOneWay(List.of(rig.agent), List.of(rig.cluster));

        for (int stalls = 0; stalls < 4; stalls++) {
            var stall = rig.world.network().partition(second, rig.cluster);
            rig.run(400);
            stall.heal();
            rig.run(1_400);
        }

        assertThat(rig.controllers.owner().getViewerAddress()).isEqualTo(SECOND.toString());
    }

    @Test
    void aStandInKeepsItsViewersWhenTheForwarderFailsToo() {
        rig.world.network().partition(List.of(rig.agent, second), List.of(rig.cluster));
        rig.agent.kill();
        rig.run(4_000);
        rig.forwarder.kill();
        rig.run(4_000);
        assertThat(viewer.tune(6).getReason()).isEqualTo(Reason.CUT_OFF);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRequestIsAnsweredInTimeThoughTheOwnerFailsWithTheForwarder(boolean silently) {
        Consumer<Machine> fail = silently ? Machine::pause : Machine::kill;
        fail.accept(rig.forwarder);
        rig.run(50);
        fail.accept(rig.agent);
        viewer.answers.clear();

        viewer.ask(6);
        rig.await("an answer", 2_000, () -> !viewer.answers.isEmpty());
        assertThat(viewer.settled).as("the owner may have had it").isNull();
        Player newcomer = rig.player(2);
        newcomer.others = List.of(SECOND.resolve());
        newcomer.ask(5);
        rig.await("an answer", 2_000, () -> !newcomer.answers.isEmpty());
        assertThat(newcomer.outcome(6_000).getReason()).isEqualTo(Reason.FORWARDER_DOWN);
    }

    @Test
    void noViewerLeavesAnOwnerThatOnlyWaitsForItsForwarder() {
        rig.forwarder.kill();
        viewer.ask(6);
        for (int looks = 0; looks < 100; looks++) {
            rig.run(30);
            assertThat(viewer.agent).isEqualTo(AgentRig.AGENT.resolve());
        }
    }

    @Test
    void aStandbyThatAloneLacksTheForwarderSendsItsGuestBack() {
        rig.world.network().partition(second, rig.forwarder);
        rig.run(5_000);
        var loss = rig.world.network().partition(rig.homes, rig.agent);
        viewer.answers.clear();
        viewer.ask(6);
        rig.await("the standby's answer", 2_000, () -> !viewer.answers.isEmpty());
        loss.heal();

        assertThat(viewer.outcome(4_000).getOutcome()).isEqualTo(ADMITTED);
        assertThat(viewer.agent).isEqualTo(AgentRig.AGENT.resolve());
    }

    @Test
    void aStandbyThatAloneLacksTheForwarderRefusesNothing() {
        rig.world.network().partition(second, rig.forwarder);
        rig.run(5_000);
        Player newcomer = rig.player(2);
        newcomer.others = List.of(SECOND.resolve());
        var loss = rig.world.network().partition(rig.homes, rig.agent);
        newcomer.ask(5);
        rig.await("an answer", 2_000, () -> !newcomer.answers.isEmpty());
        assertThat(newcomer.settled).isNull();
        loss.heal();

        assertThat(newcomer.outcome(2_000).getOutcome()).isEqualTo(ADMITTED);
    }

    /** The scripted controllers would go on counting an agent's time without hearing it. */
    private static byte[] withoutEcho(byte[] frame) {
        try {
            return ControllerFrame.parseFrom(frame).toBuilder()
                    .clearEcho()
                    .build()
                    .toByteArray();
        } catch (InvalidProtocolBufferException e) {
            throw new AssertionError(e);
        }
    }

    /** The owner is killed, and comes back to stand by, after each pause. */
    private void takeTurns(int takeovers, long pauseMs) {
        for (int turn = 0; turn < takeovers; turn++) {
            rig.run(pauseMs - 500);
            boolean secondOwns =
                    rig.controllers.ledger.owner().getViewerAddress().equals(SECOND.toString());
            Machine owner = secondOwns ? second : rig.agent;
            owner.kill();
            rig.run(500);
            owner.restart();
        }
        rig.run(1_000);
    }
}
