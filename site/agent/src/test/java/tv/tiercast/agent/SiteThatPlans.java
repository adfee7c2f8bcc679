package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;

import tv.tiercast.runtime.Address;
import tv.tiercast.simulator.Machine;

/** The start of tests of how a site plans. One viewer watches channel 5. */
abstract class SiteThatPlans {
    static final Address STANDBY = Address.loopback(7501);

    final AgentRig rig = new AgentRig();
    final ScriptedControllers controllers = rig.controllers;
    final Player viewer = rig.watching(1, 5);

    Machine startStandby() {
        Machine standby = rig.startStandby("standby", STANDBY);
        rig.run(5_000);
        return standby;
    }

    /** The controllers go on speaking, but commit nothing. */
    void setQuorum(boolean present) {
        controllers.served = present;
        controllers.grantsClaims = present;
        controllers.settlesRequests = present;
        controllers.term++;
    }

    /** Returns with the receipt on its way. */
    void storeARaise() {
        controllers.raiseGoals();
        rig.await("the raise to be stored", 100, () -> controllers.kbpsOf(1) == ScriptedControllers.RAISED_KBPS);
    }

    void awaitTold(int kbps, long limitMs) {
        rig.await("the viewer to hear of " + kbps + " kbit/s", limitMs, () -> viewer.assignment.getKbps() == kbps);
    }

    /** The viewer has had just these rates, and it agrees with the forwarder and the controllers. */
    void assertHeld(Integer... ratesKbps) {
        assertThat(rig.ratesHeld.get(1L)).containsExactly(ratesKbps);
        assertThat(viewer.assignment.getKbps())
                .isEqualTo(ratesKbps[ratesKbps.length - 1])
                .isEqualTo(controllers.kbpsOf(1));
        assertThat(viewer.assignment.getNumber()).isEqualTo(controllers.ledger.number(controllers.ledger.slotOf(1)));
    }
}
