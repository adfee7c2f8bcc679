package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.agent.ScriptedControllers.JOIN_KBPS;
import static tv.tiercast.agent.ScriptedControllers.RAISED_KBPS;
import static tv.tiercast.protocol.viewer.Answer.Outcome.ADMITTED;
import static tv.tiercast.protocol.viewer.Answer.Outcome.PENDING;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.protocol.ledger.Reason;

/** What viewers hear before the controllers know of a delivery, and what an opening then keeps. */
class RecordsInDoubtTest extends SiteThatPlans {
    @Test
    void aJoinHearsNothingOfItsPlaceUntilTheControllersKnowOfTheDelivery() {
        Player joiner = rig.player(2);
        joiner.ask(5);
        rig.await("the join to be stored", 500, () -> controllers.ledger.contains(2));
        setQuorum(false);
        rig.run(100);
        rig.setCapacity(1_000);
        rig.run(3_000);
        assertThat(rig.holdings.get(2L).getKbps()).isEqualTo(800);
        assertThat(joiner.settled).isNull();
        assertThat(joiner.assignment.getNumber()).isZero();

        setQuorum(true);

        assertThat(joiner.outcome(500).getOutcome()).isEqualTo(ADMITTED);
        assertThat(joiner.assignment.getKbps()).isEqualTo(800);
    }

    @Test
    void aChannelChangeHearsOfItsGroupAtOnceSinceTheOldOneHasGone() {
        viewer.ask(6);
        rig.await("the change to be stored", 500, () -> controllers.ledger.channel(0) == 6);
        setQuorum(false);

        rig.await("the new channel", 20, () -> viewer.assignment.getChannel() == 6);
        rig.run(3_000);
        assertThat(viewer.settled).isNull();
        setQuorum(true);
        assertThat(viewer.outcome(500).getOutcome()).isEqualTo(ADMITTED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRaiseThatWasHeardOutlastsTheDiskAndTheAgent(boolean speaks) {
        var oldDisk = rig.forwarder.disk().copy();
        if (!speaks) {
            viewer.tune(6); // the log then shows that the disk is an old one
        }
        controllers.raiseGoals();
        awaitTold(RAISED_KBPS, 200);
        viewer.reporting = speaks;

        rig.agent.kill();
        rig.forwarder.kill();
        rig.forwarder.disk().restore(oldDisk);
        rig.forwarder.restart();
        rig.agent.restart();
        rig.await("the opening", 5_000, () -> controllers.ledger.owner().getEpoch() == 2);

        assertThat(controllers.kbpsOf(1)).isEqualTo(RAISED_KBPS);
        rig.run(1_000);
        assertThat(rig.ratesHeld.get(1L)).containsExactly(JOIN_KBPS, RAISED_KBPS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aJoinThatALostDiskMayHaveDeliveredIsNotRefusedAndParksNobody(boolean agentRestarts) {
        var oldDisk = rig.forwarder.disk().copy();
        Player joiner = rig.player(2);
        joiner.ask(6);
        rig.await("the join to be stored", 500, () -> controllers.ledger.contains(2));
        long key = controllers.ledger.requestKey(controllers.ledger.slotOf(2));
        rig.forwarder.pause();
        rig.run(20);

        rig.forwarder.kill();
        rig.forwarder.disk().restore(oldDisk);
        controllers.declare(400);
        if (agentRestarts) {
            rig.agent.restart();
        }
        rig.forwarder.restart();

        assertThat(joiner.outcome(10_000).getReason()).isEqualTo(Reason.BUDGET);
        assertThat(joiner.answers)
                .filteredOn(answer -> (answer.getMadeUnder() ^ answer.getId()) == key)
                .isNotEmpty()
                .allMatch(answer -> answer.getOutcome() == PENDING);
        assertThat(rig.holdings).containsOnlyKeys(1L);
        assertThat(rig.ratesHeld.get(1L)).containsExactly(JOIN_KBPS, 400);
    }
}
