package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.agent.ScriptedControllers.JOIN_KBPS;
import static tv.tiercast.agent.ScriptedControllers.SITE;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ticket.SiteKey;
import tv.tiercast.protocol.viewer.Answer;

/** A critical viewer is held down at a short site, and storing is then said to outlast every report. */
class SlowLogClaimsTest {
    private final AgentRig rig = new AgentRig();

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void roomIsKeptForItOnceItsHoldDownHasEndedOnlyIfItsLinkHasRecovered(boolean recovers) {
        rig.controllers.declare(JOIN_KBPS + 500);
        Player critical = player(1, Priority.CRITICAL);
        critical.tune(5);
        player(2, Priority.BASIC).tune(6);
        rig.run(20_000);
        rig.narrowLine(critical, 1_500);
        critical.bandwidthKbps = recovers ? critical.bandwidthKbps : 2_000;
        rig.controllers.announcedCommitMs = 5_000;
        rig.controllers.announce();
        rig.run(14_000);

        Answer answer = player(3, Priority.BASIC).tune(7);

        assertThat(answer.getOutcome()).isEqualTo(recovers ? Answer.Outcome.REFUSED : Answer.Outcome.ADMITTED);
    }

    private Player player(long id, Priority priority) {
        return new Player(rig, SiteKey.derive(rig.master, SITE).issue(id, priority, 0));
    }
}
