package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.protocol.viewer.Answer.Outcome.ADMITTED;
import static tv.tiercast.protocol.viewer.Answer.Outcome.REFUSED;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.datagram.Datagrams;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.site.SiteRequest;
import tv.tiercast.protocol.viewer.Answer;
import tv.tiercast.protocol.viewer.FromViewer;
import tv.tiercast.protocol.viewer.Request;
import tv.tiercast.simulator.Machine;
import tv.tiercast.testing.OpenBug;

/** Clocks that are slewed, or that stand still while their machine sleeps. */
class ClocksTest {
    private static final int FASTEST_SLEW_PPM = 83_333;

    private final AgentRig rig = new AgentRig();
    private final Player viewer = rig.watching(1, 5);
    private final Machine home = rig.world.machines().stream()
            .filter(machine -> machine.name().equals("home"))
            .findFirst()
            .orElseThrow();

    @ParameterizedTest
    @ValueSource(ints = {-FASTEST_SLEW_PPM, -5_000, FASTEST_SLEW_PPM})
    void aViewerIsMeasuredAndServedWhileTheAgentsClockIsSlewed(int ppm) {
        rig.keepSomeoneHeard();
        viewer.sent.clear();
        rig.agent.setClockRatePpm(ppm);
        for (int i = 0; i < 10; i++) {
            rig.run(5_900);
            assertThat(isMeasured()).isTrue();
            assertThat(viewer.tune(6 + i).getOutcome()).isEqualTo(ADMITTED);
        }
        rig.agent.setClockRatePpm(0);
        rig.run(300_000);

        assertThat(rig.holdings).containsKey(1L);
        assertThat(viewer.sent).as("datagrams in 360 s").hasSizeLessThan(600);
    }

    @Test
    void aRequestJustAfterAStepOfTheForwardersClockStaysWithinItsLink() {
        assertThat(tierOfASlowLinkJustAfterAStepOf(rig.forwarder)).isBetween(1, 1_500);
    }

    @Test
    void soDoesOneJustAfterAStepOfTheAgents() {
        assertThat(tierOfASlowLinkJustAfterAStepOf(rig.agent)).isBetween(1, 1_500);
    }

    /** The request is on its way, is being stored, or crosses the Hello that the step draws. */
    @ParameterizedTest
    @ValueSource(ints = {-12, -8, -5, -3, -2, -1, 0, 300, 700, 1_000, 1_300, 1_700, 2_100})
    void soDoesOneAtAnyOtherTimeNearThatStep(int afterStepMs) {
        viewer.bandwidthKbps = 1_500;
        rig.run(20_000);
        viewer.answers.clear();
        Runnable step = () -> rig.agent.setWallOffset(Duration.ofSeconds(1));
        Runnable ask = () -> viewer.ask(6);
        (afterStepMs < 0 ? ask : step).run();
        rig.run(Math.abs(afterStepMs));
        (afterStepMs < 0 ? step : ask).run();

        rig.await("an answer", 1_000, () -> !viewer.answers.isEmpty());
        rig.await("the channel", 2_000, () -> viewer.assignment.getChannel() == 6);
        assertThat(viewer.assignment.getKbps()).isBetween(1, 1_500);
    }

    @Test
    void aRequestWhoseViewerReportsNoMoreAfterThatStepIsAdmittedAllTheSame() {
        rig.run(5_000);
        viewer.reporting = false;
        rig.agent.setWallOffset(Duration.ofSeconds(1));
        rig.run(100);
        viewer.ask(6);

        rig.await("the channel", 2_500, () -> viewer.assignment.getChannel() == 6);
    }

    private int tierOfASlowLinkJustAfterAStepOf(Machine machine) {
        viewer.bandwidthKbps = 1_500;
        rig.run(20_000);
        machine.setWallOffset(Duration.ofSeconds(1));
        rig.run(100);
        assertThat(viewer.tune(6).getOutcome()).isEqualTo(ADMITTED);
        return viewer.assignment.getKbps();
    }

    /** A client of 0.1.0 never sets its estimate back under one clock id. */
    @Test
    void aCrowdWhoseReportsAreNoLongerLateIsSoonMeasuredAgain() {
        List<Player> crowd = crowdJustAfterADelayOf(4_500, false);

        assertThat(crowd.stream().filter(player -> player.hints.isEmpty()).count())
                .as("not yet asked for a Hello")
                .isZero();
    }

    @ParameterizedTest
    @CsvSource({"1500, false", "1500, true", "4500, true"})
    void aCrowdWhoseReportsWereLateIsMeasuredSoonAfter(int delayMs, boolean takesTicks) {
        crowdJustAfterADelayOf(delayMs, takesTicks);

        assertThat(measuredOfTheCrowd()).isEqualTo(3_000);
    }

    @Test
    void aViewerThatIsAheadIsWelcomedUnderAnotherClockId() {
        long before = clockIdInUse();
        rig.agent.setClockRatePpm(-FASTEST_SLEW_PPM);
        rig.run(3_600);
        rig.agent.setClockRatePpm(0);
        rig.run(3_000);
        long after = clockIdInUse();
        viewer.hints.clear();
        rig.run(30_000);

        assertThat(after).isNotEqualTo(before);
        assertThat(clockIdInUse()).isEqualTo(after);
        assertThat(viewer.hints).isEmpty();
    }

    /** A new reading sets the viewer's estimate back, so an id can come twice. */
    @Test
    void aRequestMadeUnderAnotherClockOfTheSameEpochIsSettled() {
        rig.agent.restart();
        rig.run(3_000);
        long clockId = clockIdInUse();
        viewer.answers.clear();

        viewer.sendSealed(FromViewer.newBuilder()
                .setClockId(clockId)
                .setRequest(Request.newBuilder().setMadeUnder(clockId ^ 1 << 20).setId(1L << 40))
                .build());
        rig.run(100);

        assertThat(viewer.answers).extracting(Answer::getReason).containsExactly(Reason.AGENT_CHANGED);
    }

    @Test
    void aRequestDoesNotGetTheAnswerToItsIdUnderAnotherReading() {
        Answer first = viewer.tune(6);
        sleep(rig.agent, 5);
        rig.run(3_000);
        long reading = clockIdInUse();
        assertThat(reading).isNotEqualTo(first.getMadeUnder());

        viewer.answers.clear();
        Request.Builder request = Request.newBuilder()
                .setMadeUnder(reading)
                .setId(first.getId())
                .setChannel(7)
                .setDevice("tv");
        viewer.sendSealed(
                FromViewer.newBuilder().setClockId(reading).setRequest(request).build());
        rig.run(100);

        assertThat(viewer.answers).singleElement().satisfies(answer -> {
            assertThat(answer.getMadeUnder()).isEqualTo(reading);
            assertThat(answer.getOutcome()).isEqualTo(REFUSED);
        });
    }

    @ParameterizedTest
    @CsvSource({"2, false", "2, true", "40, false", "40, true", "200, false", "200, true"})
    void aDeviceThatHasSleptChangesChannelAtOnceAndIsMeasuredAgain(int seconds, boolean takesTicks) {
        viewer.takesTicks = takesTicks;
        sleep(home, seconds);

        assertThat(viewer.tune(6).getOutcome()).isEqualTo(ADMITTED);
        rig.run(5_000);
        long nowMs = rig.controllers.siteNowMs();
        rig.controllers.raiseGoals();
        rig.await(
                "the record for the new goals",
                25,
                () -> rig.controllers.ledger.configVersion() == rig.controllers.network.getVersion());
        assertThat(nowMs - rig.controllers.oldestMeasurementMs())
                .as("a full window")
                .isGreaterThan(2_800);
        assertThat(LinkState.ceilingKbps(rig.controllers.measurements.link(1)))
                .isGreaterThan(ScriptedControllers.JOIN_KBPS);
    }

    /** The lengths are on both sides of a filter's window, and of the time after which a reading has aged. */
    @ParameterizedTest
    @ValueSource(ints = {2, 5, 8, 9, 10, 40})
    void aWakeCostsOneHello(int seconds) {
        sleep(home, seconds);
        viewer.sent.clear();
        rig.run(30_000);

        assertThat(viewer.sent)
                .filteredOn(sent -> Datagrams.readFromViewer(sent, sent.length).hasHello())
                .hasSize(1);
        assertThat(isMeasured()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(longs = {3_500, 12_000})
    void aCrowdThatWakesTogetherIsSoonMeasured(long sleepMs) {
        crowd();
        home.sleep();
        rig.run(sleepMs);
        home.wake();
        rig.run(3_600); // one report draws the Hello, and two more make a state for the next survey

        assertThat(measuredOfTheCrowd()).isEqualTo(3_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMeasurementFromBeforeASleepIsNotUsedAfterIt(boolean takesTicks) {
        viewer.takesTicks = takesTicks;
        viewer.reporting = false;
        sleep(home, 40);

        viewer.tune(6);
        viewer.tune(7);
        rig.run(600);

        assertThat(isMeasured()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"3, false", "3, true", "40, false", "40, true"})
    void anAgentThatHasSleptPassesOnNoEarlierMeasurement(int seconds, boolean takesTicks) {
        viewer.takesTicks = takesTicks;
        rig.run(4_000);
        assertThat(isMeasured()).isTrue();
        viewer.reporting = false;
        sleep(rig.agent, seconds);
        rig.run(1_000);

        assertThat(isMeasured()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void viewersFindTheClockAgainAfterTheAgentHasSlept(boolean takesTicks) {
        viewer.takesTicks = takesTicks;
        sleep(rig.agent, 40);
        rig.run(3_000);

        assertThat(viewer.tune(6).getOutcome()).isEqualTo(ADMITTED);
        rig.run(600);
        assertThat(isMeasured()).isTrue();
    }

    /** Unchecked, the viewer's lead would after a minute make them look prompt. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lateReportsCannotHideBehindASlew(boolean takesTicks) {
        viewer.takesTicks = takesTicks;
        viewer.reportDelayMs = 5_200;
        rig.agent.setClockRatePpm(-FASTEST_SLEW_PPM);
        rig.run(6_000);
        for (int i = 0; i < 400; i++) {
            assertThat(isMeasured()).isFalse();
            rig.run(250);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aViewerOnACongestedPathIsSeldomAskedForAHello(boolean takesTicks) {
        viewer.takesTicks = takesTicks;
        viewer.hints.clear();
        viewer.reportDelayMs = 2_000;
        rig.run(160_000);

        assertThat(viewer.hints).hasSizeLessThan(15);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void butACallForAHelloThatIsLostIsSoonRepeated(boolean takesTicks) {
        viewer.takesTicks = takesTicks;
        viewer.reportDelayMs = 2_000;
        rig.run(40_000);
        viewer.hints.clear();
        rig.await("a call", 20_000, () -> !viewer.hints.isEmpty());
        rig.run(15_000);
        var loss = rig.world.network().blockOneWay(List.of(rig.agent), List.of(rig.homes));
        rig.run(4_000);
        loss.heal();
        viewer.hints.clear();

        rig.run(3_100);

        assertThat(viewer.hints).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lateReportsCannotHideBehindTheAgentsSleep(boolean takesTicks) {
        viewer.takesTicks = takesTicks;
        viewer.reportDelayMs = 9_000;
        rig.run(6_000);
        sleep(rig.agent, 9);
        for (int i = 0; i < 80; i++) {
            rig.run(250);
            assertThat(isMeasured()).isFalse();
        }
    }

    @ParameterizedTest
    @CsvSource({"1200, false", "1200, true", "2000, false", "2000, true", "3000, false", "3000, true"})
    void aViewerWhoseReportsStayLateIsStillFollowedDown(int delayMs, boolean takesTicks) {
        viewer.takesTicks = takesTicks;
        viewer.reportDelayMs = delayMs;
        rig.run(90_000);

        viewer.bandwidthKbps = 500;

        rig.await("a lower ceiling", delayMs < 3_000 ? 6_500 : 20_000, () -> ceilingKbps() <= 500);
    }

    /** Its lead makes up for its delay again and again, and the reports are in truth 4.5 s old. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLateViewersNewReadingsHideNoAge(boolean takesTicks) {
        viewer.takesTicks = takesTicks;
        viewer.reportDelayMs = 4_500;
        home.setClockRatePpm(FASTEST_SLEW_PPM);
        rig.run(6_000);

        for (int i = 0; i < 400; i++) {
            assertThat(isMeasured()).isFalse();
            rig.run(250);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theFirstReportAfterALongSilenceCountsAndAnOlderClientsDrawsANewReading(boolean takesTicks) {
        viewer.takesTicks = takesTicks;
        long before = clockIdInUse();
        viewer.reporting = false;
        rig.run(60_000);

        viewer.session.measured(rig.homeLoop.nowNanos() / 1_000, 1_000, -1, 0, 0);
        viewer.tune(6);
        rig.run(100);

        SiteRequest request = rig.controllers.settled.get(rig.controllers.settled.size() - 1);
        assertThat(LinkState.ceilingKbps(request.getLink())).isLessThanOrEqualTo(ScriptedControllers.JOIN_KBPS);
        assertThat(clockIdInUse() == before).isEqualTo(takesTicks);
    }

    /** Its reports always look prompt. After 60 s they are in truth 5 s old. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aClockThatGainsAsItsPathSlowsHidesNoAge(boolean takesTicks) {
        viewer.takesTicks = takesTicks;
        home.setClockRatePpm(FASTEST_SLEW_PPM);
        for (int ms = 0; ms < 90_000; ms += 250) {
            viewer.reportDelayMs = (300L + ms / 12) * 13 / 12; // by its own clock
            rig.run(250);
            assertThat(ms > 65_000 && isMeasured()).as("measured at %d ms", ms).isFalse();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPromptViewerStaysMeasuredAndOnlyAnOlderClientPaysWithHellos(boolean takesTicks) {
        viewer.takesTicks = takesTicks;
        rig.run(5_000);
        viewer.hints.clear();
        viewer.ticks = 0;
        for (int i = 0; i < 240; i++) {
            rig.run(500);
            assertThat(LinkState.showsGoal(rig.controllers.measurements.link(1)))
                    .isTrue();
        }

        assertThat(viewer.hints).hasSizeBetween(takesTicks ? 0 : 10, takesTicks ? 0 : 12);
        assertThat(viewer.ticks).isBetween(takesTicks ? 25 : 0, takesTicks ? 35 : 0);
    }

    @Test
    void viewersWhoseReportsTakeNearlyThreeSecondsStayMeasured() {
        assertThat(fewestMeasuredOfTenWhoseReportsTake(2_700)).isEqualTo(10);
    }

    @Test
    void soDoThoseWhoseReportsTakeThree() {
        long fewest = fewestMeasuredOfTenWhoseReportsTake(3_000);

        assertThat(fewest).isGreaterThanOrEqualTo(7);
        OpenBug.breaks(
                "A report that takes 3 s leaves the filter's window before the next one comes.",
                () -> assertThat(fewest).isEqualTo(10));
    }

    /** Their reports are spread over each second, so that no phase of the surveys is lucky. */
    private long fewestMeasuredOfTenWhoseReportsTake(int delayMs) {
        List<Player> ten = new ArrayList<>();
        for (int id = 2; id < 12; id++) {
            ten.add(rig.player(id));
            ten.get(id - 2).ask(5);
            rig.run(100);
        }
        rig.run(4_000);
        ten.forEach(player -> player.reportDelayMs = delayMs);
        rig.run(90_000);

        long fewest = Long.MAX_VALUE;
        for (int i = 0; i < 40; i++) {
            fewest = Math.min(fewest, measuredOfTheCrowd());
            rig.run(1_000);
        }
        return fewest;
    }

    @Test
    void anOlderClientWhoseReportsTakeThreeSecondsIsMeasuredAfterEachReadingOfTheClock() {
        viewer.takesTicks = false;
        viewer.reportDelayMs = 3_000;
        rig.run(90_000);

        for (int i = 0; i < 4; i++) {
            rig.await("a measurement", 20_000, this::isMeasured);
            rig.run(10_000);
        }
    }

    @Test
    void aSlowDiskDeliversNoRaiseAfterItsDeadline() {
        holdUpARaiseUntilItsDeadline();
        int atDeadlineKbps = rig.holdings.get(1L).getKbps();
        rig.run(120_000);

        OpenBug.breaks(
                "A move that the forwarder accepted in time is delivered once it is saved, however late that is.",
                () -> assertThat(rig.ratesHeld.get(1L)).allMatch(kbps -> kbps <= atDeadlineKbps));
    }

    @Test
    void aRaiseThatWasAcceptedInTimeIsDeliveredAndToldOnceASlowDiskHasIt() {
        holdUpARaiseUntilItsDeadline();
        assertThat(rig.holdings.get(1L).getKbps())
                .isEqualTo(viewer.assignment.getKbps())
                .isEqualTo(2_500);
        rig.run(120_000);

        assertThat(rig.holdings.get(1L).getKbps())
                .isEqualTo(viewer.assignment.getKbps())
                .isEqualTo(4_500);
    }

    /** The disk stalls a second after the last report, since the forwarder gives up on it after 5 s. */
    private void holdUpARaiseUntilItsDeadline() {
        viewer.reporting = false;
        rig.run(1_000);
        rig.controllers.raiseGoals();
        rig.forwarder.disk().setSyncTime(Duration.ofSeconds(30));
        rig.run(4_000);
    }

    /** Viewers 2 to 3,001, whose reports are spread over each second. */
    private List<Player> crowd() {
        List<Player> crowd = new ArrayList<>();
        for (int id = 2; id < 3_002; id++) {
            crowd.add(rig.player(id));
            crowd.get(id - 2).ask(5);
            rig.run(id % 3 == 0 ? 1 : 0);
        }
        rig.run(1_000);
        return crowd;
    }

    private long measuredOfTheCrowd() {
        return LongStream.range(2, 3_002)
                .filter(id -> LinkState.isFresh(rig.controllers.measurements.link(id)))
                .count();
    }

    /** Its reports were late for 17 s, and have been prompt for 2.1 s. */
    private List<Player> crowdJustAfterADelayOf(int delayMs, boolean takesTicks) {
        List<Player> crowd = crowd();
        crowd.forEach(player -> {
            player.takesTicks = takesTicks;
            player.reportDelayMs = delayMs;
        });
        rig.run(17_000);
        crowd.forEach(player -> {
            player.reportDelayMs = 0;
            player.hints.clear();
        });
        rig.run(2_100);
        return crowd;
    }

    private int ceilingKbps() {
        return LinkState.ceilingKbps(rig.controllers.measurements.link(1));
    }

    private void sleep(Machine machine, int seconds) {
        machine.sleep();
        rig.run(seconds * 1_000L);
        machine.wake();
    }

    private boolean isMeasured() {
        return LinkState.isFresh(rig.controllers.measurements.link(1));
    }

    private long clockIdInUse() {
        byte[] newest = viewer.sent.get(viewer.sent.size() - 1);
        return Datagrams.readFromViewer(newest, newest.length).getClockId();
    }
}
