package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.protocol.viewer.Answer.Outcome.ADMITTED;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.runtime.Address;
import tv.tiercast.simulator.SimNetwork;

/** An agent takes a site before it has read the table or been briefed, and the agent that the viewers know then dies. */
class StrandedViewersTest {
    private static final Address RIVAL = Address.loopback(7502);

    private final AgentRig rig = new AgentRig();
    private final Player viewer = rig.watching(1, 5);

    @Test
    void aViewerThatCannotLearnOfTheNewOwnerDoesNotExpire() {
        takeOverUnbriefed();
        rig.run(300_000);
        assertThat(viewer.agent).isEqualTo(AgentRig.AGENT.resolve());
        assertThat(rig.holdings).containsKey(1L);
    }

    @Test
    void aStandbySendsAViewerOfAReplacedAgentToTheOwner() {
        rig.startStandby("standby", Address.loopback(7501));
        rig.run(3_000);
        takeOverUnbriefed();
        viewer.ask(6);
        assertThat(viewer.outcome(1_000).getOutcome()).isEqualTo(ADMITTED);
        assertThat(viewer.agent).isEqualTo(RIVAL.resolve());
    }

    @Test
    void anAudienceThatCannotReachItsOnlyAgentOutlastsThatAndItsRestart() {
        List<Player> others = fourMore();
        SimNetwork.Partition cut = rig.world.network().partition(rig.homes, rig.agent);
        rig.run(300_000);
        rig.agent.restart();
        rig.run(300_000);
        assertThat(rig.holdings).hasSize(5);

        others.forEach(other -> other.reporting = false);
        cut.heal();
        rig.run(255_000);
        assertThat(rig.holdings).hasSize(5);
        rig.run(30_000);
        assertThat(rig.holdings).containsOnlyKeys(1L);
    }

    @Test
    void oneReportThatGetsThroughDoesNotEndTheOutageOfAnAudience() {
        fourMore().forEach(other -> other.reporting = false);
        viewer.reporting = false;
        for (int blips = 0; blips < 2; blips++) {
            rig.run(60_000);
            viewer.reporting = true;
            rig.run(1_100);
            viewer.reporting = false;
        }
        rig.run(400_000);
        assertThat(rig.holdings).hasSize(5);
    }

    @ParameterizedTest
    @ValueSource(longs = {13_000, 14_000, 15_000, 16_000, 17_000, 18_000, 19_000, 20_000})
    void norDoesOneThatGetsThroughBeforeTheOutageIsNoticed(long afterMs) {
        fourMore().forEach(other -> other.reporting = false);
        viewer.reporting = false;
        rig.run(afterMs);
        viewer.reporting = true;
        rig.run(1_100);
        viewer.reporting = false;
        rig.run(400_000);
        assertThat(rig.holdings).hasSize(5);
    }

    @Test
    void viewersThatAreSwitchedOffOneByOneAllExpireOnceSomeoneIsHeard() {
        for (Player other : fourMore()) {
            other.reporting = false;
            rig.run(10_000);
        }
        viewer.reporting = false;
        rig.run(600_000);
        rig.keepSomeoneHeard();
        rig.run(245_000);
        assertThat(rig.holdings).containsOnlyKeys(1L, 5L);
        rig.run(20_000);
        assertThat(rig.holdings).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {20_000, 45_000, 60_000})
    void manyReportsThatGetThroughOneByOneDoNotEndItEither(long apartMs) {
        fourMore().forEach(other -> other.reporting = false);
        viewer.reporting = false;
        for (int blips = 0; blips < 40; blips++) {
            rig.run(blips == 0 ? 30_000 : apartMs);
            viewer.reporting = true;
            rig.run(1_100);
            viewer.reporting = false;
        }
        assertThat(rig.holdings).hasSize(5);

        viewer.reporting = true;
        rig.run(250_000);
        assertThat(rig.holdings).hasSize(5);
        rig.run(35_000);
        assertThat(rig.holdings).containsOnlyKeys(1L);
    }

    @Test
    void anOutageOutlastsAReportThatGetsThroughAndARestartAfterIt() {
        fourMore();
        SimNetwork.Partition cut = rig.world.network().partition(rig.homes, rig.agent);
        rig.run(60_000);
        cut.heal();
        rig.run(100);
        rig.world.network().partition(rig.homes, rig.agent);
        rig.run(60_000);
        rig.agent.restart();
        rig.run(300_000);
        assertThat(rig.holdings).hasSize(5);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norDoesAViewerThatIsHeardForHalfAMinuteOfIt(boolean afterARestart) {
        fourMore().forEach(other -> other.reporting = false);
        if (afterARestart) {
            viewer.reporting = false;
            rig.run(60_000);
            rig.agent.restart();
            viewer.reporting = true;
        }
        rig.run(30_000);
        viewer.reporting = false;
        rig.run(400_000);
        assertThat(rig.holdings).hasSize(5);
    }

    @Test
    void norDoesALeaveThatGetsThrough() {
        fourMore().forEach(other -> other.reporting = false);
        viewer.reporting = false;
        rig.run(60_000);
        viewer.ask(0);
        rig.run(300_000);
        assertThat(rig.holdings).containsOnlyKeys(2L, 3L, 4L, 5L);
    }

    @ParameterizedTest
    @ValueSource(longs = {250_000, 280_000})
    void aJoinTakesNoRoomFromAnAudienceThatMayBeOutOfReach(long silentMs) {
        fillTheSite().forEach(player -> player.reporting = false);
        rig.run(silentMs);

        assertThat(rig.player(6).tune(6).getReason()).isEqualTo(Reason.BUDGET);
        rig.run(30_000);
        assertThat(rig.holdings).hasSize(5);
    }

    @Test
    void aNewcomerThatKeepsAskingGetsTheRoomOfAnAudienceThatWasSwitchedOff() {
        fillTheSite().forEach(player -> player.reporting = false);
        rig.run(280_000);

        Player next = rig.player(6);
        for (int tries = 0; tries < 29; tries++) {
            next.ask(6);
            rig.run(10_000);
        }
        assertThat(rig.holdings).containsOnlyKeys(6L);
    }

    @Test
    void aJoinThatHasRoomNeitherWaitsForAnAbsentAudienceNorEndsItsSessions() {
        fourMore().forEach(player -> player.reporting = false);
        viewer.reporting = false;
        rig.run(280_000);

        Player next = rig.player(6);
        next.ask(6);
        assertThat(next.outcome(400).getOutcome()).isEqualTo(ADMITTED);
        rig.run(200_000);
        assertThat(rig.holdings).hasSize(6);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 6})
    void aRequestForAChannelThatIsCarriedEndsNoSessionAtAFullSite(long asker) {
        fillTheSite().forEach(player -> player.reporting = false);
        rig.run(280_000);

        Player next = asker == 1 ? viewer : rig.player(asker);
        next.ask(5);
        rig.run(10_000);

        assertThat(rig.holdings).containsKeys(1L, 2L, 3L, 4L, 5L);
    }

    @Test
    void aJoinTakesNoRoomFromAnAudienceOfWhichOneShowsThatItWasOutOfReach() {
        List<Player> audience = fillTheSite();
        SimNetwork.Partition cut = rig.world.network().partition(rig.homes, rig.agent);
        audience.forEach(player -> player.reporting = false);
        rig.run(300_000);
        cut.heal();

        Player next = rig.player(6);
        assertThat(next.tune(6).getReason()).isEqualTo(Reason.BUDGET);
        viewer.reporting = true;

        rig.run(240_000);
        assertThat(rig.holdings).hasSize(5);
    }

    @Test
    void aViewerThatReachesOnlyTheStandbyHearsOfItsMoves() {
        rig.startStandby("standby", Address.loopback(7501));
        rig.run(3_000);
        rig.world.network().partition(rig.homes, rig.agent);
        rig.controllers.declare(800);
        rig.await("the move, with a check-in", 50_000, () -> viewer.assignment.getKbps() == 800);

        rig.controllers.declare(400);
        rig.await("the next move, at once", 500, () -> viewer.assignment.getKbps() == 400);
    }

    @Test
    void aViewerThatCannotReachItsOnlyAgentDoesNotExpire() {
        rig.world.network().partition(rig.homes, rig.agent);
        rig.run(300_000);
        assertThat(rig.holdings).containsKey(1L);
    }

    @Test
    void aViewerThatWasHeardLastBeforeAnOutageHasItsWhole260SecondsAfterIt() {
        rig.watching(2, 5).reporting = false;
        viewer.reporting = false;
        rig.run(13_000);
        viewer.reporting = true;
        rig.run(1_100);
        viewer.reporting = false;
        rig.run(100_000);
        rig.keepSomeoneHeard();
        rig.run(259_000);
        assertThat(rig.holdings).containsOnlyKeys(1L);
    }

    @Test
    void aChangeOfChannelThatFreesWhatItTakesEndsNoSession() {
        fillTheSite().forEach(player -> player.reporting = false);
        rig.run(280_000);

        viewer.ask(6);
        rig.run(10_000);

        assertThat(rig.holdings).containsKeys(2L, 3L, 4L, 5L);
    }

    /** Five viewers of two channels, which is all that the budget holds. */
    private List<Player> fillTheSite() {
        List<Player> audience = new ArrayList<>();
        LongStream.rangeClosed(2, 5).forEach(id -> audience.add(rig.watching(id, 7)));
        audience.add(viewer);
        rig.controllers.leaveRoomForGroups(2);
        rig.run(1_000);
        return audience;
    }

    private List<Player> fourMore() {
        return LongStream.rangeClosed(2, 5).mapToObj(id -> rig.watching(id, 5)).toList();
    }

    private void takeOverUnbriefed() {
        rig.keepSomeoneHeard();
        rig.forwarder.pause();
        rig.startRival("rival", RIVAL);
        rig.await("the grant", 5_000, () -> ownerAddress().equals(RIVAL.toString()));
        rig.agent.kill();
        rig.run(500);
        rig.forwarder.resume();
        rig.run(5_000);
        assertThat(ownerAddress()).isEqualTo(RIVAL.toString());
    }

    private String ownerAddress() {
        return rig.controllers.owner().getViewerAddress();
    }
}
