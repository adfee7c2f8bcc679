package tv.tiercast.core.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tv.tiercast.core.plan.TreeSite.link;
import static tv.tiercast.protocol.ledger.Priority.BASIC;
import static tv.tiercast.protocol.ledger.Priority.CRITICAL;
import static tv.tiercast.protocol.ledger.Priority.PREMIUM;
import static tv.tiercast.protocol.ledger.Priority.STANDARD;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.groups.Tuple;
import org.junit.jupiter.api.Test;
import tv.tiercast.core.ledger.LinkBudgets;
import tv.tiercast.core.ledger.RejectedRecordException;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.Refusal;
import tv.tiercast.protocol.ledger.Renewal;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.SiteSnapshot;
import tv.tiercast.protocol.ledger.TicketTerm;
import tv.tiercast.protocol.site.LineLimit;

/** A ring with the branches east and west, and an access node under east. */
class TreeOfLinksTest {
    private static final int[] LADDER = {1_200, 3_000, 6_000};

    private final TreeSite tree = new TreeSite(
            SmallLineups.lineup(4, LADDER, LADDER, LADDER, LADDER, LADDER, LADDER),
            42_000,
            List.of(link("east", "", 40_000), link("west", "", 40_000), link("olt", "east", 40_000)));
    private final TestSite site = tree.site;

    @Test
    void aGroupCostsOnceOnEachLinkOnItsWay() {
        tree.join(1, "olt", 1, BASIC);
        tree.join(2, "east", 1, BASIC);
        tree.join(3, "west", 1, BASIC);
        tree.join(4, "west", 2, BASIC);
        tree.join(5, "", 3, BASIC);

        assertThat(Stream.of("", "east", "olt", "west").map(tree::loadKbps))
                .containsExactly(18_000L, 6_000L, 6_000L, 12_000L);
    }

    @Test
    void aBranchsLowerTiersNeverOverfillTheRing() {
        for (int channel = 1; channel <= 6; channel++) {
            tree.join(channel, "east", channel, BASIC);
            tree.join(10 + channel, "west", channel, channel == 1 ? PREMIUM : BASIC);
        }
        assertThat(tree.loadKbps("")).isEqualTo(36_000);

        tree.read("east", 12_000);

        assertThat(tree.loadKbps("east")).isLessThanOrEqualTo(12_000);
        assertThat(tree.loadKbps("")).isLessThanOrEqualTo(42_000);
        assertThat(site.ledger.parked()).isZero();
        assertThat(site.kbps(11)).isEqualTo(6_000);
    }

    @Test
    void aCutMovesNobodyOnAnotherBranchWhileTheRingHasRoom() {
        tree.join(1, "olt", 1, PREMIUM);
        tree.join(2, "west", 1, BASIC);

        assertThat(tree.read("east", 3_000).getChangesList())
                .extracting(Change::getViewer, Change::getKbps)
                .containsExactly(Tuple.tuple(1L, 3_000));
    }

    @Test
    void aRefusalNamesTheLinkThatIsFull() {
        tree.read("east", 2_000);
        tree.join(1, "olt", 1, BASIC);

        Refusal refusal = tree.join(2, "olt", 2, BASIC).getRefusals(0);

        assertThat(List.of(refusal.getReason(), refusal.getLink(), refusal.getLastLink()))
                .containsExactly(Reason.BUDGET, "east", "olt");
        assertThat(tree.join(2, "west", 2, BASIC).getRefusalsList()).isEmpty();
    }

    @Test
    void roomThatComesFreeIsKeptForAHigherPriorityThatWasRefusedThere() {
        tree.read("east", 2_000);
        tree.join(1, "olt", 1, BASIC);
        tree.join(2, "olt", 2, PREMIUM);
        site.leave(1);

        assertThat(tree.join(3, "east", 3, BASIC).getRefusals(0).getReason()).isEqualTo(Reason.PRIORITY);
        assertThat(tree.join(4, "west", 3, BASIC).getRefusalsList()).isEmpty();
        assertThat(tree.join(2, "olt", 2, PREMIUM).getRefusalsList()).isEmpty();
    }

    @Test
    void aLowerPriorityDoesNotTakeTheRoomThatAHigherOneWaitsOutAHoldFor() {
        tree.join(1, "east", 1, PREMIUM);
        tree.read("east", 1_200);
        tree.read("east", 6_500);

        assertThat(tree.join(2, "east", 2, BASIC).getRefusals(0).getReason()).isEqualTo(Reason.PRIORITY);
        assertThat(site.kbps(1)).isEqualTo(1_200);
        site.run(8_000);
        assertThat(site.kbps(1)).isEqualTo(6_000);
    }

    @Test
    void aLoweredViewerRidesATierOfTheRingOnlyIfNobodyWaitsForThatRoomOnItsBranch() {
        tree.join(1, "west", 1, CRITICAL);
        tree.join(2, "west", 2, CRITICAL);
        waitsInSilence(tree, 3, 2, 1_200, 9_000);
        site.submit(List.of(TreeSite.behind("east", site.request(4, 1, "tv", BASIC, LinkState.of(3_000, 0)))));
        tree.read("", 16_200);
        site.report(4, TestSite.FAST);
        site.takeSurvey();
        assertThat(site.kbps(4)).isEqualTo(3_000);

        tree.join(5, "west", 3, CRITICAL);

        assertThat(site.kbps(4)).isEqualTo(1_200);
    }

    @Test
    void aRiderGoesBackWhenTheNewcomerThatItRodeWithMovesOn() {
        TreeSite few = new TreeSite(
                SmallLineups.lineup(2, LADDER, LADDER),
                42_000,
                List.of(link("east", "", 40_000), link("west", "", 40_000)));
        few.join(1, "west", 1, CRITICAL);
        waitsInSilence(few, 2, 2, 1_200, 13_200);
        few.site.submit(List.of(TreeSite.behind("east", few.site.request(3, 1, "tv", BASIC, LinkState.of(1_200, 0)))));
        few.site.report(3, LinkState.of(3_000, 0));
        few.site.takeSurvey();

        few.join(4, "east", 1, CRITICAL);

        assertThat(List.of(few.site.kbps(3), few.site.kbps(4))).containsExactly(1_200, 6_000);
    }

    /** The ring would have room if both moved up together. */
    @Test
    void aHoldOnAnotherBranchDelaysNoRaiseThatLowerPrioritiesCanMakeRoomFor() {
        tree.join(1, "west", 1, CRITICAL);
        for (long kbps : new long[] {1_200, 40_000, 1_200}) {
            site.run(10_000);
            tree.read("west", kbps);
        }
        site.submit(List.of(TreeSite.behind("east", site.request(2, 1, "tv", CRITICAL, LinkState.of(1_200, 0)))));
        tree.join(3, "east", 2, BASIC);
        tree.read("", 8_400);
        tree.read("west", 40_000);

        site.report(2, TestSite.FAST);
        site.run(10_000);

        assertThat(List.of(site.kbps(1), site.kbps(2), site.kbps(3))).containsExactly(1_200, 6_000, 1_200);
    }

    /** The tablet cannot play the cheapest tier, so lowering it frees nothing. */
    @Test
    void aRaiseLeavesClaimedRoomWhereDevicesHaveDifferentLowestTiers() {
        TreeSite odd = new TreeSite(SmallLineups.twoCodecs(4, 3), 42_000, List.of(link("east", "", 40_000)));
        waitsInSilence(odd, 1, 1, 600, 2_600);
        odd.site.submit(List.of(TreeSite.behind("east", odd.site.request(2, 2, "tablet", BASIC, TestSite.FAST))));

        odd.join(3, "east", 3, STANDARD);

        assertThat(List.of(odd.site.kbps(2), odd.site.kbps(3))).containsExactly(900, 600);
    }

    /** The west keeps the lowest tier and the highest open, and the middle one is at the premium viewer's goal. */
    @Test
    void noRoomIsKeptForATierAboveTheGoal() {
        NetworkConfig.Builder network =
                SmallLineups.lineup(2, new int[] {1_200, 5_900, 6_000}, LADDER).config().toBuilder();
        network.getChannelsBuilder(0).getTiersBuilder(2).setCodec("h264");
        network.getDevicesBuilder(1).addCodecs("h264");
        TreeSite few = new TreeSite(
                Lineup.of(network.build()), 42_000, List.of(link("east", "", 40_000), link("west", "", 40_000)));
        few.site.submit(List.of(
                TreeSite.behind("west", few.site.request(1, 1, "tablet", CRITICAL, TestSite.FAST)),
                TreeSite.behind("west", few.site.request(2, 1, "tv", CRITICAL, LinkState.of(1_200, 0)))));
        waitsInSilence(few, 3, 1, 1_200, 7_100);

        assertThat(few.join(4, "east", 2, BASIC).getRefusalsList()).isEmpty();
    }

    /** The tablet would take no room now, but could not be lowered with the TV. */
    @Test
    void aNewcomerMayNotPinAGroupWhoseRoomIsWaitedFor() {
        TreeSite odd = new TreeSite(SmallLineups.twoCodecs(4, 2), 42_000, List.of(link("east", "", 40_000)));
        waitsInSilence(odd, 1, 1, 600, 1_800);
        odd.join(2, "east", 2, BASIC);
        odd.read("east", 1_500);
        assertThat(odd.site.kbps(2)).isEqualTo(900);

        SiteRecord record = odd.site.submit(
                List.of(TreeSite.behind("east", odd.site.request(3, 2, "tablet", BASIC, TestSite.FAST))));

        assertThat(record.getRefusalsList()).extracting(Refusal::getReason).containsExactly(Reason.PRIORITY);
    }

    /** A premium viewer in the east is cut, and cannot be raised when the room is back and the hold is over. */
    private static void waitsInSilence(TreeSite tree, long viewer, int channel, long cutKbps, long laterKbps) {
        tree.join(viewer, "east", channel, PREMIUM);
        tree.read("east", cutKbps);
        tree.site.report(viewer, LinkState.NONE);
        tree.site.takeSurvey();
        tree.read("east", laterKbps);
        tree.site.run(10_000);
    }

    @Test
    void aBranchThatFlapsWaitsLongerAndKeepsNoOtherWaitingEvenAfterATakeover() {
        tree.join(1, "east", 1, STANDARD);
        tree.join(2, "west", 2, STANDARD);
        tree.read("east", 1_200);
        tree.read("east", 40_000);
        site.run(10_000);
        assertThat(site.kbps(1)).isEqualTo(6_000);

        for (long kbps : new long[] {1_200, 40_000}) {
            tree.read("east", kbps);
            tree.read("west", kbps);
        }
        site.takeOver(false);
        site.run(15_000);
        assertThat(List.of(site.kbps(1), site.kbps(2))).containsExactly(1_200, 6_000);
        site.run(25_000);
        assertThat(site.kbps(1)).isEqualTo(6_000);
    }

    @Test
    void aSharedLineBindsBehindALinkToo() {
        LineLimit line =
                LineLimit.newBuilder().setKbps(9_000).addViewer(1).addViewer(2).build();
        tree.join(1, "olt", 1, BASIC);

        site.submit(List.of(TreeSite.behind("olt", site.request(2, 2, "tv", BASIC, TestSite.FAST)).toBuilder()
                .addLines(line)
                .build()));

        assertThat(List.of(site.kbps(1), site.kbps(2))).containsExactly(6_000, 3_000);
    }

    @Test
    void aLedgerRejectsWhatOverfillsALinkAndStaysAsItWas() {
        tree.join(1, "west", 1, BASIC);
        tree.read("east", 3_000);
        SiteSnapshot before = site.ledger.snapshot();
        SiteRecord.Builder next = SiteRecord.newBuilder().setVersion(site.ledger.version() + 1);
        TicketTerm behindOlt = TicketTerm.newBuilder().setPort("olt/home9").build();
        Change.Builder join = Change.newBuilder()
                .setViewer(9)
                .setChannel(1)
                .setKbps(6_000)
                .setPriority(BASIC)
                .setTicket(behindOlt);

        for (SiteRecord.Builder record : List.of(
                next.clone().addChanges(join),
                next.clone().addRenewals(Renewal.newBuilder().setViewer(1).setTicket(behindOlt)),
                next.clone().setBudget(tree.reading("west", 5_999)),
                next.clone()
                        .setBudget(LinkBudgets.withLinks(
                                site.ledger.budget(),
                                List.of(link("east", "", 40_000), link("west", "east", 40_000)))))) {
            assertThatThrownBy(() -> site.ledger.apply(record.build()))
                    .isInstanceOf(RejectedRecordException.class)
                    .hasMessageContaining("needs 6000 kbit/s on link");
            assertThatThrownBy(() -> site.ledger.applyAll(List.of(
                            next.build(),
                            record.setVersion(next.getVersion() + 1).build())))
                    .hasMessageContaining("needs 6000 kbit/s on link");
            assertThat(site.ledger.snapshot()).isEqualTo(before);
        }
    }

    /** The ring is cut to the least load that puts all at their goal. Split evenly, it would carry each group once for each branch. */
    @Test
    void aRingThatCanCarryEverybodyHasThemAtTheirGoal() {
        Lineup lineup = Lineup.builtIn();
        TreeSite ring = TreeSite.ring(lineup, 1, 8, 8 * 667);
        long needKbps = ring.site.needKbps();
        Offline.Plan ample = Offline.of(lineup, ring.site.audience()).plan(needKbps);

        ring.read("", needKbps);
        ring.site.run(30_000);

        TreeOracle oracle = ring.oracle();
        int[] best = IntStream.range(0, oracle.tiers.length)
                .map(viewer -> oracle.judge.ladder(viewer).tierOf(ample.kbps(viewer)))
                .toArray();
        System.out.printf(
                "At goal: %.2f%%, and at best %.2f%%%n",
                oracle.percentAtGoal(oracle.tiers), oracle.percentAtGoal(best));
        assertThat(oracle.percentAtGoal(oracle.tiers)).isGreaterThan(oracle.percentAtGoal(best) - 1);
    }
}
