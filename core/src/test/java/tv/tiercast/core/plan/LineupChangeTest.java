package tv.tiercast.core.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static tv.tiercast.protocol.ledger.Priority.STANDARD;

import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.FallbackOverlay;
import tv.tiercast.core.lineup.BuiltIn;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteRecord;

/** Viewer 1 is a TV on channel 1 at 4,500 kbit/s, and viewer 2 a phone on channel 4 at 2,500. */
class LineupChangeTest {
    private static final int TV = 2;

    private final TestSite site = new TestSite(Lineup.of(BuiltIn.network(4)), 100_000);

    @BeforeEach
    void tuneIn() {
        site.tune(1, 1, "tv", STANDARD);
        site.tune(2, 4, "phone", STANDARD);
    }

    @Test
    void aWithdrawnTierIsLeftWithNoNewReport() {
        site.reporting = false;
        site.nowMs += 60_000;

        assertMoves(network -> network.getChannelsBuilder(0).removeTiers(4), 1, 2500);
    }

    @Test
    void aRefusalKeepsTheLowestTierOfTheNewCatalog() {
        site.budget(800);
        assertThat(site.tune(3, 2, "tv", Priority.PREMIUM).getRefusalsList()).hasSize(1);
        change(network -> network.getChannelsBuilder(1).removeTiers(0));
        site.leave(1);
        site.leave(2);

        assertThat(site.tune(4, 1, "tv", STANDARD).getRefusalsList()).hasSize(1);
    }

    @Test
    void aRefusalKeepsNothingOnceItsLowestTierCannotFit() {
        site.budget(800);
        assertThat(site.tune(3, 2, "tv", Priority.PREMIUM).getRefusalsList()).hasSize(1);
        change(network -> network.getChannelsBuilder(1).removeTiers(0).removeTiers(0));
        site.leave(2);

        assertThat(site.tune(4, 3, "tv", STANDARD).getRefusalsList()).isEmpty();
    }

    @Test
    void aMeasuredViewerOfAWithdrawnTierKeepsItsGoal() {
        assertMoves(network -> network.getChannelsBuilder(0).removeTiers(4), 1, 9000);
    }

    @Test
    void aWithdrawnChannelParksItsViewersUntilItIsBack() {
        assertMoves(network -> network.removeChannels(3), 2, 0);

        change(network -> network.addChannels(BuiltIn.network(4).getChannels(3)));
        assertThat(site.kbps(2)).isEqualTo(2500);
    }

    @Test
    void aNewAddressReachesEveryMember() {
        assertMoves(network -> network.getChannelsBuilder(0).getTiersBuilder(4).setAddress(77), 1, 4500);

        assertThat(site.ledger.address(site.ledger.slotOf(1))).isEqualTo(77);
    }

    @Test
    void aDeviceGetsOnlyWhatItCanDecode() {
        assertMoves(network -> network.getDevicesBuilder(TV).setMaxHeight(720), 1, 2500);
        assertMoves(
                network -> {
                    network.getDevicesBuilder(TV).addCodecs("h264");
                    network.getChannelsBuilder(0).getTiersBuilder(2).setCodec("h264");
                },
                1,
                1500);
        assertThat(site.tune(1, 2, "tv", STANDARD).getRefusals(0).getReason()).isEqualTo(Reason.UNPLAYABLE);
    }

    @Test
    void aMeasuredScoreReplacesTheFormula() {
        assertMoves(network -> network.getChannelsBuilder(0).getTiersBuilder(4).putScores("tv", 3.5), 1, 9000);
    }

    @Test
    void fewerGroupsMergeAChannel() {
        site.tune(3, 4, "tv", STANDARD);

        change(network -> network.getPolicyBuilder().setMaxGroups(1));

        assertThat(List.of(site.kbps(2), site.kbps(3))).containsOnly(4500);
    }

    @Test
    void fewerGroupsRaiseNobodyAboveItsLinkToSpareAnUnmeasuredViewer() {
        site.submit(List.of(site.request(3, 1, "tv", STANDARD, LinkState.of(800, 0))));
        site.report(1, LinkState.NONE);
        site.run(1_000);

        change(network -> network.getPolicyBuilder().setMaxGroups(1));

        assertThat(List.of(site.kbps(1), site.kbps(3))).containsOnly(800);
    }

    @Test
    void aFallbackOpensNoTierThatTheSiteDoesWithout() {
        change(network -> network.getChannelsBuilder(0).getTiersBuilder(3).setInvented(true));
        site.leave(2);
        site.commit(Work.of(realOnly(100_000)));

        assertThat(FallbackPlanner.knows(site.ledger, site.lineup)).isTrue();
        assertThat(new FallbackOverlay(site.ledger, FallbackPlanner.plan(site.ledger, site.lineup, realOnly(3_000)))
                        .delivered()
                        .loadKbps())
                .isEqualTo(1500);
    }

    @Test
    void aViewerThatAnOlderLeaderLeftOnAnInventedAddressIsMoved() {
        change(network -> network.getChannelsBuilder(0).getTiersBuilder(4).setInvented(true));
        site.ledger.apply(SiteRecord.newBuilder()
                .setVersion(site.ledger.version() + 1)
                .setBudget(realOnly(100_000))
                .build());
        site.takeOver(false);
        site.run(1);

        assertThat(site.kbps(1)).isEqualTo(9000);
    }

    private static Budget realOnly(long kbps) {
        return Budgets.of(kbps).toBuilder().setRealAddressesOnly(true).build();
    }

    private void assertMoves(Consumer<NetworkConfig.Builder> edit, long viewer, int kbps) {
        assertThat(change(edit))
                .extracting(Change::getViewer, Change::getKbps, Change::getReason)
                .containsExactly(tuple(viewer, kbps, Reason.CATALOG));
    }

    private List<Change> change(Consumer<NetworkConfig.Builder> edit) {
        NetworkConfig.Builder network = site.lineup.config().toBuilder().setVersion(site.lineup.version() + 1);
        edit.accept(network);
        site.lineup = Lineup.of(network.build());
        int records = site.records.size();
        site.run(1);
        assertThat(site.ledger.configVersion()).isEqualTo(site.lineup.version());
        return site.changesSince(records);
    }
}
