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
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.checker.history.Fault;
import tv.tiercast.checker.history.RunEvent;
import tv.tiercast.checker.history.SiteEvent;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.forwarder.Holding;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.viewer.Answer;

/** No record lowers or parks a viewer so that it is passed over. In each test the last story is not allowed. */
class LoweringTest {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aDeepCutIsJudgedTierByTier(boolean showsDecisions) {
        assertThat(cutTo(2_000, showsDecisions, 1_500, 400).broken()).isEmpty();
        assertThat(cutTo(2_000, showsDecisions, 400, 1_500).broken()).containsExactly("priority");
    }

    @Test
    void aLowerPriorityIsNotRaisedWithWhatAHigherOneLost() {
        Story story =
                new Story().at(1).joins(1, 1, 4_500).joins(4, 2, 400).at(2).budget(2_000);
        assertThat(story.delivers(holds(1, 1, 400, BUDGET), holds(4, 2, 1_500, RECOVERY))
                        .broken())
                .containsOnly("priority");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void droppingEveryoneToTheLowestTierIsNoFit(boolean showsDecisions) {
        assertThat(cutTo(4_800, showsDecisions, 1_500, 1_500).broken()).isEmpty();
        assertThat(cutTo(4_800, showsDecisions, 400, 400).broken()).containsExactly("priority");
    }

    @Test
    void onePercentMayBeHeldBackButNotFromAPicture() {
        assertThat(cutTo(1_919, true, 400, 400).broken()).isEmpty();
        assertThat(cutTo(799, true, 400, 0).broken()).isEmpty();
        assertThat(cutTo(1_920, true, 400, 400).broken()).containsOnly("priority");
        assertThat(cutTo(800, true, 400, 0).broken()).containsExactly("priority");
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

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aParkingInsideAnInstallOfTwoRecordsIsJudged(boolean showsDecisions) {
        Story story = twoViewers();
        story.showsDecisions = showsDecisions;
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
        assertThat(cutTo(500, true, 400, 0).broken()).isEmpty();
        assertThat(cutTo(500, true, 0, 400).broken()).containsExactly("priority");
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
    void aLateRecordIsJudgedByTheReportsOfItsOwnTime() {
        for (double plannedS : new double[] {11, 23.9}) {
            Story story = new Story().at(1).measures(2, 50_000);
            story.plannedAtS = 1;
            story.joins(2, 1, 4_500).at(8).measures(2, 2_000).at(12).measures(2, 50_000);
            story.plannedAtS = plannedS;
            assertThat(story.at(24)
                            .delivers(holds(2, 1, 1_500, Reason.OWN_LINK))
                            .broken()
                            .contains("priority"))
                    .isEqualTo(plannedS > 12);
        }
    }

    @Test
    void aRecordThatWaitedOutAFaultIsDatedByTheNewestOfItsInstall() {
        for (double plannedS : new double[] {11, 23.9}) {
            Story story = new Story().at(1).measures(2, 50_000).joins(2, 1, 4_500);
            story.at(8).measures(2, 2_000).at(12).measures(2, 50_000);
            story.fault(Fault.Kind.CUT_OFF, Fault.Target.SITE_LINK, "", 2);
            story.plannedAtS = plannedS;
            story.at(24).commits(holds(2, 1, 1_500, Reason.OWN_LINK));
            story.plannedAtS = 23.9;
            assertThat(story.delivers().broken().contains("priority")).isEqualTo(plannedS > 12);
        }
    }

    @Test
    void aMendLowersNobodyWhoseReportsShowAmpleRoom() {
        for (int linkKbps : new int[] {5_000, 50_000}) {
            Story story =
                    new Story().at(1).measures(2, linkKbps).joins(2, 1, 4_500).at(10);
            story.fault(Fault.Kind.KILL, Fault.Target.FORWARDER, "disk=empty", 1)
                    .site(SiteEvent.newBuilder().setForwarderUp(false))
                    .at(11);
            story.shows(story.delivery().setWhole(true).setVersion(0));
            assertThat(story.mends(holds(2, 1, 400, Reason.HOLD_DOWN)).broken())
                    .isEqualTo(linkKbps == 5_000 ? List.of() : List.of("priority"));
        }
    }

    @Test
    void aSiteForgetsItsTableOnlyIfEveryAgentHasFailedThoughOneWasTakenOverLongAgo() {
        for (int pausedS : new int[] {20, 2}) {
            Story story = new Story().at(1).measures(2, 50_000).joins(2, 1, 400);
            story.header.setAgentsPerSite(2);
            story.at(7).reported(2, 50_000, 50_000, 50_000).delivers(holds(2, 1, 4_500, Reason.RECOVERY));
            story.at(8).coveredPause("first-agent", pausedS).waitsUntil(20);
            story.fault(Fault.Kind.KILL, Fault.Target.FORWARDER, "disk=empty", 1)
                    .fault(Fault.Kind.KILL, Fault.Target.AGENT, "", 1);
            story.site(SiteEvent.newBuilder().setForwarderUp(false)).at(21);
            story.shows(story.delivery().setWhole(true).setVersion(0));
            assertThat(story.mends(holds(2, 1, 400, Reason.HOLD_DOWN)).broken())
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
        assertThat(mendedAfterARise(Fault.Kind.KILL, Fault.Target.AGENT, 1_500).broken())
                .isEmpty();
        assertThat(mendedAfterARise(Fault.Kind.KILL, Fault.Target.AGENT, 400).broken())
                .containsExactly("priority");
        assertThat(mendedAfterARise(Fault.Kind.PAUSE, Fault.Target.AGENT, 1_500).broken())
                .containsExactly("priority");
        assertThat(mendedAfterARise(Fault.Kind.KILL, Fault.Target.FORWARDER, 1_500)
                        .broken())
                .containsExactly("priority");
    }

    @Test
    void anAgentThatFailsLongAfterItCouldHavePutTheTableBackExcusesNothing() {
        for (int failsS : new int[] {17, 19}) {
            Story story = new Story().at(1).measures(2, 50_000).joins(2, 1, 1_500);
            story.at(5).delivers(holds(2, 1, 4_500, RECOVERY)).fallsSilent(2).waitsUntil(15);
            story.fault(Fault.Kind.KILL, Fault.Target.FORWARDER, "disk=empty", 1);
            story.site(SiteEvent.newBuilder().setForwarderUp(false)).at(failsS);
            story.fault(Fault.Kind.KILL, Fault.Target.AGENT, "", 1).at(20);
            story.shows(story.delivery().setWhole(true).setVersion(0)).mends(holds(2, 1, 1_500, Reason.HOLD_DOWN));
            assertThat(story.broken()).isEqualTo(failsS == 17 ? List.of() : List.of("priority"));
        }
    }

    @Test
    void aSiteThatHasForgottenItsTableCannotKnowThatARequestAndARiseWereInstalledAsOne() {
        for (int kbps : new int[] {1_500, 400}) {
            Story story = new Story().at(1).measures(2, 50_000).asks(2, 1);
            story.commits(holds(2, 1, 1_500, Reason.REQUESTED)).delivers(holds(2, 1, 4_500, RECOVERY));
            story.hears(2, Answer.Outcome.ADMITTED, Reason.REQUESTED)
                    .fallsSilent(2)
                    .waitsUntil(15);
            story.fault(Fault.Kind.KILL, Fault.Target.FORWARDER, "disk=empty", 1)
                    .fault(Fault.Kind.KILL, Fault.Target.AGENT, "", 1);
            story.site(SiteEvent.newBuilder().setForwarderUp(false)).at(16);
            story.shows(story.delivery().setWhole(true).setVersion(0)).mends(holds(2, 1, kbps, Reason.HOLD_DOWN));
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
            story.budget(10_000)
                    .commitsSnapshot(holds(2, 1, 4_500, RECOVERY).setNumber(3))
                    .mends(holds(2, 1, kbps, Reason.HOLD_DOWN));
            assertThat(story.broken()).isEqualTo(kbps == 1_500 ? List.of() : List.of("priority"));
        }
    }

    @Test
    void aMendThatARaiseOvertookLowersNobodyWhomItLeavesAsInItsTable() {
        assertThat(raisedAfterTable1(5.001)
                        .commitsMendOf(1, heldDown(1_500))
                        .delivers(holds(2, 1, 4_500, RECOVERY))
                        .broken())
                .isEmpty();
    }

    @Test
    void itDoesLowerAViewerIfItIsDelivered() {
        assertThat(raisedAfterTable1(5.001)
                        .commitsMendOf(1, heldDown(1_500))
                        .delivers()
                        .broken())
                .containsExactly("priority");
    }

    @ParameterizedTest
    @CsvSource({"5.001, 1, 400", "5.001, 2, 1500", "9, 1, 1500"})
    void soItDoesBelowItsTableOrIfItWasPlannedAfterTheRaise(double atS, long table, int kbps) {
        assertThat(raisedAfterTable1(atS)
                        .commitsMendOf(table, heldDown(kbps))
                        .delivers(holds(2, 1, 4_500, RECOVERY))
                        .broken())
                .containsExactly("priority");
    }

    /** The raise is delivered at 5 s, and the story goes on at the given time. */
    private static Story raisedAfterTable1(double atS) {
        Story story = new Story().at(1).measures(2, 50_000).joins(2, 1, 1_500);
        return story.at(5).delivers(holds(2, 1, 4_500, RECOVERY)).at(atS);
    }

    private static Holding.Builder heldDown(int kbps) {
        return holds(2, 1, kbps, Reason.HOLD_DOWN);
    }

    private static Story mendedAfterARise(Fault.Kind alsoFault, Fault.Target of, int kbps) {
        Story story =
                new Story().at(1).measures(2, 50_000).joins(2, 1, 1_500).at(5).delivers(holds(2, 1, 4_500, RECOVERY));
        story.fallsSilent(2).waitsUntil(15).fault(Fault.Kind.KILL, Fault.Target.FORWARDER, "disk=empty", 1);
        story.fault(alsoFault, of, "", 1);
        story.site(SiteEvent.newBuilder().setForwarderUp(false)).at(16);
        return story.shows(story.delivery().setWhole(true).setVersion(0)).mends(holds(2, 1, kbps, Reason.HOLD_DOWN));
    }

    private static Story cutTo(long budgetKbps, boolean showsDecisions, int criticalKbps, int basicKbps) {
        Story story = twoViewers();
        story.showsDecisions = showsDecisions;
        return story.budget(budgetKbps).delivers(holds(1, 1, criticalKbps, BUDGET), holds(4, 2, basicKbps, BUDGET));
    }
}
