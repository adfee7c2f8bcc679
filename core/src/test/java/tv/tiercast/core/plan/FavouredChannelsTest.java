package tv.tiercast.core.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.protocol.ledger.Priority.BASIC;
import static tv.tiercast.protocol.ledger.Priority.CRITICAL;
import static tv.tiercast.protocol.ledger.Priority.PREMIUM;
import static tv.tiercast.protocol.ledger.Priority.STANDARD;

import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.core.lineup.FavouredChannels;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.lineup.TierFacts;
import tv.tiercast.protocol.config.ChannelRule;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.ledger.FavouredChannel;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.ReservedTier;
import tv.tiercast.protocol.ledger.SiteTiers;

class FavouredChannelsTest {
    private static final int[] LADDER = {400, 1_000, 2_000, 5_000};

    private final TestSite site = new TestSite(SmallLineups.lineup(4, LADDER, LADDER, LADDER, LADDER), 6_200);

    @Test
    void aChannelsPriorityWinsItsViewersRoomUntilItsTimeIsUp() {
        site.join(1, 1, PREMIUM, 9_000);
        site.join(2, 3, BASIC, 9_000);
        rule(cupFinal().setPriority("critical").setUntilWallMs(site.wallMs() + 60_000));
        assertThat(List.of(site.kbps(1), site.kbps(2))).containsExactly(1_000, 5_000);
        assertThat(site.ledger.priority(site.ledger.slotOf(2))).isEqualTo(BASIC);

        site.run(60_000);
        followRules();
        assertThat(List.of(site.kbps(1), site.kbps(2))).containsExactly(5_000, 1_000);
    }

    @Test
    void aCutParksByTheChannelsPriority() {
        site.join(1, 1, PREMIUM, 9_000);
        site.join(2, 3, BASIC, 9_000);
        rule(cupFinal().setPriority("critical"));
        site.cut(500);
        assertThat(List.of(site.kbps(1), site.kbps(2))).containsExactly(0, 400);
    }

    @Test
    void aReserveIsChargedWithNoViewerAndLetsAnyJoinInAfterATakeover() {
        site.join(1, 1, CRITICAL, 9_000);
        rule(cupFinal().setReserveKbps(5_000));
        assertThat(site.kbps(1)).isEqualTo(400);
        assertThat(site.ledger.loadKbps()).isEqualTo(5_800);
        site.takeOver(true);
        site.join(2, 2, BASIC, 9_000);
        assertThat(site.join(3, 4, CRITICAL, 9_000).getRefusals(0).getReason()).isEqualTo(Reason.BUDGET);

        site.join(4, 3, BASIC, 9_000);
        site.join(5, 3, BASIC, 1_000);
        assertThat(List.of(site.kbps(4), site.kbps(5))).containsExactly(5_000, 400);
        assertThat(site.ledger.loadKbps()).isEqualTo(6_200);
    }

    @Test
    void aCutTakesTheReserveBeforeAnyPictureAndItReturnsAfterTheHold() {
        site.join(1, 1, BASIC, 9_000);
        site.join(2, 2, BASIC, 9_000);
        rule(cupFinal().setReserveKbps(5_000));
        assertThat(site.cut(6_199).getChangesList()).isEmpty();
        assertThat(reserved()).containsExactly(400);
        assertThat(site.cut(800).getChangesList()).isEmpty();
        assertThat(reserved()).isEmpty();
        site.cut(400);

        restoreBudget();
        assertThat(site.ledger.parked()).isZero();
        assertThat(reserved()).containsExactly(400);
        site.run(7_000);
        assertThat(reserved()).containsExactly(400, 5_000);
    }

    @Test
    void anEmptySiteTakesItsReserveBackToo() {
        rule(cupFinal().setReserveKbps(5_000));
        site.cut(100);
        restoreBudget();
        site.run(7_000);
        assertThat(site.ledger.loadKbps()).isEqualTo(5_400);
    }

    @Test
    void atAFullSiteAReserveParksNobodyAndGetsTheNextRoomBeforeAnyRequest() {
        site.budget(800);
        site.join(1, 1, BASIC, 9_000);
        site.join(2, 2, BASIC, 9_000);
        rule(cupFinal().setReserveKbps(5_000));
        assertThat(reserved()).isEmpty();
        assertThat(site.ledger.parked()).isZero();

        site.submit(List.of(site.leaving(1), site.request(3, 4, "tv", CRITICAL, TestSite.FAST)));
        assertThat(reserved()).containsExactly(400);
        assertThat(site.ledger.contains(3)).isFalse();
    }

    @Test
    void aReserveFollowsWhatTheForwarderFindsOfItsTier() {
        rule(cupFinal().setReserveKbps(5_000));
        site.find(SiteTiers.newBuilder().addDead(TierFacts.dead(3, 5_000)).build());
        assertThat(reserved()).containsExactly(400);
        site.find(SiteTiers.newBuilder()
                .addCharges(TierFacts.charge(3, 5_000, 5_500))
                .build());
        assertThat(site.ledger.loadKbps()).isEqualTo(5_900);
    }

    @Test
    void onlyTheNamedPrioritiesParkLowerOnesAndThoseResumeByThemselves() {
        letPark("critical");
        site.budget(800);
        site.join(1, 1, STANDARD, 9_000);
        site.join(2, 2, BASIC, 9_000);
        assertThat(site.join(3, 3, PREMIUM, 9_000).getRefusalsCount()).isOne();
        site.join(4, 4, CRITICAL, 9_000);
        assertThat(List.of(site.kbps(1), site.kbps(2), site.kbps(4))).containsExactly(400, 0, 400);
        assertThat(site.ledger.reason(site.ledger.slotOf(2))).isEqualTo(Reason.PRIORITY);
        site.leave(4);
        site.run(500);
        assertThat(site.kbps(2)).isEqualTo(400);
    }

    @Test
    void suchAJoinTakesAReserveBeforeAnyonesPicture() {
        letPark("critical");
        site.join(1, 1, BASIC, 9_000);
        site.join(2, 2, BASIC, 9_000);
        rule(cupFinal().setReserveKbps(5_000));
        site.join(3, 4, CRITICAL, 9_000);
        assertThat(site.kbps(3)).isPositive();
        assertThat(reserved()).containsExactly(400);
        assertThat(site.changesSince(0)).noneMatch(change -> change.getKbps() == 0);
    }

    @Test
    void rulesAddUpWithinTheirRegionsAndTimes() {
        NetworkConfig.Builder network = site.lineup.config().toBuilder()
                .addChannelRules(cupFinal()
                        .setPriority("critical")
                        .setReserveKbps(5_000)
                        .setRegion("North-East")
                        .setFromWallMs(100)
                        .setUntilWallMs(200));
        network.getChannelsBuilder(2).setPriority("standard").setReserveKbps(400);
        FavouredChannel usual = FavouredChannel.newBuilder()
                .setChannel(3)
                .setPriority(STANDARD)
                .setReserveKbps(400)
                .build();

        assertThat(FavouredChannels.of(network.build(), "north east", 99))
                .isEqualTo(new FavouredChannels(List.of(usual), 0, 100));
        assertThat(FavouredChannels.of(network.build(), "north east", 100))
                .isEqualTo(new FavouredChannels(
                        List.of(usual.toBuilder()
                                .setPriority(CRITICAL)
                                .setReserveKbps(5_000)
                                .build()),
                        100,
                        200));
        assertThat(FavouredChannels.of(network.build(), "north east", 200).channels())
                .containsExactly(usual);
        assertThat(FavouredChannels.of(network.build(), "south", 100).channels())
                .containsExactly(usual);
    }

    private static ChannelRule.Builder cupFinal() {
        return ChannelRule.newBuilder().setChannel(3);
    }

    private void rule(ChannelRule.Builder rule) {
        site.lineup = Lineup.of(site.lineup.config().toBuilder()
                .setVersion(9)
                .addChannelRules(rule)
                .build());
        followRules();
    }

    private void letPark(String priority) {
        NetworkConfig.Builder network = site.lineup.config().toBuilder().setVersion(8);
        network.getPolicyBuilder().addJoinsMayPark(priority);
        site.lineup = Lineup.of(network.build());
    }

    private void followRules() {
        site.commit(Work.of(
                FavouredChannels.of(site.lineup.config(), "", site.wallMs()).applyTo(site.ledger.budget())));
    }

    private void restoreBudget() {
        site.commit(Work.of(site.ledger.budget().toBuilder().setBaseKbps(6_200).build()));
    }

    private List<Integer> reserved() {
        return site.ledger.budget().getTiers().getReservedList().stream()
                .map(ReservedTier::getKbps)
                .toList();
    }
}
