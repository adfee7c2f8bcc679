package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.agent.ScriptedControllers.JOIN_KBPS;

import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.forwarder.plane.Holdings;
import tv.tiercast.runtime.Address;
import tv.tiercast.simulator.Machine;
import tv.tiercast.testing.OpenBug;

/** A forwarder restarts on a disk from before a cut. */
class OldForwarderDiskTest {
    private final List<Long> loadsKbps = new ArrayList<>();
    private final AgentRig rig = new AgentRig(1, (site, loop, clockUs) -> new LoadRecorder());

    OldForwarderDiskTest() {
        rig.watching(1, 5);
        var oldDisk = rig.forwarder.disk().copy();
        rig.controllers.declare(800);
        rig.run(1_000);
        rig.forwarder.kill();
        rig.forwarder.disk().restore(oldDisk);
        rig.run(2_000);
        loadsKbps.clear();
    }

    @Test
    void itDeliversNothingBeforeItsOwnerHasRefilledTheTable() {
        rig.forwarder.restart();
        rig.run(600);

        assertThat(loadsKbps).containsOnly(0L, 800L);
        assertThat(rig.ratesHeld.get(1L)).containsExactly(JOIN_KBPS, 800);
    }

    @Test
    void itWaitsForANewAgentToAskTheControllers() {
        rig.controllers.settlesRequests = false;
        rig.forwarder.restart();
        rig.agent.restart();
        rig.run(2_000);
        rig.controllers.settlesRequests = true;
        rig.controllers.term++; // so that what they dropped is sent again
        rig.run(3_000);

        assertThat(loadsKbps).containsOnly(0L, 800L);
    }

    @Test
    void itWaitsForAPausedAgentHoweverLong() {
        rig.agent.pause();
        rig.forwarder.restart();
        rig.run(20_000);
        rig.agent.resume();
        rig.run(3_000);

        assertThat(loadsKbps).containsOnly(0L, 800L);
    }

    @Test
    void andForANewAgentWhoseControllersAreSlow() {
        rig.controllers.settlesRequests = false;
        rig.forwarder.restart();
        rig.agent.restart();
        rig.run(20_000);

        assertThat(loadsKbps).containsOnly(0L);
    }

    @Test
    void aSiteThatIsCutOffAndKnowsNoBetterKeepsWhatItsDiskHas() {
        rig.cutOff();
        rig.agent.restart();
        rig.forwarder.restart();
        rig.run(3_500);

        assertThat(loadsKbps).endsWith((long) JOIN_KBPS);
        OpenBug.breaks(
                "A cut-off site whose forwarder and agents have all forgotten a cut exceeds its budget.",
                () -> assertThat(loadsKbps).allMatch(kbps -> kbps <= 800));
    }

    @Test
    void anOwnerThatHasBeenReplacedDoesNotVouchForTheTableThatItLeft() {
        AgentRig site = new AgentRig(1, (id, loop, clockUs) -> new LoadRecorder());
        site.watching(1, 5);
        Machine successor = site.startStandby("standby", Address.loopback(7501));
        site.run(5_000);
        var oldDisk = site.forwarder.disk().copy();
        site.agent.pause();
        site.world.network().partition(site.agent, site.forwarder);
        site.await("the takeover", 10_000, () -> site.controllers.owner().getEpoch() == 2);
        site.controllers.declare(800);
        site.run(2_000);
        assertThat(loadsKbps).endsWith(800L);

        successor.kill();
        site.forwarder.kill();
        site.forwarder.disk().restore(oldDisk);
        loadsKbps.clear();
        site.forwarder.restart();
        site.world.network().healAll();
        site.agent.resume();
        site.run(15_000);

        assertThat(loadsKbps).containsOnly(0L, 800L);
    }

    @Test
    void aCutOffOwnerRefillsItsTableThoughACutWasOnItsWayToTheForwarder() {
        AgentRig site = new AgentRig(1, (id, loop, clockUs) -> new LoadRecorder());
        var oldDisk = site.forwarder.disk().copy();
        site.watching(1, 5);
        site.run(300);
        site.forwarder.pause();
        site.controllers.declare(800);
        site.run(100);
        site.cutOff();
        site.forwarder.kill();
        site.forwarder.disk().restore(oldDisk);
        site.run(2_000);
        loadsKbps.clear();

        site.forwarder.restart();
        site.run(5_000);

        assertThat(loadsKbps).as("the viewer has a picture").anyMatch(kbps -> kbps > 0);
    }

    private final class LoadRecorder extends IdlePlane {
        @Override
        public void deliver(Holdings holdings, LongList viewers, long nowUs) {
            loadsKbps.add(holdings.loadKbps());
        }
    }
}
