package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.agent.ScriptedControllers.JOIN_KBPS;
import static tv.tiercast.protocol.viewer.Answer.Outcome.ADMITTED;
import static tv.tiercast.protocol.viewer.Answer.Outcome.PENDING;

import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.core.chain.ChainKeeper;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.forwarder.plane.ByteCounters;
import tv.tiercast.protocol.chain.KeptSite;
import tv.tiercast.protocol.datagram.Datagrams;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.viewer.Answer;
import tv.tiercast.protocol.viewer.FromViewer;
import tv.tiercast.simulator.SimNetwork;

/** An owner opens its site again whenever its forwarder's link has closed. Its viewers keep their clock and their requests. */
class ReopeningTest extends SiteThatPlans {
    enum Outage {
        RESET_LINK,
        RESTART,
        EMPTY_DISK,
        HANG
    }

    @Test
    void aMoveWhoseConfirmationWasLostStartsItsHoldDown() {
        rig.run(2_500);
        rig.narrowLine(viewer, 800);
        var deaf = rig.world.network().blockOneWay(List.of(rig.forwarder), List.of(rig.agent));
        rig.await("its delivery", 100, () -> rig.holdings.get(1L).getKbps() == 800);
        rig.run(100);
        rig.world.network().resetLinks(rig.forwarder, rig.agent);
        deaf.heal();

        rig.run(11_000);
        assertThat(controllers.ledger.owner().getEpoch()).isEqualTo(2);
        assertThat(viewer.assignment.getKbps()).isEqualTo(800);
        rig.await("the raise", 30_000, () -> viewer.assignment.getKbps() > 800);
    }

    @ParameterizedTest
    @EnumSource
    void aRequestInFlightAtAnyMomentGetsOneAnswerAndOneEffect(Outage outage) {
        for (int afterUs = 0; afterUs < 14_000; afterUs += 500) {
            AgentRig site = new AgentRig(afterUs, ByteCounters.FACTORY);
            List<Player> players =
                    LongStream.rangeClosed(1, 5).mapToObj(site::player).toList();
            players.subList(0, 4).forEach(player -> player.tune(player.id == 1 ? 6 : 5));
            site.controllers.leaveRoomForGroups(2);
            site.run(1_000);
            players.forEach(player -> player.answers.clear());
            players.get(1).ask(6);
            players.get(2).ask(0);
            players.get(4).ask(7);
            site.world.runFor(Duration.ofNanos(afterUs * 1_000L));
            cause(outage, site);
            site.run(5_000);

            assertThat(site.controllers.ledger.owner().getEpoch()).isEqualTo(2);
            Reason change = onlyVerdictOf(players.get(1));
            assertThat(change).isIn(Reason.REASON_UNSPECIFIED, Reason.FORWARDER_DOWN);
            assertThat(site.holdings.get(2L).getChannel())
                    .isEqualTo(change == Reason.FORWARDER_DOWN ? 5 : 6)
                    .isEqualTo(players.get(1).assignment.getChannel());
            assertThat(onlyVerdictOf(players.get(2))).isEqualTo(Reason.REASON_UNSPECIFIED);
            assertThat(onlyVerdictOf(players.get(4))).isIn(Reason.BUDGET, Reason.FORWARDER_DOWN);
            assertThat(site.holdings).containsOnlyKeys(1L, 2L, 4L);
        }
    }

    @Test
    void aRequestThatComesWhileTheSiteIsBeingOpenedWaitsForThat() {
        controllers.commitMs = 800;
        rig.forwarder.restart();
        rig.await("the grant", 2_000, () -> controllers.owner().getEpoch() == 2);
        viewer.hints.clear();

        assertThat(viewer.tune(6).getOutcome()).isEqualTo(ADMITTED);
        assertThat(viewer.hints).isEmpty();
    }

    @Test
    void aLeaveWithoutAChannelThatCrossesItKeepsItsOutcomeAtTheNextAgent() {
        Player idle = rig.player(2);
        idle.tune(Ledger.MAX_CHANNEL + 1);
        idle.ask(0);
        rig.run(3);
        rig.forwarder.restart();
        assertThat(idle.outcome(5_000).getOutcome()).isEqualTo(ADMITTED);
        FromViewer leave = idle.sent.stream()
                .map(sent -> Datagrams.readFromViewer(sent, sent.length))
                .filter(message -> message.hasRequest() && message.getRequest().getChannel() == 0)
                .findFirst()
                .orElseThrow();

        rig.agent.restart();
        rig.run(4_500);
        long clockId = idle.tune(Ledger.MAX_CHANNEL + 1).getMadeUnder();
        idle.answers.clear();
        idle.sendSealed(leave.toBuilder().setClockId(clockId).build());
        rig.run(600);

        assertThat(idle.answers).extracting(Answer::getOutcome).containsExactly(ADMITTED);
    }

    @Test
    void aHoldDownOutlastsIt() {
        rig.narrowLine(viewer, 800);
        rig.run(100);
        rig.forwarder.restart();
        rig.run(11_000);
        assertHeld(JOIN_KBPS, 800);

        awaitTold(JOIN_KBPS, 3_000);
    }

    @Test
    void aViewerWhoseExpiryCrossesItIsToldThatItExpired() {
        rig.keepSomeoneHeard();
        viewer.reporting = false;
        rig.await("the expiry to be stored", 270_000, () -> !controllers.ledger.contains(1));
        rig.forwarder.pause();
        rig.run(20);
        rig.forwarder.restart();
        rig.run(3_000);

        assertThat(viewer.assignment.getReason()).isEqualTo(Reason.EXPIRED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aGrantThatIsLostIsAskedForAgainAndCostsNoEpoch(boolean takeover) {
        startStandby();
        controllers.lostGrants = 3;
        if (takeover) {
            rig.agent.kill();
        } else {
            rig.forwarder.restart();
        }
        rig.await("the grant", 2_000, () -> controllers.owner().getEpoch() == 2);

        rig.await("the opening", 250, () -> controllers.ledger.owner().getEpoch() == 2);
        assertThat(viewer.tune(6).getOutcome()).isEqualTo(ADMITTED);
        rig.run(10_000);
        assertThat(controllers.owner().getEpoch()).isEqualTo(2);
    }

    @Test
    void aStandbyThatHearsOfTheGrantLongBeforeTheOwnerLeavesItTheSite() {
        startStandby();
        controllers.lostGrants = Integer.MAX_VALUE;
        rig.forwarder.restart();
        rig.run(500);
        SimNetwork.Partition backlog = rig.world.network().blockOneWay(List.of(rig.agent), List.of(rig.cluster));
        rig.run(2_500);
        backlog.heal();
        rig.run(3_000);
        controllers.lostGrants = 0;

        assertThat(viewer.tune(6).getOutcome()).isEqualTo(ADMITTED);
        assertThat(controllers.owner().getEpoch()).isEqualTo(2);
    }

    @Test
    void anOwnerWithoutAForwarderUsesUpNoEpochs() {
        rig.forwarder.kill();
        rig.run(10_000);
        rig.agent.restart();
        rig.run(60_000);

        assertThat(controllers.owner().getEpoch()).isEqualTo(2);
        assertThat(controllers.summary.getForwarderDown()).isTrue();
    }

    @Test
    void aCutThatWasDeclaredWhileTheForwarderWasDownIsInForceSoonAfterItsReturn() {
        rig.forwarder.kill();
        controllers.declare(1_000);
        long revision = controllers.keeper.declared().revision();
        rig.run(10_000);
        assertThat(controllers.keeper.isInForce(revision)).isFalse();
        rig.forwarder.restart();

        awaitTold(800, 1_500);
        rig.await("the report", 50, () -> controllers.keeper.isInForce(revision));
    }

    @Test
    void controllersThatHaveLostTheirRecordsGetTheTableBack() {
        KeptSite old = controllers.keeper.toMessage();
        viewer.tune(6);
        rig.run(1_000);
        controllers.keeper = new ChainKeeper(old);
        controllers.term++;
        rig.run(1_000);

        assertThat(controllers.keeper.chain().base().channel(0)).isEqualTo(6);
        assertThat(viewer.tune(7).getOutcome()).isEqualTo(ADMITTED);
    }

    @Test
    void aSiteThatHasLostItsDiskAndItsAgentGetsEveryTierBackUnmeasured() {
        Player narrow = rig.watching(2, 5);
        rig.narrowLine(narrow, 800);
        storeARaise();
        rig.run(500);
        viewer.reporting = false;
        narrow.reporting = false;
        rig.agent.kill();
        cause(Outage.EMPTY_DISK, rig);
        rig.agent.restart();
        rig.run(5_000);

        assertThat(rig.holdings.get(1L).getKbps()).isEqualTo(ScriptedControllers.RAISED_KBPS);
        assertThat(rig.holdings.get(2L).getKbps()).isEqualTo(800);
    }

    private static void cause(Outage outage, AgentRig site) {
        switch (outage) {
            case RESET_LINK -> site.world.network().resetLinks(site.agent, site.forwarder);
            case RESTART -> site.forwarder.restart();
            case EMPTY_DISK -> {
                site.forwarder.kill();
                site.forwarder.disk().erase();
                site.forwarder.restart();
            }
            case HANG -> {
                site.forwarder.pause();
                site.run(8_000);
                site.forwarder.resume();
            }
        }
    }

    private static Reason onlyVerdictOf(Player player) {
        List<Answer> verdicts = player.answers.stream()
                .filter(answer -> answer.getOutcome() != PENDING)
                .distinct()
                .toList();
        assertThat(verdicts).hasSize(1);
        return verdicts.get(0).getReason();
    }
}
