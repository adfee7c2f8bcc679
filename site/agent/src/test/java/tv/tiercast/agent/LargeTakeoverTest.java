package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tv.tiercast.runtime.Address;

/** A viewer is measured, and so can be raised, only once it has come over to the new owner. */
class LargeTakeoverTest {
    private static final Address STANDBY = Address.loopback(7501);
    private static final int VIEWERS = 12_000;

    private final AgentRig rig = new AgentRig();
    private final List<Player> viewers = new ArrayList<>();

    @BeforeEach
    void takeOverALargeLane() {
        for (long id = 1; id <= VIEWERS; id++) {
            Player viewer = rig.player(id);
            viewer.reporting = false;
            viewer.checksIn = false;
            viewer.alwaysGreets = id % 2 == 0;
            viewer.ask(5);
            viewers.add(viewer);
            rig.run(id % 100 == 0 ? 20 : 0);
        }
        rig.await("the joins", 10_000, () -> rig.holdings.size() == VIEWERS);
        rig.startStandby("standby", STANDBY);
        rig.run(5_000);
        rig.player(VIEWERS + 1).tune(6); // or the standby's first sight of the table would be its latest moves
        rig.run(100);
        for (Player viewer : viewers) {
            viewer.sent.clear();
            viewer.received = 0;
        }
        rig.agent.kill();
        rig.await("the takeover", 1_000, () -> rig.controllers.ledger.owner().getEpoch() == 2);
    }

    @Test
    void everyViewerHasComeOverInTimeForARaise() {
        rig.run(1_000);
        InetSocketAddress owner = STANDBY.resolve();
        assertThat(viewers.stream().filter(viewer -> viewer.agent.equals(owner)).count())
                .isEqualTo(VIEWERS);
    }

    @Test
    void aViewerComesInOneExchangeAndAnOldClientInTwo() {
        rig.run(10_000);
        assertThat(viewers)
                .allSatisfy(viewer -> assertThat(List.of(viewer.received, viewer.sent.size()))
                        .containsOnly(viewer.alwaysGreets ? 2 : 1));
    }
}
