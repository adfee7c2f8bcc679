package tv.tiercast.lab.compare;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.EnumSet;
import org.junit.jupiter.api.Test;
import tv.tiercast.lab.compare.report.ComparisonJson;
import tv.tiercast.lab.compare.report.ComparisonPage;
import tv.tiercast.lab.compare.report.ComparisonTable;
import tv.tiercast.lab.compare.rules.Contender;
import tv.tiercast.lab.scenario.Scenario;

/** The quality goals, on one site of the shipped scenarios. docs/performance.md has them at full size. */
class ComparisonTest {
    @Test
    void withBudgetToSpareTiercastIsCheapAndCalm() {
        JsonNode rules = rules(shipped("evening").withDurationS(600), Contender.TIERCAST, Contender.PLAYER);

        assertThat(figure(rules, "/tiercast/sampled/uplink_mbps_mean") / figure(rules, "/optimum/uplink_mbps_mean"))
                .isBetween(1.0, 1.07);
        assertThat(figure(rules, "/tiercast/uplink_mbps_mean"))
                .isLessThan(figure(rules, "/player/uplink_mbps_mean") / 2);
        assertThat(figure(rules, "/tiercast/at_goal_share/all"))
                .isGreaterThan(figure(rules, "/player/at_goal_share/all") - 0.01);
        assertThat(figure(rules, "/tiercast/moves_by_device/phone/moves_per_viewer_hour"))
                .isBetween(1.0, 12.0);
        assertThat(figure(rules, "/tiercast/moves_by_device/phone/reversals_per_viewer_hour"))
                .isLessThan(1);
    }

    @Test
    void atHalfOfNeedEveryRuleFitsAndTiercastHurtsFewest() {
        JsonNode rules = rules(shipped("half-need").withDurationS(60), Contender.values());

        for (Contender contender : Contender.values()) {
            assertThat(figure(rules, "/" + contender.label() + "/over_budget_site_seconds"))
                    .isZero();
        }
        assertThat(figure(rules, "/tiercast/below_goal_viewer_seconds"))
                .isLessThan(figure(rules, "/player/below_goal_viewer_seconds") / 2)
                .isLessThan(figure(rules, "/naive/below_goal_viewer_seconds") / 2);
        assertThat(figure(rules, "/router/dark_share")).isGreaterThan(0.3);
        assertThat(figure(rules, "/optimum/dark_share")).isZero();
    }

    @Test
    void aDipMovesAViewerDownOnceAndUpAtMostTwice() {
        JsonNode rules = rules(shipped("dip"), Contender.TIERCAST);

        assertThat(figure(rules, "/tiercast/most_moves_of_a_viewer/down")).isEqualTo(1);
        assertThat(figure(rules, "/tiercast/most_moves_of_a_viewer/up")).isBetween(1.0, 2.0);
        assertThat(figure(rules, "/tiercast/recovery_s")).isBetween(1.0, 30.0);
    }

    @Test
    void anOperatorsCutIsFittedLikeALinks() {
        String scenario = """
                duration_s: 20
                sites: {count: 1, viewers: 200}
                events: [{at_s: 5, do: budget, to_share_of_need: 0.3, by: %s}]
                """;

        assertThat(rules(Scenario.parse(scenario.formatted("operator")), Contender.TIERCAST))
                .isEqualTo(rules(Scenario.parse(scenario.formatted("link")), Contender.TIERCAST));
    }

    @Test
    void aFlappingUplinkMovesAViewerAtMostEightTimes() {
        JsonNode rules = rules(shipped("flapping"), Contender.TIERCAST);

        assertThat(figure(rules, "/tiercast/most_moves_of_a_viewer/all")).isBetween(2.0, 8.0);
        assertThat(figure(rules, "/tiercast/over_budget_site_seconds")).isZero();
    }

    @Test
    void surfingAtAFifthOfNeedCostsAtMostOneReversalForTenChannelChanges() {
        JsonNode rules = rules(Scenario.parse("""
                seed: 101
                duration_s: 120
                sites: {count: 8, viewers: 667}
                round_trip_ms: 10
                zaps_per_hour: 360
                events: [{at_s: 2, do: budget, sites: all, to_share_of_need: 0.2}]
                """), Contender.TIERCAST);

        assertThat(figure(rules, "/tiercast/reversals_per_viewer_hour")).isBetween(1.0, 36.0);
    }

    /** Ten TVs on one channel, at goal on 4,500 kbit/s. The naive rule gives them 18,000, or 2,500 during the cut. */
    @Test
    void figuresMatchACaseWorkedOutByHand() {
        JsonNode rules = rules(Scenario.parse("""
                duration_s: 100
                sites: {count: 1, viewers: 10, spread: 0}
                channels: {count: 1}
                devices: {tv: 1}
                turnover_per_hour: 0
                events: [{at_s: 10, do: budget, to_mbps: 3, for_s: 20}]
                """), Contender.NAIVE);

        assertThat(figure(rules, "/naive/uplink_mbps_mean")).isCloseTo(0.8 * 18 + 0.2 * 2.5, within(1e-9));
        assertThat(figure(rules, "/naive/at_goal_share/all")).isCloseTo(0.8, within(0.002));
        assertThat(figure(rules, "/naive/moves_per_viewer_hour")).isEqualTo(2 * 36);
        assertThat(figure(rules, "/naive/lost_picture_share")).isCloseTo((0.7 + 0.04) / 100, within(1e-9));
        assertThat(figure(rules, "/naive/reversals_per_viewer_hour")).isZero();
        assertThat(figure(rules, "/optimum/uplink_mbps_mean")).isCloseTo(0.8 * 4.5 + 0.2 * 2.5, within(0.01));
    }

    @Test
    void aBusyScenarioRepeatsExactlyAndItsNameStaysText() {
        Scenario scenario = Scenario.parse("""
                name: <b>busy</b>
                duration_s: 40
                sites: {count: 3, viewers: 40}
                reports: {paced: 0.3}
                events:
                  - {at_s: 1, do: arrive, share: 1, over_s: 3, priority: critical, for_s: 20}
                  - {at_s: 5, do: budget, to_share_of_need: 0.05, for_s: 10}
                  - {at_s: 6, do: tune, share: 0.5, channel: 2, for_s: 5}
                  - {at_s: 8, do: depart, share: 0.3, for_s: 5}
                  - {at_s: 20, do: last_mile, scale: 0.1, loss_percent: 1, for_s: 10}
                  - {at_s: 25, do: delay_reports, by_s: 2, for_s: 5}
                  - {at_s: 30, do: kill, node: controller-0}
                """);
        Comparison comparison = Comparison.run(scenario);
        JsonNode figures = ComparisonJson.of(comparison);

        assertThat(figures).isEqualTo(ComparisonJson.of(Comparison.run(scenario)));
        assertThat(ComparisonTable.text(figures)).contains("player_tv_capped", "Left out: 1 of");
        assertThat(ComparisonPage.of(comparison))
                .contains("&lt;b&gt;busy", "<svg")
                .doesNotContain("<b>", "NaN", "http");
    }

    @Test
    void screensThatShareLinesSeldomTurnBackAndComeNearTheOptimum() {
        JsonNode rules = rules(shipped("three-screens"), Contender.TIERCAST, Contender.PLAYER_AT_GOAL);

        assertThat(figure(rules, "/tiercast/reversals_per_viewer_hour")).isLessThan(3);
        assertThat(figure(rules, "/tiercast/starved_share"))
                .isGreaterThan(figure(rules, "/optimum/starved_share"))
                .isLessThan(figure(rules, "/player_at_goal/starved_share"));
        assertThat(figure(rules, "/tiercast/uplink_mbps_mean"))
                .isLessThan(1.05 * figure(rules, "/optimum/uplink_mbps_mean"));
    }

    private static Scenario shipped(String name) {
        return Scenario.load(Path.of("..", "..", "scenarios", "quality", name + ".yaml"))
                .withSites(1);
    }

    private static JsonNode rules(Scenario scenario, Contender... contenders) {
        return ComparisonJson.of(Comparison.run(scenario, EnumSet.of(contenders[0], contenders), sites -> {}))
                .path("rules");
    }

    private static double figure(JsonNode rules, String pointer) {
        return rules.requiredAt(pointer).doubleValue();
    }
}
