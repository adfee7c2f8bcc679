package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.simulator.SimDisk;

/** What looks like a move to an agent, but is none that the viewer made, starts no hold-down. */
class PhantomMovesTest {
    private final AgentRig rig = new AgentRig();
    private final ScriptedControllers controllers = rig.controllers;
    private final Player viewer = rig.watching(1, 5);

    @Test
    void catchingUpFromAnOldDiskDoesNotRestartAHoldDownThatHasEnded() {
        SimDisk.Copy old = rig.forwarder.disk().copy();
        rig.narrowLine(viewer, 800);
        viewer.bandwidthKbps = 1_000;
        rig.run(40_000);
        viewer.bandwidthKbps = 50_000;
        rig.agent.kill();
        rig.forwarder.kill();
        rig.forwarder.disk().restore(old);
        rig.forwarder.restart();
        rig.agent.restart();
        rig.run(1_000);
        rig.run(1_000);
        assertThat(rig.holdings.get(1L).getKbps()).isEqualTo(800);
        assertThat(viewer.assignment.getKbps()).isEqualTo(800);
        rig.run(6_000);

        assertThat(viewer.assignment.getNumber()).isEqualTo(controllers.ledger.number(0));
        assertThat(ceilingKbps()).isGreaterThan(800);
    }

    private int ceilingKbps() {
        assertThat(LinkState.isFresh(controllers.measurements.link(1))).isTrue();
        return LinkState.ceilingKbps(controllers.measurements.link(1));
    }
}
