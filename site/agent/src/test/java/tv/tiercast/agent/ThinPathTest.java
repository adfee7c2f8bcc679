package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.protocol.viewer.Answer.Outcome.ADMITTED;

import org.junit.jupiter.api.Test;
import tv.tiercast.core.chain.Steps;
import tv.tiercast.protocol.chain.ChainStep;
import tv.tiercast.protocol.ticket.Ticket;

/** The owner has 500 kbit/s to the controllers. */
class ThinPathTest {
    private final AgentRig rig = AgentRig.withPacedLinks();
    private final ScriptedControllers controllers = rig.controllers;
    private final Player viewer = rig.watching(1, 5);

    @Test
    void aRequestWaitsForNoLinkStates() {
        for (long id = 1; id <= 2_000; id++) {
            rig.player(Ticket.MAX_VIEWER - id).ask(5);
            rig.run(1);
        }
        rig.run(3_000);
        assertThat(controllers.measurements.link(Ticket.MAX_VIEWER - 2_000)).isPositive();
        rig.world.network().setKbps(rig.agent, rig.cluster, 500);
        // Each replica asks for them at every summary, which is more than the path carries.
        for (int channel = 6; channel < 16; channel++) {
            rig.run(700);
            viewer.ask(channel);
            assertThat(viewer.outcome(1_000).getOutcome()).isEqualTo(ADMITTED);
        }
    }

    @Test
    void theOpeningIsSentOnceAndTheOwnerIsHeardMeanwhile() {
        rig.gatherQuietCrowd(16_000);
        rig.world.network().setKbps(rig.agent, rig.cluster, 500);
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
                        .flatMap(append -> Steps.parsed(append.getStepsList()).stream())
                        .filter(ChainStep::hasOpening)
                        .count())
                .isOne();
    }
}
