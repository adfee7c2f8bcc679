package tv.tiercast.lab.summary;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static tv.tiercast.lab.summary.MadeHistory.holding;
import static tv.tiercast.protocol.ledger.Reason.AGENT_CHANGED;
import static tv.tiercast.protocol.ledger.Reason.BUDGET;
import static tv.tiercast.protocol.ledger.Reason.OWN_LINK;
import static tv.tiercast.protocol.ledger.Reason.RECOVERY;
import static tv.tiercast.protocol.ledger.Reason.REQUESTED;
import static tv.tiercast.protocol.viewer.Answer.Outcome.ADMITTED;
import static tv.tiercast.protocol.viewer.Answer.Outcome.PENDING;
import static tv.tiercast.protocol.viewer.Answer.Outcome.REFUSED;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tv.tiercast.checker.history.Fault;
import tv.tiercast.checker.history.FaultUndone;
import tv.tiercast.checker.history.LeaderChange;
import tv.tiercast.checker.history.RequestSent;
import tv.tiercast.checker.history.Restart;
import tv.tiercast.checker.history.RunEvent;
import tv.tiercast.checker.history.SiteEvent;
import tv.tiercast.checker.history.Tally;
import tv.tiercast.checker.history.Uplink;
import tv.tiercast.checker.history.Usage;
import tv.tiercast.lab.table.wire.PartTimes;
import tv.tiercast.protocol.forwarder.Delivery;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.viewer.Assignment;

class SummaryTest {
    private final MadeHistory history = new MadeHistory();

    @Test
    void aRequestsWaitIsSplitAtItsSendingAndItsDelivery() {
        PartTimes.Requests second = history.request(4_003, 1, 2, 4_000)
                .deliver(4_023, holding(1, 2, 400, REQUESTED))
                .answer(4_030, 1, 2, ADMITTED, REQUESTED)
                .summary()
                .partTimes()
                .get(0)
                .getRequests(0);

        assertThat(second.getSecond()).isEqualTo(4);
        assertThat(second.getLastAnswerUs()).isEqualTo(4_030_000);
        assertThat(List.of(
                        second.getUntilSent(),
                        second.getUntilDelivered(),
                        second.getUntilAnswered(),
                        second.getWhole()))
                .map(encoded -> {
                    Waits waits = new Waits();
                    waits.add(encoded);
                    return Math.round(waits.percentileMs(50));
                })
                .containsExactly(3L, 20L, 7L, 30L);
    }

    @Test
    void aViewerHasFittedOnceItBothHoldsAndHasHeard() {
        JsonNode summary = history.uplink(1_000, 12_000)
                .hear(1_010, 1, 2)
                .deliver(1_020, holding(1, 2, 400, BUDGET), holding(2, 2, 400, BUDGET))
                .hear(1_070, 2, 2)
                .json();

        expect(summary, "/time_to_fit_ms/n", 2);
        expect(summary, "/time_to_fit_ms/p50", 20);
        expect(summary, "/time_to_fit_ms/max", 70);
        expect(summary, "/over_budget_ms/max", 20);
        expect(summary, "/time_to_fit_failed_ms/n", 0);
        expect(summary, "/cuts/0/at_s", 1);
    }

    @Test
    void timeThatADatagramLayUnreadInTheLabIsNoWaitButEndsNoneBeforeTheFit() {
        JsonNode summary = history.uplink(1_000, 12_000)
                .deliver(1_020, holding(1, 2, 400, BUDGET), holding(2, 2, 400, BUDGET))
                .site(1_070, heardLate(1, 40_000))
                .site(1_070, heardLate(2, 60_000))
                .json();

        expect(summary, "/time_to_fit_ms/p50", 20);
        expect(summary, "/first_time_to_fit_ms/operator/max", 30);
    }

    private static SiteEvent.Builder heardLate(int viewer, int waitedUs) {
        return SiteEvent.newBuilder()
                .setViewer(viewer)
                .setWaitedUs(waitedUs)
                .setAssignment(Assignment.newBuilder().setNumber(2));
    }

    @Test
    void aMoveThatLeavesTheSiteOverItsLinkIsNotYetAFit() {
        JsonNode summary = history.uplink(1_000, 12_000)
                .deliver(1_020, holding(1, 2, 400, BUDGET))
                .hear(1_021, 1, 2)
                .deliver(
                        1_100,
                        holding(2, 3, 400, BUDGET).toBuilder()
                                .addHandoffKbps(9_000)
                                .build())
                .hear(1_101, 2, 3)
                .deliver(1_300, holding(2, 3, 400, BUDGET))
                .json();

        expect(summary, "/time_to_fit_ms/n", 2);
        expect(summary, "/time_to_fit_ms/p50", 300);
    }

    @Test
    void aViewerThatNeverHearsWaitsUntilTheEnd() {
        JsonNode summary = history.uplink(1_000, 20_000)
                .deliver(1_020, holding(1, 2, 400, BUDGET))
                .json();

        expect(summary, "/time_to_fit_ms/max", 99_000);
    }

    @Test
    void aSiteThatNeverFitsCountsAllItsViewersUntilTheCutIsLifted() {
        JsonNode summary = history.uplink(1_000, 12_000).uplink(6_000, 100_000).json();

        expect(summary, "/time_to_fit_ms/n", 3);
        expect(summary, "/time_to_fit_ms/p50", 5_000);
        expect(summary, "/over_budget_ms/max", 5_000);
        expect(summary, "/cuts/0/unfitted_sites", 1);
    }

    @Test
    void aCutThatTheSiteAlreadyFitsMovesNobody() {
        JsonNode summary = history.uplink(1_000, 27_000)
                .deliver(2_000, holding(1, 2, 400, OWN_LINK))
                .json();

        expect(summary, "/time_to_fit_ms/n", 0);
        expect(summary, "/over_budget_ms/n", 1);
        expect(summary, "/over_budget_ms/max", 0);
    }

    @Test
    void setsApartSitesWhoseControllerFailed() {
        history.fault(1_005, Fault.Kind.KILL, Fault.Target.CONTROLLER, "controller-1", 0);
        expect(cutAndFit(), "/time_to_fit_failed_ms/max", 80);
    }

    @Test
    void theFailureOfAnotherSitesControllerDoesNotCount() {
        history.fault(1_005, Fault.Kind.KILL, Fault.Target.CONTROLLER, "controller-1", 1);
        expect(cutAndFit(), "/time_to_fit_failed_ms/n", 0);
    }

    @Test
    void leavesOutCutOffSitesAndSaysSo() {
        history.fault(500, Fault.Kind.CUT_OFF, Fault.Target.SITE_LINK, "", 0);
        JsonNode summary = cutAndFit();

        expect(summary, "/time_to_fit_ms/n", 0);
        expect(summary, "/cuts/0/disconnected_sites", 1);
        expect(summary, "/over_budget_ms/n", 0);
        expect(summary, "/over_budget_disconnected_ms/max", 80);
    }

    @Test
    void aSiteWhoseAgentIsDeadCountsUntilTheRunEnds() {
        history.fault(1_002, Fault.Kind.KILL, Fault.Target.AGENT, "agent-0", 0);
        JsonNode summary = history.uplink(1_000, 12_000).json();

        expect(summary, "/time_to_fit_ms/p99", 99_000);
        expect(summary, "/over_budget_ms/max", 99_000);
        expect(summary, "/over_budget_disconnected_ms/n", 0);
    }

    @ParameterizedTest
    @CsvSource({"2, 400, 1, 0", "3, 500, 1, 0", "3, 400, 0, 1"})
    void aSiteIsLeftOutOnlyWithEveryControllerDownForLongerThanTheLease(
            int down, int fromMs, int counted, int leftOut) {
        for (int controller = 0; controller < down; controller++) {
            history.fault(fromMs + controller, Fault.Kind.KILL, Fault.Target.CONTROLLER, "controller-" + controller, 0);
        }
        JsonNode summary = cutAndFit();

        expect(summary, "/over_budget_ms/n", counted);
        expect(summary, "/over_budget_disconnected_ms/n", leftOut);
    }

    @Test
    void splitsCutsByWhoSawThem() {
        JsonNode summary = history.site(
                        1_000,
                        SiteEvent.newBuilder()
                                .setUplink(Uplink.newBuilder()
                                        .setKbps(20_000)
                                        .setReadingKbps(20_000)
                                        .setDueUs(1_000_000)))
                .deliver(1_010, holding(1, 2, 400, BUDGET))
                .hear(1_010, 1, 2)
                .site(
                        2_000,
                        SiteEvent.newBuilder()
                                .setUplink(Uplink.newBuilder()
                                        .setKbps(12_000)
                                        .setReadingKbps(20_000)
                                        .setDueUs(2_000_000)))
                .deliver(2_040, holding(2, 3, 400, BUDGET))
                .hear(2_040, 2, 3)
                .json();

        expect(summary, "/time_to_fit_by_source_ms/link/max", 10);
        expect(summary, "/time_to_fit_by_source_ms/operator/max", 40);
    }

    @Test
    void recoveryRunsFromTheLastingReturnUntilViewersAreBackAtGoal() {
        JsonNode summary = history.uplink(1_000, 12_000)
                .deliver(1_020, holding(1, 2, 400, BUDGET), holding(2, 2, 400, BUDGET), holding(3, 2, 800, BUDGET))
                .uplink(5_000, 100_000)
                .uplink(6_000, 12_000)
                .uplink(10_000, 100_000)
                .deliver(11_000, holding(1, 3, 9_000, RECOVERY), holding(2, 3, 800, RECOVERY))
                .deliver(12_000, holding(3, 4, 400, OWN_LINK))
                .deliver(14_000, holding(2, 5, 9_000, RECOVERY))
                .json();

        expect(summary, "/recovery_s", 4);
        expect(summary, "/recoveries/unfinished", 0);
    }

    @Test
    void anUnfinishedRecoveryLastsUntilTheEnd() {
        JsonNode summary = history.uplink(1_000, 20_000)
                .deliver(1_020, holding(1, 2, 400, BUDGET))
                .uplink(10_000, 100_000)
                .json();

        expect(summary, "/recovery_s", 90);
        expect(summary, "/recoveries/unfinished", 1);
    }

    @Test
    void waitsStartWhenDueAndGoOnThroughAChangeOfAgent() {
        JsonNode summary = history.request(1_030, 1, 2, 1_000)
                .answer(1_100, 1, 2, REFUSED, AGENT_CHANGED)
                .request(1_100, 1, 3, 1_000)
                .answer(1_150, 1, 3, ADMITTED, REQUESTED)
                .answer(1_900, 1, 3, ADMITTED, REQUESTED)
                .request(2_000, 2, 2, 2_000)
                .answer(2_012, 2, 2, REFUSED, BUDGET)
                .request(90_000, 3, 2, 90_000)
                .answer(90_500, 3, 2, PENDING, REQUESTED)
                .json();

        expect(summary, "/requests/admitted", 1);
        expect(summary, "/requests/refused", 1);
        expect(summary, "/requests/refused_by_priority/standard", 1);
        assertThat(summary.at("/requests/refused_by_reason")).hasToString("{\"BUDGET\":1}");
        expect(summary, "/requests/asked_by_priority/standard", 3);
        expect(summary, "/requests/pending", 1);
        expect(summary, "/tune_ms/p50", 150);
        expect(summary, "/tune_ms/max", 10_000);
        expect(summary, "/refusal_ms/max", 12);
    }

    @Test
    void countsMovesReversalsUplinkAndViewerSeconds() {
        JsonNode summary = history.deliver(50_000, holding(1, 2, 4_500, OWN_LINK))
                .deliver(60_000, holding(1, 3, 9_000, OWN_LINK))
                .deliver(80_000, holding(1, 4, 4_500, OWN_LINK))
                .deliver(
                        80_000,
                        holding(3, 4, 9_000, REQUESTED).toBuilder()
                                .setChannel(2)
                                .build())
                .site(
                        100_000,
                        SiteEvent.newBuilder()
                                .setTally(Tally.newBuilder()
                                        .addAllViewerSeconds(List.of(0L, 100L, 200L, 0L))
                                        .addAllAtGoalSeconds(List.of(0L, 100L, 140L, 0L))
                                        .setStarvedSeconds(3)
                                        .setParkedSeconds(6)
                                        .setDroppedSeconds(1)
                                        .setReportsSent(300)))
                .json();

        expect(summary, "/moves_per_viewer_hour", 36);
        expect(summary, "/reversals_per_viewer_hour", 12);
        expect(summary, "/uplink_mbps_mean", 23.9);
        expect(summary, "/viewers", 3);
        expect(summary, "/reports_per_s", 3);
        expect(summary, "/at_goal_share/all", 0.8);
        expect(summary, "/at_goal_share/standard", 0.7);
        expect(summary, "/starved_share", 0.01);
        expect(summary, "/parked_share", 0.02);
        expect(summary, "/lost_viewer_seconds", 10);
        assertThat(summary.at("/at_goal_share/basic").isNull()).isTrue();
    }

    @Test
    void aFaultExcusesOnlyTheFailoversThatItCaused() {
        history.fault(10_000, Fault.Kind.KILL, Fault.Target.CONTROLLER, "a", 0);
        history.run(5_000, change("a", "b")).run(10_050, change("a", "b")).run(20_000, change("b", "c"));
        JsonNode summary = history.json();

        expect(summary, "/faults", 1);
        expect(summary, "/failovers/after_fault", 2);
        expect(summary, "/failovers/unprovoked", 4);
    }

    @Test
    void waitsAcrossAnUnprovokedFailoverAreGivenApart() {
        history.fault(10_000, Fault.Kind.KILL, Fault.Target.CONTROLLER, "a", 0);
        history.run(5_000, change("a", "b")).run(10_050, change("a", "b"));
        JsonNode summary = history.request(1_000, 1, 2, 1_000)
                .answer(1_400, 1, 2, ADMITTED, REQUESTED)
                .request(4_900, 1, 3, 4_900)
                .answer(4_970, 1, 3, ADMITTED, REQUESTED)
                .request(5_010, 1, 4, 5_010)
                .answer(5_210, 1, 4, ADMITTED, REQUESTED)
                .request(10_000, 1, 5, 10_000)
                .answer(10_300, 1, 5, ADMITTED, REQUESTED)
                .json();

        expect(summary, "/tune_ms/n", 4);
        expect(summary, "/tune_unprovoked_ms/n", 1);
        expect(summary, "/tune_unprovoked_ms/max", 70);
    }

    @Test
    void refusalsAreCountedByReasonAndPriority() {
        Summary summary = history.request(1_000, 1, 2, 1_000)
                .answer(1_010, 1, 2, REFUSED, BUDGET)
                .request(2_000, 1, 3, 2_000)
                .answer(2_010, 1, 3, REFUSED, Reason.OVERLOAD)
                .site(
                        3_000,
                        SiteEvent.newBuilder()
                                .setViewer(2)
                                .setRequest(RequestSent.newBuilder()
                                        .setId(2)
                                        .setChannel(1)
                                        .setDueUs(3_000_000)
                                        .setPriority(Priority.BASIC)))
                .answer(3_010, 2, 2, REFUSED, BUDGET)
                .summary();

        assertThat(summary.toJson()
                        .at("/requests/refused_by_reason_and_priority")
                        .toString())
                .isEqualTo("{'BUDGET':{'standard':1,'basic':1},'OVERLOAD':{'standard':1}}".replace('\'', '"'));
        expect(summary.toJson(), "/requests/refused_by_reason/BUDGET", 2);
        expect(summary.toJson(), "/requests/refused_by_priority/standard", 2);
        assertThat(summary.toTable()).containsPattern("BUDGET +standard 1, basic 1");
    }

    @Test
    void waitsAreSplitByTheFaultThatTheyMet() {
        Fault.Builder kill = Fault.newBuilder().setKind(Fault.Kind.KILL).setTarget(Fault.Target.AGENT);
        during(10_000, 20_000, kill.clone().setId(1).addSites(0));
        during(30_000, 31_000, kill.clone().setId(2).addSites(0).setStandby(true));
        during(40_000, 41_000, kill.clone().setId(3).addSites(7));
        long[][] dueAndWaitMs = {{5_000, 11}, {9_990, 300}, {11_000, 200}, {15_000, 400}, {30_000, 500}, {40_000, 12}};
        for (long[] each : dueAndWaitMs) {
            history.request(each[0], 1, each[0], each[0]).answer(each[0] + each[1], 1, each[0], ADMITTED, REQUESTED);
        }
        JsonNode summary = history.json();

        expect(summary, "/tune_without_fault_ms/n", 2);
        expect(summary, "/tune_without_fault_ms/max", 12);
        expect(summary, "/tune_with_fault_ms/n", 4);
        expect(summary, "/tune_agent_lost_ms/n", 2);
        expect(summary, "/tune_agent_lost_ms/max", 300);
    }

    @Test
    void onlyAFaultAtItsSiteOrOfAMajorityExplainsATakeover() {
        history.fault(10_000, Fault.Kind.KILL, Fault.Target.CONTROLLER, "a", 0);
        during(
                20_000,
                21_000,
                Fault.newBuilder().setId(1).setTarget(Fault.Target.AGENT).addSites(7));
        during(
                30_000,
                31_000,
                Fault.newBuilder().setId(2).setTarget(Fault.Target.AGENT).addSites(0));
        long epoch = 0;
        for (long ms : new long[] {-5, 10_100, 20_100, 30_100}) {
            Delivery.Builder delivery = Delivery.newBuilder();
            delivery.addDecisionsBuilder().getRecordBuilder().getOwnerBuilder().setEpoch(++epoch);
            history.site(ms, SiteEvent.newBuilder().setDelivery(delivery));
        }

        expect(history.json(), "/failovers/unprovoked_takeovers", 2);
    }

    @Test
    void aRestartIsTimedFromTheStartOfItsProcess() {
        Restart.Builder restart =
                Restart.newBuilder().setNode("a").setStartedUs(5_000_000).setListenedUs(6_000_000);
        history.run(7_000, RunEvent.newBuilder().setRestart(restart))
                .fault(7_000, Fault.Kind.KILL, Fault.Target.CONTROLLER, "a", 0)
                .run(
                        13_000,
                        RunEvent.newBuilder()
                                .setRestart(restart.setStartedUs(10_000_000)
                                        .setListenedUs(11_500_000)
                                        .setReadyUs(13_000_000)))
                .run(14_000, change("c", "b"))
                .run(18_000, change("b", "a"));
        Summary summary = history.summary();

        expect(summary.toJson(), "/controller_restarts/1/ready_s", 3);
        assertThat(summary.toTable())
                .contains(
                        "a listens after 1.0 s, is ready never, leads never",
                        "a listens after 1.5 s, is ready after 3.0 s, leads after 8.0 s");
    }

    @Test
    void coresAreGivenForTheCalmestAndTheBusiestSpell() {
        Usage.Builder usage = Usage.newBuilder().setAgentCores(3).setForwarderCores(1);
        for (int cores : new int[] {2, 1, 1, 1, 1, 1, 9, 4, 4, 4, 4, 2}) {
            usage.addSecondsBuilder().setAgentCores(cores).setForwarderCores(1);
        }
        JsonNode summary =
                history.run(100_000, RunEvent.newBuilder().setUsage(usage)).json();

        expect(summary, "/site_cores", 4);
        expect(summary, "/calmest_cores/agent", 1);
        expect(summary, "/busiest_cores/site", 6);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            19 | 19 | 30  | 0 |
            25 | 1  | 900 | 0 | viewers ran 25 ms late
            1  | 60 | 900 | 0 |
            1  | 60 | 300 | 0 | requests 60 ms late
            1  | 1  | 30  | 5 | dropped 5 datagrams
            """)
    void aLateLabMakesNoMeasurement(int lagMs, int requestLagMs, int waitMs, int dropped, @Nullable String doubt) {
        Waits lag = new Waits();
        lag.record(lagMs * 1_000L);
        Waits requestLag = new Waits();
        requestLag.record(requestLagMs * 1_000L);
        Summary summary = history.request(1_000, 1, 2, 1_000)
                .answer(1_000 + waitMs, 1, 2, ADMITTED, REQUESTED)
                .site(
                        100_000,
                        SiteEvent.newBuilder()
                                .setTally(Tally.newBuilder()
                                        .setGeneratorLagUs(lag.encode())
                                        .setRequestLagUs(requestLag.encode())
                                        .setDroppedAtViewers(dropped)))
                .summary();

        assertThat(summary.toJson().required("is_measurement").asBoolean()).isEqualTo(doubt == null);
        assertThat(summary.toTable().lines().filter(line -> line.contains("NOT A MEASUREMENT")))
                .hasSize(doubt == null ? 0 : 1)
                .allSatisfy(line -> assertThat(line).contains(doubt));
    }

    @Test
    void coresThatLeaveOutAMachineAreNoMeasurement() {
        history.run(100_000, RunEvent.newBuilder().setUsage(Usage.newBuilder().setPartial(true)));

        assertThat(history.json().required("is_measurement").asBoolean()).isFalse();
    }

    @Test
    void theTableLeadsWithBrokenPromises() {
        assertThat(history.summary().toTable().lines().skip(2).findFirst().orElseThrow())
                .contains("BROKEN: budget 2");
    }

    private void during(long fromMs, long untilMs, Fault.Builder fault) {
        history.run(fromMs, RunEvent.newBuilder().setFault(fault))
                .run(
                        untilMs,
                        RunEvent.newBuilder()
                                .setFaultUndone(FaultUndone.newBuilder().setId(fault.getId())));
    }

    private JsonNode cutAndFit() {
        return history.uplink(1_000, 20_000)
                .deliver(1_080, holding(1, 2, 400, BUDGET))
                .hear(1_080, 1, 2)
                .json();
    }

    private static RunEvent.Builder change(String from, String to) {
        return RunEvent.newBuilder()
                .setLeaderChange(LeaderChange.newBuilder()
                        .addAllSites(List.of(0, 1))
                        .setFrom(from)
                        .setTo(to));
    }

    private static void expect(JsonNode summary, String pointer, double value) {
        assertThat(summary.at(pointer).isNumber()).as(pointer).isTrue();
        assertThat(summary.at(pointer).asDouble()).as(pointer).isCloseTo(value, withinPercentage(0.1));
    }
}
