package tv.tiercast.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.checker.Story.holds;
import static tv.tiercast.protocol.ledger.Reason.BUDGET;
import static tv.tiercast.protocol.ledger.Reason.RECOVERY;

import org.junit.jupiter.api.Test;
import tv.tiercast.checker.history.DeclarationAnswered.Outcome;

/** Faults planted below the uplink, each beside the right deed. The uplink's rules alone would pass most of them. */
class BranchesTest {
    /** A critical viewer in the east and a basic one in the west, both at goal on channel 1. */
    private static Story bothAtGoal() {
        return Story.ofRing()
                .behind("east")
                .joins(1, 1, 4_500)
                .behind("west")
                .joins(4, 1, 4_500)
                .at(2);
    }

    private static void finds(Story story, String words) {
        assertThat(story.findings()).isNotEmpty().allMatch(finding -> finding.contains(words));
    }

    private static void passes(Story story) {
        assertThat(story.findings()).isEmpty();
    }

    @Test
    void aGroupCostsOnceOnEachLinkOfItsWay() {
        passes(bothAtGoal().behind("olt").joins(2, 1, 4_500).joins(12, 2, 400));
        finds(bothAtGoal().behind("olt").joins(2, 1, 4_500).joins(12, 2, 1_500), "on link olt, its groups cost 6000");
        finds(bothAtGoal().behind("olt").joins(2, 2, 4_500), "on link east, its groups cost 9000");
    }

    @Test
    void aLinkKeepsToWhatIsInForceForIt() {
        passes(bothAtGoal()
                .declares("west", 1, 5_000, Outcome.IN_FORCE)
                .budget("west", 5_000)
                .delivers());
        finds(
                bothAtGoal()
                        .declares("west", 1, 5_000, Outcome.IN_FORCE)
                        .budget("east", 5_000)
                        .delivers(),
                "on link west, it delivers under a budget of 6000");
        finds(bothAtGoal().budget("olt", 6_000).delivers(), "on link olt, it delivers under a budget of 6000");
    }

    @Test
    void aBranchsReadingBindsItUntilItEnds() {
        passes(bothAtGoal()
                .linkReads("west", 2_000)
                .budget("west", 2_000)
                .cutsEarly(10_000, holds(4, 1, 1_500, BUDGET)));
        finds(bothAtGoal().linkReads("west", 2_000).waitsUntil(9), "on link west, it delivers under a budget of 6000");
        finds(
                bothAtGoal().linkReads("olt", 1_000).at(4).behind("olt").joins(2, 2, 1_500),
                "on link olt, its load rose to 1500");
        finds(
                bothAtGoal()
                        .linkReads("east", 2_000)
                        .budget("west", 2_000)
                        .cutsEarly(10_000, holds(4, 1, 1_500, BUDGET)),
                "on link west, it fell back to 2000 kbit/s, which no link reading");
    }

    @Test
    void aBranchsLowerTierMustFitTheRingToo() {
        finds(
                bothAtGoal().budget(5_000).delivers().budget("west", 2_000).delivers(holds(4, 1, 1_500, BUDGET)),
                "its groups cost 6000 kbit/s, over a budget of 5000");
    }

    @Test
    void aHandoffCountsOnEveryLink() {
        passes(raisedWithAHandoff("east"));
        finds(raisedWithAHandoff("olt"), "on link olt, handoffs raise the load to 6000");
    }

    private static Story raisedWithAHandoff(String link) {
        return Story.ofRing()
                .behind(link)
                .joins(3, 1, 1_500)
                .measures(3, 50_000)
                .at(9)
                .delivers(holds(3, 1, 4_500, RECOVERY).addHandoffKbps(1_500));
    }

    @Test
    void aBranchsCutLowersItsLowestPriority() {
        passes(twoInTheEast().delivers(holds(4, 2, 400, BUDGET)));
        finds(twoInTheEast().delivers(holds(1, 1, 1_500, BUDGET)), "could have had 4500");
    }

    private static Story twoInTheEast() {
        return Story.ofRing()
                .behind("east")
                .joins(1, 1, 4_500)
                .joins(4, 2, 1_500)
                .at(2)
                .budget("east", 5_000);
    }

    @Test
    void aBranchsCutLowersNobodyElsewhereWhileTheRingHasRoom() {
        passes(bothAtGoal().budget("east", 2_000).delivers(holds(1, 1, 1_500, BUDGET)));
        finds(
                bothAtGoal().budget("east", 2_000).delivers(holds(1, 1, 1_500, BUDGET), holds(4, 1, 1_500, BUDGET)),
                "at priority 4 it was lowered");
    }

    @Test
    void onAFullRingTheLowerPriorityGivesWayWhereverItIs() {
        passes(onAFullRing().delivers(holds(1, 1, 1_500, BUDGET), holds(4, 1, 1_500, BUDGET)));
        finds(onAFullRing().delivers(holds(1, 1, 400, BUDGET)), "could have had 1500");
    }

    private static Story onAFullRing() {
        return bothAtGoal().budget(5_000).delivers().budget("east", 2_000);
    }

    /** Lowering the basic viewer would free the east, and add its lowest tier to the ring beside the west's. */
    @Test
    void roomThatWouldOverfillTheRingIsNobodys() {
        passes(sharedWithTheWest(6_300).delivers(holds(2, 1, 1_500, BUDGET)));
        finds(sharedWithTheWest(6_500).delivers(holds(2, 1, 1_500, BUDGET)), "could have had 4500");
    }

    private static Story sharedWithTheWest(long ringKbps) {
        Story story = Story.ofRing()
                .behind("west")
                .joins(1, 2, 1_500)
                .behind("east")
                .joins(4, 2, 1_500)
                .joins(2, 1, 4_500);
        return story.at(2).budget(ringKbps).budget("east", 5_000);
    }

    @Test
    void aRequestIsRefusedOnlyIfItsOwnWayLacksRoom() {
        passes(bothAtGoal().budget("east", 4_600).delivers().behind("olt").refuses(14, 2));
        finds(bothAtGoal().budget("east", 4_600).delivers().behind("west").refuses(14, 2), "it was refused channel 2");
    }

    @Test
    void aRefusedRequestsRoomIsKeptOnItsBranch() {
        passes(refusedInTheOlt().behind("west").joins(14, 3, 400));
        finds(refusedInTheOlt().joins(14, 3, 400), "gave room that had come free");
    }

    private static Story refusedInTheOlt() {
        Story story =
                Story.ofRing().budget("olt", 500).behind("olt").joins(1, 1, 400).refuses(2, 2);
        return story.at(2).budget("olt", 900).delivers();
    }

    @Test
    void aViewerIsRaisedWhenItsBranchHasRoom() {
        passes(loweredInTheEast().waitsUntil(30));
        assertThat(loweredInTheEast()
                        .at(8)
                        .budget("east", 6_000)
                        .delivers()
                        .waitsUntil(30)
                        .findings())
                .anyMatch(finding -> finding.contains("it could have had 4500 for"));
    }

    @Test
    void noLowerPriorityTakesTheRoomThatAViewerWaitsForOnItsBranch() {
        passes(waitingInTheEast().behind("west").joins(14, 2, 1_500));
        finds(waitingInTheEast().behind("east").joins(14, 2, 1_500), "went to lower priorities");
    }

    private static Story waitingInTheEast() {
        return loweredInTheEast().waitsUntil(8).budget("east", 5_000).delivers();
    }

    private static Story loweredInTheEast() {
        return bothAtGoal()
                .measures(1, 50_000)
                .declares("east", 0, 2_000, Outcome.FAILED)
                .budget("east", 2_000)
                .delivers(holds(1, 1, 1_500, BUDGET));
    }
}
