package tv.tiercast.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.checker.Story.holds;
import static tv.tiercast.checker.Story.twoViewers;
import static tv.tiercast.protocol.ledger.Reason.BUDGET;
import static tv.tiercast.protocol.ledger.Reason.CATALOG;
import static tv.tiercast.protocol.ledger.Reason.CONSOLIDATION;
import static tv.tiercast.protocol.ledger.Reason.OWN_LINK;
import static tv.tiercast.protocol.ledger.Reason.RECOVERY;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tv.tiercast.checker.history.Fault;
import tv.tiercast.checker.history.RunEvent;
import tv.tiercast.checker.history.SiteEvent;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.viewer.Answer;

/** No record lowers or parks a viewer so that it is passed over. In each test the last story is not allowed. */
class LoweringTest {
    @Test
    void aDeepCutIsJudgedTierByTier() {
        assertThat(cutTo(2_000, 1_500, 400).broken()).isEmpty();
        assertThat(cutTo(2_000, 400, 1_500).broken()).containsExactly("priority");
    }

    @Test
    void aLowerPriorityIsNotRaisedWithWhatAHigherOneLost() {
        Story story =
                new Story().at(1).joins(1, 1, 4_500).joins(4, 2, 400).at(2).budget(2_000);
        assertThat(story.delivers(holds(1, 1, 400, BUDGET), holds(4, 2, 1_500, RECOVERY))
                        .broken())
                .containsOnly("priority");
    }

    @Test
    void droppingEveryoneToTheLowestTierIsNoFit() {
        assertThat(cutTo(4_800, 1_500, 1_500).broken()).isEmpty();
        assertThat(cutTo(4_800, 400, 400).broken()).containsExactly("priority");
    }

    @Test
    void onePercentMayBeHeldBackButNotFromAPicture() {
        assertThat(cutTo(1_919, 400, 400).broken()).isEmpty();
        assertThat(cutTo(799, 400, 0).broken()).isEmpty();
        assertThat(cutTo(1_920, 400, 400).broken()).containsOnly("priority");
        assertThat(cutTo(800, 400, 0).broken()).containsExactly("priority");
    }

    @ParameterizedTest
    @EnumSource(
            names = {
                "REQUESTED",
                "OWN_LINK",
                "LOSS",
                "BUDGET",
                "PRIORITY",
                "HOLD_DOWN",
                "CONSOLIDATION",
                "RECOVERY",
                "TRIAL",
                "CATALOG"
            })
    void onlyItsReportsExcuseALoweringAndNoReasonDoes(Reason reason) {
        assertThat(twoViewers()
                        .measures(1, 2_000)
                        .at(9)
                        .budget(6_000)
                        .delivers(holds(1, 1, 1_500, reason))
                        .broken())
                .isEmpty();
        assertThat(twoViewers()
                        .measures(1, 50_000)
                        .at(9)
                        .budget(6_000)
                        .delivers(holds(1, 1, 1_500, reason))
                        .broken())
                .containsExactly("priority");
    }

    @Test
    void lossExcusesOnlyALoweringThatMayScoreBetter() {
        assertThat(twoViewers()
                        .measures(1, 50_000, 3_000)
                        .at(9)
                        .delivers(holds(1, 1, 1_500, OWN_LINK))
                        .broken())
                .isEmpty();
        assertThat(twoViewers()
                        .measures(1, 50_000, 100)
                        .at(9)
                        .delivers(holds(1, 1, 1_500, OWN_LINK))
                        .broken())
                .containsExactly("priority");
    }

    @Test
    void aParkingInsideAnInstallOfTwoRecordsIsJudged() {
        Story story = twoViewers();
        assertThat(story.budget(4_600)
                        .commits(holds(1, 1, 0, BUDGET))
                        .delivers()
                        .broken())
                .containsExactly("priority");
    }

    @Test
    void aRecordIsJudgedEvenIfTheNextTakesItBack() {
        for (long victim : new long[] {4, 1}) {
            int channel = victim == 1 ? 1 : 2;
            Story story = twoViewers().budget(6_000).commits(holds(victim, channel, 1_500, BUDGET));
            assertThat(story.budget(10_000)
                            .delivers(holds(victim, channel, 4_500, RECOVERY))
                            .broken())
                    .isEqualTo(victim == 4 ? List.of() : List.of("priority"));
        }
    }

    @Test
    void theLowerPriorityIsParkedFirst() {
        assertThat(cutTo(500, 400, 0).broken()).isEmpty();
        assertThat(cutTo(500, 0, 400).broken()).containsExactly("priority");
    }

    @Test
    void silentViewersOfALowerPriorityHaveNoClaimToAChannelsGroups() {
        for (long holder : new long[] {11, 14}) {
            Story story =
                    new Story().at(1).joins(1, 1, 4_500).joins(holder, 1, 1_500).fallsSilent(holder);
            story.header.getNetworkBuilder().getPolicyBuilder().setMaxGroups(2);
            story.at(9).asks(21, 1).delivers(holds(21, 1, 400, Reason.REQUESTED), holds(1, 1, 1_500, CONSOLIDATION));
            assertThat(story.broken()).isEqualTo(holder == 11 ? List.of() : List.of("priority"));
        }
    }

    @Test
    void aRecordIsJudgedByTheCatalogThatItNames() {
        for (int kbps : new int[] {1_500, 400}) {
            Story story = twoViewers();
            NetworkConfig.Builder network =
                    story.header.getNetwork().toBuilder().setVersion(2);
            network.getChannelsBuilder(0).removeTiers(2);
            story.run(RunEvent.newBuilder().setNetwork(network)).at(3).configVersion = 2;
            assertThat(story.delivers(holds(1, 1, kbps, CATALOG)).broken())
                    .isEqualTo(kbps == 1_500 ? List.of() : List.of("priority"));
        }
    }

    @Test
    void anOpeningOnAnEmptyDiskLowersNobodyHoweverThinItsHeadroom() {
        for (int kbps : new int[] {4_500, 400}) {
            Story story = new Story()
                    .at(1)
                    .measures(2, 5_000)
                    .joins(2, 1, 4_500)
                    .at(10)
                    .restartsForwarder("empty");
            assertThat(story.reopensEmptyDisk(holds(2, 1, kbps, Reason.HOLD_DOWN))
                            .broken())
                    .isEqualTo(kbps == 4_500 ? List.of() : List.of("priority"));
        }
    }

    @Test
    void aSiteForgetsItsTableOnlyIfEveryAgentHasFailedThoughOneWasTakenOverLongAgo() {
        for (int pausedS : new int[] {20, 2}) {
            Story story = new Story().at(1).measures(2, 50_000).joins(2, 1, 400);
            story.header.setAgentsPerSite(2);
            story.at(8).coveredPause("first-agent", pausedS).waitsUntil(20);
            story.reported(2, 50_000, 50_000, 50_000).deliversUntold(holds(2, 1, 4_500, Reason.RECOVERY));
            story.fault(Fault.Kind.KILL, Fault.Target.FORWARDER, "disk=empty", 1)
                    .fault(Fault.Kind.KILL, Fault.Target.AGENT, "", 1);
            story.site(SiteEvent.newBuilder().setForwarderUp(false)).at(21);
            assertThat(story.reopensEmptyDisk(holds(2, 1, 400, Reason.HOLD_DOWN))
                            .broken())
                    .isEqualTo(pausedS == 20 ? List.of() : List.of("priority"));
        }
    }

    @Test
    void theLastPercentExcusesNoLoweringButACuts() {
        for (int budgetKbps : new int[] {5_999, 6_000}) {
            Story story = new Story()
                    .budget(budgetKbps)
                    .at(1)
                    .joins(4, 2, 4_500)
                    .at(2)
                    .asks(1, 1);
            assertThat(story.delivers(holds(1, 1, 4_500, Reason.REQUESTED), holds(4, 2, 400, Reason.PRIORITY))
                            .broken())
                    .isEqualTo(budgetKbps == 5_999 ? List.of() : List.of("priority"));
        }
    }

    @Test
    void aSiteThatHasForgottenItsTableNeedNotGiveARiseBackUnmeasured() {
        assertThat(openedAfterARise(Fault.Kind.KILL, Fault.Target.AGENT, 1_500).broken())
                .isEmpty();
        assertThat(openedAfterARise(Fault.Kind.KILL, Fault.Target.AGENT, 400).broken())
                .containsExactly("priority");
        assertThat(openedAfterARise(Fault.Kind.PAUSE, Fault.Target.AGENT, 1_500).broken())
                .containsExactly("priority");
        assertThat(openedAfterARise(Fault.Kind.KILL, Fault.Target.FORWARDER, 1_500)
                        .broken())
                .containsExactly("priority");
    }

    @Test
    void butItKeepsARiseThatTheViewerHasHeard() {
        Story story = new Story().at(1).measures(2, 50_000).joins(2, 1, 1_500);
        story.at(5).delivers(holds(2, 1, 4_500, RECOVERY));
        story.fault(Fault.Kind.KILL, Fault.Target.AGENT, "", 0.5).restartsForwarder("empty");
        assertThat(story.reopensEmptyDisk(holds(2, 1, 1_500, Reason.HOLD_DOWN)).broken())
                .containsExactly("priority");
    }

    @Test
    void butItKeepsARiseThatTheControllersHaveHadTimeToHearOf() {
        Story story = new Story().at(1).measures(2, 50_000).joins(2, 1, 1_500);
        story.at(5).delivers(holds(2, 1, 4_500, RECOVERY)).waitsUntil(7);
        story.fault(Fault.Kind.KILL, Fault.Target.AGENT, "", 0.5).restartsForwarder("empty");
        assertThat(story.reopensEmptyDisk(holds(2, 1, 1_500, Reason.HOLD_DOWN)).broken())
                .containsExactly("priority");
    }

    @Test
    void anAgentThatFailsLongAfterItCouldHavePutTheTableBackExcusesNothing() {
        for (int failsS : new int[] {7, 9}) {
            Story story = new Story().at(1).measures(2, 50_000).joins(2, 1, 1_500);
            story.at(5).deliversUntold(holds(2, 1, 4_500, RECOVERY));
            story.fault(Fault.Kind.KILL, Fault.Target.FORWARDER, "disk=empty", 1);
            story.site(SiteEvent.newBuilder().setForwarderUp(false)).at(failsS);
            story.fault(Fault.Kind.KILL, Fault.Target.AGENT, "", 1).at(20);
            story.reopensEmptyDisk(holds(2, 1, 1_500, Reason.HOLD_DOWN));
            assertThat(story.broken()).isEqualTo(failsS == 7 ? List.of() : List.of("priority"));
        }
    }

    @Test
    void aSiteThatHasForgottenItsTableCannotKnowThatARequestAndARiseWereInstalledAsOne() {
        for (int kbps : new int[] {1_500, 400}) {
            Story story = new Story().at(1).measures(2, 50_000).asks(2, 1);
            story.commits(holds(2, 1, 1_500, Reason.REQUESTED)).deliversUntold(holds(2, 1, 4_500, RECOVERY));
            story.hears(2, Answer.Outcome.ADMITTED, Reason.REQUESTED);
            story.fault(Fault.Kind.KILL, Fault.Target.FORWARDER, "disk=empty", 1)
                    .fault(Fault.Kind.KILL, Fault.Target.AGENT, "", 1);
            story.site(SiteEvent.newBuilder().setForwarderUp(false)).at(16);
            story.reopensEmptyDisk(holds(2, 1, kbps, Reason.HOLD_DOWN));
            assertThat(story.broken()).isEqualTo(kbps == 1_500 ? List.of() : List.of("priority"));
        }
    }

    @Test
    void anOlderTableGivesAnUnmeasuredViewerNoRightToMoreThanWasInstalled() {
        for (int kbps : new int[] {1_500, 400}) {
            Story story = new Story().at(1).measures(2, 50_000).joins(2, 1, 4_500);
            story.at(5)
                    .budget(1_500)
                    .delivers(holds(2, 1, 1_500, Reason.BUDGET))
                    .waitsUntil(15)
                    .fallsSilent(2);
            story.fault(Fault.Kind.KILL, Fault.Target.FORWARDER, "disk=old", 1);
            story.site(SiteEvent.newBuilder().setForwarderUp(false)).at(16);
            story.shows(
                    story.delivery().setWhole(true).setVersion(1),
                    holds(2, 1, 4_500, Reason.REQUESTED).setNumber(1));
            story.budget(10_000).grants().reopens(holds(2, 1, kbps, Reason.HOLD_DOWN));
            assertThat(story.broken()).isEqualTo(kbps == 1_500 ? List.of() : List.of("priority"));
        }
    }

    private static Story openedAfterARise(Fault.Kind alsoFault, Fault.Target of, int kbps) {
        Story story = new Story()
                .at(1)
                .measures(2, 50_000)
                .joins(2, 1, 1_500)
                .at(5)
                .deliversUntold(holds(2, 1, 4_500, RECOVERY));
        story.fault(Fault.Kind.KILL, Fault.Target.FORWARDER, "disk=empty", 1);
        story.fault(alsoFault, of, "", 1);
        story.site(SiteEvent.newBuilder().setForwarderUp(false)).at(16);
        return story.reopensEmptyDisk(holds(2, 1, kbps, Reason.HOLD_DOWN));
    }

    private static Story cutTo(long budgetKbps, int criticalKbps, int basicKbps) {
        return twoViewers()
                .budget(budgetKbps)
                .delivers(holds(1, 1, criticalKbps, BUDGET), holds(4, 2, basicKbps, BUDGET));
    }
}
