package tv.tiercast.core.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.protocol.ledger.Priority.BASIC;
import static tv.tiercast.protocol.ledger.Priority.PREMIUM;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.lineup.TierFacts;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.ledger.DeadTier;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.Refusal;
import tv.tiercast.protocol.ledger.SiteTiers;

class UnavailableTiersTest {
    private static final int[] LADDER = {400, 1_000, 2_000, 5_000};

    private final TestSite site = new TestSite(SmallLineups.lineup(4, LADDER, LADDER), 100_000);

    @Test
    void aDeadTierIsLeftInTheSameRecordWithNoReportAndNobodyJoinsIt() {
        site.join(1, 1, BASIC, 9_000);
        stopReports();
        kill(TierFacts.dead(1, 5_000));
        assertThat(site.kbps(1)).isEqualTo(2_000);

        site.reporting = true;
        site.join(2, 1, BASIC, 9_000);
        site.join(3, 2, BASIC, 9_000);
        assertThat(List.of(site.kbps(2), site.kbps(3))).containsExactly(2_000, 5_000);
        kill();
        assertThat(List.of(site.kbps(1), site.kbps(2))).containsOnly(5_000);
    }

    @Test
    void neitherADeathNorAReturnIsBlamedOnTheConfiguration() {
        site.join(1, 1, BASIC, 9_000);

        kill(TierFacts.dead(1, 5_000));
        assertThat(site.ledger.reason(site.ledger.slotOf(1))).isEqualTo(Reason.TIER_DEAD);

        kill();
        assertThat(site.ledger.reason(site.ledger.slotOf(1))).isEqualTo(Reason.STREAMS_CHANGED);
    }

    @Test
    void aViewerOnAWeakLinkLeavesADeadLowestTierUntilItIsBack() {
        site.join(1, 1, BASIC, 400);
        kill(TierFacts.dead(1, 400));
        assertThat(site.kbps(1)).isEqualTo(1_000);

        kill();
        assertThat(site.kbps(1)).isEqualTo(400);
    }

    @Test
    void inAShortageTheLowestTiersThatLiveGoByPriority() {
        site.budget(1_500);
        site.join(1, 1, BASIC, 9_000);
        site.join(2, 2, PREMIUM, 400);
        kill(TierFacts.dead(1, 400), TierFacts.dead(2, 400));
        assertThat(List.of(site.kbps(1), site.kbps(2))).containsExactly(0, 1_000);

        kill(TierFacts.dead(2, 400));
        assertThat(List.of(site.kbps(1), site.kbps(2))).containsExactly(400, 1_000);
    }

    @Test
    void aSilentViewerLeavesADeadLowestTierForTheNextAndNoHigher() {
        site.join(1, 1, BASIC, 400);
        site.join(2, 1, BASIC, 9_000);
        stopReports();
        kill(TierFacts.dead(1, 400));

        assertThat(site.kbps(1)).isEqualTo(1_000);
    }

    @Test
    void aSilentViewerOnAWeakLinkReturnsToALowestTierThatIsBack() {
        site.join(1, 1, BASIC, 400);
        stopReports();
        assertThat(site.kbps(1)).isEqualTo(400);
        kill(TierFacts.dead(1, 400));
        assertThat(site.kbps(1)).isEqualTo(1_000);
        site.takeOver(true);
        kill();

        assertThat(site.kbps(1)).isEqualTo(400);
    }

    @Test
    void eachSilentViewerReturnsOnlyAsFarAsItsOwnTier() {
        site.join(1, 1, BASIC, 400);
        site.join(2, 1, BASIC, 1_000);
        site.join(3, 1, BASIC, 2_000);
        stopReports();
        kill(TierFacts.dead(1, 400), TierFacts.dead(1, 1_000));

        kill(TierFacts.dead(1, 400));
        assertThat(List.of(site.kbps(1), site.kbps(2), site.kbps(3))).containsExactly(1_000, 1_000, 2_000);

        kill();
        assertThat(List.of(site.kbps(1), site.kbps(2), site.kbps(3))).containsExactly(400, 1_000, 2_000);
    }

    @Test
    void soDoesOneThatJoinedOnAWeakLinkMeanwhile() {
        kill(TierFacts.dead(1, 400));
        site.join(1, 1, BASIC, 400);
        stopReports();

        kill();

        assertThat(site.kbps(1)).isEqualTo(400);
    }

    @Test
    void oneThatShowsRoomWhenTheTierIsBackKeepsItsPlaceThroughALaterSilence() {
        site.join(1, 1, BASIC, 400);
        kill(TierFacts.dead(1, 400));
        site.report(1, LinkState.of(1_000, 0));
        site.run(1_000);

        kill();
        stopReports();
        kill(TierFacts.dead(1, 5_000));

        assertThat(site.kbps(1)).isEqualTo(1_000);
    }

    @Test
    void aViewerWhoseTierDiesIsNotLoweredToKeepRoomForAClaim() {
        site.budget(800);
        site.join(1, 1, BASIC, 9_000);
        site.join(2, 2, PREMIUM, 9_000);
        site.report(2, LinkState.NONE);
        site.budget(8_000);
        site.run(10_000);
        assertThat(List.of(site.kbps(1), site.kbps(2))).containsExactly(2_000, 400);

        kill(TierFacts.dead(1, 2_000));

        assertThat(site.kbps(1)).isEqualTo(5_000);
    }

    @Test
    void aCutPutsNobodyOnADeadLowestTier() {
        site.join(1, 1, BASIC, 9_000);
        site.join(2, 2, PREMIUM, 9_000);
        kill(TierFacts.dead(1, 400));
        site.cut(2_500);
        assertThat(List.of(site.kbps(1), site.kbps(2))).containsExactly(1_000, 1_000);

        site.cut(900);
        assertThat(List.of(site.kbps(1), site.kbps(2))).containsExactly(0, 400);
    }

    @Test
    void aJoinIsRefusedIfOnlyADeadTierWouldFit() {
        site.budget(900);
        kill(TierFacts.dead(1, 400));

        assertThat(site.join(1, 1, BASIC, 9_000).getRefusalsList())
                .extracting(Refusal::getNeededKbps)
                .containsExactly(1_000);
    }

    @Test
    void aChannelWithNoTierLeftKeepsItsViewersOnTheLowest() {
        site.join(1, 1, BASIC, 9_000);
        kill(IntStream.of(LADDER).mapToObj(kbps -> TierFacts.dead(1, kbps)).toArray(DeadTier[]::new));

        assertThat(site.kbps(1)).isEqualTo(400);
    }

    @Test
    void aCutPutsNobodyOnADeadTier() {
        site.join(1, 1, BASIC, 9_000);
        kill(TierFacts.dead(1, 2_000));
        site.cut(3_000);

        assertThat(site.kbps(1)).isEqualTo(1_000);
    }

    @Test
    void aDisabledTierReturnsWhenItsTimeIsUp() {
        site.join(1, 1, BASIC, 9_000);
        NetworkConfig.Builder network = site.lineup.config().toBuilder().setVersion(9);
        network.addDisabledTiersBuilder().setChannel(1).setKbps(5_000).setUntilWallMs(site.wallMs() + 60_000);
        site.lineup = Lineup.of(network.build());
        kill();
        assertThat(site.kbps(1)).isEqualTo(2_000);

        site.run(60_000);
        kill();
        assertThat(site.kbps(1)).isEqualTo(5_000);
        assertThat(site.ledger.budget().hasTiers()).isFalse();
    }

    private void stopReports() {
        site.reporting = false;
        site.run(30_000);
    }

    private void kill(DeadTier... tiers) {
        site.find(SiteTiers.newBuilder().addAllDead(List.of(tiers)).build());
    }
}
