package tv.tiercast.core.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.core.plan.SmallLineups.lineup;
import static tv.tiercast.core.plan.SmallLineups.twoCodecs;
import static tv.tiercast.protocol.ledger.Priority.BASIC;
import static tv.tiercast.protocol.ledger.Priority.CRITICAL;
import static tv.tiercast.protocol.ledger.Priority.PREMIUM;
import static tv.tiercast.protocol.ledger.Priority.STANDARD;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.site.SiteRequest;

/** What one viewer's link, raise or claim may cost the others. */
class NeighboursTest {
    @Test
    void aClaimThatEndsInTheLastPercentIsMet() {
        TestSite site = new TestSite(
                lineup(4, new int[] {1000, 9000}, new int[] {1000, 16_000}, new int[] {1000, 3000}), 3_000);
        site.tune(1, 1, "tv", PREMIUM);
        site.tune(2, 2, "tv", PREMIUM);
        site.tune(3, 3, "tv", STANDARD);

        site.budget(11_100);
        site.run(10_000);

        assertThat(rates(site, 3)).containsExactly(9000, 1000, 1000);
    }

    @Test
    void aClaimInTheLastPercentIsMetIfItKeepsALowerPriorityWaiting() {
        int[] steep = {1000, 9000};
        TestSite site = new TestSite(lineup(4, steep, new int[] {1000, 3000}, steep, new int[] {1000, 20_000}), 12_050);
        site.tune(3, 3, "tv", BASIC);
        site.join(1, 1, CRITICAL, 1000);
        site.join(2, 2, PREMIUM, 1000);
        site.tune(4, 4, "tv", CRITICAL);
        site.run(6_000);
        assertThat(rates(site, 4)).containsExactly(1000, 1000, 9000, 1000);

        site.report(1, TestSite.FAST);
        site.report(2, TestSite.FAST);
        site.run(11_000);

        assertThat(rates(site, 4)).containsExactly(9000, 1000, 1000, 1000);
    }

    @Test
    void aRestlessSiteMeetsAClaimInTheLastPercentThatBlocksRequestsWithinItsHold() {
        int[] steep = {400, 4000};
        TestSite site = new TestSite(lineup(4, steep, steep, steep, steep), 4_820);
        site.tune(2, 2, "tv", BASIC);
        for (int second = 0; second < 12; second++) {
            site.tune(3, 3, "tv", BASIC);
            site.run(1_000);
        }
        site.tune(1, 1, "tv", CRITICAL);
        assertThat(rates(site, 3)).containsExactly(400, 4000, 400);

        for (int second = 0; second <= 7; second++) {
            site.tune(3, 3, "tv", BASIC);
            assertThat(site.tune(4, 4, "tv", STANDARD).getRefusalsList()).hasSize(1);
            site.run(1_000);
        }

        assertThat(rates(site, 3)).containsExactly(4000, 400, 400);
    }

    @Test
    void nobodyIsLoweredToRaiseAnEqual() {
        TestSite site = new TestSite(lineup(4, new int[] {600, 1800, 4000, 6000}), 1_800);
        site.join(1, 1, STANDARD, 1800);
        LongStream.rangeClosed(2, 4).forEach(viewer -> site.tune(viewer, 1, "tv", STANDARD));
        site.run(6_000);
        assertThat(rates(site, 4)).containsOnly(1800);

        site.budget(6_700);
        site.run(20_000);

        assertThat(rates(site, 4)).containsExactly(1800, 4000, 4000, 4000);
    }

    /** Three viewers gain more on 6,000 than the one on 1,800 loses on 600. */
    @ParameterizedTest
    @CsvSource({"STANDARD, 600, 6000", "PREMIUM, 1800, 1800"})
    void inAChannelWithNoGroupToSpareAViewerYieldsToItsEqualsButNotToLowerPriorities(
            Priority priority, int kbps, int othersKbps) {
        TestSite site = new TestSite(lineup(2, new int[] {600, 1800, 6000}), 100_000);
        site.join(1, 1, STANDARD, 600);
        site.join(2, 1, priority, 1800);

        LongStream.rangeClosed(3, 5).forEach(viewer -> site.tune(viewer, 1, "tv", STANDARD));
        site.run(11_000);

        assertThat(rates(site, 5)).containsExactly(600, kbps, othersKbps, othersKbps, othersKbps);
    }

    @ParameterizedTest
    @CsvSource({"4, 1000", "1, 100000"})
    void aWeakLinkParksNobodyAndIsFollowedOnceThereIsRoom(int maxGroups, long budgetKbps) {
        TestSite site = new TestSite(twoCodecs(maxGroups, 1), budgetKbps);
        site.tune(1, 1, "tablet", STANDARD);
        site.tune(2, 1, "tv", PREMIUM);

        site.report(2, LinkState.of(600, 0));
        site.run(12_000);
        assertThat(rates(site, 2)).containsExactly(900, 900);

        site.leave(1);
        assertThat(site.kbps(2)).isEqualTo(600);
    }

    /** The asker's lowest tier would suit the weak link too, but the tablet cannot play it. */
    @ParameterizedTest
    @CsvSource({"100000", "1600"})
    void aViewerAboveItsLinkBlocksNoJoin(long budgetKbps) {
        NetworkConfig.Builder network = lineup(1, new int[] {300, 500, 1500}).config().toBuilder();
        network.getChannelsBuilder(0).getTiersBuilder(1).setCodec("h264");
        network.getChannelsBuilder(0).getTiersBuilder(2).setCodec("h264");
        network.getDevicesBuilder(1).addCodecs("h264");
        TestSite site = new TestSite(Lineup.of(network.build()), budgetKbps);
        site.tune(1, 1, "tablet", BASIC);
        site.tune(2, 1, "tv", BASIC);
        site.run(6_000);
        site.report(2, LinkState.of(300, 0));
        site.run(6_000);
        assertThat(rates(site, 2)).containsExactly(1500, 1500);

        assertThat(site.join(3, 1, CRITICAL, 500).getRefusalsList()).isEmpty();

        assertThat(rates(site, 3)).containsOnly(500);
    }

    @Test
    void aViewerThatCanAtLastFollowItsLinkGetsItsBestOption() {
        NetworkConfig.Builder network = lineup(4, new int[] {600, 800, 900}).config().toBuilder();
        network.getChannelsBuilder(0).getTiersBuilder(2).setCodec("h264").putScores("tv", 1.5);
        network.getDevicesBuilder(1).addCodecs("h264");
        TestSite site = new TestSite(Lineup.of(network.build()), 1_000);
        site.tune(1, 1, "tablet", STANDARD);
        site.tune(2, 1, "tv", PREMIUM);
        site.report(2, LinkState.of(800, 0));
        site.run(1_000);
        assertThat(rates(site, 2)).containsExactly(900, 900);

        site.leave(1);

        assertThat(site.kbps(2)).isEqualTo(800);
    }

    @Test
    void roomThatALeaveFreesResumesTheParkedBeforeALinkIsFollowed() {
        TestSite site = new TestSite(twoCodecs(4, 3), 100_000);
        site.tune(1, 1, "tablet", PREMIUM);
        site.tune(2, 1, "tv", PREMIUM);
        site.join(3, 2, PREMIUM, 600);
        site.join(4, 3, STANDARD, 600);
        site.budget(1_500);
        site.report(2, LinkState.of(600, 0));
        site.run(1_000);
        assertThat(rates(site, 4)).containsExactly(900, 900, 600, 0);

        site.leave(3);
        site.run(500);

        assertThat(List.of(site.kbps(2), site.kbps(4))).containsExactly(900, 600);
    }

    @Test
    void aCutParksNobodyIfAViewerWhoseLinkHasRecoveredCanShareAGroup() {
        TestSite site = new TestSite(twoCodecs(4, 2), 100_000);
        site.tune(1, 1, "tablet", STANDARD);
        site.tune(2, 2, "tablet", STANDARD);
        site.join(3, 1, PREMIUM, 800);
        site.report(3, TestSite.FAST);
        site.takeSurvey();

        site.budget(1_900);

        assertThat(rates(site, 3)).containsOnly(900);
    }

    @Test
    void theHigherPriorityFollowsItsLinkIfOnlyOneCan() {
        TestSite site = new TestSite(twoCodecs(4, 2), 2_400);
        for (int channel = 1; channel <= 2; channel++) {
            site.tune(channel, channel, "tablet", STANDARD);
            site.tune(2 + channel, channel, "tv", channel == 1 ? STANDARD : PREMIUM);
        }

        site.report(3, LinkState.of(600, 0));
        site.report(4, LinkState.of(600, 0));
        site.run(500);

        assertThat(rates(site, 4)).containsExactly(900, 900, 900, 600);
    }

    @Test
    void aDeviceThatNeedsOneGroupTooManyIsNotCalledUnplayable() {
        TestSite site = new TestSite(twoCodecs(1, 1), 100_000);
        site.join(1, 1, STANDARD, 600);

        assertThat(site.tune(2, 1, "tablet", STANDARD).getRefusals(0).getReason())
                .isEqualTo(Reason.CONSOLIDATION);
    }

    /** Closing the tablet's group for two phones would save uplink, but may not be done, so that saving cannot be spent. */
    @Test
    void nobodyIsParkedToResumeAnEqualOnAnotherChannel() {
        NetworkConfig.Builder network = lineup(4, new int[] {600, 2000}, new int[] {500, 1000}).config().toBuilder();
        network.getChannelsBuilder(0).getTiersBuilder(1).setCodec("h264");
        network.getChannelsBuilder(1).getTiersBuilder(1).setCodec("h264");
        network.getDevicesBuilder(0).addCodecs("hevc");
        network.getDevicesBuilder(1).addCodecs("h264");
        TestSite site = new TestSite(Lineup.of(network.build()), 100_000);
        site.tune(1, 1, "tablet", CRITICAL);
        site.tune(2, 1, "phone", PREMIUM);
        site.tune(3, 1, "phone", PREMIUM);
        site.tune(4, 2, "tablet", PREMIUM);
        site.tune(5, 2, "phone", CRITICAL);
        site.budget(2_600);
        assertThat(rates(site, 4)).containsExactly(2000, 0, 0, 0);

        SiteRequest.Builder renewal = site.request(1, 1, "tablet", PREMIUM, TestSite.FAST).toBuilder();
        site.submit(List.of(renewal.setRequestKey(1).build()));
        site.run(6_000);

        assertThat(rates(site, 4)).containsExactly(2000, 0, 0, 0);
    }

    private static List<Integer> rates(TestSite site, int viewers) {
        return LongStream.rangeClosed(1, viewers).mapToObj(site::kbps).toList();
    }
}
