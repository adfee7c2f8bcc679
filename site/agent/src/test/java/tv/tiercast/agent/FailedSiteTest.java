package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.agent.ScriptedControllers.JOIN_KBPS;
import static tv.tiercast.agent.ScriptedControllers.SITE;
import static tv.tiercast.protocol.viewer.Answer.Outcome.ADMITTED;

import org.junit.jupiter.api.Test;
import tv.tiercast.agent.viewer.BrokenSessions;
import tv.tiercast.agent.viewer.Entrance;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.site.FallbackObstacle;
import tv.tiercast.protocol.site.ToSite;
import tv.tiercast.protocol.vitals.Concern;
import tv.tiercast.runtime.Address;
import tv.tiercast.simulator.Machine;

/** A state that the agent's code cannot handle costs one site a moment, and never the process. */
class FailedSiteTest {
    private final AgentRig rig = new AgentRig();
    private final Player viewer = rig.watching(1, 5);

    @Test
    void aLoneAgentStartsTheSiteAfreshAndSaysSo() {
        sendARecordOfAnotherLedger();
        rig.run(5_000);

        assertThat(rig.ratesHeld.get(1L)).containsExactly(JOIN_KBPS);
        assertThat(viewer.tune(6).getOutcome()).isEqualTo(ADMITTED);
        assertThat(rig.controllers.vitals.get(0).getConcernsList())
                .filteredOn(concern -> concern.getName().equals("site_failed"))
                .map(Concern::getDetail)
                .singleElement()
                .asString()
                .contains("in agent agent (RejectedRecordException");
    }

    @Test
    void aStandbyTakesOverAtOnceAndBriefsTheAgentAnew() {
        Machine standby = rig.startStandby("standby", Address.loopback(7501));
        rig.run(3_000);
        rig.controllers.move(1, 800, 0);
        rig.run(100);
        sendARecordOfAnotherLedger();
        rig.await("the takeover", 100, () -> rig.controllers.ledger.owner().getEpoch() == 2);

        rig.run(3_000);
        standby.kill();
        rig.run(6_000);
        assertThat(viewer.agent).isEqualTo(AgentRig.AGENT.resolve());
        assertThat(LinkState.ceilingKbps(rig.controllers.measurements.link(1))).isEqualTo(800);
    }

    @Test
    void aCutIsLeftToTheControllersIfTheCatalogHasTheTablesNumberButNotItsTiers() {
        rig.controllers.allowFallbacks();
        rig.controllers.move(1, 2_400, 0);
        rig.run(300);
        rig.setCapacity(1_000);
        rig.run(1_000);

        assertThat(rig.controllers.missedFallbacks.get(FallbackObstacle.OTHER_CATALOG_VALUE))
                .isEqualTo(1);
        assertThat(rig.controllers.lastDigest.getLinkCapacityKbps()).isEqualTo(1_000);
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
        assertThat(rig.controllers.ledger.owner().getEpoch()).isEqualTo(2);
        assertThat(rig.ratesHeld.get(1L)).containsExactly(JOIN_KBPS);
        assertThat(viewer.tune(6).getOutcome()).isEqualTo(ADMITTED);
    }

    private Entrance lane() {
        return rig.agent.program(AgentNode.class).entrances().get(0);
    }

    /** Its budget is below the load, and it moves nobody. */
    private void sendARecordOfAnotherLedger() {
        rig.agent.expectBugs();
        rig.controllers.toOwner(ToSite.newBuilder()
                .addRecords(SiteRecord.newBuilder()
                        .setSite(SITE)
                        .setVersion(rig.controllers.ledger.version() + 1)
                        .setOldestMeasurementMs(-10_000)
                        .setBudget(Budgets.of(100))));
    }
}
