package tv.tiercast.core.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.protocol.ledger.Priority.BASIC;

import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.lineup.TierFacts;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.ledger.SiteTiers;
import tv.tiercast.protocol.site.LineLimit;

/** Screens 1 and 2 are behind a port with a rate, which no survey has listed. */
class RatedPortTest {
    private static final int[] LADDER = {400, 1_000, 2_000, 5_000};
    private static final LineLimit PORT = LineLimit.newBuilder()
            .setPort("pon")
            .setKbps(6_000)
            .addViewer(1)
            .addViewer(2)
            .build();

    private final TestSite site = new TestSite(SmallLineups.lineup(4, LADDER, LADDER), 100_000);

    @Test
    void theCeilingThatAScreenHadBeforeItsRequestDoesNotRaiseItPastThePortsRate() {
        site.join(1, 1, BASIC, 5_000);
        site.join(2, 1, BASIC, 5_000);
        for (int i = 0; i < 12; i++) {
            ask(1, 5_000);
            site.takeSurvey();
            ask(2, 1_000);
            site.nowMs += 500;
            site.commit(Work.NONE);

            assertThat(List.of(site.kbps(1), site.kbps(2))).containsExactly(5_000, 1_000);
        }
    }

    @Test
    void aRequestThatCrossesItsMatesRaiseGetsWhatThatLeaves() {
        site.join(1, 1, BASIC, 400);
        site.report(1, TestSite.FAST);
        site.run(500);
        ask(2, 5_000);

        assertThat(List.of(site.kbps(1), site.kbps(2))).containsExactly(5_000, 1_000);
    }

    @Test
    void aJoinRidesNoRaiseOfAMateThatLeavesItInTheSameRecord() {
        LineLimit narrow = PORT.toBuilder().setKbps(3_000).build();
        site.join(1, 1, BASIC, 400);
        site.report(1, TestSite.FAST);
        site.takeSurvey();

        site.settle(Work.of(List.of(
                site.request(2, 1, "tv", BASIC, TestSite.FAST).toBuilder()
                        .addLines(narrow)
                        .build(),
                site.request(1, 2, "tv", BASIC, TestSite.FAST).toBuilder()
                        .addLines(narrow)
                        .build())));

        assertThat(site.ledger.loadKbps()).isLessThanOrEqualTo(3_000);
    }

    @Test
    void aStreamAboveItsRateCountsAsWhatItBrings() {
        site.join(1, 1, BASIC, 1_000);
        site.find(SiteTiers.newBuilder()
                .addCharges(TierFacts.charge(1, 1_000, 1_900))
                .build());
        ask(2, 5_000);

        assertThat(site.kbps(2)).isEqualTo(2_000);
    }

    /** The port has room for the phone's goal, and carries the top tier. The tier between is open for a neighbour elsewhere. */
    @Test
    void aJoinRidesNoGroupThatItsPortHasNoRoomFor() {
        NetworkConfig.Builder network = site.lineup.config().toBuilder().setVersion(9);
        network.getChannelsBuilder(0)
                .getTiersBuilderList()
                .forEach(tier -> tier.putScores("phone", tier.getKbps() < 1_000 ? 3 : 4.5));
        site.lineup = Lineup.of(network.build());
        site.join(1, 1, BASIC, 5_000);
        site.join(3, 1, BASIC, 2_000);

        site.settle(Work.of(List.of(site.request(2, 1, "phone", BASIC, TestSite.FAST).toBuilder()
                .addLines(PORT)
                .build())));

        assertThat(site.kbps(2)).isIn(1_000, 5_000);
    }

    private void ask(int channel, int ceilingKbps) {
        site.settle(Work.of(List.of(site.request(2, channel, "tv", BASIC, LinkState.of(ceilingKbps, 0)).toBuilder()
                .addLines(PORT)
                .build())));
    }
}
