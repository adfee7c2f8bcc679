package tv.tiercast.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.checker.Story.holds;
import static tv.tiercast.checker.Story.twoViewers;
import static tv.tiercast.protocol.ledger.Reason.BUDGET;
import static tv.tiercast.protocol.ledger.Reason.CONSOLIDATION;
import static tv.tiercast.protocol.ledger.Reason.OWN_LINK;
import static tv.tiercast.protocol.ledger.Reason.RECOVERY;
import static tv.tiercast.protocol.ledger.Reason.REQUESTED;

import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.checker.history.Fault;
import tv.tiercast.checker.history.ReportBounds;
import tv.tiercast.checker.history.SiteEvent;
import tv.tiercast.checker.history.UnreadReports;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.viewer.Answer;
import tv.tiercast.protocol.viewer.Assignment;

/** A passed-over viewer is raised in time, and its room is kept. In each test the last story is not allowed. */
class RaisingTest {
    private static final int AMPLE = 50_000;

    @Test
    void aViewerIsNotLeftLowWithAmpleBudget() {
        assertThat(recovered(AMPLE).waitsUntil(16).broken()).isEmpty();
        assertThat(recovered(1_900).waitsUntil(610).broken()).isEmpty();
        assertThat(recovered(AMPLE).fallsSilent(1).waitsUntil(610).broken()).isEmpty();
        assertThat(recovered(AMPLE).waitsUntil(18).broken()).containsExactly("priority");
        assertThat(recovered(AMPLE).waitsUntil(610).broken()).containsOnly("priority");
    }

    @Test
    void aWobbleOfTheBudgetRestartsNoHold() {
        assertThat(wobblesUntil(cutAgain(), 50).broken()).isEmpty();
        assertThat(wobblesUntil(cutAgain(), 60).broken()).containsExactly("priority");
    }

    private static Story wobblesUntil(Story story, int endS) {
        for (int atS = 20; atS <= endS; atS += 5) {
            story.waitsUntil(atS).budget(10_000 - 10 * (atS % 2)).delivers();
        }
        return story;
    }

    @Test
    void noClaimOfAHigherPriorityExcusesAWaitBeyondTheLongestHold() {
        assertThat(behindASilentViewer().waitsUntil(135).broken()).isEmpty();
        assertThat(behindASilentViewer().waitsUntil(145).verdict().toText()).contains("nothing had changed");
    }

    /** From 9 s there is room for one of the two to have its next tier. */
    private static Story behindASilentViewer() {
        Story story = new Story().budget(800).at(1).joins(1, 1, 400).joins(4, 2, 400);
        story.site(SiteEvent.newBuilder()
                .setViewer(1)
                .setBounds(ReportBounds.newBuilder().setLeastKbps(AMPLE).setMissed(3)));
        return story.measures(4, AMPLE).at(9).budget(2_000).delivers();
    }

    @Test
    void aRaiseThatIsVoidedEndsNoWait() {
        for (boolean voided : new boolean[] {false, true}) {
            Story story = recovered(AMPLE).waitsUntil(14).reported(1, AMPLE, AMPLE, AMPLE);
            story.commits(holds(1, 1, 4_500, RECOVERY)).reported(1, AMPLE, AMPLE, AMPLE);
            (voided ? story.voids() : story).delivers().waitsUntil(20);
            assertThat(story.verdict().violations().stream()
                            .anyMatch(found -> found.toString().contains("it was left at")))
                    .isEqualTo(voided);
        }
    }

    @Test
    void aWaitCountsFromALaterRiseOnlyIfAnEqualHasTakenTheEarlierRoom() {
        assertThat(risesWhileItWaits(true).waitsUntil(21).broken()).isEmpty();
        assertThat(risesWhileItWaits(true).waitsUntil(24).broken()).containsExactly("priority");
        assertThat(risesWhileItWaits(false).waitsUntil(21).broken()).containsExactly("priority");
    }

    /** There is room for a critical viewer's next tier from 9 s, and for much more from 14 s. */
    private static Story risesWhileItWaits(boolean equalTakesIt) {
        Story story = new Story().budget(400).at(1).measures(1, AMPLE).joins(1, 1, 400);
        story.at(9).budget(2_000).delivers().waitsUntil(14).budget(10_000).delivers();
        return equalTakesIt ? story.waitsUntil(15).joins(11, 2, 1_500) : story;
    }

    @Test
    void aViewerWhoseLeaveWasRefusedHasStoppedReporting() {
        for (int channel : new int[] {0, 2}) {
            Story story = recovered(AMPLE).asks(1, channel).hears(1, Answer.Outcome.REFUSED, Reason.TOO_OLD);
            assertThat(story.waitsUntil(25).broken()).isEqualTo(channel == 0 ? List.of() : List.of("priority"));
        }
    }

    @Test
    void aFailoverStopsTheClockButDoesNotRestartIt() {
        assertThat(recovered(AMPLE)
                        .waitsUntil(15)
                        .fault(Fault.Kind.PAUSE, Fault.Target.CONTROLLER, "", 0.1)
                        .waitsUntil(19)
                        .broken())
                .isEmpty();
        assertThat(recovered(AMPLE)
                        .waitsUntil(15)
                        .fault(Fault.Kind.PAUSE, Fault.Target.CONTROLLER, "", 0.1)
                        .waitsUntil(22)
                        .broken())
                .containsExactly("priority");
    }

    @Test
    void theClockStandsStillAfterALateTakeover() {
        assertThat(agentFailed().reopens().waitsUntil(34).broken()).isEmpty();
        assertThat(agentFailed().waitsUntil(34).broken()).containsExactly("priority");
        assertThat(agentFailed().reopens().waitsUntil(42).broken()).containsExactly("priority");
    }

    private static Story agentFailed() {
        return recovered(AMPLE)
                .waitsUntil(15)
                .fault(Fault.Kind.KILL, Fault.Target.AGENT, "", 0.1)
                .waitsUntil(22);
    }

    @Test
    void aRestartBesideADeadControllerStopsTheClockForFiveSeconds() {
        assertThat(restartedBesideADeadOne(12.4).waitsUntil(60).broken())
                .as("too soon for the first to count as absent")
                .isEmpty();
        assertThat(restartedBesideADeadOne(14).waitsUntil(23).broken()).isEmpty();
        assertThat(restartedBesideADeadOne(14).waitsUntil(28).broken()).containsExactly("priority");
    }

    @Test
    void aMoveInsideASnapshotEarnsAHoldDownThoughARequestWasOpen() {
        Story story = twoViewers()
                .measures(1, 2_000)
                .at(9)
                .asks(1, 3)
                .hears(1, Answer.Outcome.REFUSED, Reason.FORWARDER_DOWN);
        story.site(SiteEvent.newBuilder().setForwarderUp(false)).at(10).skips(1);
        story.shows(
                story.delivery().setWhole(true),
                holds(1, 1, 1_500, OWN_LINK).setNumber(3),
                holds(4, 2, 4_500, REQUESTED).setNumber(2));
        story.site(SiteEvent.newBuilder()
                .setViewer(1)
                .setAssignment(
                        Assignment.newBuilder().setNumber(3).setChannel(1).setKbps(1_500)));
        assertThat(story.measures(1, AMPLE).waitsUntil(28).broken()).isEmpty();
        assertThat(story.waitsUntil(46).broken()).containsExactly("priority");
    }

    @Test
    void aMoveInsideASnapshotEarnsAHoldDownThoughTheChannelChangedAfterIt() {
        for (boolean dropped : new boolean[] {true, false}) {
            Story story = twoViewers().measures(1, 2_000).at(9);
            story.site(SiteEvent.newBuilder().setForwarderUp(false)).skips(2);
            if (dropped) {
                story.told(holds(1, 1, 1_500, OWN_LINK).setNumber(3));
            }
            story.asks(1, 3).at(10);
            story.shows(
                    story.delivery().setWhole(true),
                    holds(1, 3, 1_500, REQUESTED).setNumber(4),
                    holds(4, 2, 4_500, REQUESTED).setNumber(2));
            story.told(holds(1, 3, 1_500, REQUESTED).setNumber(4)).hears(1, Answer.Outcome.ADMITTED, REQUESTED);
            assertThat(story.measures(1, AMPLE).waitsUntil(28).broken())
                    .isEqualTo(dropped ? List.of() : List.of("priority"));
        }
    }

    @Test
    void anAgentWithoutKeysReadsNoReportsUntilItReachesAController() {
        for (String disk : List.of("disk=empty", "disk=kept")) {
            Story story = lowered(AMPLE)
                    .fault(Fault.Kind.CUT_OFF, Fault.Target.SITE_LINK, "", 20)
                    .fault(Fault.Kind.KILL, Fault.Target.FORWARDER, disk, 0.1)
                    .fault(Fault.Kind.KILL, Fault.Target.AGENT, "", 0.1);
            assertThat(story.waitsUntil(30)
                            .budget(10_000)
                            .delivers()
                            .waitsUntil(42)
                            .broken())
                    .isEqualTo(disk.equals("disk=empty") ? List.of() : List.of("priority"));
        }
    }

    @Test
    void aRecordThatWasHeldUpIsNotJudgedByACeilingLearnedSince() {
        for (int linkKbps : new int[] {600, AMPLE}) {
            Story story = lowered(AMPLE)
                    .measures(1, linkKbps)
                    .fault(Fault.Kind.PAUSE, Fault.Target.CONTROLLER, "", 8)
                    .waitsUntil(12);
            assertThat(story.measures(1, AMPLE)
                            .waitsUntil(18)
                            .budget(5_000)
                            .delivers(holds(4, 2, 4_500, RECOVERY))
                            .broken())
                    .isEqualTo(linkKbps == AMPLE ? List.of("priority") : List.of());
        }
    }

    @Test
    void theLastPercentExcusesNoLargerWasteAndNoLowerPrioritysGain() {
        assertThat(lowered(AMPLE).budget(1_900).delivers().waitsUntil(60).broken())
                .containsOnly("priority");
        assertThat(lowered(AMPLE).budget(1_899).delivers().joins(14, 3, 400).broken())
                .isEmpty();
        assertThat(lowered(AMPLE).budget(1_900).delivers().joins(14, 3, 400).broken())
                .containsExactly("priority");
        assertThat(lowered(AMPLE)
                        .budget(1_900)
                        .delivers(holds(4, 2, 1_500, RECOVERY))
                        .broken())
                .containsExactly("priority");
    }

    @Test
    void aSilentViewersClaimLastsFifteenSecondsWhetherItWasLoweredOrAdmittedLow() {
        for (int atS : new int[] {26, 22}) {
            Story story = new Story()
                    .budget(800)
                    .at(1)
                    .measures(1, AMPLE)
                    .joins(1, 1, 400)
                    .joins(4, 2, 400)
                    .waitsUntil(10);
            assertThat(story.fallsSilent(1)
                            .waitsUntil(atS)
                            .budget(2_000)
                            .delivers()
                            .joins(14, 3, 400)
                            .broken())
                    .isEqualTo(atS == 26 ? List.of() : List.of("priority"));
        }
    }

    @Test
    void anOutageOfTheControllersDoesNotUseUpASilentViewersClaim() {
        for (int atS : new int[] {85, 74}) {
            Story story = lowered(AMPLE).fallsSilent(1).fault(Fault.Kind.KILL, Fault.Target.CONTROLLER, "", 60);
            assertThat(story.waitsUntil(atS)
                            .budget(2_000)
                            .delivers()
                            .joins(14, 3, 400)
                            .broken())
                    .isEqualTo(atS == 85 ? List.of() : List.of("priority"));
        }
    }

    @Test
    void severalRequestsMustBeRightOneAtATime() {
        assertThat(oneLeavesItsChannelAndOneJoins(3_400).broken())
                .as("the join could have come first")
                .isEmpty();
        assertThat(oneLeavesItsChannelAndOneJoins(2_300).broken()).containsExactly("priority");
    }

    @Test
    void aRequestMayEnterTheGroupThatARiseLeavesButNotTakeWhatAWeakLinkFrees() {
        assertThat(basicJoinsAsALinkMoves(400, 4_500, 1).broken()).isEmpty();
        assertThat(basicJoinsAsALinkMoves(1_500, 400, 3).broken()).containsOnly("priority");
    }

    /** The join costs as much as the group that the mover leaves. Without it, a premium viewer could rise. */
    private static Story basicJoinsAsALinkMoves(int fromKbps, int toKbps, int joined) {
        Story story = new Story().budget(400 + fromKbps + toKbps + 800).at(1).measures(2, 2_000);
        story.header.getNetworkBuilder().getChannelsBuilder(2).removeTiers(0);
        story.measures(1, fromKbps + 200).measures(11, toKbps + 200);
        return story.joins(2, 2, 400)
                .joins(1, 1, fromKbps)
                .joins(11, 1, toKbps)
                .waitsUntil(10)
                .measures(1, toKbps + 200)
                .waitsUntil(11)
                .asks(4, joined)
                .delivers(holds(4, joined, fromKbps, REQUESTED), holds(1, 1, toKbps, OWN_LINK));
    }

    @Test
    void onlyAViewersOwnDroppedReportsExcuseALateRaise() {
        assertThat(droppingEachSecond(-0.1, 0.1, 30).waitsUntil(30).broken()).isEmpty();
        assertThat(droppingEachSecond(-0.1, 0.1, 30).waitsUntil(50).broken())
                .as("the drops have ended")
                .containsOnly("priority");
        assertThat(droppingEachSecond(-0.1, 0.1, 11).waitsUntil(19).broken())
                .as("one report")
                .containsOnly("priority");
        assertThat(droppingEachSecond(0.1, 0.9, 30).waitsUntil(19).broken())
                .as("others' reports")
                .containsOnly("priority");
    }

    @Test
    void aVoidThatLeavesALowerPriorityWhatItHoldsGivesItNothing() {
        for (boolean delivered : new boolean[] {false, true}) {
            Story story = new Story()
                    .budget(5_000)
                    .at(1)
                    .measures(1, AMPLE)
                    .joins(1, 1, 400)
                    .joins(4, 2, 4_500)
                    .at(8);
            story.budget(800).commits(holds(4, 2, 400, BUDGET));
            assertThat((delivered ? story.delivers() : story.voids())
                            .budget(5_000)
                            .delivers(holds(4, 2, 4_500, RECOVERY))
                            .broken())
                    .isEqualTo(delivered ? List.of("priority") : List.of());
        }
    }

    @Test
    void aCeilingThatNoPlannerCouldHaveSeenGivesNoClaim() {
        for (int linkKbps : new int[] {600, AMPLE}) {
            Story story = lowered(linkKbps)
                    .fault(Fault.Kind.CUT_OFF, Fault.Target.SITE_LINK, "", 10)
                    .waitsUntil(12);
            story.measures(1, AMPLE)
                    .waitsUntil(19)
                    .fallsSilent(1)
                    .waitsUntil(25)
                    .budget(2_000)
                    .delivers();
            assertThat(story.joins(14, 3, 400).broken()).isEqualTo(linkKbps == AMPLE ? List.of("priority") : List.of());
        }
    }

    /** The viewers report on the whole second. The agent's socket drops datagrams in this part of each. */
    private static Story droppingEachSecond(double fromS, double untilS, int lastS) {
        Story story = recovered(AMPLE);
        for (int second = 11; second <= lastS; second++) {
            story.site(SiteEvent.newBuilder()
                    .setUnread(UnreadReports.newBuilder()
                            .addSites(0)
                            .setFromUs(Math.round((second + fromS) * 1e6))
                            .setUntilUs(Math.round((second + untilS) * 1e6))));
        }
        return story;
    }

    /** Channel 3 starts at 1,500. Its viewer moves to the critical viewer's group, and another joins channel 4, which does too. */
    private static Story oneLeavesItsChannelAndOneJoins(long budgetKbps) {
        Story story = new Story().budget(1_900);
        story.header.getNetworkBuilder().getChannelsBuilder(2).removeTiers(0);
        story.header.getNetworkBuilder().getChannelsBuilder(3).removeTiers(0);
        story.at(1).measures(1, 2_000).joins(1, 1, 400).joins(4, 3, 1_500).waitsUntil(10);
        return story.budget(budgetKbps)
                .delivers()
                .asks(4, 1)
                .asks(14, 4)
                .delivers(holds(4, 1, 400, REQUESTED), holds(14, 4, 1_500, REQUESTED));
    }

    @Test
    void aGroupIsOpenedForTheHighestPriorityInIt() {
        assertThat(basicRisesWith(3).broken())
                .as("a basic viewer is left to be lowered")
                .isEmpty();
        assertThat(basicRisesWith(24).broken()).containsExactly("priority");
    }

    /** A basic viewer rises with another, while a critical one waits for room that a third basic one could give. */
    private static Story basicRisesWith(long other) {
        Story story = new Story()
                .budget(5_300)
                .at(1)
                .measures(1, 2_000)
                .joins(1, 1, 400)
                .joins(14, 3, 4_500);
        story.joins(4, 2, 400).joins(other, 2, 400).at(8).budget(6_400);
        return story.delivers(holds(4, 2, 1_500, RECOVERY), holds(other, 2, 1_500, RECOVERY));
    }

    private static Story restartedBesideADeadOne(double atS) {
        return recovered(AMPLE)
                .waitsUntil(12)
                .fault(Fault.Kind.KILL, Fault.Target.CONTROLLER, "disk=kept", 100)
                .at(atS)
                .fault(Fault.Kind.KILL, Fault.Target.CONTROLLER, "disk=old", 0.2);
    }

    @Test
    void aFlappingUplinkHasALongerHold() {
        assertThat(cutAgain().waitsUntil(53).broken()).isEmpty();
        assertThat(cutAgain().waitsUntil(55).broken()).containsExactly("priority");
    }

    @Test
    void onlyAMoveDownOnABadReportEarnsAHoldDown() {
        Story weak = twoViewers().measures(1, 2_000).at(9).delivers(holds(1, 1, 1_500, OWN_LINK));
        assertThat(weak.measures(1, AMPLE).waitsUntil(28).broken()).isEmpty();

        Story regrouped =
                new Story().at(1).joins(1, 1, 4_500).measures(1, AMPLE).at(9);
        regrouped.header.getNetworkBuilder().getPolicyBuilder().setMaxGroups(1);
        regrouped.asks(11, 1).delivers(holds(11, 1, 400, REQUESTED), holds(1, 1, 400, CONSOLIDATION));
        assertThat(regrouped.at(10).joins(11, 2, 400).waitsUntil(19).broken()).containsExactly("priority");
    }

    @Test
    void noLowerPriorityIsRaisedWithTheRoom() {
        assertThat(lowered(AMPLE)
                        .budget(10_000)
                        .delivers(holds(4, 2, 4_500, RECOVERY))
                        .broken())
                .isEmpty();
        assertThat(lowered(1_900)
                        .budget(5_000)
                        .delivers(holds(4, 2, 4_500, RECOVERY))
                        .broken())
                .isEmpty();
        assertThat(lowered(AMPLE)
                        .budget(5_000)
                        .delivers(holds(4, 2, 4_500, RECOVERY))
                        .broken())
                .containsExactly("priority");
    }

    @Test
    void aViewerThatIsBrieflyUnmeasuredKeepsItsClaim() {
        assertThat(lowered(AMPLE)
                        .fallsSilent(1)
                        .at(30)
                        .budget(2_000)
                        .delivers()
                        .joins(14, 3, 400)
                        .broken())
                .isEmpty();
        assertThat(lowered(AMPLE)
                        .fallsSilent(1)
                        .at(14)
                        .budget(2_000)
                        .delivers()
                        .joins(14, 3, 400)
                        .broken())
                .containsExactly("priority");
    }

    @Test
    void theParkedResumeAtOnceAndInOrder() {
        assertThat(parked().budget(799)
                        .delivers(holds(1, 1, 400, RECOVERY))
                        .waitsUntil(9)
                        .broken())
                .isEmpty();
        assertThat(parked().budget(800)
                        .delivers(holds(1, 1, 400, RECOVERY))
                        .waitsUntil(5)
                        .broken())
                .containsExactly("priority");
        assertThat(parked().budget(400).delivers(holds(4, 2, 400, RECOVERY)).broken())
                .containsExactly("priority");
    }

    /** Both viewers have been cut to 400, and it is 10 s. */
    private static Story lowered(int criticalLinkKbps) {
        Story story = twoViewers().budget(800).delivers(holds(1, 1, 400, BUDGET), holds(4, 2, 400, BUDGET));
        return story.measures(1, criticalLinkKbps).waitsUntil(10);
    }

    private static Story recovered(int criticalLinkKbps) {
        return lowered(criticalLinkKbps).budget(10_000).delivers();
    }

    /** The budget returns for good at 18 s. */
    private static Story cutAgain() {
        Story story = recovered(AMPLE).at(13).delivers(holds(1, 1, 4_500, RECOVERY));
        return story.at(16)
                .budget(800)
                .delivers(holds(1, 1, 400, BUDGET))
                .at(18)
                .budget(10_000)
                .delivers();
    }

    private static Story parked() {
        return twoViewers()
                .budget(0)
                .delivers(holds(1, 1, 0, BUDGET), holds(4, 2, 0, BUDGET))
                .at(3);
    }
}
