package tv.tiercast.lab.compare;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.EnumSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.lab.compare.rules.Contender;
import tv.tiercast.lab.scenario.Scenario;

/** In a comparison a site falls back when its link is cut, while an operator's cut gets the central plan. */
class FallbackGuardTest {
    /** Moves differ by several percent from site to site, so they are held to 2% only in the journal's larger runs. */
    @ParameterizedTest
    @ValueSource(doubles = {0.3, 0.5})
    void aFallbackMovesFewerAtOnceAndGivesTheCentralPlansQuality(double shareOfNeed) {
        RuleOutcome central = cut("operator", shareOfNeed);
        RuleOutcome fallen = cut("link", shareOfNeed);

        assertThat(fallen.overBudgetSiteSeconds()).isZero();
        assertThat(fallen.moves().perSecond()[0]).isLessThan(central.moves().perSecond()[0]);
        assertThat(fallen.always().all().meanScore())
                .isGreaterThan(0.98 * central.always().all().meanScore());
    }

    private static RuleOutcome cut(String by, double shareOfNeed) {
        Scenario scenario = Scenario.parse("""
                duration_s: 20
                sites: {count: 2, viewers: 667}
                events: [{at_s: 0, do: budget, by: %s, to_share_of_need: %s}]
                """.formatted(by, shareOfNeed));
        return Comparison.run(scenario, EnumSet.of(Contender.TIERCAST), sites -> {})
                .of(Contender.TIERCAST);
    }
}
