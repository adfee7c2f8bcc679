package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.agent.ScriptedControllers.JOIN_KBPS;
import static tv.tiercast.protocol.viewer.Answer.Outcome.ADMITTED;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.datagram.Datagrams;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.viewer.Answer;
import tv.tiercast.protocol.viewer.FromViewer;
import tv.tiercast.runtime.Address;
import tv.tiercast.simulator.Machine;
import tv.tiercast.simulator.SimDisk;
import tv.tiercast.simulator.SimNetwork;

class RestartsTest {
    private static final Address SECOND = Address.loopback(7501);

    private final AgentRig rig = new AgentRig();
    private final Player viewer = rig.watching(1, 5);

    @Test
    void aViewerThatTheNewAgentHasNotHeardIsListedAsUntoldOfItsMove() {
        Player unmoved = rig.watching(2, 5);
        rig.narrowLine(unmoved, 800);
        unmoved.reporting = false;
        viewer.reporting = false;
        rig.run(1_000);
        rig.agent.restart();
        rig.run(3_000);
        rig.controllers.declare(800);
        rig.run(2_000);
        assertThat(rig.controllers.summary.getUntoldList()).containsExactly(1L);

        viewer.reporting = true;
        rig.run(4_000);
        assertThat(viewer.assignment.getKbps()).isEqualTo(800);
        assertThat(rig.controllers.summary.getUntoldList()).isEmpty();
    }

    @Test
    void aTableThatDamageHasCostIsRefilledFromTheAgentsMemory() {
        rig.forwarder.restart(); // which cuts the unused zeros off the file that it has written
        rig.run(3_000);
        rig.forwarder.kill();
        for (int i = 0; i < 50; i++) {
            rig.forwarder.disk().corruptByte(name -> name.endsWith("02.log"));
            rig.forwarder.disk().corruptByte(name -> name.endsWith("02.log.copy"));
        }
        rig.holdings.clear();
        rig.forwarder.restart();
        rig.run(2_000);

        assertThat(rig.forwarder.disk().fileNames()).anyMatch(name -> name.endsWith("damaged"));
        assertThat(rig.holdings.get(1L).getKbps()).isPositive().isEqualTo(viewer.assignment.getKbps());
    }

    @Test
    void everySummaryHasTheRateThatTheForwarderSendsAcrossItsRestart() {
        AgentRig site = new AgentRig();
        long kbps = site.watching(1, 5).assignment.getKbps();
        for (int life = 0; life < 2; life++) {
            for (int look = 0; look < 12; look++) {
                site.run(450);
                assertThat(site.controllers.summary.getSentKbps())
                        .isEqualTo(kbps)
                        .isPositive();
            }
            site.forwarder.kill();
            site.run(2_500);
            assertThat(site.controllers.summary.getSentKbps()).isZero();
            site.forwarder.restart();
            site.run(3_000);
        }
    }

    @Test
    void anAgentThatStartsCutOffServesFromTheForwardersTableAndNote() {
        rig.cutOff();
        rig.agent.restart();
        rig.run(2_000);
        assertThat(viewer.tune(6).getReason()).isEqualTo(Reason.CUT_OFF);
        Player rebooted = rig.player(1);
        assertThat(rebooted.tune(7).getReason()).isEqualTo(Reason.CUT_OFF);
        assertThat(rebooted.assignment).isEqualTo(viewer.assignment);
    }

    @Test
    void aNewAgentCountsNoLinkAboveTheReadingOfAMonitorThatTheForwarderHasLost() {
        rig.setCapacityOnce("stopped", 3_000);
        rig.agent.kill();
        rig.forwarder.kill();
        rig.forwarder.disk().erase();
        rig.forwarder.restart();
        rig.run(1_000);
        rig.setCapacity(9_000);
        rig.agent.restart();

        for (int looks = 0; looks < 1_000; looks++) {
            rig.run(5);
            assertThat(rig.controllers.linkKbps()).isLessThanOrEqualTo(3_000);
        }
        assertThat(rig.controllers.linkKbps()).isEqualTo(3_000);
        assertThat(rig.controllers.log).allMatch(record -> record.getBudget().getLinkKbps() <= 3_000);

        assertThat(rig.controllers.ledger.owner().getEpoch()).isEqualTo(2);
        assertThat(rig.controllers.ledger.budget().getLinkMonitor()).contains("stopped");
    }

    @Test
    void anEmptyForwarderIsMendedEvenByAnAgentThatStartedCutOff() {
        rig.cutOff();
        rig.agent.restart();
        rig.run(2_000);
        rig.forwarder.kill();
        rig.forwarder.disk().erase();
        rig.forwarder.restart();
        rig.run(1_000);
        assertThat(rig.holdings.get(1L).getKbps()).isEqualTo(JOIN_KBPS);
        rig.agent.restart();
        rig.run(2_000);
        assertThat(viewer.tune(6).getReason()).as("the keys were put back too").isEqualTo(Reason.CUT_OFF);
    }

    @Test
    void aForwarderWithAnOldDiskIsMended() {
        SimDisk.Copy old = rig.forwarder.disk().copy();
        viewer.tune(6);
        rig.forwarder.kill();
        rig.forwarder.disk().restore(old);
        rig.forwarder.restart();
        rig.run(1_000);
        assertThat(rig.holdings.get(1L).getChannel()).isEqualTo(6);
        assertThat(viewer.tune(7).getOutcome()).isEqualTo(ADMITTED);
    }

    @Test
    void viewersThatHaveMissedNothingAreAskedForAHelloAtAPace() {
        List<Player> crowd = LongStream.range(2, 1_002).mapToObj(rig::player).toList();
        crowd.forEach(player -> player.ask(5));
        rig.run(2_100);
        rig.agent.restart();
        rig.run(1_000); // in which they all report at the same moment

        assertThat(crowd.stream().filter(player -> !player.hints.isEmpty()).count())
                .isBetween(100L, 400L);
    }

    @Test
    void aSiteMovesToASecondAgentUnderLoadAndNoRequestWaitsLong() {
        Machine second = null;
        for (int i = 0; i < 60; i++) {
            second = i == 10 ? rig.startRival("second", SECOND) : second;
            viewer.ask(10 + i);
            assertThat(viewer.outcome(500).getOutcome()).isEqualTo(ADMITTED);
        }
        rig.run(20_000);
        assertThat(viewer.agent.getPort()).isEqualTo(SECOND.port());
        assertThat(rig.controllers.ledger.owner().getEpoch())
                .as("the two do not fight")
                .isEqualTo(2);
        assertThat(rig.controllers.log).filteredOn(r -> r.getChangesCount() > 0).hasSize(61);
    }

    @Test
    void theFirstAgentStandsByAndTakesItsViewersBack() {
        Machine second = rig.startRival("second", SECOND);
        rig.run(2_000);
        second.kill();
        rig.run(5_000);
        assertThat(viewer.tune(6).getOutcome()).isEqualTo(ADMITTED);
        assertThat(viewer.agent.getPort()).isEqualTo(AgentRig.AGENT.port());
    }

    @Test
    void anAgentThatMissedItsReplacementCannotChangeTheTable() {
        rig.controllers.raiseGoals();
        rig.await("the raise to be stored", 100, () -> rig.controllers.kbpsOf(1) > JOIN_KBPS);
        rig.agent.pause();
        viewer.bandwidthKbps = 3_000; // so that the next owner has no ground for a raise of its own
        rig.run(20);
        rig.startRival("second", SECOND);
        rig.run(500);
        rig.agent.resume();
        rig.run(2_000);
        assertThat(rig.ratesHeld.get(1L)).containsExactly(JOIN_KBPS);
        assertThat(viewer.agent.getPort()).isEqualTo(SECOND.port());
    }

    @Test
    void anAgentWhoseGrantWasOvertakenUnseenClaimsAgain() {
        rig.controllers.withholding = true;
        rig.agent.restart();
        rig.run(100);
        Machine second = rig.startRival("second", SECOND);
        rig.run(100);
        second.kill();
        rig.controllers.withholding = false;
        assertThat(viewer.tune(6).getOutcome()).isEqualTo(ADMITTED);
    }

    @Test
    void anOwnerHandsBackWhatItKeepsAsSoonAsALinkOpens() {
        rig.run(1_000);
        int before = rig.controllers.attaches;
        rig.world.network().resetLinks(rig.agent, rig.cluster);
        rig.run(1_000);
        assertThat(rig.controllers.attaches).isGreaterThan(before);
    }

    @Test
    void anOldLeaveIsNotCalledDoneOnceTheViewerHasJoinedAgain() {
        viewer.tune(0);
        FromViewer leave = viewer.sent.stream()
                .map(sent -> Datagrams.readFromViewer(sent, sent.length))
                .filter(message -> message.hasRequest() && message.getRequest().getChannel() == 0)
                .findFirst()
                .orElseThrow();
        rig.agent.restart();
        rig.run(4_500);
        viewer.tune(7);
        viewer.answers.clear();
        viewer.sendSealed(
                leave.toBuilder().setClockId(viewer.settled.getMadeUnder()).build());
        rig.run(600);
        assertThat(viewer.answers).extracting(Answer::getOutcome).containsExactly(Answer.Outcome.PENDING);
    }

    @Test
    void aRepeatFromBeforeARestartBringsNoMeasurementAndContradictsNoAnswer() {
        viewer.tune(6);
        FromViewer old = viewer.sent.stream()
                .map(sent -> Datagrams.readFromViewer(sent, sent.length))
                .filter(message -> message.getRequest().getChannel() == 6)
                .findFirst()
                .orElseThrow();
        viewer.tune(0);
        viewer.reporting = false;
        viewer.session.forgetMeasurement();
        rig.agent.restart();
        rig.run(4_500);
        viewer.tune(7);
        rig.run(50);
        assertThat(rig.controllers.siteNowMs() - old.getRequest().getReport().getMeasuredMs())
                .as("the old date would pass for a fresh one")
                .isBetween(0L, 2_000L);
        viewer.answers.clear();
        viewer.sendSealed(
                old.toBuilder().setClockId(viewer.settled.getMadeUnder()).build());
        rig.run(600);
        assertThat(rig.controllers.measurements.link(1)).isEqualTo(LinkState.NONE);
        assertThat(viewer.answers).extracting(Answer::getReason).containsExactly(Reason.TOO_OLD);
    }

    /** The viewer's clock had been ahead, and its last request was dated by a new reading. */
    @Test
    void aRequestWhoseIdWentBackIsToBeMadeAnewAfterARestart() {
        Answer admitted = viewer.tune(6);
        rig.agent.restart();
        rig.run(4_500);
        byte[] newest = viewer.sent.get(viewer.sent.size() - 1);
        FromViewer.Builder waiting = FromViewer.newBuilder()
                .setClockId(Datagrams.readFromViewer(newest, newest.length).getClockId());
        waiting.getRequestBuilder()
                .setMadeUnder(admitted.getMadeUnder() ^ 2)
                .setId(admitted.getId() - 10_000)
                .setChannel(7);
        viewer.answers.clear();

        viewer.sendSealed(waiting.build());
        rig.run(100);

        assertThat(viewer.answers).extracting(Answer::getOutcome).containsExactly(Answer.Outcome.PENDING);
        assertThat(viewer.answers.get(0).getReason()).isEqualTo(Reason.AGENT_CHANGED);
    }

    @Test
    void aViewerExpiresAfter260SecondsOfSilenceAndNotBefore() {
        rig.keepSomeoneHeard();
        viewer.reporting = false;
        rig.run(260_000);
        assertThat(rig.holdings).containsKey(1L);
        rig.run(5_000);
        assertThat(rig.holdings).isEmpty();
        assertThat(viewer.assignment.getReason()).isEqualTo(Reason.EXPIRED);
    }

    @Test
    void neitherAnOutageNorOurOwnPauseCountsAsSilence() {
        rig.keepSomeoneHeard();
        viewer.reporting = false;
        SimNetwork.Partition cut = rig.cutOff();
        rig.run(300_000);
        cut.heal();
        rig.run(5_000);
        rig.agent.pause();
        rig.run(300_000);
        rig.agent.resume();
        rig.run(20_000);
        assertThat(viewer.tune(6).getOutcome()).isEqualTo(ADMITTED);
        assertThat(rig.controllers.log)
                .as("no expiry was asked for")
                .map(record -> record.getThroughSeq())
                .filteredOn(requests -> requests > 0)
                .containsExactly(1L, 1L); // an opening counts from 0
    }
}
