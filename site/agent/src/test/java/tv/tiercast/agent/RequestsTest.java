package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static tv.tiercast.agent.ScriptedControllers.JOIN_KBPS;
import static tv.tiercast.protocol.viewer.Answer.Outcome.ADMITTED;
import static tv.tiercast.protocol.viewer.Answer.Outcome.PENDING;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tv.tiercast.protocol.datagram.Datagrams;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.Refusal;
import tv.tiercast.protocol.viewer.Answer;
import tv.tiercast.protocol.viewer.FromViewer;
import tv.tiercast.protocol.viewer.Request;
import tv.tiercast.protocol.vitals.NodeVitals;
import tv.tiercast.simulator.SimNetwork;

class RequestsTest {
    private final AgentRig rig = new AgentRig();

    @Test
    void aLeaveThatNamesItsAdmissionEndsNoLaterOne() {
        Player viewer = rig.player(1);
        Answer first = viewer.tune(119);
        Answer later = viewer.tune(119);

        assertThat(viewer.leaveAfter(first).getReason()).isEqualTo(Reason.SUPERSEDED);
        assertThat(viewer.assignment.getChannel()).isEqualTo(119);
        assertThat(viewer.leaveAfter(later).getOutcome()).isEqualTo(Answer.Outcome.ADMITTED);
        assertThat(viewer.assignment.getChannel()).isZero();
    }

    @Test
    void aViewerJoinsChangesChannelAndLeaves() {
        Player viewer = rig.player(1);
        assertThat(viewer.tune(5).getOutcome()).isEqualTo(ADMITTED);
        assertThat(viewer.assignment.getKbps()).isEqualTo(JOIN_KBPS);
        assertThat(viewer.tune(6).getOutcome()).isEqualTo(ADMITTED);
        rig.run(5);
        assertThat(rig.holdings.get(1L).getChannel()).isEqualTo(6);
        assertThat(viewer.tune(0).getOutcome()).isEqualTo(ADMITTED);
        rig.run(5);
        assertThat(rig.holdings).isEmpty();
        assertThat(viewer.assignment.getChannel()).isZero();
    }

    @Test
    void aRequestFromAClockThatWasSetBackGetsAFinalAnswer() {
        Player viewer = rig.watching(1, 5);
        for (int turn = 0; turn < 12; turn++) {
            viewer.tune(6 + turn % 2);
        }
        Answer last = viewer.settled;
        long earlierId = last.getId() - 2_000_000;
        viewer.sendSealed(FromViewer.newBuilder()
                .setClockId(last.getMadeUnder())
                .setRequest(Request.newBuilder()
                        .setMadeUnder(last.getMadeUnder())
                        .setId(earlierId)
                        .setChannel(9)
                        .setDevice("tv"))
                .build());
        rig.run(100);

        assertThat(viewer.answers)
                .filteredOn(answer -> answer.getId() == earlierId)
                .extracting(Answer::getReason)
                .containsExactly(Reason.SUPERSEDED);
    }

    @Test
    void ofAHundredRequestsWithRoomForOneExactlyOneWins() {
        rig.controllers.leaveRoomForGroups(1);
        rig.run(20);
        rig.world.network().setDatagramFaults(new SimNetwork.DatagramFaults(0.1, 0.2, 0.2, Duration.ofMillis(300)));
        List<Player> viewers =
                IntStream.rangeClosed(1, 100).mapToObj(rig::player).toList();
        IntStream.range(0, 100).forEach(i -> viewers.get(i).ask(i + 1));
        rig.run(8_000);
        assertThat(viewers).filteredOn(v -> v.settled.getOutcome() == ADMITTED).hasSize(1);
        assertThat(viewers)
                .filteredOn(v -> v.settled.getReason() == Reason.BUDGET)
                .hasSize(99);
        assertThat(rig.controllers.ledger.throughSeq())
                .as("each took effect once")
                .isEqualTo(100);
    }

    @Test
    void aCutOffSiteRefusesButKeepsItsViewersAndCallsWhatWasSentPending() {
        Player watcher = rig.watching(1, 5);
        Player unlucky = rig.watching(2, 5);
        SimNetwork.Partition cut = rig.cutOff();
        unlucky.ask(9);
        rig.run(2_000);
        assertThat(watcher.tune(6).getReason()).isEqualTo(Reason.CUT_OFF);
        assertThat(rig.player(3).tune(6).getReason()).isEqualTo(Reason.CUT_OFF);
        assertThat(unlucky.settled).isNull();
        assertThat(unlucky.answers).last().extracting(Answer::getOutcome).isEqualTo(PENDING);
        cut.heal();
        assertThat(unlucky.outcome(5_000).getOutcome()).isEqualTo(ADMITTED);
        assertThat(rig.holdings.get(1L).getChannel()).isEqualTo(5);
        assertThat(rig.controllers.ledger.contains(3)).isFalse();
    }

    @Test
    void aRequestMadeSoonAfterTheControllersFellSilentIsRefusedWithinASecond() {
        Player viewer = rig.watching(1, 5);
        SimNetwork.Partition cut = rig.cutOff();
        rig.run(260);
        viewer.ask(6);
        assertThat(viewer.outcome(550).getReason()).isEqualTo(Reason.CUT_OFF);
        cut.heal();
        rig.run(5_000);
        assertThat(rig.holdings.get(1L).getChannel()).isEqualTo(5);
    }

    @Test
    void requestsAreRefusedAtOnceWhenEveryConnectionHasClosed() {
        Player viewer = rig.watching(1, 5);
        rig.cluster.kill();
        rig.run(10);
        viewer.ask(6);
        assertThat(viewer.outcome(10).getReason()).isEqualTo(Reason.CUT_OFF);
    }

    @Test
    void aShortSilenceOfAllControllersOnlyDelaysARequest() {
        Player viewer = rig.watching(1, 5);
        rig.cluster.pause();
        rig.run(300);
        viewer.ask(6);
        rig.run(300);
        rig.cluster.resume();
        assertThat(viewer.outcome(200).getOutcome()).isEqualTo(ADMITTED);
    }

    @Test
    void whatACutOffSiteRefusedIsReportedOnItsReturnWithItsNodesVitals() {
        Player watcher = rig.watching(1, 5);
        SimNetwork.Partition cut = rig.cutOff();
        rig.run(2_000);
        assertThat(watcher.tune(6).getReason()).isEqualTo(Reason.CUT_OFF);
        cut.heal();
        rig.run(8_000);
        assertThat(rig.controllers.localRefusals)
                .containsExactly(Refusal.newBuilder()
                        .setViewer(1)
                        .setChannel(6)
                        .setReason(Reason.CUT_OFF)
                        .build());
        assertThat(rig.controllers.vitals)
                .extracting(NodeVitals::getRole, NodeVitals::hasDiskFreeBytes)
                .containsExactly(tuple("agent", false), tuple("forwarder", true));
    }

    @Test
    void aLeaveAtACutOffSiteIsCarriedOutOnItsReturn() {
        Player viewer = rig.watching(1, 5);
        SimNetwork.Partition cut = rig.cutOff();
        rig.run(2_000);
        viewer.ask(0);
        rig.run(20_000);
        cut.heal();
        assertThat(viewer.outcome(5_000).getOutcome()).isEqualTo(ADMITTED);
        assertThat(rig.controllers.ledger.size()).isZero();
    }

    @Test
    void aTentativeOneIsRefusedAndHasNoEffect() {
        Player viewer = rig.watching(1, 5);
        SimNetwork.Partition cut = rig.cutOff();
        rig.run(2_000);
        assertThat(viewer.tryToLeave().getReason()).isEqualTo(Reason.CUT_OFF);
        cut.heal();
        rig.run(10_000);
        assertThat(rig.controllers.ledger.size()).isOne();
        assertThat(rig.controllers.localRefusals).isEmpty();

        assertThat(viewer.tryToLeave().getOutcome()).isEqualTo(ADMITTED);
    }

    @Test
    void soIsOneThatHasWaitedAtAPausedAgent() {
        Player viewer = rig.watching(1, 5);
        rig.agent.pause();
        viewer.beginTentativeLeave();
        rig.run(600);
        rig.agent.resume();

        assertThat(viewer.outcome(2_000).getReason()).isEqualTo(Reason.TOO_OLD);
        rig.run(10_000);
        assertThat(rig.controllers.ledger.size()).isOne();

        assertThat(viewer.tryToLeave().getOutcome()).isEqualTo(ADMITTED);
    }

    @Test
    void aViewerWhoseClockLagsGetsItsNextOneThrough() {
        Player viewer = rig.watching(1, 5);
        rig.homes.sleep();
        rig.run(700);
        rig.homes.wake();
        assertThat(viewer.tryToLeave().getReason()).isEqualTo(Reason.TOO_OLD);
        rig.run(100);

        assertThat(viewer.tryToLeave().getOutcome()).isEqualTo(ADMITTED);
    }

    @Test
    void aCrashAtAnyStepOfAJoinGivesOneEffectAndLeaksNothing() {
        for (int crashUs = 0; crashUs < 16_000; crashUs += 500) {
            AgentRig fresh = new AgentRig();
            Player viewer = fresh.player(1);
            viewer.ask(5);
            fresh.world.runFor(Duration.ofNanos(crashUs * 1_000L));
            fresh.agent.restart();
            assertThat(viewer.outcome(3_000).getOutcome()).isEqualTo(ADMITTED);
            fresh.run(100);
            assertThat(fresh.holdings).containsOnlyKeys(1L);
            assertThat(fresh.controllers.log)
                    .as("crash after %d us", crashUs)
                    .filteredOn(r -> r.getChangesCount() > 0)
                    .hasSize(1);
        }
    }

    @Test
    void aRestartedAgentCallsItsPredecessorsRequestPendingUntilItKnows() {
        Player viewer = rig.watching(1, 5);
        rig.controllers.withholding = true;
        viewer.ask(6);
        rig.run(30);
        SimNetwork.Partition cut = rig.cutOff();
        rig.agent.restart();
        rig.run(10_000);
        assertThat(viewer.answers).last().extracting(Answer::getOutcome).isEqualTo(PENDING);
        rig.controllers.withholding = false;
        cut.heal();
        assertThat(viewer.outcome(5_000).getOutcome()).isEqualTo(ADMITTED);
        assertThat(rig.controllers.log).filteredOn(r -> r.getChangesCount() > 0).hasSize(2);
    }

    @Test
    void surfingFiftyChannelsDuringAStallSendsOnlyTheFirstAndTheLast() {
        Player viewer = rig.watching(1, 5);
        FromViewer seen = Datagrams.readFromViewer(last(viewer.sent), last(viewer.sent).length);
        rig.controllers.withholding = true;

        for (int channel = 11; channel <= 60; channel++) {
            Request.Builder request = Request.newBuilder()
                    .setMadeUnder(seen.getClockId())
                    .setId(rig.controllers.siteNowMs() * 1_000)
                    .setChannel(channel)
                    .setDevice("tv");
            viewer.sendSealed(seen.toBuilder().setRequest(request).build());
            rig.run(200);
        }
        rig.controllers.withholding = false;
        rig.run(2_000);
        assertThat(viewer.assignment.getChannel()).isEqualTo(60);
        assertThat(rig.controllers.ledger.throughSeq()).isEqualTo(3);
        assertThat(viewer.answers)
                .filteredOn(a -> a.getReason() == Reason.SUPERSEDED)
                .hasSize(48);
    }

    @Test
    void aSilentLeaderIsGoneRoundThroughARelay() {
        Player viewer = rig.watching(1, 5);
        rig.controllers.mute.add(0);
        viewer.ask(6);
        assertThat(viewer.outcome(90).getOutcome()).isEqualTo(ADMITTED);
        rig.run(400);
        viewer.ask(7);
        assertThat(viewer.outcome(20).getOutcome())
                .as("once it is known to be unheard")
                .isEqualTo(ADMITTED);
    }

    @Test
    void aNewLeaderIsAskedAtOnceEvenIfItHasJustJoinedTheCluster() {
        Player viewer = rig.watching(1, 5);
        rig.controllers.replicas = 4;
        rig.run(500);
        rig.controllers.mute.add(0);
        viewer.ask(6);
        rig.run(10);
        rig.controllers.leader = 3;
        rig.controllers.term++;
        rig.controllers.announce();
        assertThat(viewer.outcome(25).getOutcome()).isEqualTo(ADMITTED);
    }

    @Test
    void theLeaderThatHasJustFailedIsNotTheFirstRelay() {
        Player viewer = rig.watching(1, 5);
        rig.controllers.mute.add(0);
        rig.controllers.leader = 1;
        rig.controllers.term++;
        rig.controllers.announce();
        rig.run(10);
        rig.controllers.mute.add(1);
        viewer.ask(6);
        assertThat(viewer.outcome(90).getOutcome()).isEqualTo(ADMITTED);
    }

    @Test
    void aLargeMoveIsToldWithoutWaitingForTheLanesTicks() {
        List<Player> viewers =
                IntStream.rangeClosed(1, 1_200).mapToObj(rig::player).toList();
        viewers.forEach(viewer -> viewer.ask(5));
        rig.run(2_000);
        // Half a tick out of step, so that no tick can serve both.
        for (int kbps : List.of(800, 400)) {
            rig.controllers.declare(kbps);
            rig.run(9);
            assertThat(viewers).allMatch(viewer -> viewer.assignment.getKbps() == kbps);
            rig.run(96);
        }
    }

    @Test
    void aPausedAgentDoesNotTakeItselfForCutOff() {
        Player viewer = rig.watching(1, 5);
        rig.agent.pause();
        viewer.ask(6);
        rig.run(2_500);
        rig.agent.resume();
        assertThat(viewer.outcome(500).getOutcome()).isEqualTo(ADMITTED);
    }

    @Test
    void aSiteThatWasCutOffBeforeItsAgentStalledStillRefusesAtOnce() {
        Player viewer = rig.watching(1, 5);
        rig.cutOff();
        rig.run(10_000);
        viewer.answers.clear();
        viewer.ask(6);
        // A starved agent never runs for long enough to have caught up.
        rig.agent.pause();
        for (int stall = 0; stall < 8; stall++) {
            rig.run(300);
            rig.agent.resume();
            rig.run(50);
            rig.agent.pause();
        }
        assertThat(viewer.answers).isNotEmpty().allMatch(answer -> answer.getReason() == Reason.CUT_OFF);
        assertThat(viewer.settled).isNotNull();
    }

    @Test
    void withoutAForwarderRequestsAreRefused() {
        Player viewer = rig.watching(1, 5);
        rig.forwarder.kill();
        rig.run(2); // a request that overtakes the closing of the link is sent on, and is rightly pending
        assertThat(viewer.tune(6).getReason()).isEqualTo(Reason.FORWARDER_DOWN);
        assertThat(rig.controllers.ledger.throughSeq()).isEqualTo(1);
    }

    private static byte[] last(List<byte[]> datagrams) {
        return datagrams.get(datagrams.size() - 1);
    }
}
