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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tv.tiercast.checker.history.Fault;
import tv.tiercast.checker.history.LeaderChange;
import tv.tiercast.checker.history.RunEvent;
import tv.tiercast.checker.history.SiteEvent;
import tv.tiercast.checker.history.Tally;
import tv.tiercast.checker.history.Uplink;
import tv.tiercast.protocol.viewer.Assignment;

class SummaryTest {
    private final MadeHistory history = new MadeHistory();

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
    void theTableLeadsWithBrokenPromises() {
        assertThat(history.summary().toTable().lines().skip(2).findFirst().orElseThrow())
                .contains("BROKEN: budget 2");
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
