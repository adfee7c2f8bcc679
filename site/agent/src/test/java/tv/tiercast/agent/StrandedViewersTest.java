package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.protocol.viewer.Answer.Outcome.ADMITTED;

import org.junit.jupiter.api.Test;
import tv.tiercast.runtime.Address;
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
    @KnownBug("an only agent that no viewer can reach takes them all for silent, and expires them")
    void aViewerThatCannotReachItsOnlyAgentDoesNotExpire() {
        rig.world.network().partition(rig.homes, rig.agent);
        rig.run(300_000);
        assertThat(rig.holdings).containsKey(1L);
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
