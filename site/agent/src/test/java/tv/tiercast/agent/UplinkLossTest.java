package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.simulator.SimNetwork;

/** Loss is not a viewer's own if the forwarder has measured it, or if the uplink may be overfull. */
class UplinkLossTest {
    private static final int LOSS_PPM = 600_000;
    private static final int FEED_LOSS_PPM = 30_000;

    private final AgentRig rig = new AgentRig();
    private final Player viewer = rig.watching(1, 5);

    @Test
    void lossWhileTheLoadIsOverTheLinkReadingIsNotTheViewersOwn() {
        rig.preventCuts();
        rig.setCapacity(100);
        viewer.lossPpm = LOSS_PPM;
        expectNoLossFor(10_000);

        rig.setCapacity(1_000_000);
        rig.run(4_000);
        assertThat(lossPpm()).as("it goes on, so it is the viewer's").isPositive();
    }

    @Test
    void lossWhileCutOffIsNotEither() {
        SimNetwork.Partition partition = rig.cutOff();
        viewer.lossPpm = LOSS_PPM;
        rig.run(10_000);
        partition.heal();
        rig.await("contact", 3_000, rig.controllers::hasFreshStates);
        expectNoLossFor(700);
        viewer.lossPpm = 0;
        expectNoLossFor(5_000);
    }

    @Test
    void whatTheForwarderMeasuresIsNotTheViewersOwn() {
        rig.setLoss(5, 10_000);
        viewer.lossPpm = 10_000;
        expectNoLossFor(10_000);

        rig.setLoss(6, 10_000);
        rig.controllers.settlesRequests = false; // so that no move ends the loss
        rig.run(5_000);
        assertThat(lossPpm()).as("another channel's loss explains nothing").isPositive();
    }

    @Test
    void underAForwarderThatNoLongerMeasuresLossCountsAgain() {
        rig.setLoss(5, 10_000);
        viewer.lossPpm = 10_000;
        expectNoLossFor(5_000);

        rig.forwarder.restart();
        rig.run(10_000);

        assertThat(lossPpm()).isPositive();
    }

    @Test
    void aFeedsLossIsNobodysOwn() {
        rig.setLoss(5, FEED_LOSS_PPM);

        assertThat(ownLossesOnceAFeedLoses()).containsOnly(0);
    }

    /** Ten lossy lines would send the very same reports, and must be followed. */
    @Test
    void whereTheForwarderMeasuresNothingItCountsAsEachViewersOwn() {
        assertThat(ownLossesOnceAFeedLoses()).doesNotContain(0);
    }

    /** Ten viewers of one channel begin to lose the same at once, while ten of another lose nothing. */
    private List<Integer> ownLossesOnceAFeedLoses() {
        List<Player> onFeed =
                LongStream.range(10, 20).mapToObj(id -> rig.watching(id, 5)).toList();
        LongStream.range(20, 30).forEach(id -> rig.watching(id, 6));
        viewer.lossPpm = FEED_LOSS_PPM;
        onFeed.forEach(player -> player.lossPpm = FEED_LOSS_PPM);
        rig.run(10_000);
        return LongStream.range(10, 20)
                .mapToObj(id -> LinkState.lossPpm(rig.controllers.measurements.link(id)))
                .toList();
    }

    private void expectNoLossFor(long ms) {
        for (long spentMs = 0; spentMs < ms; spentMs += 50) {
            assertThat(LinkState.isFresh(rig.controllers.measurements.link(1))).isTrue();
            assertThat(lossPpm()).isZero();
            rig.run(50);
        }
    }

    private int lossPpm() {
        return LinkState.lossPpm(rig.controllers.measurements.link(1));
    }
}
