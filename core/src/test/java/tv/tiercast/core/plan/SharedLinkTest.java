package tv.tiercast.core.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.protocol.ledger.Priority.BASIC;
import static tv.tiercast.protocol.ledger.Priority.CRITICAL;
import static tv.tiercast.protocol.ledger.Priority.PREMIUM;

import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tv.tiercast.core.fit.ViewerFit;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.lineup.Emergencies;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.sharing.LinkHold;
import tv.tiercast.protocol.config.Emergency;
import tv.tiercast.protocol.ledger.DeadTier;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteTiers;
import tv.tiercast.testing.KnownBug;

class SharedLinkTest {
    private static final int CHANNELS = 30;
    private static final Lineup LINEUP = SmallLineups.lineup(
            4,
            Collections.nCopies(CHANNELS, new int[] {400, 1_000, 2_000, 5_000}).toArray(int[][]::new));

    /** Each site's room takes 1,600 of it. */
    private final TestLink link = new TestLink(LINEUP, 2, 9_000);

    private final TestSite east = link.sites.get(0);
    private final TestSite west = link.sites.get(1);

    @Test
    void aGroupIsPaidForOnceAndGoesToTheHigherPriorityAtAnySite() {
        east.join(1, 1, BASIC, 9_000);
        west.join(2, 1, BASIC, 9_000);
        link.review();
        assertThat(List.of(east.kbps(1), west.kbps(2))).containsOnly(5_000);

        west.join(3, 2, PREMIUM, 9_000);
        assertThat(west.kbps(3)).isEqualTo(400);
        link.review();
        assertThat(List.of(east.kbps(1), west.kbps(2), west.kbps(3))).containsExactly(400, 400, 5_000);
        int slot = east.ledger.slotOf(1);
        assertThat(east.ledger.reason(slot)).isEqualTo(Reason.BUDGET);
        assertThat(ViewerFit.of(LINEUP, east.ledger, slot, TestSite.FAST).obstacle())
                .isEqualTo(ViewerFit.Obstacle.SHARED_LINK);
    }

    @Test
    void aSiteAdmitsNewChannelsWithinItsRoomAndTheNextReviewOpensThoseThatItRefused() {
        east.join(1, 1, BASIC, 9_000);
        link.review();
        IntStream.rangeClosed(10, 13).forEach(channel -> west.join(channel, channel, BASIC, 9_000));
        assertThat(west.ledger.size()).isEqualTo(4);
        assertThat(west.join(14, 14, BASIC, 9_000).getRefusals(0).getOnSharedLink())
                .isTrue();
        assertThat(west.join(15, 13, BASIC, 9_000).getRefusalsList()).isEmpty();

        link.review();
        assertThat(west.join(14, 14, BASIC, 9_000).getRefusalsList()).isEmpty();
    }

    @Test
    @KnownBug("a site cannot spend what the link has granted to another, so it refuses until the next review")
    void noJoinIsRefusedWhileALowerPriorityElsewhereCouldMakeRoom() {
        east.join(1, 1, BASIC, 9_000);
        link.review();
        IntStream.rangeClosed(10, 13).forEach(channel -> west.join(channel, channel, BASIC, 9_000));

        assertThat(west.join(14, 14, PREMIUM, 9_000).getRefusalsList()).isEmpty();
    }

    @Test
    @KnownBug("only the link's review moves a tier from one site's viewer to another's, and it comes every 5 s")
    void aHigherPriorityNeedsNoReviewToTakeALowerOnesTier() {
        east.join(1, 1, BASIC, 9_000);
        link.review();
        west.join(2, 2, PREMIUM, 9_000);
        west.run(2_000);

        assertThat(west.kbps(2)).isGreaterThan(400);
    }

    @Test
    @KnownBug("the sites' room, and lowest tiers that nobody is on, are paid for before any goal")
    void nobodyStaysBelowItsGoalWhileTheLinkCouldCarryIt() {
        link.budgetKbps = 6_000;
        east.join(1, 1, PREMIUM, 9_000);
        link.review();
        link.review();

        assertThat(east.kbps(1)).isEqualTo(5_000);
    }

    @Test
    @KnownBug("a site that is cut off may be using all that it was granted, so none of that can be given to another")
    void aSiteThatIsCutOffKeepsNoOtherSitesViewerDown() {
        west.join(1, 1, BASIC, 9_000);
        link.review();
        west.join(2, 2, PREMIUM, 9_000);
        for (int reviews = 0; reviews < 3; reviews++) {
            for (TestLink.Round round = link.new Round(); !round.isOver(); ) {
                round.write(0, false);
                link.deliver(1);
            }
            west.run(5_000);
        }

        assertThat(west.kbps(2)).isEqualTo(5_000);
    }

    @Test
    void aDeepCutParksTheLowerPriorityUntilThereIsRoomAgain() {
        east.join(1, 1, BASIC, 9_000);
        west.join(2, 2, PREMIUM, 9_000);
        link.budgetKbps = 700;
        link.review();
        assertThat(List.of(east.kbps(1), west.kbps(2))).containsExactly(0, 400);
        assertThat(east.join(3, 3, PREMIUM, 9_000).getRefusals(0).getReason()).isEqualTo(Reason.BUDGET);

        link.budgetKbps = 800;
        link.review();
        assertThat(east.kbps(1)).isEqualTo(400);
    }

    @Test
    void viewersThatTheirOwnSiteParksTakeNothingFromOtherSites() {
        IntStream.of(1, 2).forEach(channel -> east.join(channel, channel, PREMIUM, 9_000));
        IntStream.of(3, 4).forEach(channel -> west.join(channel, channel, BASIC, 9_000));
        east.limit(0);
        link.budgetKbps = 1_000;
        link.review();
        assertThat(List.of(west.kbps(3), west.kbps(4))).containsOnly(400);

        east.limit(500);
        link.review();
        assertThat(List.of(east.ledger.parked(), west.ledger.parked())).containsOnly(1);
    }

    @Test
    void aSiteWhoseBudgetReturnsResumesWithoutAReviewWhereTheLinkHasRoom() {
        east.join(1, 1, BASIC, 9_000);
        east.limit(0);
        link.review();
        east.limit(9_000);
        east.run(1_000);

        assertThat(east.kbps(1)).isPositive();
    }

    /** Either could have 5,000 by itself. */
    @ParameterizedTest
    @CsvSource({"4500, 4000", "7500, 7000"})
    void theLinkOpensWhatASiteCanCarryTogether(int budgetKbps, long loadKbps) {
        east.limit(budgetKbps);
        IntStream.of(1, 2).forEach(channel -> east.join(channel, channel, PREMIUM, 9_000));
        IntStream.of(3, 4, 5).forEach(channel -> west.join(channel, channel, BASIC, 9_000));
        link.budgetKbps = 15_500;
        link.review();
        east.run(10_000);

        assertThat(east.ledger.loadKbps()).isEqualTo(loadKbps);
        assertThat(List.of(0, 1))
                .extracting(slot ->
                        ViewerFit.of(LINEUP, east.ledger, slot, TestSite.FAST).obstacle())
                .contains(ViewerFit.Obstacle.BUDGET);
    }

    @Test
    void nobodyLosesItsTierWhileItsSiteHoldsBackItsRaise() {
        east.join(1, 1, PREMIUM, 9_000);
        link.review();
        for (int flap = 0; flap < 4; flap++) {
            east.limit(3_000);
            link.review();
            east.run(5_000);
            east.limit(9_000);
            for (int review = 0; review < 30; review++) {
                int beforeKbps = east.kbps(1);
                link.review();
                assertThat(east.kbps(1)).isGreaterThanOrEqualTo(beforeKbps);
                east.run(east.kbps(1) < 5_000 ? 4_000 : 0);
            }
            assertThat(east.kbps(1)).isEqualTo(5_000);
        }
    }

    @Test
    void aTierIsDeadOnlyAtTheSiteThatFindsItSo() {
        east.join(1, 1, PREMIUM, 9_000);
        west.join(2, 2, BASIC, 9_000);
        link.review();
        west.find(dead(1, 5_000));
        link.review();
        assertThat(east.kbps(1)).isEqualTo(5_000);

        west.join(3, 1, PREMIUM, 9_000);
        link.budgetKbps = 11_000;
        link.review();
        west.run(10_000);
        assertThat(List.of(east.kbps(1), west.kbps(3))).containsExactly(5_000, 2_000);
    }

    @Test
    @KnownBug("a link with no room for both tiers withdraws the old one before it grants the new one")
    void nobodyDipsWhenItsSitesBudgetReturns() {
        east.limit(3_000);
        east.join(1, 1, CRITICAL, 9_000);
        link.review();
        east.run(10_000);
        int before = east.records.size();
        east.limit(9_000);
        east.run(10_000);
        link.review();

        assertThat(east.changesSince(before)).allMatch(change -> change.getKbps() >= 2_000);
    }

    static SiteTiers dead(int channel, int kbps) {
        return SiteTiers.newBuilder()
                .addDead(DeadTier.newBuilder().setChannel(channel).setKbps(kbps))
                .build();
    }

    @Test
    void aBroadcastBeginsFromTheSitesRoomAndTheWayBackStaysOpen() {
        east.join(1, 1, BASIC, 9_000);
        link.budgetKbps = 3_000;
        link.review();
        broadcast(CHANNELS);
        assertThat(east.ledger.channel(0)).isEqualTo(CHANNELS);

        link.review();
        link.review();
        assertThat(east.ledger.channel(0)).isEqualTo(CHANNELS);
        broadcast(0);
        assertThat(east.ledger.channel(0)).isEqualTo(1);
    }

    @Test
    void aFullLinkCarriesABroadcastAndThenAllThatItDidBefore() {
        IntStream.of(1, 2).forEach(channel -> east.join(channel, channel, CRITICAL, 9_000));
        west.join(3, 3, CRITICAL, 9_000);
        link.budgetKbps = 1_300;
        link.review();
        link.sites.forEach(site ->
                site.afterRecord = record -> assertThat(link.carriedKbps()).isLessThan(1_300));

        broadcast(CHANNELS);
        link.review();
        assertThat(channels()).containsOnly(CHANNELS);
        assertThat(east.ledger.parked() + west.ledger.parked()).isZero();

        broadcast(0);
        link.review();
        assertThat(channels()).containsExactly(1, 2, 3);
        assertThat(link.carriedKbps()).isEqualTo(1_200);
    }

    @Test
    void aRequestInABroadcastIsJudgedByTheSitesRoomAndThenHonoured() {
        east.join(1, 1, BASIC, 9_000);
        broadcast(CHANNELS);
        link.budgetKbps = 4_000;
        link.review();
        IntStream.rangeClosed(10, 13).forEach(channel -> west.join(channel, channel, BASIC, 9_000));
        assertThat(west.join(14, 14, BASIC, 9_000).getRefusalsList()).hasSize(1);

        broadcast(0);
        assertThat(channels()).containsExactly(1, 10, 11, 12, 13);
    }

    /** Channel 0 ends it. */
    private void broadcast(int channel) {
        link.sites.forEach(site -> show(site, channel));
    }

    static void show(TestSite site, int channel) {
        Emergency shown = Emergency.newBuilder()
                .setChannel(channel)
                .setUntilWallMs(Long.MAX_VALUE)
                .build();
        site.commit(Work.of(Emergencies.with(site.ledger.budget(), shown)));
    }

    private List<Integer> channels() {
        return link.sites.stream()
                .flatMap(site -> IntStream.range(0, site.ledger.size()).mapToObj(site.ledger::channel))
                .toList();
    }

    @Test
    void aRiseWaitsAndWaitsLongerOnALinkThatFlaps() {
        LinkHold hold = new LinkHold();
        long[][] budgetTimeAndLasting = {
            {9, 0, 9},
            {3, 1_000, 3},
            {9, 2_000, 3},
            {9, 4_000, 9},
            {2, 5_000, 2},
            {9, 6_000, 2},
            {7, 35_000, 2},
            {8, 36_000, 7},
            {9, 37_000, 7},
            {9, 67_000, 9}
        };
        for (long[] step : budgetTimeAndLasting) {
            assertThat(hold.lastingKbps(step[0], step[1])).isEqualTo(step[2]);
        }
    }

    @Test
    void theUnionFitsAfterEveryRecordWhileRivalRoundsRaceWithJoinsAndSlowSites() {
        for (long seed = 1; seed <= Long.getLong("seeds", 40); seed++) {
            play(seed);
        }
    }

    private static void upset(TestSite site, SplittableRandom random) {
        switch (random.nextInt(4)) {
            case 0 -> site.limit(random.nextInt(1_000 << random.nextInt(8)));
            case 1 -> site.find(dead(random.nextInt(CHANNELS) + 1, random.nextBoolean() ? 400 : 5_000));
            default -> show(site, random.nextInt(3) == 0 ? random.nextInt(CHANNELS) + 1 : 0);
        }
    }

    private static void play(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        TestLink link = new TestLink(LINEUP, 3, 20_000);
        TestLink.Round[] rivals = {link.new Round(), link.new Round()};
        long promisedKbps = link.budgetKbps;
        for (int step = 0; step < 600; step++) {
            int site = random.nextInt(link.sites.size());
            int rival = random.nextInt(5) / 4;
            switch (random.nextInt(11)) {
                case 0, 1, 2 ->
                    link.sites
                            .get(site)
                            .join(
                                    random.nextInt(1, 8),
                                    random.nextInt(CHANNELS) + 1,
                                    Priorities.ofRank(random.nextInt(4)),
                                    random.nextInt(9_000));
                case 3 -> link.deliver(site);
                case 4 ->
                    link.budgetKbps =
                            random.nextInt(5) == 0 ? random.nextInt(6_000 << random.nextInt(4)) : link.budgetKbps;
                case 5 -> upset(link.sites.get(site), random);
                default -> {
                    if (rivals[rival].isOver()) {
                        rivals[rival] = link.new Round();
                    } else {
                        rivals[rival].write(site, random.nextInt(5) > 0);
                    }
                }
            }

            promisedKbps = link.isFitted() ? link.budgetKbps : Math.max(promisedKbps, link.budgetKbps);
            assertThat(link.carriedKbps()).as("seed %d, step %d", seed, step).isLessThanOrEqualTo(promisedKbps);
        }
        IntStream.range(0, 4).forEach(review -> link.review());
        assertThat(link.isFitted() && link.new Round().isOver())
                .as("seed %d comes to rest", seed)
                .isTrue();
    }
}
