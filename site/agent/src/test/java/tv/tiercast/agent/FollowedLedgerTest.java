package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.agent.ScriptedControllers.JOIN_KBPS;
import static tv.tiercast.agent.ScriptedControllers.SITE;
import static tv.tiercast.protocol.viewer.Answer.Outcome.ADMITTED;

import java.util.Arrays;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.Planning;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.site.FallbackObstacle;
import tv.tiercast.protocol.site.ToSite;
import tv.tiercast.protocol.vitals.Concern;
import tv.tiercast.runtime.Address;
import tv.tiercast.simulator.SimNetwork;
import tv.tiercast.testing.KnownBug;

/** What a site makes of the ledger and the records that its controllers write. */
class FollowedLedgerTest {
    private static final Address SECOND = Address.loopback(7501);

    private final AgentRig rig = new AgentRig(Planning.AT_CONTROLLERS);
    private final Player viewer = rig.watching(1, 5);

    @ParameterizedTest
    @MethodSource("tv.tiercast.agent.StandbyTest#failures")
    void aMoveOnItsWayIsHeardInTimeAndIsNotPlannedAgain(Consumer<AgentRig> failure, long longerMs) {
        viewer.behindNat = true;
        rig.startStandby("standby", SECOND);
        rig.run(100_000);
        rig.controllers.move(1, 800, 3_000);
        failure.accept(rig);

        rig.await("the move", 200 + longerMs, () -> viewer.assignment.getKbps() == 800);
        assertThat(rig.controllers.mends).isEmpty();
    }

    @Test
    void aPredecessorsMoveThatHasExpiredIsNotDelivered() {
        rig.startStandby("standby", SECOND);
        rig.run(5_000);
        rig.controllers.move(1, 9_000, 4_900);
        rig.agent.pause();
        rig.run(1_000);

        assertThat(rig.controllers.owner().getEpoch()).isEqualTo(2);
        assertThat(rig.ratesHeld.get(1L)).doesNotContain(9_000);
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
        assertThat(rig.controllers.summary.getLinkKbps()).isEqualTo(1_000);
    }

    @Test
    void aRecordOfAnotherLedgerStartsTheSiteAfresh() {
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
    void aRestoredClusterIsGivenTheSitesLedger() {
        rig.controllers.toOwner(ToSite.newBuilder().setWantSnapshot(true));
        rig.run(50);
        assertThat(rig.controllers.adopted).isEqualTo(rig.controllers.ledger.snapshot());
    }

    @Test
    @KnownBug("a lead that grows behind a steady delay of under 1 s looks like a path that has got quicker")
    void aSlewHidesNoAgeBehindAShortDelay() {
        viewer.reportDelayMs = 900;
        rig.homes.setClockRatePpm(83_333);
        rig.run(9_000);
        viewer.reporting = false;
        rig.run(1_000);
        long lastMeasuredMs = rig.controllers.siteNowMs();
        viewer.session.measured(rig.homeLoop.nowNanos() / 1_000, 50_000, -1, 0, 0);
        byte[] report = Arrays.copyOf(viewer.buffer(), viewer.session.writeReport(viewer.buffer()));
        rig.run(900);
        viewer.sendRaw(report);

        for (int i = 0; i < 60; i++) {
            rig.run(100);
            assertThat(
                            LinkState.isFresh(rig.controllers.measurements.link(1))
                                    ? rig.controllers.measurements.oldestMs()
                                    : 0)
                    .isLessThanOrEqualTo(lastMeasuredMs + 50);
        }
    }

    @Test
    void aRecordThatFollowsAnotherHistoryIsNotInstalled() {
        rig.controllers.commit(SiteRecord.newBuilder().setStamp(5));
        rig.run(50);
        SiteRecord.Builder next = SiteRecord.newBuilder()
                .setSite(ScriptedControllers.SITE)
                .setVersion(rig.controllers.ledger.version() + 1)
                .setStamp(7);
        rig.controllers.toOwner(ToSite.newBuilder().addRecords(next.setFollows(6)));
        aRestoredClusterIsGivenTheSitesLedger();

        rig.controllers.commit(next.setFollows(5));
        aRestoredClusterIsGivenTheSitesLedger();
    }

    @Test
    void anAgentThatMissedItsReplacementLeavesTheOfferToTheOwner() {
        rig.controllers.deafToStrangers = true;
        long replacedClock = rig.controllers.ledger.owner().getClockId();
        SimNetwork.Partition unaware = rig.world.network().partition(rig.agent, rig.forwarder);
        rig.startRival("second", SECOND);
        rig.run(500);
        rig.controllers.toAgent(replacedClock, ToSite.newBuilder().setWantSnapshot(true));
        rig.run(50);
        unaware.heal();
        rig.run(1_000);
        assertThat(rig.controllers.adopted).isNull();

        aRestoredClusterIsGivenTheSitesLedger();
    }

    @Test
    void aNewAgentDoesNotReportALinkAboveTheReadingOfAMonitorThatTheForwarderHasLost() {
        Budget budget = rig.controllers.ledger.budget().toBuilder()
                .setLinkKbps(3_000)
                .setLinkMonitor("stopped")
                .build();
        rig.controllers.commit(SiteRecord.newBuilder().setBudget(budget));
        rig.agent.kill();
        rig.forwarder.kill();
        rig.forwarder.disk().erase();
        rig.forwarder.restart();
        rig.run(1_000);
        rig.setCapacity(9_000);
        rig.agent.restart();

        for (int looks = 0; looks < 1_000; looks++) {
            rig.run(5);
            assertThat(rig.controllers.summary.getLinkKbps()).isLessThanOrEqualTo(3_000);
        }
        assertThat(rig.controllers.mends).isNotEmpty().allMatch(mend -> mend.getLinkKbps() <= 3_000);
        assertThat(rig.controllers.lastDigest.getLinkMonitor()).isEqualTo("stopped");
    }

    @Test
    void aChannelChangeThatIsInstalledTogetherWithAMoveIsNoFallFromTheOldChannelsTier() {
        rig.controllers.withholding = true;
        int from = rig.controllers.log.size();
        viewer.ask(6);
        rig.await("the admission", 100, () -> rig.controllers.log.size() > from);
        rig.controllers.move(1, 800, 0);
        rig.controllers.withholding = false;

        rig.controllers.toOwner(ToSite.newBuilder().addAllRecords(rig.controllers.log.subList(from, from + 2)));
        rig.run(4_000);

        assertThat(viewer.assignment.getChannel()).isEqualTo(6);
        int link = rig.controllers.measurements.link(1);
        assertThat(LinkState.isFresh(link)).isTrue();
        assertThat(LinkState.ceilingKbps(link)).isGreaterThan(800);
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
