package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.site.ToSite;
import tv.tiercast.simulator.SimDisk;

/** What looks like a move to an agent, but is none that the viewer made, starts no hold-down. */
class PhantomMovesTest {
    private final AgentRig rig = new AgentRig();
    private final ScriptedControllers controllers = rig.controllers;
    private final Player viewer = rig.watching(1, 5);

    @Test
    void catchingUpFromAnOldDiskDoesNotRestartAHoldDownThatHasEnded() {
        SimDisk.Copy old = rig.forwarder.disk().copy();
        controllers.move(1, 800, 0);
        rig.run(40_000);
        controllers.answersMends = false;
        rig.agent.kill();
        rig.forwarder.kill();
        rig.forwarder.disk().restore(old);
        rig.forwarder.restart();
        rig.agent.restart();
        rig.await("the question", 3_000, () -> !controllers.mends.isEmpty());

        controllers.commit(controllers.answering(controllers.moveOf(1, 800)));
        rig.run(7_000);

        assertThat(viewer.assignment.getKbps()).isEqualTo(800);
        assertThat(ceilingKbps()).isGreaterThan(800);
    }

    @Test
    void aChannelChangeThatIsInstalledTogetherWithAMoveIsNoFallFromTheOldChannelsTier() {
        controllers.withholding = true;
        int from = controllers.log.size();
        viewer.ask(6);
        rig.await("the admission", 100, () -> controllers.log.size() > from);
        controllers.move(1, 800, 0);
        controllers.withholding = false;

        controllers.toOwner(ToSite.newBuilder().addAllRecords(controllers.log.subList(from, from + 2)));
        rig.run(4_000);

        assertThat(viewer.assignment.getChannel()).isEqualTo(6);
        assertThat(ceilingKbps()).isGreaterThan(800);
    }

    private int ceilingKbps() {
        assertThat(LinkState.isFresh(controllers.measurements.link(1))).isTrue();
        return LinkState.ceilingKbps(controllers.measurements.link(1));
    }
}
