package tv.tiercast.core.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.protocol.ledger.Priority.BASIC;
import static tv.tiercast.protocol.ledger.Priority.CRITICAL;
import static tv.tiercast.protocol.ledger.Priority.PREMIUM;
import static tv.tiercast.protocol.ledger.Priority.STANDARD;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.Refusal;

/** A channel has all the groups that max_groups allows. */
class RegroupingTest {
    private static final int[] LADDER = {400, 800, 1_500, 2_500};

    @Test
    void aNewcomerThatMadeDoWithALowerGroupGoesUpWhenThatCloses() {
        TestSite site = new TestSite(SmallLineups.lineup(2, LADDER), 100_000);
        site.join(1, 1, BASIC, 400);
        site.join(2, 1, CRITICAL, 800);
        site.join(3, 1, STANDARD, 1_500);
        site.run(1_000);
        assertThat(site.kbps(3)).isEqualTo(800);

        site.afterRecord = record -> assertThat(site.kbps(3)).isGreaterThan(400);
        site.report(2, LinkState.of(1_500, 0));
        site.run(500);

        assertThat(List.of(site.kbps(2), site.kbps(3))).containsOnly(1_500);
    }

    @Test
    void soItDoesBeforeItsFirstSurvey() {
        TestSite site = new TestSite(SmallLineups.lineup(2, LADDER), 100_000);
        site.join(1, 1, BASIC, 400);
        site.join(2, 1, CRITICAL, 800);
        long delivered = site.ledger.version();
        site.takeSurveyAsOf(delivered);
        site.settle(Work.of(List.of(site.request(3, 1, "tv", STANDARD, LinkState.of(1_500, 0)))));

        site.report(2, LinkState.of(1_500, 0));
        site.takeSurveyAsOf(delivered);
        site.commit(Work.NONE);

        assertThat(site.kbps(2)).isEqualTo(1_500);
        assertThat(site.kbps(3)).isEqualTo(1_500);
    }

    @ParameterizedTest
    @CsvSource({"true, 0", "false, 4000"})
    void butNotOnAReportThatIsUndatedOrHasGrownOld(boolean undated, long waitMs) {
        TestSite site = new TestSite(SmallLineups.lineup(2, LADDER), 100_000);
        site.join(1, 1, BASIC, 400);
        site.join(2, 1, CRITICAL, 800);
        long delivered = site.ledger.version();
        site.takeSurveyAsOf(delivered);
        site.settle(Work.of(List.of(site.request(3, 1, "tv", STANDARD, LinkState.of(1_500, 0)).toBuilder()
                .setUndated(undated)
                .build())));

        site.nowMs += waitMs;
        site.report(2, LinkState.of(1_500, 0));
        site.takeSurveyAsOf(delivered);
        site.commit(Work.NONE);

        assertThat(site.kbps(3)).isLessThanOrEqualTo(800);
    }

    @ParameterizedTest
    @ValueSource(ints = {3_800, 100_000})
    void aJoinThatWouldCostAHigherPriorityItsGroupIsRefused(int budgetKbps) {
        TestSite site = new TestSite(SmallLineups.lineup(2, LADDER), budgetKbps);
        site.join(1, 1, CRITICAL, 800);
        site.join(2, 1, CRITICAL, 2_500);

        assertThat(site.join(3, 1, BASIC, 400).getRefusalsList())
                .extracting(Refusal::getReason)
                .containsExactly(Reason.CONSOLIDATION);
        site.join(4, 1, BASIC, 1_500);

        assertThat(List.of(site.kbps(1), site.kbps(2), site.kbps(4))).containsExactly(800, 2_500, 800);
    }

    @Test
    void oneThatCostsOnlyALowerPriorityIsAdmitted() {
        TestSite site = new TestSite(SmallLineups.lineup(2, LADDER), 100_000);
        site.join(1, 1, BASIC, 800);
        site.join(2, 1, CRITICAL, 2_500);
        site.join(3, 1, STANDARD, 400);

        assertThat(List.of(site.kbps(1), site.kbps(2), site.kbps(3))).containsExactly(400, 2_500, 400);
    }

    @Test
    void anUnmeasuredViewerKeepsItsGroupUnderATightBudgetToo() {
        TestSite site = new TestSite(SmallLineups.lineup(2, LADDER), 100_000);
        site.join(1, 1, PREMIUM, 2_500);
        site.join(2, 1, STANDARD, 400);
        site.join(3, 1, CRITICAL, 1_500);
        site.budget(2_600);
        site.report(1, LinkState.NONE);
        site.run(1_000);
        assertThat(site.kbps(1)).isEqualTo(1_500);

        site.report(2, LinkState.of(1_500, 0));
        site.report(3, LinkState.of(800, 0));
        site.run(6_000);

        assertThat(List.of(site.kbps(1), site.kbps(3))).containsExactly(1_500, 800);
    }
}
