package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.agent.ScriptedControllers.JOIN_KBPS;
import static tv.tiercast.agent.ScriptedControllers.SITE;
import static tv.tiercast.protocol.viewer.Answer.Outcome.ADMITTED;

import org.junit.jupiter.api.Test;
import tv.tiercast.agent.viewer.BrokenSessions;
import tv.tiercast.agent.viewer.Entrance;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.vitals.Concern;
import tv.tiercast.runtime.Address;
import tv.tiercast.simulator.Machine;

/** A state that the agent's code cannot handle costs one site a moment, and never the process. */
class FailedSiteTest {
    private final AgentRig rig = new AgentRig();
    private final Player viewer = rig.watching(1, 5);

    @Test
    void aLoneAgentStartsTheSiteAfreshAndSaysSo() {
        failTheSite();
        rig.run(5_000);

        assertThat(rig.ratesHeld.get(1L)).containsExactly(JOIN_KBPS);
        assertThat(viewer.tune(6).getOutcome()).isEqualTo(ADMITTED);
        assertThat(rig.controllers.vitals.get(0).getConcernsList())
                .filteredOn(concern -> concern.getName().equals("site_failed"))
                .map(Concern::getDetail)
                .singleElement()
                .asString()
                .contains("in agent agent (IllegalArgumentException");
    }

    @Test
    void aStandbyTakesOverAtOnceAndBriefsTheAgentAnew() {
        Machine standby = rig.startStandby("standby", Address.loopback(7501));
        rig.run(3_000);
        rig.narrowLine(viewer, 800);
        rig.run(100);
        failTheSite();
        rig.await("the takeover", 100, () -> rig.controllers.owner().getEpoch() == 2);

        rig.run(3_000);
        standby.kill();
        rig.run(6_000);
        assertThat(viewer.agent).isEqualTo(AgentRig.AGENT.resolve());
        assertThat(LinkState.ceilingKbps(rig.controllers.measurements.link(1))).isEqualTo(800);
    }

    @Test
    void aHelloThatThrowsCostsOnlyAFreshStart() {
        rig.agent.expectBugs();
        BrokenSessions.breakSession(lane(), SITE, 1);
        viewer.renew(rig.ticket(1));
        assertTheSiteStartsAfresh();
    }

    @Test
    void aReportThatThrowsCostsOnlyAFreshStart() {
        rig.agent.expectBugs();
        BrokenSessions.breakSession(lane(), SITE, 1);
        assertTheSiteStartsAfresh();
    }

    private void assertTheSiteStartsAfresh() {
        rig.run(5_000);
        assertThat(rig.controllers.owner().getEpoch()).isEqualTo(2);
        assertThat(rig.ratesHeld.get(1L)).containsExactly(JOIN_KBPS);
        assertThat(viewer.tune(6).getOutcome()).isEqualTo(ADMITTED);
    }

    private Entrance lane() {
        return rig.agent.program(AgentNode.class).entrances().get(0);
    }

    private void failTheSite() {
        rig.agent.expectBugs();
        BrokenSessions.breakSession(lane(), SITE, 1);
        int sent = viewer.sent.size();
        rig.await("a report", 1_100, () -> viewer.sent.size() > sent);
    }
}
