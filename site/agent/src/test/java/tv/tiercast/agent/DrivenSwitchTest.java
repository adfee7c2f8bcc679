package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.agent.ScriptedControllers.JOIN_KBPS;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.forwarder.plane.DrivenPlane;
import tv.tiercast.forwarder.plane.Flow;
import tv.tiercast.forwarder.plane.SwitchDriver;

/** A forwarder that steers its switch through a driver restarts. */
class DrivenSwitchTest {
    private final List<Flow> joined = new ArrayList<>();
    private boolean refuses;
    private final SwitchDriver driver = (order, then) -> {
        joined.addAll(order.join());
        boolean changes = order.whole() || !order.join().isEmpty();
        then.accept(new SwitchDriver.Result(refuses && changes ? "locked" : null, null));
    };
    private final AgentRig rig =
            new AgentRig(1, (site, loop, clockUs) -> new DrivenPlane(driver, () -> Map.of(1L, "p1"), loop, clockUs));
    private final Player viewer = rig.watching(1, 5);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOldDiskIsCorrectedBeforeTheSwitchHearsOfIt(boolean agentToo) {
        Flow uncut = joined.get(0);
        var oldDisk = rig.forwarder.disk().copy();
        rig.controllers.declare(800);
        rig.run(1_000);
        rig.forwarder.kill();
        rig.forwarder.disk().restore(oldDisk);
        joined.clear();

        restart(agentToo);

        assertThat(joined).isNotEmpty().doesNotContain(uncut);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aChangeThatWasSavedAndRefusedIsNeitherToldNorCountedAsDelivered(boolean agentToo) {
        saveARefusedCut();

        restart(agentToo);
        assertThat(viewer.assignment.getKbps()).isEqualTo(JOIN_KBPS);
        assertThat(rig.controllers.keeper.chain().base().loadKbps()).isEqualTo(JOIN_KBPS);

        refuses = false;
        rig.await("the move", 2_000, () -> viewer.assignment.getKbps() == 800);
    }

    @Test
    void aCutOffSiteTellsOfItOnceTheSwitchHasIt() {
        saveARefusedCut();
        rig.cutOff();
        restart(false);
        assertThat(viewer.assignment.getKbps()).isEqualTo(JOIN_KBPS);

        refuses = false;

        rig.await("the move", 3_000, () -> viewer.assignment.getKbps() == 800);
    }

    private void saveARefusedCut() {
        refuses = true;
        rig.controllers.declare(800);
        rig.run(1_000);
    }

    private void restart(boolean agentToo) {
        rig.forwarder.restart();
        if (agentToo) {
            rig.agent.restart();
        }
        rig.run(10_000);
    }
}
