package tv.tiercast.lab.compare;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.util.EnumSet;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.lab.compare.rules.Contender;
import tv.tiercast.lab.compare.rules.GroupingRule;
import tv.tiercast.lab.scenario.Scenario;

/** A cut that is planned without measurements, as a site does, beside one that is planned with them. */
class FallbackGuardTest {

    @ParameterizedTest
    @ValueSource(doubles = {0.3, 0.5})
    void anUnmeasuredCutGivesTheSameQuality(double shareOfNeed) {
        RuleOutcome central = cut(FallbackGuardTest::measuring, shareOfNeed);
        RuleOutcome fallen = cut(UnaryOperator.identity(), shareOfNeed);

        assertThat(fallen.overBudgetSiteSeconds()).isZero();

        assertThat(fallen.always().all().meanScore())
                .isGreaterThan(0.98 * central.always().all().meanScore());
    }

    /** Moves differ by several percent from site to site, so they are held to 2% only in the journal's larger runs. */
    @Test
    void itMovesFewerAtOnce() {
        for (double shareOfNeed : new double[] {0.3, 0.5}) {
            assertThat(cut(UnaryOperator.identity(), shareOfNeed).moves().perSecond()[0])
                    .isLessThan(cut(FallbackGuardTest::measuring, shareOfNeed)
                            .moves()
                            .perSecond()[0]);
        }
    }

    /** It leaves each cut to its ordinary planning. */
    private static GroupingRule measuring(GroupingRule rule) {
        return Reflection.newProxy(
                GroupingRule.class,
                (proxy, method, args) -> method.getName().equals("cut") ? null : method.invoke(rule, args));
    }

    private static RuleOutcome cut(UnaryOperator<GroupingRule> variant, double shareOfNeed) {
        Scenario scenario = Scenario.parse("""
                duration_s: 20
                sites: {count: 2, viewers: 667}
                events: [{at_s: 0, do: budget, by: link, to_share_of_need: %s}]
                """.formatted(shareOfNeed));
        return Comparison.run(scenario, EnumSet.of(Contender.TIERCAST), sites -> {}, variant)
                .of(Contender.TIERCAST);
    }
}
