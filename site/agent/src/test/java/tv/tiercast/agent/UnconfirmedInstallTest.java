package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.agent.ScriptedControllers.JOIN_KBPS;

import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.simulator.SimNetwork;

/** The forwarder's answers stop reaching the owner, and it comes back with an empty disk and a smaller link. */
class UnconfirmedInstallTest {
    private final AgentRig rig = new AgentRig();
    private final SimNetwork.Partition deafness;

    UnconfirmedInstallTest() {
        rig.watching(1, 5);
        rig.run(300);
        deafness = rig.world.network().blockOneWay(List.of(rig.forwarder), List.of(rig.agent));
    }

    @Test
    void theOwnerFallsBackIfAllItsInstallsWereConfirmed() {
        long confirmed = rig.controllers.ledger.version();

        assertThat(numberOfFallbackAfterLosingTheDisk()).isEqualTo(confirmed + 1);
    }

    @Test
    void noFallbackTakesTheNumberOfAnInstallThatMayHaveBeenDelivered() {
        rig.controllers.raiseGoals();
        rig.run(50);
        assertThat(rig.ratesHeld.get(1L)).containsExactly(JOIN_KBPS, 4_500);
        long unconfirmed = rig.holdings.get(1L).getNumber();

        assertThat(numberOfFallbackAfterLosingTheDisk()).isGreaterThan(unconfirmed);
    }

    @Test
    void norThatOfOneUnderTheSameCatalog() {
        rig.player(2).ask(5);
        rig.await("its delivery", 100, () -> rig.holdings.containsKey(2L));
        long unconfirmed = rig.holdings.get(2L).getNumber();

        assertThat(numberOfFallbackAfterLosingTheDisk()).isGreaterThan(unconfirmed);
    }

    private long numberOfFallbackAfterLosingTheDisk() {
        rig.forwarder.powerLoss();
        rig.forwarder.disk().erase();
        rig.forwarder.restart();
        rig.run(6_000);
        rig.setCapacity(1_000);
        rig.run(10);
        deafness.heal();
        rig.await("a fallback", 3_000, () -> rig.ratesHeld.get(1L).contains(800));
        return rig.holdings.get(1L).getNumber();
    }
}
