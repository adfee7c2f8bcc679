package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.agent.ScriptedControllers.JOIN_KBPS;

import org.junit.jupiter.api.Test;
import tv.tiercast.runtime.Address;
import tv.tiercast.simulator.Machine;
import tv.tiercast.simulator.SimNetwork;

/** A standby misses a new budget, and is the first to reach a forwarder that has lost its disk. */
class StaleStandbyTest {
    private final AgentRig rig = new AgentRig();
    private final ScriptedControllers controllers = rig.controllers;
    private final Player viewer = rig.watching(1, 5);
    private final Machine standby = rig.startStandby("standby", Address.loopback(7501));

    @Test
    void itLeavesATableFromBeforeACutToTheOwner() {
        SimNetwork.Partition ownerAway = missBudget(800);
        rig.run(1_000);
        ownerAway.heal();
        rig.run(3_000);

        assertThat(rig.ratesHeld.get(1L)).containsExactly(JOIN_KBPS, 800);
        assertThat(rig.holdings.get(1L).getKbps()).isEqualTo(800);
    }

    @Test
    void asTheNextOwnerItInstallsThatTableOnlyWithTheCut() {
        missBudget(800);
        rig.agent.kill();
        rig.await("the takeover", 10_000, () -> controllers.owner().getEpoch() == 2);
        rig.run(500);
        rig.run(1_000);

        assertThat(rig.ratesHeld.get(1L)).containsExactly(JOIN_KBPS, 800);
        assertThat(rig.holdings.get(1L).getKbps()).isEqualTo(800);
        assertThat(viewer.assignment.getKbps()).isEqualTo(800);
    }

    @Test
    void itStillPutsBackATableThatFitsTheNewBudget() {
        missBudget(JOIN_KBPS);
        rig.await("the table", 10_000, () -> rig.holdings.containsKey(1L));
    }

    @Test
    void aTableThatItPutsBackUnawaresIsNotDeliveredIfTheOwnerComesSoonAfter() {
        rig.run(5_000);
        rig.world.network().partition(standby, rig.cluster);
        SimNetwork.Partition ownerAway = missBudget(800);
        rig.run(300);
        ownerAway.heal();
        rig.run(3_000);

        assertThat(rig.ratesHeld.get(1L)).containsExactly(JOIN_KBPS, 800);
        assertThat(rig.holdings.get(1L).getKbps()).isEqualTo(800);
    }

    @Test
    void ifTheOwnerComesLateThatTableIsDeliveredOnlyUntilThen() {
        rig.run(5_000);
        rig.world.network().partition(standby, rig.cluster);
        SimNetwork.Partition ownerAway = missBudget(800);
        rig.run(2_000);
        assertThat(rig.holdings.get(1L).getKbps()).isEqualTo(JOIN_KBPS);

        ownerAway.heal();
        rig.await("the cut", 1_000, () -> rig.holdings.get(1L).getKbps() == 800);
    }

    /** Returns what keeps the owner from the forwarder. */
    private SimNetwork.Partition missBudget(int kbps) {
        rig.run(5_000);
        SimNetwork.Partition standbyAway = rig.world.network().partition(standby, rig.forwarder);
        controllers.declare(kbps);
        rig.run(4_000);
        rig.forwarder.kill();
        rig.forwarder.disk().erase();
        SimNetwork.Partition ownerAway = rig.world.network().partition(rig.agent, rig.forwarder);
        rig.forwarder.restart();
        standbyAway.heal();
        rig.run(100);
        return ownerAway;
    }
}
