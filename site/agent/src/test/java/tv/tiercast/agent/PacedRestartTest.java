package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.testing.KnownBug;

/** A new agent finds a channel's four paced viewers losing 2.5%. Only the ledger says how they came to their tier. */
class PacedRestartTest {
    private static final int LOSS_PPM = 25_000;

    private final AgentRig rig = new AgentRig();
    private final List<Player> viewers =
            LongStream.rangeClosed(1, 4).mapToObj(id -> rig.watching(id, 5)).toList();
    private final int joinKbps = viewers.get(0).assignment.getKbps();

    @Test
    void aTrialThatOverflowedIsTheLastUntilTheTierFits() {
        raiseIntoLossAndRestart(Reason.TRIAL);
        assertThat(ceilingKbps()).isEqualTo(joinKbps);

        lose(0);
        rig.run(6_000);
        assertThat(ceilingKbps()).isGreaterThan(joinKbps);
    }

    @Test
    void thoseWhomTheBudgetLoweredAreOfferedMore() {
        move(800, Reason.BUDGET);
        lose(LOSS_PPM);
        restart();

        assertThat(ceilingKbps()).isGreaterThan(joinKbps);
    }

    @Test
    @KnownBug("a new agent cannot tell whether a shared loss came with a raise that the budget limited")
    void aRecoveryThatOverflowedEndsTrialsToo() {
        raiseIntoLossAndRestart(Reason.RECOVERY);

        assertThat(ceilingKbps()).isEqualTo(joinKbps);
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
