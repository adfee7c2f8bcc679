package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.agent.ScriptedControllers.JOIN_KBPS;
import static tv.tiercast.agent.ScriptedControllers.RAISED_KBPS;
import static tv.tiercast.agent.ScriptedControllers.SITE;

import org.junit.jupiter.api.Test;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ticket.SiteKey;

/** Storing slows, so that the last survey would be too old by the time that a record is stored. */
class OutrunSurveyTest {
    @Test
    void atAnyMomentOfAPeriodAViewerRidesUpIntoANewGroupAndIsNotLoweredForIt() {
        for (int phaseMs = 0; phaseMs < 500; phaseMs += 15) {
            AgentRig rig = new AgentRig();
            rig.watching(1, 5);
            NetworkConfig.Builder next = rig.controllers.network.toBuilder();
            next.setVersion(next.getVersion() + 1).getPolicyBuilder().setMinScore(0, 4.2);
            rig.controllers.publish(next.build());
            rig.controllers.declare(5_000);
            Player critical = new Player(rig, SiteKey.derive(rig.master, SITE).issue(2, Priority.CRITICAL, 0));
            critical.tune(Ledger.MAX_CHANNEL + 1);
            rig.run(1_000 + phaseMs);

            rig.controllers.announcedCommitMs = 1_800;
            rig.controllers.announce();
            rig.run(6);
            critical.tune(5);
            rig.run(1_000);

            assertThat(rig.ratesHeld.get(1L)).as("at %d ms", phaseMs).containsExactly(JOIN_KBPS, RAISED_KBPS);
        }
    }
}
