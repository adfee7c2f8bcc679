package tv.tiercast.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.checker.Story.holds;
import static tv.tiercast.protocol.ledger.Reason.BUDGET;
import static tv.tiercast.protocol.ledger.Reason.PRIORITY;
import static tv.tiercast.protocol.ledger.Reason.REQUESTED;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tv.tiercast.checker.history.DeclarationAnswered.Outcome;
import tv.tiercast.checker.history.Fault;
import tv.tiercast.checker.history.ReportBounds;
import tv.tiercast.protocol.forwarder.Holding;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.SiteTiers;

/** What happens on one link excuses nothing on another. Each deed passes where the excuse belongs, and is found elsewhere. */
class OtherBranchesTest {
    /** A critical viewer in the east and a basic one in the west, both at goal on channel 1. */
    private static Story bothAtGoal() {
        return Story.ofRing()
                .behind("east")
                .joins(1, 1, 4_500)
                .behind("west")
                .joins(4, 1, 4_500)
                .at(2);
    }

    private static void judges(Story right, Story wrong, String words) {
        assertThat(right.findings()).isEmpty();
        assertThat(wrong.findings()).isNotEmpty().allMatch(finding -> finding.contains(words));
    }

    @Test
    void onlyACutOnItsWayMayParkAViewer() {
        judges(parkedForAJoinInACutOf("west"), parkedForAJoinInACutOf("east"), "parked without a cut");
    }

    private static Story parkedForAJoinInACutOf(String link) {
        Story story = Story.ofRing().budget("west", 500).behind("west").joins(4, 2, 400);
        return story.budget(link, 450).asks(1, 1).delivers(holds(1, 1, 400, REQUESTED), holds(4, 2, 0, PRIORITY));
    }

    @Test
    void onlyALinkThatIsCutMayKeepItsLastPerCent() {
        judges(loweredInACutOf("west"), loweredInACutOf("east"), "could have had 4500");
    }

    private static Story loweredInACutOf(String link) {
        return bothAtGoal().budget("west", 4_530).delivers().budget(link, 4_520).delivers(holds(4, 1, 1_500, BUDGET));
    }

    @Test
    void soItIsInAFallback() {
        judges(eastFallsBack(), eastFallsBack(holds(4, 1, 1_500, BUDGET)), "a fallback lowered it");
    }

    private static Story eastFallsBack(Holding.Builder... others) {
        Story story = bothAtGoal()
                .budget("west", 4_530)
                .delivers()
                .linkReads("east", 2_000)
                .budget("east", 2_000);
        return story.fallsBack(
                10_000,
                Stream.concat(Stream.of(holds(1, 1, 1_500, BUDGET)), Stream.of(others))
                        .toArray(Holding.Builder[]::new));
    }

    @Test
    void aCutThatHasEndedMovesNobodyThoughAnotherBranchsStands() {
        judges(
                returnsToACutOfTheEast().voids().budget("west", 6_000).delivers(holds(1, 1, 1_500, BUDGET)),
                returnsToACutOfTheEast().delivers(holds(1, 1, 1_500, BUDGET)),
                "by a cut that had ended");
    }

    private static Story returnsToACutOfTheEast() {
        Story story = bothAtGoal()
                .fault(Fault.Kind.CUT_OFF, Fault.Target.SITE_LINK, "", 8)
                .at(5);
        story.declares("west", 1, 2_000, Outcome.PENDING).budget("west", 2_000).commits(holds(4, 1, 1_500, BUDGET));
        story.at(6).declares("west", 2, 6_000, Outcome.PENDING).declares("east", 1, 2_000, Outcome.PENDING);
        return story.at(10).budget("east", 2_000);
    }

    @Test
    void aBranchThatFlapsExcusesNoEndlessWaitOnAnother() {
        judges(waitsInTheWestBesideAFlapping("west"), waitsInTheWestBesideAFlapping("east"), "nothing had changed");
    }

    /** There is room for one of two to have its next tier, and the higher is silent. */
    private static Story waitsInTheWestBesideAFlapping(String link) {
        Story story = Story.ofRing()
                .budget("west", 2_000)
                .behind("west")
                .joins(1, 1, 400)
                .joins(4, 2, 400);
        story.reportsWithin(1, ReportBounds.newBuilder().setLeastKbps(50_000).setMissed(3))
                .measures(4, 50_000);
        for (int atS = 20; atS <= 160; atS += 20) {
            story.waitsUntil(atS).budget(link, atS % 40 == 0 ? 2_000 : 2_200).delivers();
        }
        return story;
    }

    @Test
    void noRoomIsKeptOnTheRingForARequestThatItsBranchCanNeverCarry() {
        judges(refusedAfterAPremiumRequestIn(400), refusedAfterAPremiumRequestIn(300), "at priority 4 it was refused");
    }

    private static Story refusedAfterAPremiumRequestIn(long oltKbps) {
        Story story = Story.ofRing()
                .budget(300)
                .budget("olt", oltKbps)
                .delivers()
                .behind("olt")
                .refuses(2, 2);
        return story.at(2).budget(500).delivers().behind("west").refuses(4, 3);
    }

    @Test
    void onlyAFullLinkOnItsWayLetsMaxGroupsRefuseARequestForBudget() {
        judges(
                refusedASecondGroupBehind("west"),
                refusedASecondGroupBehind("nowhere"),
                "though the budget did not bind");
    }

    private static Story refusedASecondGroupBehind(String link) {
        Story story =
                Story.ofRing().behind("west").joins(1, 1, 4_500).behind(link).refuses(4, 1);
        story.header.getNetworkBuilder().getPolicyBuilder().setMaxGroups(1);
        return story;
    }

    @Test
    void roomThatComesFreeOnABranchIsKeptThoughTheRingLacksMore() {
        judges(
                refusedOnTwoLinks().behind("west").joins(24, 3, 400),
                refusedOnTwoLinks().joins(24, 3, 400),
                "gave room that had come free");
    }

    private static Story refusedOnTwoLinks() {
        Story story =
                Story.ofRing().budget(800).budget("olt", 500).behind("west").joins(14, 3, 400);
        return story.behind("olt")
                .joins(4, 1, 400)
                .refuses(2, 2)
                .at(2)
                .budget("olt", 900)
                .delivers();
    }

    @Test
    void onlyABranchWithoutRoomMayParkAViewerBesideAReserve() {
        judges(parkedBesideAReserve(300), parkedBesideAReserve(400), "parked beside a reserved tier");
    }

    private static Story parkedBesideAReserve(long westKbps) {
        Story story = Story.ofRing();
        story.header.getNetworkBuilder().getChannelsBuilder(2).setReserveKbps(4_500);
        SiteTiers.Builder tiers = SiteTiers.newBuilder();
        tiers.addFavouredBuilder().setChannel(3).setReserveKbps(4_500);
        tiers.addReservedBuilder().setChannel(3).setKbps(4_500);
        SiteRecord.Builder record = SiteRecord.newBuilder();
        record.getBudgetBuilder().setTiers(tiers);
        story.commits(record).install().behind("west").joins(4, 2, 400);
        return story.budget(4_600).budget("west", westKbps).delivers(holds(4, 2, 0, BUDGET));
    }

    @Test
    void aBranchsCutMayIgnoreAnotherLinksDeclarationOnlyWhileThatIsNews() {
        judges(
                eastIsCutAfter("", 5_000, 2.5),
                eastIsCutAfter("", 5_000, 4),
                "costs 6000 kbit/s, though it was planned after");
        judges(eastIsCutAfter("west", 2_000, 2.5), eastIsCutAfter("west", 2_000, 4), "on link west, version");
    }

    private static Story eastIsCutAfter(String link, long declaredKbps, double atS) {
        Story story =
                bothAtGoal().declares(link, 1, declaredKbps, Outcome.PENDING).at(atS);
        return story.linkReads("east", 2_000).budget("east", 2_000).cutsEarly(10_000, holds(1, 1, 1_500, BUDGET));
    }

    @Test
    void anUnseenCutOfABranchLowersNobodyElsewhereWhileTheRingHasRoom() {
        judges(
                bothAreLoweredAfterADipInTheEast(5_000),
                bothAreLoweredAfterADipInTheEast(10_000),
                "at priority 4 it was lowered");
    }

    private static Story bothAreLoweredAfterADipInTheEast(long ringKbps) {
        Story story = bothAtGoal()
                .budget(ringKbps)
                .delivers()
                .linkReads("east", 2_000)
                .at(2.05)
                .linkReads("east", 6_000)
                .at(2.1);
        return story.delivers()
                .restartsForwarder("kept")
                .grants()
                .reopens(holds(1, 1, 1_500, BUDGET), holds(4, 1, 1_500, BUDGET));
    }

    @Test
    void aBranchIsHeldToItsBudgetBetweenStepsToo() {
        judges(handsOffUnderACutThatStartsAt(10), handsOffUnderACutThatStartsAt(3), "on link west, it sent");
    }

    private static Story handsOffUnderACutThatStartsAt(int startS) {
        Story story = bothAtGoal().plans("west", 2_000, startS).at(2.9).budget("west", 2_000);
        story.delivers(holds(4, 1, 1_500, BUDGET).addHandoffKbps(4_500))
                .at(3.6)
                .counts(6_000)
                .at(3.8)
                .counts(6_000);
        return story.shows(story.delivery(), holds(4, 1, 1_500, BUDGET).setNumber(1_027));
    }

    /** The middle tier has no room on the ring, which carries the top one anyway. */
    @Test
    void aLoweredViewerIsOwedAHigherTierUnlessThatRoomIsWaitedFor() {
        judges(
                loweredBesideANeighbourWhoseLinkHas(50_000),
                loweredBesideANeighbourWhoseLinkHas(500),
                "could have had 4500");
    }

    private static Story loweredBesideANeighbourWhoseLinkHas(int kbps) {
        Story story = Story.ofRing().budget(20_000);
        story.header.getNetworkBuilder().getSitesBuilder(0).setUplinkKbps(20_000);
        story.behind("nowhere")
                .joins(1, 1, 4_500)
                .joins(11, 2, 4_500)
                .behind("east")
                .joins(4, 1, 1_500)
                .joins(2, 2, 400);
        story.measures(4, 50_000).measures(2, kbps).waitsUntil(9);
        return story.budget(10_000).delivers(holds(4, 1, 400, BUDGET));
    }

    /** The premium viewer's raise would put the basic one on a tier of its own, beside the west's. */
    @Test
    void theRingMayKeepRoomForThoseWhoMustGiveWayOnAFullBranch() {
        judges(refusedBesideAnEastOf(2_000), refusedBesideAnEastOf(3_500), "it was refused channel 3");
    }

    private static Story refusedBesideAnEastOf(long kbps) {
        Story story = Story.ofRing()
                .budget(3_900)
                .budget("east", kbps)
                .behind("west")
                .joins(1, 1, 1_500)
                .measures(1, 2_000);
        story.behind("east").joins(4, 1, 1_500).joins(2, 2, 400).measures(2, 4_000);
        return story.waitsUntil(5).behind("west").refuses(3, 3);
    }
}
