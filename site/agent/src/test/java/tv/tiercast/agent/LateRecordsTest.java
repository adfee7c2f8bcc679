package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.agent.ScriptedControllers.JOIN_KBPS;
import static tv.tiercast.agent.ScriptedControllers.RAISED_KBPS;
import static tv.tiercast.protocol.viewer.Answer.Outcome.ADMITTED;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.simulator.Machine;

/** A stored record is delivered only while its measurements are fresh and its load fits. */
class LateRecordsTest extends SiteThatPlans {
    @Test
    void aFreshMoveIsInstalledAndToldUntilConfirmed() {
        viewer.deaf = true;
        viewer.reporting = false;
        storeARaise();
        rig.run(1_000);
        viewer.deaf = false;

        awaitTold(RAISED_KBPS, 2_000);
        assertThat(raises()).isOne();
    }

    /** As a virtual machine may be, when its host suspends it. */
    @Test
    void noRaiseIsPlannedFromBeforeASleepThatStopsTheWallClockToo() {
        viewer.reporting = false;
        rig.forwarder.sleep();
        rig.agent.sleep();
        for (int i = 0; i < 60; i++) {
            rig.run(100);
            controllers.echoHeldMs += 100;
        }
        for (Machine machine : List.of(rig.forwarder, rig.agent)) {
            machine.setWallOffset(Duration.ofSeconds(-6));
            machine.wake();
        }
        controllers.echoHeldMs = 0;
        rig.run(300);
        controllers.raiseGoals();
        rig.run(4_000);

        assertThat(rig.ratesHeld.get(1L)).containsOnly(JOIN_KBPS);
    }

    @ParameterizedTest
    @CsvSource({"true, false", "false, false", "true, true", "false, true"})
    void aRaiseThatExpiresWhileEitherMachineStandsStillIsNeverDelivered(boolean agent, boolean sleeps) {
        Machine machine = agent ? rig.agent : rig.forwarder;
        viewer.reporting = false;
        storeARaise();
        long leftMs = controllers.log.get(controllers.log.size() - 1).getOldestMeasurementMs()
                + 5_000
                - controllers.siteNowMs();
        long number = controllers.ledger.version();

        standStill(machine, sleeps, leftMs + 10);
        rig.run(2_000);

        assertThat(controllers.log).extracting(SiteRecord::getVersion).doesNotContain(number);
        assertThat(viewer.firstToldFromPort).doesNotContainKey(number);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anAgentThatHasStoodStillPlansNothingFromItsOldSurvey(boolean sleeps) {
        viewer.reporting = false;
        controllers.raiseGoals();
        standStill(rig.agent, sleeps, 2_900);
        rig.run(2_000);

        assertThat(raises()).isZero();
        assertHeld(JOIN_KBPS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPredecessorsRaiseIsDeliveredOnlyIfTheForwarderHasRestarted(boolean forwarderRestarts) {
        viewer.reporting = false;
        storeARaise();
        rig.agent.restart();
        if (forwarderRestarts) {
            rig.forwarder.restart();
        }
        rig.run(5_000);

        assertThat(controllers.ledger.owner().getEpoch()).isEqualTo(2);
        assertThat(controllers.kbpsOf(1)).isEqualTo(forwarderRestarts ? RAISED_KBPS : JOIN_KBPS);
        assertThat(rig.ratesHeld.get(1L))
                .isEqualTo(forwarderRestarts ? List.of(JOIN_KBPS, RAISED_KBPS) : List.of(JOIN_KBPS));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMoveDownThatWentWithItsOwnerIsMadeAgainAtOnce(boolean stored) {
        startStandby();
        controllers.settlesRequests = stored;
        planAMoveDown();
        rig.agent.kill();
        controllers.settlesRequests = true;

        awaitTold(800, 200);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void butNotOnReportsThatHaveWaitedForTheStandby(boolean sleeps) {
        Machine standby = startStandby();
        planAMoveDown();
        viewer.reporting = false;
        rig.agent.kill();

        standStill(standby, sleeps, 3_000);
        rig.run(8_000);

        assertThat(controllers.ledger.owner().getViewerAddress()).isEqualTo(STANDBY.toString());
        assertThat(rig.ratesHeld.get(1L)).containsExactly(JOIN_KBPS);
    }

    @Test
    void withoutAStandbyItIsMadeAgainOnceTheViewerIsMeasured() {
        planAMoveDown();
        rig.agent.restart();

        awaitTold(800, 5_000);
    }

    /** Returns as its record reaches the controllers. */
    private void planAMoveDown() {
        viewer.bandwidthKbps = 1_000;
        rig.await("the move to be planned", 8_000, () -> movesTo(800) > 0);
    }

    @Test
    void aRaiseIsNotDeliveredOnceTheLinkHasShrunk() {
        storeARaise();
        rig.setCapacity(3_000);
        rig.run(1_000);

        assertHeld(JOIN_KBPS);
    }

    @Test
    void aRaiseIsNotDeliveredWhileTheSiteIsCutOff() {
        controllers.commitMs = 1_700;
        controllers.announcedCommitMs = 1_700;
        rig.run(1_000);
        controllers.raiseGoals();
        rig.run(20);
        controllers.served = false;
        rig.run(10_000);
        assertThat(controllers.kbpsOf(1)).isEqualTo(RAISED_KBPS);
        assertThat(rig.ratesHeld.get(1L)).containsExactly(JOIN_KBPS);

        controllers.commitMs = 0;
        controllers.served = true;
        awaitTold(RAISED_KBPS, 1_000);
    }

    @Test
    void behindCommitsThatAreKnownToBeSlowARaiseRestsOnYoungerReports() {
        controllers.commitMs = 2_100;
        controllers.announcedCommitMs = 2_100;
        rig.run(1_000);
        controllers.raiseGoals();

        awaitTold(RAISED_KBPS, 2_700);
        assertThat(raises()).isOne();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 150, 300, 450, 600, 750})
    void aSurveyThatCommitsHaveJustOutrunIsMadeAgainAtOnce(int phaseMs) {
        rig.run(phaseMs);
        controllers.announcedCommitMs = 2_100;
        controllers.announce();
        rig.run(30);

        controllers.raiseGoals();
        rig.run(30);

        assertThat(raises()).isOne();
    }

    @Test
    void soItDoesOnceARecordHasExpiredUnexpectedly() {
        controllers.commitMs = 2_100;
        controllers.raiseGoals();

        awaitTold(RAISED_KBPS, 7_000);
        assertThat(raises()).isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({"5500, 5600", "0, 17000"})
    void whereNoReportLastsLongEnoughARequestIsPlannedWithoutAny(long announcedMs, long limitMs) {
        controllers.commitMs = 5_500;
        controllers.announcedCommitMs = announcedMs;
        rig.run(1_000);
        viewer.ask(6);

        assertThat(viewer.outcome(limitMs).getOutcome()).isEqualTo(ADMITTED);
        assertThat(controllers.log)
                .filteredOn(record -> record.getVersion() == viewer.assignment.getNumber())
                .singleElement()
                .matches(record -> !record.hasOldestMeasurementMs());
    }

    @Test
    void aRecordThatIsDeliveredLateIsDatedByItsDelivery() {
        controllers.withholding = true;
        Player newcomer = rig.player(2);
        newcomer.ask(6);
        rig.run(3_000);
        controllers.withholding = false;
        newcomer.outcome(3_000);
        long deliveredMs = controllers.wallMs.getAsLong();
        rig.run(2_000);

        assertThat(controllers.datedWallMs).isBetween(deliveredMs - 50, deliveredMs);
    }

    @Test
    void aRequestThatCrossesARaiseKeepsItsTier() {
        controllers.commitMs = 300;
        controllers.raiseGoals();
        rig.run(100);
        viewer.tune(5);
        rig.run(100);

        assertHeld(JOIN_KBPS, RAISED_KBPS);
    }

    @Test
    void aSlewHidesNoAgeFromARecord() {
        viewer.reportDelayMs = 900;
        rig.homes.setClockRatePpm(83_333);
        rig.run(5_000);
        viewer.reporting = false;
        rig.run(5_000);
        long measuredMs = controllers.siteNowMs();
        viewer.session.measured(rig.homeLoop.nowNanos() / 1_000, 50_000, -1, 0, 0);
        byte[] report = Arrays.copyOf(viewer.buffer(), viewer.session.writeReport(viewer.buffer()));
        rig.run(900);
        viewer.sendRaw(report);
        rig.run(10);
        viewer.tune(6);

        assertThat(controllers.log.get(controllers.log.size() - 1).getOldestMeasurementMs())
                .isLessThanOrEqualTo(measuredMs + 50);
    }

    private void standStill(Machine machine, boolean sleeps, long ms) {
        if (sleeps) {
            machine.sleep();
            rig.run(ms);
            machine.wake();
        } else {
            machine.pause();
            rig.run(ms);
            machine.resume();
        }
    }

    private long raises() {
        return movesTo(RAISED_KBPS);
    }

    private long movesTo(int kbps) {
        return controllers.proposed().stream()
                .filter(record -> record.getChangesList().stream().anyMatch(change -> change.getKbps() == kbps))
                .count();
    }
}
