package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.protocol.viewer.Answer.Outcome.ADMITTED;

import org.junit.jupiter.api.Test;
import tv.tiercast.protocol.chain.ChainStep;

/** The owner's path to the controllers takes over 5 s for the site's opening, and the forwarder restarts. */
class ThinPathTest {
    private final AgentRig rig = AgentRig.withPacedLinks();
    private final ScriptedControllers controllers = rig.controllers;
    private final Player viewer = rig.watching(1, 5);

    ThinPathTest() {
        rig.gatherQuietCrowd(16_000);
        rig.world.network().setKbps(rig.agent, rig.cluster, 500);
    }

    @Test
    void theOpeningIsSentOnceAndTheOwnerIsHeardMeanwhile() {
        rig.startStandby("standby", SiteThatPlans.STANDBY);
        rig.run(5_000);
        controllers.appends.clear();
        long beganMs = rig.world.nowMs();
        rig.forwarder.restart();

        rig.await("the opening", 15_000, () -> {
            assertThat(controllers.loop.nowMs() - controllers.ownerHeardMs).isLessThan(1_000);
            return controllers.ledger.owner().getEpoch() == 2;
        });

        assertThat(rig.world.nowMs() - beganMs).isGreaterThan(5_000);
        viewer.ask(6);
        assertThat(viewer.outcome(500).getOutcome()).isEqualTo(ADMITTED);
        rig.run(15_000);
        assertThat(controllers.grantees).containsExactly(AgentRig.AGENT.toString());
        assertThat(controllers.appends.stream()
                        .flatMap(append -> append.getStepsList().stream())
                        .filter(ChainStep::hasOpening)
                        .count())
                .isOne();
    }
}
