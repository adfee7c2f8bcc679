package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.agent.ScriptedControllers.JOIN_KBPS;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tv.tiercast.protocol.forwarder.Holding;
import tv.tiercast.protocol.site.FallbackObstacle;
import tv.tiercast.runtime.Address;

/** When a site falls back, why it does not, and who tells its viewers. The controllers answer only where a test does. */
class FallingBackTest {
    private final AgentRig rig = new AgentRig();
    private final ScriptedControllers controllers = rig.controllers;
    private final Player viewer = rig.watching(1, 5);

    FallingBackTest() {
        rig.run(300);
    }

    @Test
    void aControllerWithoutAQuorumIsEnoughForALinksCut() {
        controllers.served = false;
        rig.run(3_000);

        rig.setCapacity(1_000);

        rig.await("the fallback", 100, () -> viewer.assignment.getKbps() == 800);
    }

    @Test
    void aLinkThatSlidesIsFollowedAllTheWay() {
        LongStream.rangeClosed(2, 12).forEach(id -> rig.player(id).tune(10 + (int) id));
        rig.run(100);

        for (int step = 0; step < 20; step++) {
            long linkKbps = loadKbps() - 1;
            rig.setCapacity(linkKbps);
            rig.run(30);
            assertThat(loadKbps()).as("after cut %d", step).isLessThanOrEqualTo(linkKbps);
        }
    }

    @Test
    void theStandbyTellsViewersOfTheFallbackOfAnOwnerThatFailsBeforeItCan() {
        rig.startStandby("standby", Address.loopback(7501));
        rig.run(5_000);
        controllers.withholding = true; // so that nobody is granted the site
        rig.setCapacity(1_000);
        rig.world.network().blockOneWay(List.of(rig.agent), List.of(rig.homes));
        rig.run(20);
        assertThat(viewer.assignment.getKbps()).isEqualTo(JOIN_KBPS);

        rig.agent.kill();

        rig.await("the telling", 100, () -> viewer.assignment.getKbps() == 800);
    }

    @Test
    void eachOverloadWithoutAFallbackIsCountedOnceWithItsReason() {
        controllers.mute.addAll(List.of(0, 1, 2));
        rig.run(600);
        for (long kbps : new long[] {1_000, 900, 9_000, 1_000, 9_000}) {
            rig.setCapacity(kbps);
            rig.run(20);
        }
        controllers.mute.clear();
        rig.run(1_000);

        assertThat(controllers.missedFallbacks.get(FallbackObstacle.OUT_OF_TOUCH_VALUE))
                .isEqualTo(2);
    }

    private long loadKbps() {
        return rig.holdings.values().stream().mapToLong(Holding::getKbps).sum();
    }
}
