package tv.tiercast.core.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.protocol.ledger.Priority.STANDARD;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.FallbackOverlay;
import tv.tiercast.core.lineup.BuiltIn;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.lineup.SiteTerms;
import tv.tiercast.core.lineup.TierFacts;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.config.ChannelConfig;
import tv.tiercast.protocol.config.DisabledTier;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.config.SiteConfig;
import tv.tiercast.protocol.config.TierConfig;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Reason;

/** Changes that come without leave to park. Viewer 1 is a TV on channel 1, and viewer 2 a phone on channel 4. */
class PutOffChangeTest {
    private static final int TV = 2;
    private static final long UPLINK_KBPS = 100_000;

    private final List<NetworkConfig> earlier = new ArrayList<>();
    private TestSite site = new TestSite(Lineup.of(BuiltIn.network(4)), UPLINK_KBPS);
    private SiteConfig entry = entry(UPLINK_KBPS);

    private long parkingAllowedIn;

    @BeforeEach
    void tuneIn() {
        site.tune(1, 1, "tv", STANDARD);
        site.tune(2, 4, "phone", STANDARD);
    }

    @Test
    void aClosedChannelStillFollowsItsViewersLinkAndACut() {
        change(network -> network.removeChannels(0));
        earlier.clear();
        change(network -> network.getChannelsBuilder(0)
                .setName(BuiltIn.network(1).getChannels(0).getName()));
        assertThat(site.kbps(1)).isEqualTo(4500);

        site.report(1, LinkState.of(2_600, 0));
        site.run(1_000);
        assertThat(site.kbps(1)).isEqualTo(2500);

        assertThat(FallbackPlanner.knows(site.ledger, site.lineup)).isTrue();
        Budget cut = Budgets.withBase(site.ledger.budget(), 800);
        assertThat(new FallbackOverlay(site.ledger, FallbackPlanner.plan(site.ledger, site.lineup, cut))
                        .delivered()
                        .parked())
                .isZero();
    }

    @Test
    void viewersThatACutHasParkedResumeWhateverChangedBeforeOrMeanwhile() {
        change(network -> network.removeChannels(3));
        site.commit(Work.of(site.ledger.budget().toBuilder().setLinkKbps(1).build()));
        followSettings();
        entry = entry(100);
        change(network -> network.removeChannels(0));
        assertThat(site.ledger.parked()).isEqualTo(2);

        site.commit(Work.of(site.ledger.budget().toBuilder().clearLinkKbps().build()));
        followSettings();
        site.run(120_000);
        assertThat(site.ledger.parked()).isZero();
    }

    @Test
    void theRestOfTheChangeIsNotHeldUp() {
        change(network -> network.removeChannels(3).getChannelsBuilder(0).removeTiers(4));

        assertThat(List.of(site.kbps(1), site.kbps(2))).containsExactly(9000, 2500);
    }

    @Test
    void aRemovedDeviceWatchesOnButGetsNoOtherChannel() {
        change(network -> {
            network.removeDevices(TV);
            network.getChannelsBuilder(1)
                    .getTiersBuilder(0)
                    .setCodec("av1")
                    .putScores("phone", 3)
                    .putScores("tablet", 3);
        });

        assertThat(site.kbps(1)).isEqualTo(4500);
        assertThat(site.tune(1, 2, "tv", STANDARD).getRefusals(0).getReason()).isEqualTo(Reason.UNPLAYABLE);
    }

    @Test
    void aLowestTierStaysWhileTheNextWouldNotFit() {
        entry = entry(1_000);
        change(network -> network.getChannelsBuilder(0).removeTiers(0));
        change(network -> network.getChannelsBuilder(3).removeTiers(0).removeTiers(0));
        assertThat(site.ledger.parked()).isZero();

        site.leave(1);
        followSettings();
        assertThat(site.ledger.parked()).isZero();
        assertThat(SiteTerms.putsOff(site.ledger.budget())).isTrue();

        entry = entry(UPLINK_KBPS);
        change(network -> {});
        site.run(10_000);
        followSettings();
        assertThat(site.kbps(2)).isGreaterThanOrEqualTo(1500);
        assertThat(SiteTerms.putsOff(site.ledger.budget())).isFalse();
    }

    @Test
    void removingTheLowestTierRaisesNobodyUnmeasured() {
        site.join(1, 1, STANDARD, 400);
        site.reporting = false;
        site.run(30_000);
        change(network -> network.getChannelsBuilder(0).removeTiers(0));
        site.run(30_000);
        followSettings();
        assertThat(site.kbps(1)).isEqualTo(400);

        site.reporting = true;
        site.report(1, LinkState.of(800, 0));
        site.run(6_000);
        followSettings();
        assertThat(site.kbps(1)).isEqualTo(800);
        assertThat(SiteTerms.putsOff(site.ledger.budget())).isFalse();
    }

    /** So the move rests on no measurement, and waiting for one would only keep the screen dark. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void withLeaveToParkAViewerGetsTheNewLowestTierWhateverItReports(boolean reports) {
        site.join(1, 1, STANDARD, 400);
        site.join(3, 1, STANDARD, 9_000);
        site.reporting = reports;
        site.run(30_000);
        parkingAllowedIn = site.lineup.version() + 1;
        change(network -> network.getChannelsBuilder(0).removeTiers(0));

        assertThat(site.kbps(1)).isEqualTo(800);
    }

    @Test
    void withLeaveToParkNobodyStaysOnAStreamThatWasRemoved() {
        site.join(3, 1, STANDARD, 400);
        parkingAllowedIn = site.lineup.version() + 1;
        change(network -> network.getChannelsBuilder(0)
                .removeTiers(0)
                .getTiersBuilderList()
                .forEach(tier -> tier.setAddress(tier.getAddress() + 2)));
        site.run(60_000);
        followSettings();

        assertThat(site.lineup.config().getChannels(0).getTiersList())
                .extracting(TierConfig::getAddress)
                .contains(site.ledger.address(site.ledger.slotOf(1)), site.ledger.address(site.ledger.slotOf(3)));
    }

    @Test
    void aLowestTierThatOnlyGetsAHigherRateIsNotKept() {
        site.join(1, 1, STANDARD, 400);
        change(network -> network.getChannelsBuilder(0).getTiersBuilder(0).setKbps(424));

        assertThat(site.kbps(1)).isEqualTo(424);
    }

    @Test
    void aShareOfAReadingStaysWhileTheNewOneWouldPark() {
        site.commit(Work.of(site.ledger.budget().toBuilder()
                .setLinkKbps(2_000)
                .setLinkShare(1)
                .build()));
        entry = entry.toBuilder().setTvShare(0.1).build();
        change(network -> {});
        assertThat(site.ledger.parked()).isZero();

        site.leave(1);
        site.leave(2);
        followSettings();
        assertThat(site.ledger.budgetKbps()).isEqualTo(200);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void leaveToParkCoversNoLaterChangeThatASiteHearsOfTogetherWithIt(boolean laterOneShrinksTheUplink) {
        NetworkConfig before = site.lineup.config();
        parkingAllowedIn = before.getVersion() + 1;
        NetworkConfig allowed = before.toBuilder()
                .setVersion(parkingAllowedIn)
                .removeChannels(3)
                .addSites(entry.toBuilder().setId(site.ledger.site()))
                .build();
        earlier.add(before);
        site.lineup = Lineup.of(allowed);

        entry = laterOneShrinksTheUplink ? entry(100) : entry;
        change(laterOneShrinksTheUplink ? network -> {} : network -> network.removeChannels(0));

        assertThat(site.kbps(1)).isPositive();
        assertThat(site.kbps(2)).isZero();
    }

    @Test
    void noRunOfChangesParksAnyoneAndAnEmptySiteKeepsNothing() {
        int putOff = 0;
        for (int seed = 0; seed < 300; seed++) {
            Random random = new Random(seed);
            site = new TestSite(Lineup.of(BuiltIn.network(4)), UPLINK_KBPS);
            earlier.clear();
            for (int round = 0; round < 8; round++) {
                for (int requests = 0; requests < 4; requests++) {
                    String device =
                            BuiltIn.network(1).getDevices(random.nextInt(3)).getName();
                    site.tune(random.nextInt(8), random.nextInt(5), device, STANDARD);
                    followSettings();
                }
                entry = entry(random.nextBoolean() ? UPLINK_KBPS : 500 + random.nextInt(6_000));
                change(network -> spoil(network, random));
                assertThat(site.ledger.parked())
                        .as("parked, with seed %d", seed)
                        .isZero();
                putOff += SiteTerms.putsOff(site.ledger.budget()) ? 1 : 0;
            }
            while (site.ledger.size() > 0) {
                site.leave(site.ledger.viewer(0));
            }
            followSettings();
            assertThat(site.ledger.budget()).isEqualTo(Budgets.of(entry.getUplinkKbps()));
        }
        assertThat(putOff).isGreaterThan(500);
    }

    @Test
    void aFullSiteKeepsADisabledLowestTierUntilItHasRoomForTheNext() {
        entry = entry(800);
        followSettings();

        change(network -> network.addDisabledTiers(disabled(400)).addDisabledTiers(disabled(4500)));
        assertThat(List.of(site.kbps(1), site.kbps(2))).containsOnly(400);
        assertThat(site.ledger.budget().getTiers().getDisabledList())
                .containsExactly(disabled(4500).build());

        site.leave(2);
        followSettings();
        assertThat(site.kbps(1)).isEqualTo(800);
        assertThat(SiteTerms.putsOff(site.ledger.budget())).isFalse();
    }

    @Test
    void orUntilTheDisablingRunsOut() {
        entry = entry(800);
        followSettings();
        change(network -> network.addDisabledTiers(disabled(400).setUntilWallMs(site.wallMs() + 5_000)));
        assertThat(SiteTerms.putsOff(site.ledger.budget())).isTrue();

        site.run(5_000);
        followSettings();

        assertThat(SiteTerms.putsOff(site.ledger.budget())).isFalse();
    }

    @Test
    void aDisablingWithLeaveToParkIsCarriedOut() {
        entry = entry(800);
        followSettings();

        change(network -> network.addDisabledTiers(disabled(400).setAllowParking(true)));

        assertThat(site.ledger.parked()).isEqualTo(1);
    }

    private static DisabledTier.Builder disabled(int kbps) {
        return DisabledTier.newBuilder().setChannel(1).setKbps(kbps);
    }

    private static void spoil(NetworkConfig.Builder network, Random random) {
        network.clearChannels()
                .clearDevices()
                .mergeFrom(BuiltIn.network(4).toBuilder()
                        .clearVersion()
                        .clearPolicy()
                        .build());
        network.getPolicyBuilder().setMaxGroups(1 + random.nextInt(4));
        network.getDevicesBuilder(random.nextInt(3)).addCodecs(random.nextBoolean() ? "h264" : "hevc");
        for (ChannelConfig.Builder channel : network.getChannelsBuilderList()) {
            channel.removeTiers(random.nextInt(3));
            channel.getTiersBuilder(random.nextInt(3)).setCodec("h264");
        }
        if (random.nextInt(3) == 0) {
            network.removeChannels(random.nextInt(4)).removeDevices(random.nextInt(3));
        }
    }

    private void change(Consumer<NetworkConfig.Builder> edit) {
        earlier.add(0, site.lineup.config());
        NetworkConfig.Builder network = site.lineup.config().toBuilder().setVersion(site.lineup.version() + 1);
        edit.accept(network);
        site.lineup = Lineup.of(network.build());
        followSettings();
        assertThat(site.ledger.configVersion()).isEqualTo(site.lineup.version());
    }

    private void followSettings() {
        SiteTerms terms = SiteTerms.of(
                site.ledger, new SiteTerms.Wanted(site.lineup, entry, parkingAllowedIn, earlier), site.wallMs());
        Budget budget = Budgets.withTvShare(terms.applyTo(site.ledger.budget()), terms.tvShare());
        site.commit(Work.of(TierFacts.applyTo(budget, null, site.lineup, site.wallMs())));
    }

    private static SiteConfig entry(long uplinkKbps) {
        return SiteConfig.newBuilder().setUplinkKbps(uplinkKbps).setTvShare(1).build();
    }
}
