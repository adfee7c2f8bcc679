package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.protocol.viewer.Answer.Outcome.ADMITTED;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tv.tiercast.runtime.Address;
import tv.tiercast.simulator.SimNetwork;
import tv.tiercast.testing.KnownBug;

/** An agent takes a site before it has read the table or been briefed, and the agent that the viewers know then dies. */
class StrandedViewersTest {
    private static final Address RIVAL = Address.loopback(7502);

    private final AgentRig rig = new AgentRig();
    private final Player viewer = rig.watching(1, 5);

    @Test
    void aViewerThatCannotLearnOfTheNewOwnerDoesNotExpire() {
        takeOverUnbriefed();
        rig.run(300_000);
        assertThat(viewer.agent).isEqualTo(AgentRig.AGENT.resolve());
        assertThat(rig.holdings).containsKey(1L);
    }

    @Test
    void aStandbySendsAViewerOfAReplacedAgentToTheOwner() {
        rig.startStandby("standby", Address.loopback(7501));
        rig.run(3_000);
        takeOverUnbriefed();
        viewer.ask(6);
        assertThat(viewer.outcome(1_000).getOutcome()).isEqualTo(ADMITTED);
        assertThat(viewer.agent).isEqualTo(RIVAL.resolve());
    }

    @Test
    void anAudienceThatCannotReachItsOnlyAgentOutlastsThatAndItsRestart() {
        List<Player> others = fourMore();
        SimNetwork.Partition cut = rig.world.network().partition(rig.homes, rig.agent);
        rig.run(300_000);
        rig.agent.restart();
        rig.run(300_000);
        assertThat(rig.holdings).hasSize(5);

        others.forEach(other -> other.reporting = false);
        cut.heal();
        rig.run(255_000);
        assertThat(rig.holdings).hasSize(5);
        rig.run(30_000);
        assertThat(rig.holdings).containsOnlyKeys(1L);
    }

    @Test
    void viewersThatAreSwitchedOffOneByOneAllExpire() {
        for (Player other : fourMore()) {
            other.reporting = false;
            rig.run(10_000);
        }
        viewer.reporting = false;
        rig.run(265_000);
        assertThat(rig.holdings).isEmpty();
    }

    @Test
    void aViewerThatReachesOnlyTheStandbyHearsOfItsMoves() {
        rig.startStandby("standby", Address.loopback(7501));
        rig.run(3_000);
        rig.world.network().partition(rig.homes, rig.agent);
        rig.controllers.move(1, 800, 0);
        rig.await("the move, with a check-in", 50_000, () -> viewer.assignment.getKbps() == 800);

        rig.controllers.commit(rig.controllers.moveOf(1, 400));
        rig.await("the next move, at once", 500, () -> viewer.assignment.getKbps() == 400);
    }

    @Test
    @KnownBug("a few viewers that cannot reach their only agent look like viewers that were switched off, and expire")
    void aViewerThatCannotReachItsOnlyAgentDoesNotExpire() {
        rig.world.network().partition(rig.homes, rig.agent);
        rig.run(300_000);
        assertThat(rig.holdings).containsKey(1L);
    }

    private List<Player> fourMore() {
        return LongStream.rangeClosed(2, 5).mapToObj(id -> rig.watching(id, 5)).toList();
    }

    private void takeOverUnbriefed() {
        rig.controllers.snapshotsOnly = true;
        rig.forwarder.pause();
        rig.startRival("rival", RIVAL);
        rig.await("the grant", 5_000, () -> ownerAddress().equals(RIVAL.toString()));
        rig.agent.kill();
        rig.run(500);
        rig.forwarder.resume();
        rig.run(5_000);
        assertThat(ownerAddress()).isEqualTo(RIVAL.toString());
    }

    private String ownerAddress() {
        return rig.controllers.ledger.owner().getViewerAddress();
    }
}
