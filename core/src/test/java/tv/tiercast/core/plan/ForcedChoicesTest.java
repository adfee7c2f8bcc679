package tv.tiercast.core.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.core.plan.SmallLineups.lineup;
import static tv.tiercast.core.plan.SmallLineups.twoCodecs;
import static tv.tiercast.protocol.ledger.Priority.BASIC;
import static tv.tiercast.protocol.ledger.Priority.CRITICAL;
import static tv.tiercast.protocol.ledger.Priority.PREMIUM;
import static tv.tiercast.protocol.ledger.Priority.STANDARD;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.core.plan.SiteState.Watcher;

/** Outcomes that look like faults, but that the promises leave no way round, or ask for. */
class ForcedChoicesTest {
    /** No join is refused for an equal's sake. A silent viewer may not go up, nor the joiner above its link. */
    @Test
    void aJoinBelowEveryGroupOfAFullChannelLowersTheSilentViewerThatLosesLeast() {
        TestSite site = new TestSite(lineup(2, new int[] {600, 1800, 6000}), 100_000);
        site.join(1, 1, CRITICAL, 1800);
        site.join(2, 1, CRITICAL, 6000);
        site.report(1, LinkState.NONE);
        site.report(2, LinkState.NONE);
        site.run(1_000);
        SiteState asked = site.state().with(new Watcher(3, 1, site.lineup.device("tv"), 0, LinkState.of(800, 0), 0));

        assertThat(placementsThatParkNobody(asked))
                .isNotEmpty()
                .allMatch(
                        placed -> placed.find(1).kbps() < 1800 || placed.find(2).kbps() < 6000);

        site.join(3, 1, CRITICAL, 800);
        assertThat(List.of(site.kbps(1), site.kbps(2), site.kbps(3))).containsExactly(600, 6000, 600);
        assertThat(site.state().passedOverFor(asked.find(1).at(600).withLink(LinkState.of(1800, 0)), 0))
                .isZero();
    }

    /** The TV could share the tablets' group only by a move up that no report shows room for. */
    @Test
    void aCutParksTheLowerPriorityIfALinkCannotCarryTheOneTierThatAllCouldShare() {
        TestSite site = new TestSite(twoCodecs(4, 2), 100_000);
        site.tune(1, 1, "tablet", STANDARD);
        site.tune(2, 2, "tablet", STANDARD);
        site.join(3, 1, PREMIUM, 800);

        assertThat(placementsThatParkNobody(site.state().withBudget(2_400))).isNotEmpty();
        assertThat(placementsThatParkNobody(site.state().withBudget(1_900))).isEmpty();

        site.budget(1_900);
        assertThat(site.kbps(3)).isEqualTo(600);
        assertThat(site.ledger.parked()).isOne();

        site.report(3, TestSite.FAST);
        site.run(500);
        assertThat(List.of(site.kbps(1), site.kbps(2), site.kbps(3))).containsOnly(900);
    }

    @Test
    void aJoinIntoAnOpenGroupDelaysNoHigherPriorityThatNeedsItClosed() {
        TestSite site = new TestSite(lineup(4, new int[] {600, 4000}, new int[] {600, 3000}), 3_700);
        site.tune(1, 2, "tv", STANDARD);
        site.tune(2, 1, "tv", PREMIUM);
        site.run(6_000);
        site.budget(4_700);
        assertThat(List.of(site.kbps(1), site.kbps(2))).containsExactly(3000, 600);

        site.tune(3, 2, "tv", BASIC);
        assertThat(site.kbps(3)).isEqualTo(3000);

        site.run(2_500);
        assertThat(List.of(site.kbps(1), site.kbps(2), site.kbps(3))).containsExactly(600, 4000, 600);
    }

    /** Every way to give each viewer one of its options, within the budget and max_groups. */
    private static List<SiteState> placementsThatParkNobody(SiteState site) {
        List<SiteState> placements = List.of(site);
        for (Watcher viewer : site.viewers()) {
            List<SiteState> longer = new ArrayList<>();
            Ladder ladder = site.ladder(viewer);
            for (int rest = site.options(viewer); rest != 0; rest &= rest - 1) {
                Watcher placed = viewer.at(ladder.kbps(Integer.numberOfTrailingZeros(rest)));
                placements.forEach(others -> longer.add(others.with(placed)));
            }
            placements = longer;
        }
        return placements.stream()
                .filter(placed -> placed.loadKbps() <= site.budgetKbps())
                .filter(placed -> site.lineup().ladders().stream()
                        .allMatch(ladder -> Integer.bitCount(placed.openTiers(ladder, viewer -> true))
                                <= site.lineup().maxGroups()))
                .toList();
    }
}
