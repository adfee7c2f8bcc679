package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteRecord;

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
        move(800, Reason.BUDGET);
        rig.setLoss(5, 15_000);
        lose(15_000);
        restart();

        assertThat(ceilingKbps()).isGreaterThan(joinKbps);
    }

    private void raiseIntoLossAndRestart(Reason reason) {
        move(800, Reason.BUDGET);
        lose(0);
        rig.run(5_000);
        move(joinKbps, reason);
        lose(LOSS_PPM);
        restart();
    }

    private void move(int kbps, Reason reason) {
        for (Player viewer : viewers) {
            SiteRecord.Builder record = rig.controllers.moveOf(viewer.id, kbps);
            record.getChangesBuilder(0).setReason(reason);
            rig.controllers.commit(record.setOldestMeasurementMs(rig.controllers.siteNowMs()));
        }
        rig.await("the moves", 2_000, () -> viewers.stream().allMatch(viewer -> viewer.assignment.getKbps() == kbps));
    }

    private void lose(int lossPpm) {
        for (Player viewer : viewers) {
            viewer.bandwidthKbps = -1;
            viewer.receivedKbps = (int) (viewer.assignment.getKbps() * (1 - lossPpm / 1e6));
            viewer.lossPpm = lossPpm;
        }
    }

    private void restart() {
        rig.run(10_000);
        rig.agent.restart();
        rig.run(20_000);
    }

    private int ceilingKbps() {
        int state = rig.controllers.measurements.link(1);
        assertThat(LinkState.showsGoal(state)).isTrue();
        return LinkState.ceilingKbps(state);
    }
}
