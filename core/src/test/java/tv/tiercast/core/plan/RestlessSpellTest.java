package tv.tiercast.core.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.protocol.ledger.Priority.BASIC;

import org.junit.jupiter.api.Test;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.plan.draft.BarredRises;
import tv.tiercast.core.plan.draft.CohortRoster;
import tv.tiercast.core.plan.draft.Draft;
import tv.tiercast.core.plan.hold.SiteHolds;

class RestlessSpellTest {
    private final TestSite site = new TestSite(Lineup.builtIn(), 1_000);
    private final SiteHolds holds = new SiteHolds(site.ledger);

    /** A regrouping late in the review frees so much that the budget no longer binds. */
    @Test
    void aReviewThatLeavesAViewerToItsTimerAndThenStopsTheTimersIsRepeatedAtOnce() {
        zapAndReview(true);
        zapAndReview(true);
        holds.notePassedOver(rank -> new int[] {1}, true);
        assertThat(holds.mayRaise(1, 3)).isFalse();
        assertThat(holds.isReviewDue(site.ledger)).isFalse();

        zapAndReview(false);

        assertThat(holds.isRestless()).isFalse();
        assertThat(holds.isReviewDue(site.ledger)).isTrue();
    }

    private void zapAndReview(boolean bindsAfterwards) {
        site.run(5_000);
        site.tune(1, 1, "tv", BASIC);
        holds.observe(site.ledger, site.ledger.budget(), 1_000, site.nowMs, true);
        holds.startReview(site.ledger, true);
        Draft draft = new Draft(
                site.ledger,
                site.lineup,
                site.measurements.asSource(true, site.nowMs),
                new CohortRoster(site.lineup, true),
                new BarredRises());
        holds.reviewed(draft, true, bindsAfterwards, false);
    }
}
