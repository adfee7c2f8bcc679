package tv.tiercast.core.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.core.plan.SharedLinkTest.dead;
import static tv.tiercast.core.plan.SharedLinkTest.show;
import static tv.tiercast.protocol.ledger.Priority.BASIC;
import static tv.tiercast.protocol.ledger.Priority.CRITICAL;

import java.util.Collections;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.protocol.config.NetworkConfig;

/** Channels on which the cheapest tier that shows a viewer anything is not simply the lowest. */
class FirstPictureTest {
    private static final int ALERT = 30;
    private static final Lineup LINEUP = SmallLineups.lineup(
            4, Collections.nCopies(ALERT, new int[] {400, 1_000, 5_000}).toArray(int[][]::new));

    @Test
    void aLinkParksNobodyForADeviceThatIsNotWatching() {
        TestLink link = new TestLink(SmallLineups.twoCodecs(4, 4), 2, 9_000);
        TestSite site = link.sites.get(0);
        IntStream.of(1, 2, 3).forEach(channel -> site.tune(channel, channel, "tv", CRITICAL));
        link.budgetKbps = 1_800;
        link.review();

        assertThat(IntStream.of(1, 2, 3).map(site::kbps)).containsOnly(600);
    }

    @Test
    void norForALowerPrioritysDevice() {
        TestLink link = new TestLink(SmallLineups.twoCodecs(4, 4), 2, 9_000);
        TestSite site = link.sites.get(0);
        IntStream.of(1, 2).forEach(channel -> site.tune(channel, channel, "tv", CRITICAL));
        site.tune(3, 1, "tablet", BASIC);
        link.budgetKbps = 1_500;
        link.review();
        assertThat(IntStream.of(1, 2, 3).map(site::kbps)).containsExactly(600, 600, 0);

        link.budgetKbps = 2_100;
        link.review();
        assertThat(site.kbps(3)).isEqualTo(900);
    }

    @Test
    void aRefusedJoinNeedsRoomOnlyForItsOwnDevice() {
        TestLink link = new TestLink(SmallLineups.twoCodecs(4, 4), 2, 700);
        TestSite site = link.sites.get(0);
        assertThat(site.tune(1, 4, "tv", BASIC).getRefusalsList()).hasSize(1);
        link.review();

        assertThat(site.tune(1, 4, "tv", BASIC).getRefusalsList()).isEmpty();
    }

    @Test
    void aLinkOpensTheTierAboveADeadOneBeforeItKeepsRoomForJoins() {
        TestLink link = new TestLink(LINEUP, 2, 3_000);
        TestSite site = link.sites.get(0);
        site.join(1, 1, CRITICAL, 9_000);
        site.find(dead(1, 400));
        link.review();

        assertThat(site.kbps(1)).isEqualTo(1_000);
    }

    @Test
    void butNotBeforeAHigherPrioritysGoal() {
        TestLink link = new TestLink(LINEUP, 2, 2_000);
        TestSite site = link.sites.get(0);
        site.join(1, 1, BASIC, 9_000);
        site.join(2, 2, CRITICAL, 9_000);
        site.find(dead(1, 400));
        link.review();

        assertThat(IntStream.of(1, 2).map(site::kbps)).containsExactly(400, 1_000);
    }

    @Test
    void aLinkOpensABroadcastsPictureFirst() {
        TestLink link = new TestLink(withSoundAlone(), 2, 3_000);
        TestSite site = link.sites.get(0);
        site.join(1, 1, BASIC, 9_000);
        show(site, ALERT);
        link.review();

        assertThat(site.kbps(1)).isEqualTo(1_000);
    }

    @Test
    void aBroadcastLeavesOnSoundAloneOnlyThoseWhoseLinesCarryNoMore() {
        TestSite site = new TestSite(withSoundAlone(), 100_000);
        site.join(1, 1, BASIC, 9_000);
        site.join(2, ALERT, BASIC, 9_000);
        site.join(3, 1, BASIC, 500);
        show(site, ALERT);
        assertThat(site.kbps(1)).isEqualTo(1_000);

        site.run(10_000);
        assertThat(IntStream.of(1, 2, 3).map(site::kbps)).containsExactly(1_000, 1_000, 400);
    }

    @Test
    void aSiteWithNoRoomForThePictureGetsTheSound() {
        TestSite site = new TestSite(withSoundAlone(), 500);
        site.join(1, 1, BASIC, 9_000);
        show(site, ALERT);

        assertThat(site.ledger.channel(0)).isEqualTo(ALERT);
        assertThat(site.kbps(1)).isEqualTo(400);
    }

    private static Lineup withSoundAlone() {
        NetworkConfig.Builder network = LINEUP.config().toBuilder();
        network.getChannelsBuilder(ALERT - 1)
                .getTiersBuilder(0)
                .setHeight(0)
                .setCodec("aac")
                .putScores("phone", 4)
                .putScores("tablet", 4)
                .putScores("tv", 4);
        return Lineup.of(network.build());
    }
}
