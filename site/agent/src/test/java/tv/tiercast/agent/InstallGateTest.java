package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.agent.ScriptedControllers.JOIN_KBPS;

import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.Planning;
import tv.tiercast.protocol.site.ToSite;
import tv.tiercast.simulator.Machine;
import tv.tiercast.simulator.SimNetwork;

class InstallGateTest {
    private final AgentRig rig = new AgentRig(Planning.AT_CONTROLLERS);
    private final Player viewer = rig.watching(1, 5);

    @Test
    void aFreshMoveIsInstalledAndToldUntilConfirmed() {
        viewer.deaf = true;
        viewer.reporting = false;
        rig.controllers.move(1, 4_500, 4_000);
        rig.run(1_000);
        viewer.deaf = false;
        rig.await("a repeat", 2_000, () -> viewer.assignment.getKbps() == 4_500);
        assertThat(rig.controllers.mends).isEmpty();
    }

    @Test
    void anExpiredMoveIsPlannedAgainAndNeverDelivered() {
        rig.controllers.move(1, 4_500, 5_001);
        rig.run(200);
        assertThat(rig.controllers.mends).hasSize(1);
        assertNeverMovedAndUpToDate();
    }

    @Test
    void aMoveThatExpiresWhileTheAgentIsPausedIsNeverDelivered() {
        rig.agent.pause();
        rig.controllers.move(1, 4_500, 3_000);
        rig.run(2_500);
        rig.agent.resume();
        rig.run(200);
        assertNeverMovedAndUpToDate();
    }

    @Test
    void aMoveThatExpiresAfterTheGateIsRefusedByTheForwarder() {
        rig.forwarder.pause();
        rig.controllers.move(1, 4_500, 4_000);
        rig.run(1_200);
        rig.forwarder.resume();
        rig.run(200);
        assertThat(rig.controllers.mends).hasSize(1);
        assertNeverMovedAndUpToDate();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aMoveThatExpiresWhileEitherMachineSleepsIsNeverDelivered(boolean agent) {
        Machine machine = agent ? rig.agent : rig.forwarder;
        machine.sleep();
        rig.controllers.move(1, 4_500, 4_000);
        rig.run(1_200);
        machine.wake();
        rig.run(2_000);
        assertNeverMovedAndUpToDate();
    }

    @Test
    void aMoveOnAPredecessorsClockCountsAsExpired() {
        rig.agent.kill();
        rig.controllers.move(1, 4_500, 0);
        rig.agent.restart();
        rig.run(2_000);
        assertNeverMovedAndUpToDate();
    }

    @Test
    void aMoveInsideASnapshotCountsAsExpired() {
        rig.controllers.snapshotsOnly = true;
        aMoveOnAPredecessorsClockCountsAsExpired();
    }

    @Test
    void whenEveryAnswerExpiresTheMendIsMadeWithoutMeasurements() {
        rig.controllers.mendsAreStale = true;
        rig.controllers.move(1, 4_500, 6_000);
        rig.run(1_000);
        assertThat(rig.controllers.mends).hasSize(3);
        assertNeverMovedAndUpToDate();
        assertThat(LinkState.isFresh(rig.controllers.measurements.link(1)))
                .as("measurements resume")
                .isTrue();
    }

    @Test
    void answersThatOnlyTheForwarderFindsExpiredCountTowardsThatToo() {
        rig.agent.sleep();
        rig.run(1_200);
        rig.agent.wake();
        rig.await("the old reports to be forgotten", 4_000, () -> rig.controllers.measurements.link(1) == 0);
        rig.await("a measurement", 4_000, () -> rig.controllers.measurements.link(1) != 0);
        rig.controllers.mendsAreStale = true;
        rig.controllers.staleAgeMs = 4_500;

        rig.controllers.move(1, 4_500, 4_500);
        rig.run(500);

        assertThat(rig.controllers.mends).hasSize(3);
        assertNeverMovedAndUpToDate();
    }

    @Test
    void aMovePastTheLinksCapacityWaitsForTheRefit() {
        rig.setCapacity(3_000);
        rig.run(10);
        assertThat(rig.controllers.lastDigest.getLinkCapacityKbps()).isEqualTo(3_000);
        rig.controllers.move(1, 4_500, 0);
        rig.run(100);
        rig.controllers.commit(rig.controllers
                .moveOf(1, 1_500)
                .setBudget(Budgets.withLink(rig.controllers.ledger.budget(), OptionalLong.of(3_000))));
        rig.run(100);
        assertThat(rig.ratesHeld.get(1L)).containsExactly(JOIN_KBPS, 1_500);
        assertThat(viewer.assignment.getKbps()).isEqualTo(1_500);
    }

    @Test
    void aHeldMoveThatExpiresLetsNoEarlierOneThroughWhileTheSiteIsCutOff() {
        rig.setCapacity(3_000);
        rig.run(10);
        int from = rig.controllers.log.size();
        rig.controllers.withholding = true;
        rig.controllers.commit(rig.controllers.moveOf(1, 1_500));
        rig.controllers.move(1, 4_500, 0);
        rig.controllers.withholding = false;
        rig.controllers.toOwner(ToSite.newBuilder().addAllRecords(rig.controllers.log.subList(from, from + 2)));
        rig.run(100);
        SimNetwork.Partition cut = rig.cutOff();
        rig.run(6_000);
        assertThat(rig.ratesHeld.get(1L)).containsExactly(JOIN_KBPS);

        cut.heal();
        rig.await("the earlier move", 3_000, () -> rig.ratesHeld.get(1L).contains(1_500));
    }

    @Test
    void aMoveHeldForTheLinkStaysHeldWhileTheSiteIsCutOff() {
        rig.setCapacity(3_000);
        rig.run(10);
        rig.controllers.move(1, 4_500, 0);
        rig.run(100);
        SimNetwork.Partition cut = rig.cutOff();
        rig.run(2_000);
        rig.setCapacity(100_000);
        rig.run(500);
        assertThat(rig.ratesHeld.get(1L)).containsExactly(JOIN_KBPS);

        cut.heal();
        rig.await("the move", 1_000, () -> viewer.assignment.getKbps() == 4_500);
    }

    @Test
    void aGapIsFilledBeforeLaterRecordsAreInstalled() {
        rig.controllers.withholding = true;
        rig.controllers.move(1, 4_500, 0);
        rig.controllers.withholding = false;
        rig.controllers.move(1, 800, 0);
        rig.run(100);
        assertThat(rig.ratesHeld.get(1L)).containsExactly(JOIN_KBPS, 800);
    }

    @Test
    void aBacklogOfAnySizeIsInstalledWhenTheForwarderReturns() {
        rig.forwarder.kill();
        IntStream.range(0, 5_000).forEach(i -> rig.controllers.move(1, i % 2 == 0 ? 800 : 1_500, 0));
        rig.run(6_000);
        rig.forwarder.restart();
        rig.run(2_000);
        assertNeverMovedAndUpToDate();
    }

    private void assertNeverMovedAndUpToDate() {
        assertThat(rig.ratesHeld.get(1L)).containsExactly(JOIN_KBPS);
        assertThat(viewer.assignment.getKbps()).isEqualTo(JOIN_KBPS);
        assertThat(viewer.assignment.getNumber()).isEqualTo(rig.controllers.ledger.number(0));
    }
}
