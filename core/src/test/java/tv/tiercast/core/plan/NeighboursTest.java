package tv.tiercast.core.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.protocol.ledger.Priority.CRITICAL;
import static tv.tiercast.protocol.ledger.Priority.PREMIUM;
import static tv.tiercast.protocol.ledger.Priority.STANDARD;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tv.tiercast.core.lineup.BuiltIn;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.config.ChannelConfig;
import tv.tiercast.protocol.config.NetworkConfig;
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

    @ParameterizedTest
    @CsvSource({"4, 1000", "1, 100000"})
    void aWeakLinkParksNobodyAndIsFollowedOnceThereIsRoom(int maxGroups, long budgetKbps) {
        TestSite site = new TestSite(twoCodecs(maxGroups), budgetKbps);
        site.tune(1, 1, "tablet", STANDARD);
        site.tune(2, 1, "tv", PREMIUM);

        site.report(2, LinkState.of(600, 0));
        site.run(12_000);
        assertThat(rates(site, 2)).containsExactly(900, 900);

        site.leave(1);
        site.run(6_000);
        assertThat(site.kbps(2)).isEqualTo(600);
    }

    @Test
    void aDeviceThatNeedsOneGroupTooManyIsNotCalledUnplayable() {
        TestSite site = new TestSite(twoCodecs(1), 100_000);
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

    /** A tablet plays only the upper tier, and a TV both. */
    private static Lineup twoCodecs(int maxGroups) {
        NetworkConfig.Builder network = lineup(maxGroups, new int[] {600, 900}).config().toBuilder();
        network.getChannelsBuilder(0).getTiersBuilder(1).setCodec("h264");
        network.getDevicesBuilder(1).addCodecs("h264");
        return Lineup.of(network.build());
    }

    private static List<Integer> rates(TestSite site, int viewers) {
        return LongStream.rangeClosed(1, viewers).mapToObj(site::kbps).toList();
    }

    /** Each ladder's scores rise with its rates, from 2 to 4.3. */
    private static Lineup lineup(int maxGroups, int[]... ladders) {
        NetworkConfig.Builder network = BuiltIn.network(0).toBuilder();
        network.getPolicyBuilder().setMaxGroups(maxGroups);
        for (int[] rates : ladders) {
            int number = network.getChannelsCount() + 1;
            ChannelConfig.Builder channel = network.addChannelsBuilder()
                    .setNumber(number)
                    .setName("ch" + number)
                    .setComplexity(1);
            for (int tier = 0; tier < rates.length; tier++) {
                double share = (double) (rates[tier] - rates[0]) / (rates[rates.length - 1] - rates[0]);
                channel.addTiersBuilder()
                        .setKbps(rates[tier])
                        .setHeight(720)
                        .setFps(25)
                        .setCodec("hevc")
                        .setAddress(BuiltIn.address(number, tier))
                        .putScores("tv", 2 + 2.3 * share);
            }
        }
        return Lineup.of(network.build());
    }
}
