package tv.tiercast.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.checker.Story.holds;
import static tv.tiercast.checker.Story.twoViewers;
import static tv.tiercast.protocol.ledger.Reason.BUDGET;
import static tv.tiercast.protocol.ledger.Reason.RECOVERY;
import static tv.tiercast.protocol.viewer.Answer.Outcome.REFUSED;

import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.checker.history.RunEvent;
import tv.tiercast.checker.history.SiteEvent;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteRecord;

/** When a request may be refused for budget, and what follows. In each test the last story is not allowed. */
class RefusalTest {
    @Test
    void nobodyIsRefusedWhileItsOwnOrLowerPrioritiesCouldMakeRoom() {
        assertThat(full(1, 2).refuses(4, 3).broken()).isEmpty();
        assertThat(full(1, 4).refuses(2, 3).broken()).containsExactly("priority");
        assertThat(full(1, 12).refuses(2, 3).broken()).containsExactly("priority");
    }

    @Test
    void aRefusalThatNoRecordShowsIsJudgedToo() {
        assertThat(full(1, 2).asks(4, 3).hears(4, REFUSED, BUDGET).broken()).isEmpty();
        assertThat(full(1, 4).asks(2, 3).hears(2, REFUSED, BUDGET).broken()).containsExactly("priority");
    }

    @Test
    void aHigherPriorityBlocksOnlyWithWhatItCouldReallyUse() {
        assertThat(criticalAt400(2_000, 50_000).refuses(2, 3).broken()).isEmpty();
        assertThat(criticalAt400(2_000, 600).refuses(2, 3).broken()).containsExactly("priority");
        assertThat(criticalAt400(1_800, 50_000).refuses(2, 3).broken()).containsExactly("priority");
    }

    @Test
    void aParkedViewerWhoseChannelCannotFitBlocksNobody() {
        Story story = new Story().at(1).joins(2, 1, 4_500);
        story.header.getNetworkBuilder().getChannelsBuilder(0).removeTiers(0);
        assertThat(story.budget(1_000)
                        .delivers(holds(2, 1, 0, BUDGET))
                        .at(20)
                        .refuses(4, 2)
                        .broken())
                .containsExactly("priority");
    }

    @Test
    void roomThatComesFreeIsKeptForTenSeconds() {
        assertThat(freedAfterARefusal(1_200).at(21).joins(14, 3, 400).broken()).isEmpty();
        assertThat(freedAfterARefusal(1_200).refuses(14, 3).broken()).isEmpty();
        assertThat(freedAfterARefusal(1_200).at(22).refuses(14, 3).broken()).containsExactly("priority");
        assertThat(freedAfterARefusal(1_200).joins(14, 3, 400).broken()).containsExactly("priority");
    }

    @Test
    void aViewersNextRequestEndsItsClaimEvenIfTheRefusalIsSeenOnlyLater() {
        for (boolean asksAgain : new boolean[] {true, false}) {
            SiteRecord.Builder refusal = SiteRecord.newBuilder();
            refusal.addRefusalsBuilder().setViewer(2).setChannel(4).setReason(BUDGET);
            Story story = new Story().budget(400).at(1).measures(1, 600).joins(1, 1, 400);
            story.at(10).asks(2, 4).commits(refusal).hears(2, REFUSED, BUDGET);
            if (asksAgain) {
                story.asks(2, 1);
            }
            story.at(11).install().budget(800).delivers().joins(14, 3, 400);

            assertThat(story.broken().contains("priority")).isEqualTo(!asksAgain);
        }
    }

    @Test
    void roomIsKeptForTheLowestTierOfThePresentCatalog() {
        for (boolean dearer : new boolean[] {true, false}) {
            Story story = freedAfterARefusal(1_200);
            NetworkConfig.Builder network =
                    story.header.getNetwork().toBuilder().setVersion(2);
            network.getChannelsBuilder(3).removeTiers(0).removeTiers(0);
            story.run(RunEvent.newBuilder().setNetwork(network)).configVersion = dearer ? 2 : 1;
            assertThat(story.at(12).delivers().joins(14, 3, 400).broken())
                    .isEqualTo(dearer ? List.of() : List.of("priority"));
        }
    }

    @Test
    void theLastPercentIsGivenUpBeforeARefusal() {
        assertThat(criticalAt400(2_699, 2_000).refuses(2, 3).broken()).isEmpty();
        assertThat(criticalAt400(2_700, 2_000).refuses(2, 3).broken()).containsExactly("priority");
    }

    @Test
    void keptRoomNeverDelaysAResumption() {
        assertThat(parkedAndRefused()
                        .delivers(holds(4, 2, 400, RECOVERY))
                        .waitsUntil(20)
                        .broken())
                .isEmpty();
        assertThat(parkedAndRefused().delivers().waitsUntil(15).broken()).containsOnly("priority");
    }

    @Test
    void aSilentViewerThatWasLastMeasuredAtItsGoalBlocksNobody() {
        assertThat(criticalAt400(2_000, 50_000)
                        .fallsSilent(1)
                        .at(50)
                        .refuses(2, 3)
                        .broken())
                .isEmpty();
        assertThat(criticalAt400(2_000, 600).fallsSilent(1).at(50).refuses(2, 3).broken())
                .containsExactly("priority");
    }

    @Test
    void maxGroupsIsAGroundForARefusalOnlyWhileTheBudgetBinds() {
        for (int budgetKbps : new int[] {5_000, 10_000}) {
            Story story =
                    new Story().budget(budgetKbps).at(1).joins(1, 1, 4_500).at(40);
            story.header.getNetworkBuilder().getPolicyBuilder().setMaxGroups(1);
            assertThat(story.refuses(4, 1).broken()).isEqualTo(budgetKbps == 5_000 ? List.of() : List.of("priority"));
        }
    }

    @Test
    void oneForMaxGroupsNeedsAFullChannelWithAHigherPriorityOnIt() {
        assertThat(refusedForGroups(1, 1)).isEmpty();
        assertThat(refusedForGroups(2, 1)).containsExactly("priority");
        assertThat(refusedForGroups(1, 2)).containsExactly("priority");
    }

    private static List<String> refusedForGroups(int maxGroups, int channel) {
        Story story = Story.twoViewers();
        story.header.getNetworkBuilder().getPolicyBuilder().setMaxGroups(maxGroups);
        return story.refuses(3, channel, Reason.CONSOLIDATION).broken();
    }

    @Test
    void aSnapshotHidesOnlyTheRefusalsOfThoseWhoAsked() {
        for (boolean asked : new boolean[] {true, false}) {
            Story story = twoViewers().budget(800).delivers(holds(1, 1, 400, BUDGET), holds(4, 2, 400, BUDGET));
            story.measures(1, 600).at(40).site(SiteEvent.newBuilder().setForwarderUp(false));
            if (asked) {
                story.asks(2, 4).hears(2, REFUSED, BUDGET);
            }
            story.at(41)
                    .skips(2)
                    .budget(1_200)
                    .shows(
                            story.delivery().setWhole(true),
                            holds(1, 1, 400, BUDGET).setNumber(3),
                            holds(4, 2, 400, BUDGET).setNumber(3));
            assertThat(story.waitsUntil(44).refuses(14, 3).broken()).isEqualTo(asked ? List.of() : List.of("priority"));
        }
    }

    @Test
    void aRequestThatNeedsAGroupTooManyLosesNoRoomToOthers() {
        for (int budgetKbps : new int[] {10_000, 1_900}) {
            Story story = new Story().budget(800).at(1).joins(3, 1, 400).at(10);
            story.header.getNetworkBuilder().getPolicyBuilder().setMaxGroups(1);
            story.header.getNetworkBuilder().addDevicesBuilder().setName("box").addCodecs("h264");
            story.header
                    .getNetworkBuilder()
                    .getChannelsBuilder(0)
                    .getTiersBuilder(1)
                    .setCodec("h264");
            story.header
                    .getNetworkBuilder()
                    .getChannelsBuilder(0)
                    .getTiersBuilderList()
                    .forEach(tier -> tier.setHeight(720));
            story.device = "box";
            story.refuses(2, 1).device = "tv";
            assertThat(story.at(11)
                            .budget(budgetKbps)
                            .delivers()
                            .joins(4, 2, 400)
                            .broken())
                    .isEqualTo(budgetKbps == 10_000 ? List.of() : List.of("priority"));
        }
    }

    /** Two viewers are parked and a premium one has been refused, when room for one comes free. */
    private static Story parkedAndRefused() {
        Story story = twoViewers().at(3).joins(14, 3, 400).measures(1, 600);
        story.budget(400).delivers(holds(1, 1, 400, BUDGET), holds(4, 2, 0, BUDGET), holds(14, 3, 0, BUDGET));
        return story.waitsUntil(10).refuses(2, 4).at(11).budget(800);
    }

    /** Two viewers at 4,500 use the whole budget. */
    private static Story full(long one, long other) {
        return new Story()
                .at(1)
                .joins(one, 1, 4_500)
                .joins(other, 2, 4_500)
                .budget(9_000)
                .delivers()
                .at(20);
    }

    private static Story criticalAt400(long budgetKbps, int linkKbps) {
        Story story = new Story()
                .budget(800)
                .at(1)
                .measures(1, linkKbps)
                .joins(1, 1, 400)
                .joins(4, 2, 400);
        return story.at(40).budget(budgetKbps).delivers().at(41);
    }

    /** A premium viewer is refused channel 4 at 10 s, and the budget rises a second later. */
    private static Story freedAfterARefusal(long budgetKbps) {
        Story story = twoViewers().budget(800).delivers(holds(1, 1, 400, BUDGET), holds(4, 2, 400, BUDGET));
        return story.at(10).refuses(2, 4).at(11).budget(budgetKbps).delivers();
    }
}
