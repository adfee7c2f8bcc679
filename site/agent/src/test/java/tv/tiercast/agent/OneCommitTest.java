package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.agent.ScriptedControllers.JOIN_KBPS;
import static tv.tiercast.agent.ScriptedControllers.RAISED_KBPS;
import static tv.tiercast.protocol.viewer.Answer.Outcome.ADMITTED;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What viewers hear before the controllers know of a delivery, and what an opening then keeps. */
class OneCommitTest extends SiteThatPlans {
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aRequestIsAdmittedThoughTheQuorumIsLostOnceItIsStored(int id) {
        Player asker = id == 1 ? viewer : rig.player(id);
        asker.ask(6);
        rig.await(
                "it to be stored",
                500,
                () -> controllers.ledger.contains(id) && controllers.ledger.channel(id - 1) == 6);
        setQuorum(false);

        assertThat(asker.outcome(20).getOutcome()).isEqualTo(ADMITTED);
        assertThat(asker.assignment.getChannel()).isEqualTo(6);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRaiseThatWasHeardOutlastsTheDiskAndTheAgent(boolean speaks) {
        var oldDisk = rig.forwarder.disk().copy();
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
    void aJoinThatALostDiskMayHaveDeliveredIsAdmittedAndParksNoEqual(boolean agentRestarts) {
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

        assertThat(joiner.outcome(10_000).getOutcome()).isEqualTo(ADMITTED);
        assertThat(joiner.settled.getMadeUnder() ^ joiner.settled.getId()).isEqualTo(key);
        assertThat(rig.holdings.get(2L).getKbps()).isZero();
        assertThat(rig.ratesHeld.get(1L)).containsExactly(JOIN_KBPS, 400);
    }
}
