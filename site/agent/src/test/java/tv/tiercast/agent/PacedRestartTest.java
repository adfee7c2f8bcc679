package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.ledger.Reason;

/** A new agent finds a channel's four paced viewers losing 2.5%. It needs to know nothing of how they came to their tier. */
class PacedRestartTest {
    private static final int LOSS_PPM = 25_000;

    private final AgentRig rig = new AgentRig();
    private final List<Player> viewers =
            LongStream.rangeClosed(1, 4).mapToObj(id -> rig.watching(id, 5)).toList();
    private final int joinKbps = viewers.get(0).assignment.getKbps();

    @ParameterizedTest
    @EnumSource(names = {"TRIAL", "RECOVERY"})
    void aTierThatOverflowsAllLinesIsLeft(Reason reason) {
        raiseIntoLossAndRestart(reason);
        assertThat(ceilingKbps()).isLessThan(joinKbps);

        lose(0);
        rig.run(6_000);
        assertThat(ceilingKbps()).isGreaterThan(joinKbps);
    }

    @ParameterizedTest
    @EnumSource(names = {"TRIAL", "RECOVERY"})
    void aRaiseThatOverflowedUpstreamIsTheLastUntilTheTierFits(Reason reason) {
        rig.setLoss(5, LOSS_PPM);
        raiseIntoLossAndRestart(reason);
        assertThat(ceilingKbps()).isEqualTo(joinKbps);

        lose(0);
        rig.run(6_000);
        assertThat(ceilingKbps()).isGreaterThan(joinKbps);
    }

    @Test
    void thoseWhomTheBudgetLoweredAreOfferedMoreUnderALesserLossUpstream() {
        cut();
        rig.setLoss(5, 15_000);
        lose(15_000);
        restart();

        assertThat(ceilingKbps()).isGreaterThan(joinKbps);
    }

    private void raiseIntoLossAndRestart(Reason reason) {
        if (reason == Reason.TRIAL) {
            lose(600_000);
            rig.await("the fall", 10_000, () -> areAllAt(800));
        } else {
            cut();
        }
        lose(0);
        rig.run(5_000);
        rig.controllers.declare(ScriptedControllers.BUDGET_KBPS);
        rig.await("the raises", 30_000, () -> areAllAt(joinKbps));
        assertThat(viewers).extracting(viewer -> viewer.assignment.getReason()).containsOnly(reason);
        lose(LOSS_PPM);
        restart();
    }

    private void cut() {
        rig.controllers.declare(800);
        rig.await("the cut", 2_000, () -> areAllAt(800));
    }

    private boolean areAllAt(int kbps) {
        return viewers.stream().allMatch(viewer -> viewer.assignment.getKbps() == kbps);
    }

    private void lose(int lossPpm) {
        for (Player viewer : viewers) {
            viewer.bandwidthKbps = -1;
            viewer.receivedKbps = (int) (viewer.assignment.getKbps() * (1 - lossPpm / 1e6));
            viewer.lossPpm = lossPpm;
        }
    }

    /** Nobody is moved before or after it. */
    private void restart() {
        rig.controllers.settlesRequests = false;
        rig.run(10_000);
        rig.agent.kill();
        rig.run(20);
        rig.controllers.settlesRequests = true;
        rig.agent.restart();
        rig.await("the new owner", 1_000, () -> rig.controllers.ledger.owner().getEpoch() == 2);
        rig.controllers.settlesRequests = false;
        rig.run(20_000);
    }

    private int ceilingKbps() {
        int state = rig.controllers.measurements.link(1);
        assertThat(LinkState.showsGoal(state)).isTrue();
        return LinkState.ceilingKbps(state);
    }
}
