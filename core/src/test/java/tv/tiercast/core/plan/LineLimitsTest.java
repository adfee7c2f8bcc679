package tv.tiercast.core.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.protocol.ledger.Priority.BASIC;
import static tv.tiercast.protocol.ledger.Priority.CRITICAL;
import static tv.tiercast.protocol.ledger.Priority.PREMIUM;
import static tv.tiercast.protocol.ledger.Priority.STANDARD;

import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.core.lineup.BuiltIn;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.site.LineLimit;

/**
 * A premium screen (2) and a basic one (3) share a line with room for one of them at goal. The budget keeps the premium one on
 * its lowest tier, and the basic one rides the group of a critical neighbour (1).
 */
class LineLimitsTest {

    private static final int LINE_KBPS = 6_000;

    private final TestSite site = new TestSite(twoLikeChannels(), 4_950);

    LineLimitsTest() {
        site.join(1, 2, CRITICAL, 4_500);
        site.join(2, 1, PREMIUM, 4_500);
        site.join(3, 2, BASIC, 4_500);
        site.lines.add(LineLimit.newBuilder()
                .setKbps(LINE_KBPS)
                .addViewer(2)
                .addDueKbps(4_500)
                .addViewer(3)
                .addDueKbps(1_500)
                .build());
        site.afterRecord = record -> assertThat(site.kbps(2) + site.kbps(3)).isLessThanOrEqualTo(LINE_KBPS);
        site.run(20_000);
        assertThat(tiers()).containsExactly(400, 4_500);
    }

    @Test
    void theRecordThatRaisesAScreenTakesItsShareBack() {
        int before = site.records.size();
        site.budget(100_000);
        site.run(30_000);

        assertThat(tiers()).containsExactly(4_500, 1_500);
        assertThat(site.records.subList(before, site.records.size()))
                .filteredOn(record -> record.getChangesCount() > 0)
                .hasSize(1);
    }

    @Test
    void aRaiseThatFitsBesideItsMateTakesNothing() {
        site.budget(6_100);
        site.run(30_000);

        assertThat(tiers()).containsExactly(1_500, 4_500);
    }

    @Test
    void itDoesSoFromAnUnmeasuredMateToo() {
        site.report(3, LinkState.NONE);
        site.budget(100_000);
        site.run(30_000);

        assertThat(tiers()).containsExactly(4_500, 1_500);
    }

    @Test
    void theBudgetPaysForTheGroupThatTheMateFallsTo() {
        site.budget(9_500);
        site.run(30_000);

        assertThat(tiers()).containsExactly(4_500, 400);
    }

    /** The premium screen's goal would fit the budget, but not beside a new group for its mate. */
    @Test
    void nobodyGivesWayToARaiseThatTheBudgetThenDenies() {
        int[] ladder = {400, 4_500};
        TestSite tight = new TestSite(SmallLineups.lineup(4, ladder, ladder), 4_950);
        tight.join(1, 2, CRITICAL, 4_500);
        tight.join(2, 1, PREMIUM, 4_500);
        tight.join(3, 2, BASIC, 4_500);
        tight.lines.addAll(site.lines);
        tight.run(20_000);

        tight.afterRecord = record -> assertThat(tight.kbps(3)).isEqualTo(4_500);
        tight.budget(9_200);
        tight.run(60_000);
        assertThat(tight.kbps(2)).isEqualTo(400);
    }

    /** Without dues, nobody gives way, so the raise is put off. A survey may bring them at any moment. */
    @Test
    void aScreenWhoseRaiseIsPutOffKeepsItsRoomFromLowerPriorities() {
        TestSite full = new TestSite(twoLikeChannels(), 100_000);
        full.join(2, 1, PREMIUM, 400);
        full.join(3, 2, BASIC, 400);
        full.join(4, 2, BASIC, 400);
        full.lines.add(
                LineLimit.newBuilder().setKbps(800).addViewer(2).addViewer(3).build());
        full.budget(5_000);
        full.report(2, LinkState.of(4_500, 0));
        full.report(4, LinkState.of(2_500, 0));

        full.run(20_000);

        assertThat(List.of(full.kbps(2), full.kbps(4))).containsExactly(400, 400);
    }

    /** The request needs room that the premium screen claims, which therefore gets its turn first. */
    @Test
    void aRaiseForWhichARequestWaitsTakesItsShareBackToo() {
        int[] ladder = {400, 1_500, 4_500};
        TestSite tight = new TestSite(SmallLineups.lineup(4, ladder, ladder, new int[] {400, 20_000}, ladder), 10_000);
        tight.join(1, 2, CRITICAL, 4_500);
        tight.join(2, 1, PREMIUM, 400);
        tight.join(3, 2, BASIC, 4_500);
        tight.join(5, 3, BASIC, 20_000);
        tight.lines.addAll(site.lines);
        tight.run(20_000);
        tight.report(5, LinkState.of(20_000, 0));
        tight.run(500); // a review, so that the next is not due
        tight.report(2, LinkState.of(4_500, 0));

        tight.join(4, 4, BASIC, 400);

        assertThat(List.of(tight.kbps(2), tight.kbps(3))).containsExactly(4_500, 400);
    }

    @Test
    void aScreenWhoseGroupARequestClosesTakesItsShareBackToRide() {
        int[] ladder = {400, 1_500, 4_500};
        TestSite tight = new TestSite(SmallLineups.lineup(4, ladder, ladder, ladder), 10_950);
        tight.join(1, 2, CRITICAL, 4_500);
        tight.join(5, 3, PREMIUM, 4_500);
        tight.join(2, 1, STANDARD, 4_500);
        tight.join(3, 2, BASIC, 4_500);
        tight.lines.addAll(site.lines);
        tight.run(20_000);
        assertThat(List.of(tight.kbps(2), tight.kbps(3))).containsExactly(1_500, 4_500);

        tight.join(4, 1, CRITICAL, 4_500);

        assertThat(List.of(tight.kbps(4), tight.kbps(2), tight.kbps(3))).containsExactly(4_500, 4_500, 400);
    }

    @Test
    void aLimitThatNamesStrangersAndNoDuesStillHolds() {
        site.lines.set(
                0, site.lines.get(0).toBuilder().clearDueKbps().addViewer(99).build());
        site.takeSurvey();
        site.budget(100_000);
        site.run(30_000);

        assertThat(tiers()).containsExactly(400, 4_500);
    }

    private List<Integer> tiers() {
        return List.of(site.kbps(2), site.kbps(3));
    }

    private static Lineup twoLikeChannels() {
        NetworkConfig.Builder network = BuiltIn.network(2).toBuilder();
        network.getChannelsBuilder(1).setComplexity(network.getChannels(0).getComplexity());
        return Lineup.of(network.build());
    }
}
