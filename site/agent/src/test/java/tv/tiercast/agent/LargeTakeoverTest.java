package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tv.tiercast.runtime.Address;
import tv.tiercast.testing.KnownBug;

/** A viewer is measured, and so can be raised, only once it has come over to the new owner. */
@OnBothPaths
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
            viewer.ask(5);
            viewers.add(viewer);
            rig.run(id % 100 == 0 ? 20 : 0);
        }
        rig.await("the joins", 10_000, () -> rig.holdings.size() == VIEWERS);
        rig.startStandby("standby", STANDBY);
        rig.run(5_000);
        rig.agent.kill();
        rig.await("the takeover", 1_000, () -> rig.controllers.ledger.owner().getEpoch() == 2);
    }

    @Test
    @KnownBug("a new owner calls 5,000 viewers a second, so the last of a large lane miss the 2 s allowed for a raise")
    void everyViewerHasComeOverInTimeForARaise() {
        rig.run(2_000);
        InetSocketAddress owner = STANDBY.resolve();
        assertThat(viewers.stream().filter(viewer -> viewer.agent.equals(owner)).count())
                .isEqualTo(VIEWERS);
    }
}
