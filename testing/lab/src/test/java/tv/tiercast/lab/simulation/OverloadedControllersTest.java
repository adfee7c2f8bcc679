package tv.tiercast.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Overload may cost time. Each run must keep every promise, and settle every request once it is over. */
class OverloadedControllersTest {
    private static final String CUT_AND_RUSH = """
            duration_s: 24
            round_trip_ms: 10
            sites: {count: 4, viewers: 40, uplink_mbps: 60}
            zaps_per_hour: 300
            events:
              - {at_s: 4, do: budget, to_share_of_need: 0.3, by: link, for_s: 5}
              - {at_s: 5, do: tune, channel: any, share: 0.8, over_s: 1}
            """;

    /** Only at a site of this size do requests often displace viewers who can share a higher group. */
    private static final String LONG_SHORTAGE = """
            duration_s: 36
            round_trip_ms: 10
            sites: {count: 3, viewers: 667}
            events:
              - {at_s: 6, do: budget, to_share_of_need: 0.5, by: link, for_s: 100}
              - {at_s: 12, do: tune, sites: all, share: 0.7, over_s: 24}
            """;

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void aStallOfTheLogMakesNobodyUnmeasuredAfterwards(long seed) {
        SimulatedRun run = SimulatedRun.of(seed, LONG_SHORTAGE + """
                  - {at_s: 13, do: degrade, node: all-controllers, fsync_ms: 2800, for_s: 0.5, every_s: 7, times: 3}
                """);

        assertThat(run.figure("/tune_ms/max")).as("it stalled").isGreaterThan(2_000);
        assertThat(run.findingsWithoutAllowances()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 3})
    void storingThatOutlastsEveryReportLowersNobodyNeedlessly(long seed) {
        SimulatedRun run = SimulatedRun.of(seed, LONG_SHORTAGE + """
                  - {at_s: 13, do: degrade, node: all-controllers, fsync_ms: 1800, for_s: 22}
                """);

        assertThat(run.figure("/tune_ms/max")).isGreaterThan(3_000);
        assertThat(run.figure("/tune_ms/n")).as("nearly all are still admitted").isGreaterThan(1_750);
    }

    @Test
    void controllersThatRunForATenthOfTheTimeKeepTheirShards() {
        SimulatedRun run = SimulatedRun.of(1, CUT_AND_RUSH + """
                  - {at_s: 1, do: degrade, node: all-controllers, cpu_share: 0.1, for_s: 18}
                  - {at_s: 1.1, do: pause, node: all-controllers, for_s: 0.4, every_s: 0.44, times: 40}
                """);

        assertThat(run.figure("/tune_ms/max")).as("it waited out two pauses").isGreaterThan(800);
        assertNoFailover(run);
    }

    @Test
    void soDoTheyIfRequestsThenWaitForSeconds() {
        SimulatedRun run = SimulatedRun.of(1, CUT_AND_RUSH + """
                  - {at_s: 1, do: degrade, node: all-controllers, cpu_share: 0.1, fsync_ms: 300, for_s: 18}
                  - {at_s: 1.1, do: pause, node: all-controllers, for_s: 0.4, every_s: 0.44, times: 40}
                """);

        assertThat(run.figure("/tune_ms/max")).as("they were overloaded").isGreaterThan(2_000);
        assertNoFailover(run);
    }

    @Test
    void controllersWithATwentiethOfACoreAnswerARushInTime() {
        SimulatedRun run = SimulatedRun.of(1, CUT_AND_RUSH + """
                  - {at_s: 1, do: degrade, node: all-controllers, cpu_share: 0.05, for_s: 18}
                """);

        assertThat(run.figure("/tune_ms/max")).isLessThan(2_000);
        assertNoFailover(run);
    }

    @Test
    void restartsOfSuchControllersDelayRequestsOnlyBriefly() {
        SimulatedRun run = SimulatedRun.of(1, CUT_AND_RUSH + """
                  - {at_s: 1, do: degrade, node: all-controllers, cpu_share: 0.05, for_s: 22}
                  - {at_s: 4.005, do: kill, node: leader-of-site-0, for_s: 1, every_s: 7, times: 3}
                """);

        assertThat(run.figure("/tune_ms/max")).isLessThan(2_000);
        assertThat(run.figure("/failovers/agent_takeovers")).isZero();
    }

    @Test
    void requestsThatWaitOverTenSecondsWhileLeadersChangeLowerNobodyOutOfTurn() {
        SimulatedRun run = SimulatedRun.of(2, LONG_SHORTAGE.replace("duration_s: 36", "duration_s: 45") + """
                  - {at_s: 11, do: degrade, node: all-controllers, cpu_share: 0.05, fsync_ms: 800, for_s: 24}
                  - {at_s: 14, do: pause, node: leader-of-site-0, for_s: 1, every_s: 3, times: 6}
                """);

        assertThat(run.figure("/tune_ms/max")).isGreaterThan(10_000);
        assertThat(run.findingsWithoutAllowances()).isEmpty();
    }

    /** Storing outlasts every report here, so a raise must wait. Its room must still go to nobody else. */
    @ParameterizedTest
    @ValueSource(longs = {2, 4})
    void norDoTheyIfRaisesMustWaitToo(long seed) {
        SimulatedRun run = SimulatedRun.of(seed, LONG_SHORTAGE.replace("duration_s: 36", "duration_s: 45") + """
                  - {at_s: 11, do: degrade, node: all-controllers, cpu_share: 0.05, fsync_ms: 1200, for_s: 24}
                  - {at_s: 14, do: pause, node: leader-of-site-0, for_s: 2, every_s: 3, times: 6}
                """);

        assertThat(run.figure("/tune_ms/max")).isGreaterThan(10_000);
        assertThat(run.findingsWithoutAllowances())
                .allMatch(finding -> finding.matches(".* though it could have had \\d+ for \\d+ ms, .*"));
    }

    private static void assertNoFailover(SimulatedRun run) {
        assertThat(run.figure("/failovers/after_fault")).isZero();
        assertThat(run.figure("/failovers/unprovoked")).isZero();
        assertThat(run.figure("/failovers/agent_takeovers")).isZero();
    }
}
