package tv.tiercast.core.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.protocol.ledger.Priority.BASIC;
import static tv.tiercast.protocol.ledger.Priority.CRITICAL;
import static tv.tiercast.protocol.ledger.Priority.PREMIUM;
import static tv.tiercast.protocol.ledger.Priority.STANDARD;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.site.SiteRequest;

/** The room that is kept for viewers who wait to be raised. Ladders begin 400, 800, 1,500, 2,500 and 4,500 kbit/s. */
class ClaimsTest {
    private static final Lineup LINEUP = Lineup.builtIn();

    @Test
    void theLastPercentGoesToAHigherPriorityBeforeANewcomer() {
        TestSite site = new TestSite(LINEUP, 121 * 400);
        for (int viewer = 1; viewer <= 120; viewer++) {
            site.join(viewer, viewer, CRITICAL, 400);
        }
        site.report(1, LinkState.of(800, 0));
        site.report(2, LinkState.of(800, 0));
        site.run(20_000);
        assertThat(site.ledger.loadKbps()).as("1% is left unspent").isEqualTo(120 * 400);

        assertThat(site.join(200, 200, BASIC, 400).getRefusalsList()).hasSize(1);
        assertThat(List.of(site.kbps(1), site.kbps(2))).containsExactlyInAnyOrder(400, 800);
    }

    @Test
    void aNewcomerGetsWhatTheClaimantsCannotUse() {
        TestSite site = new TestSite(LINEUP, 2700);
        for (int viewer = 1; viewer <= 3; viewer++) {
            site.join(viewer, viewer, CRITICAL, 800);
        }
        site.report(1, LinkState.of(1500, 0));
        site.report(2, LinkState.of(1500, 0));
        site.run(500);
        site.leave(3);

        assertThat(site.join(4, 4, BASIC, 400).getRefusalsList()).isEmpty();
        assertThat(List.of(site.kbps(1), site.kbps(2))).containsExactlyInAnyOrder(800, 1500);
    }

    /** Beside the premium viewer's claim to 4,500 there is room for the basic one's step, but not for both its groups. */
    @Test
    void aRaiseBesideAClaimIsChargedOnlyWhatItAdds() {
        TestSite site = new TestSite(LINEUP, 7_500);
        site.join(1, 1, PREMIUM, 4500);
        site.join(2, 2, BASIC, 800);
        site.join(3, 3, CRITICAL, 4500);
        int loweredKbps = site.kbps(1);
        site.report(1, LinkState.NONE);
        site.leave(3);
        site.budget(loweredKbps + 4_500 + 1_500);
        site.report(2, LinkState.of(1500, 0));

        site.run(12_000);

        assertThat(site.kbps(1)).isEqualTo(loweredKbps).isLessThan(4_500);
        assertThat(site.kbps(2)).isEqualTo(1_500);
    }

    /** The change makes the site tight, so all viewers are marked from a draft in which this one has left its seat. */
    @Test
    void aViewerWhoseReportsWaitForASlowLogMayChangeChannelIntoAShortage() {
        TestSite site = new TestSite(LINEUP, 20_000);
        site.join(1, 1, PREMIUM, 400);
        site.report(1, LinkState.wantingMore(LinkState.NONE));
        site.run(500);

        site.settle(Work.of(List.of(site.request(1, 2, "tv", PREMIUM, LinkState.of(7_800, 0)))));

        assertThat(site.kbps(1)).isEqualTo(4_500);
    }

    @Test
    void requestsThatComeTogetherAreJudgedOneAtATime() {
        TestSite site = new TestSite(LINEUP, 1200);
        site.tune(1, 1, "tv", PREMIUM);
        site.join(2, 2, CRITICAL, 800);
        site.join(3, 1, BASIC, 400);

        int before = site.records.size();
        int weak = LinkState.of(400, 0);
        site.submit(
                List.of(site.leaving(2), site.request(4, 4, "tv", BASIC, weak), site.request(5, 5, "tv", BASIC, weak)));

        assertThat(site.kbps(1)).isEqualTo(800);
        assertThat(site.records.subList(before, site.records.size()))
                .as("a departure, the raise, and two refusals")
                .extracting(record -> List.of(record.getChangesCount(), record.getRefusalsCount()))
                .containsExactly(List.of(1, 0), List.of(1, 0), List.of(0, 1), List.of(0, 1));
    }

    /** Basic's change is free beside standard. But it leaves the group that standard would fall to for critical. */
    @Test
    void aChannelChangeIsMeasuredAgainstEveryHigherPriority() {
        TestSite site = new TestSite(LINEUP, 2400);
        site.join(1, 1, CRITICAL, 400);
        site.join(2, 2, STANDARD, 800);
        site.join(3, 2, BASIC, 400);
        site.join(4, 4, CRITICAL, 800);
        site.report(1, LinkState.of(1500, 0));
        site.leave(4);
        site.budget(2100);

        site.join(3, 5, BASIC, 400);
        site.run(15_000);
        assertThat(site.kbps(1)).isEqualTo(1500);
    }

    @Test
    void aWeakViewerDoesNotForceAHigherPriorityDownWhileTheBudgetBinds() {
        TestSite site = new TestSite(LINEUP, 10_000);
        int[] ceilings = {800, 1500, 2500, 4500};
        for (int i = 0; i < ceilings.length; i++) {
            site.join(i + 1, 1, CRITICAL, ceilings[i]);
        }
        site.tune(5, 2, "tv", BASIC);

        SiteRecord record = site.join(6, 1, BASIC, 400);

        assertThat(record.getRefusals(0).getReason()).isEqualTo(Reason.CONSOLIDATION);
        assertThat(record.getChangesList()).isEmpty();
    }

    @Test
    void aPhoneDoesNotClaimADearerGroupThanItsGoalNeeds() {
        TestSite site = new TestSite(LINEUP, 8300);
        site.submit(List.of(site.request(1, 1, "phone", PREMIUM, LinkState.of(400, 0))));
        site.tune(2, 1, "tv", STANDARD);
        site.tune(3, 2, "tv", BASIC);
        site.report(1, TestSite.FAST);
        site.takeSurvey();

        SiteRecord record = site.commit(Work.of(List.of(site.request(4, 4, "tv", BASIC, LinkState.of(400, 0)))));

        assertThat(record.getRefusalsList()).isEmpty();
        assertThat(site.kbps(4)).isEqualTo(400);
    }

    @Test
    void aNewLeaderReviewsAtOnce() {
        TestSite site = new TestSite(LINEUP, 800);
        site.join(1, 1, CRITICAL, 400);
        site.join(2, 2, CRITICAL, 400);
        assertThat(site.tune(3, 4, "tv", PREMIUM).getRefusalsList()).hasSize(1);
        site.report(1, LinkState.of(800, 0));
        site.leave(2);
        site.takeOver(false);

        site.run(500);
        assertThat(site.kbps(1)).isEqualTo(800);
    }

    @Test
    void keptRoomLapsesWhileANewAgentIsNotYetHeard() {
        TestSite site = new TestSite(LINEUP, 400);
        site.join(1, 1, BASIC, 400);
        assertThat(site.tune(2, 2, "tv", PREMIUM).getRefusalsList()).hasSize(1);
        site.leave(1);
        site.takeOver(true);
        site.nowMs += 8_500;

        site.run(2_000);
        assertThat(site.join(3, 3, BASIC, 400).getRefusalsList()).isEmpty();
    }

    @Test
    void laterRisesDoNotPutOffARaise() {
        TestSite site = new TestSite(3, LINEUP, 5000);
        site.tune(1, 1, "tv", PREMIUM);
        site.budget(400);
        site.budget(500);
        site.run(100);
        site.budget(1000);
        for (int kbps = 1001; kbps <= 1016; kbps++) {
            site.run(500);
            site.budget(kbps);
        }

        assertThat(site.kbps(1)).isEqualTo(800);
    }

    @Test
    void aClaimEndsOnceItsViewerIsMeasuredAtItsGoal() {
        TestSite site = loweredPremium();
        site.report(1, LinkState.of(400, 0));
        site.run(4_000);
        site.report(1, LinkState.NONE);
        site.run(1_000);
        site.leave(2);

        assertThat(site.join(3, 4, BASIC, 400).getRefusalsList()).isEmpty();
    }

    /** The history tells by the mark whom the budget keeps low. */
    @Test
    void theLowestPrioritysMarkFollowsItsLinkToo() {
        TestSite site = new TestSite(LINEUP, 500);
        site.join(1, 1, BASIC, 400);
        site.report(1, TestSite.FAST);
        site.run(1_000);
        assertThat(site.ledger.rationed()).isEqualTo(1);

        site.report(1, LinkState.of(400, 0));
        site.run(1_000);
        assertThat(site.ledger.rationed()).isZero();
    }

    @Test
    void aLoneReportDoesNotEndAClaim() {
        TestSite site = loweredPremium();
        site.report(1, LinkState.of(400, 0, LinkState.THIN));
        site.run(1_000);
        site.leave(2);

        assertThat(site.join(3, 4, BASIC, 400).getRefusalsList()).hasSize(1);
    }

    /** No survey has come since it was resumed, so its state is set aside. It is not silent for that. */
    @Test
    void aViewerWhoseReportsShowNoRoomClaimsNoneWhenResumed() {
        TestSite site = new TestSite(LINEUP, 1000);
        site.join(1, 1, CRITICAL, 400);
        site.report(1, LinkState.of(400, 0, LinkState.UNPROVEN));
        site.measurements.accept(
                0,
                site.nextSurvey().toBuilder()
                        .setSurveyedVersion(site.ledger.version())
                        .build());
        site.budget(0);
        site.budget(1000);
        assertThat(site.kbps(1)).isEqualTo(400);

        SiteRecord record = site.settle(Work.of(List.of(site.request(2, 2, "tv", PREMIUM, LinkState.of(400, 0)))));

        assertThat(record.getRefusalsList()).isEmpty();
        assertThat(site.kbps(2)).isEqualTo(400);
    }

    @Test
    void aViewerWhoseLinkImprovedKeepsItsClaimInSilence() {
        TestSite site = new TestSite(LINEUP, 1000);
        site.join(1, 1, PREMIUM, 400);
        site.join(2, 2, CRITICAL, 400);
        site.report(1, TestSite.FAST);
        site.run(1_000);
        site.report(1, LinkState.NONE);
        site.run(1_000);
        site.leave(2);

        assertThat(site.join(3, 4, BASIC, 400).getRefusalsList()).hasSize(1);
    }

    @Test
    void aTakeoverDoesNotBringALapsedClaimBack() {
        TestSite site = loweredPremium();
        site.report(1, LinkState.NONE);
        site.run(25_000);
        site.takeOver(true);
        site.leave(2);

        assertThat(site.join(3, 4, BASIC, 400).getRefusalsList()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"14, 1", "17, 0"})
    void changesOfLeaderNeitherProlongNorShortenAClaim(int seconds, int refusals) {
        TestSite site = loweredPremium();
        site.takeOver(true);
        site.run(20_000);
        site.report(1, LinkState.NONE);
        for (int second = 0; second < seconds; second++) {
            site.run(1_000);
            site.takeOver(false);
        }
        site.leave(2);

        assertThat(site.join(3, 4, BASIC, 400).getRefusalsList()).hasSize(refusals);
    }

    @Test
    void aViewerThatFallsSilentAtAChangeOfLeaderGetsAClaimByBeingLowered() {
        TestSite site = new TestSite(LINEUP, 100_000);
        site.join(1, 1, PREMIUM, 800);
        site.join(2, 2, BASIC, 400);
        site.report(1, LinkState.NONE);
        site.run(500);
        site.takeOver(false);
        site.budget(800);
        site.leave(2);

        assertThat(site.join(3, 3, BASIC, 400).getRefusalsList()).hasSize(1);
    }

    @Test
    void aSilenceThatGoesOnCostsNoRecords() {
        TestSite site = loweredPremium();
        site.report(1, LinkState.NONE);
        site.run(1_000);
        int before = site.records.size();

        site.run(13_000);

        assertThat(site.records).hasSize(before);
    }

    @Test
    void aNewLeaderGivesNoClaimToALongSilentViewerThatItLowers() {
        TestSite site = new TestSite(LINEUP, 100_000);
        site.takeOver(true);
        site.join(1, 1, PREMIUM, 800);
        site.join(2, 2, BASIC, 400);
        site.report(1, LinkState.NONE);
        site.run(20_000);
        site.takeOver(false);
        site.budget(800);
        site.leave(2);

        assertThat(site.join(3, 3, BASIC, 400).getRefusalsList()).isEmpty();
    }

    /** The phone is left alone on a tier above its goal. */
    @Test
    void roomThatRegroupingFreesGoesToAHigherPriorityBeforeANewcomer() {
        TestSite site = new TestSite(LINEUP, 3300);
        site.join(1, 1, PREMIUM, 800);
        site.join(2, 2, PREMIUM, 2500);
        site.tune(3, 2, "phone", PREMIUM);
        site.report(1, LinkState.of(1500, 0));
        site.leave(2);
        assertThat(List.of(site.kbps(1), site.kbps(3))).containsExactly(800, 2500);

        assertThat(site.join(4, 4, BASIC, 400).getRefusalsList()).hasSize(1);
        assertThat(site.kbps(1)).isEqualTo(1500);
    }

    /** Regrouping the phone frees exactly the premium viewer's next step, which takes the last 1% too. */
    @Test
    void roomThatRegroupingFreesRaisesNoLowerPriorityWhileAHigherOneCouldUseIt() {
        TestSite site = new TestSite(LINEUP, 4400);
        site.join(1, 1, PREMIUM, 1500);
        site.join(2, 2, PREMIUM, 2500);
        site.tune(3, 2, "phone", PREMIUM);
        site.join(4, 4, BASIC, 400);
        site.report(1, TestSite.FAST);
        site.report(4, LinkState.of(800, 0));
        site.leave(2);
        assertThat(List.of(site.kbps(1), site.kbps(3), site.kbps(4))).containsExactly(1500, 2500, 400);

        site.run(30_000);

        assertThat(site.kbps(4)).isEqualTo(400);
    }

    /** Either no surveys come, or the leader itself is paused. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOutageDoesNotUseUpASilentViewersClaim(boolean paused) {
        TestSite site = loweredPremium();
        site.report(1, LinkState.NONE);
        site.run(1_000);
        if (paused) {
            site.nowMs += 20_000;
        } else {
            site.reporting = false;
            site.run(20_000);
            site.reporting = true;
        }
        site.run(1_000);
        site.leave(2);

        assertThat(site.join(3, 4, BASIC, 400).getRefusalsList()).hasSize(1);
    }

    @Test
    void aSilentViewerKeepsItsClaimWhenItAsksForItsOwnChannel() {
        TestSite site = loweredPremium();
        site.submit(List.of(site.request(1, 1, "tv", PREMIUM, LinkState.NONE)));
        site.leave(2);

        assertThat(site.join(3, 4, BASIC, 400).getRefusalsList()).hasSize(1);
    }

    @Test
    void aViewerThatIsResumedOnALoneReportKeepsItsClaim() {
        TestSite site = loweredPremium();
        site.budget(400);
        site.report(1, LinkState.of(400, 0, LinkState.THIN));
        site.run(500);
        site.budget(1000);
        assertThat(site.kbps(1)).isEqualTo(400);
        site.leave(2);

        assertThat(site.join(3, 4, BASIC, 400).getRefusalsList()).hasSize(1);
    }

    /** The survey was made before the viewer's tier was installed, and shows that its link has shrunk. */
    @Test
    void aStateThatIsSetAsideStillBoundsAClaim() {
        TestSite site = new TestSite(LINEUP, 2500);
        site.join(2, 2, CRITICAL, 800);
        long surveyedVersion = site.ledger.version();
        site.tune(1, 1, "tv", CRITICAL);
        assertThat(site.kbps(1)).isEqualTo(1500);
        site.report(1, LinkState.of(800, 0));
        site.measurements.accept(
                0,
                site.nextSurvey().toBuilder()
                        .setSurveyedVersion(surveyedVersion)
                        .build());
        site.settle(Work.of(List.of(site.leaving(2))));

        SiteRecord record = site.settle(Work.of(List.of(site.request(3, 4, "tv", BASIC, LinkState.of(400, 0)))));

        assertThat(record.getRefusalsList()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"CRITICAL, PREMIUM, 1", "STANDARD, BASIC, 1", "STANDARD, STANDARD, 0", "BASIC, BASIC, 0"})
    void keptRoomFollowsAChangeOfPriority(Priority changedTo, Priority newcomer, int refusals) {
        TestSite site = new TestSite(LINEUP, 800);
        SiteRequest admitted = site.request(1, 1, "tv", PREMIUM, LinkState.of(400, 0));
        site.submit(List.of(admitted));
        site.join(2, 2, BASIC, 400);
        site.join(3, 1, BASIC, 400);
        assertThat(site.join(1, 4, PREMIUM, 400).getRefusalsList()).hasSize(1);

        site.submit(List.of(site.request(1, 1, "tv", changedTo, admitted.getLink()).toBuilder()
                .setRequestKey(admitted.getRequestKey())
                .build()));
        site.leave(2);

        assertThat(site.join(4, 5, newcomer, 400).getRefusalsList()).hasSize(refusals);
    }

    /** Viewer 1 is on 400, and has room for 800 once viewer 2 leaves. */
    private static TestSite loweredPremium() {
        TestSite site = new TestSite(LINEUP, 1000);
        site.tune(1, 1, "tv", PREMIUM);
        site.join(2, 2, CRITICAL, 400);
        assertThat(site.kbps(1)).isEqualTo(400);
        return site;
    }

    /** It was at its goal when it was placed, and its link has improved since. */
    @Test
    void aSuccessorKnowsOfAClaimThatBeganWithoutAMove() {
        TestSite site = new TestSite(LINEUP, 800);
        site.join(1, 1, PREMIUM, 400);
        site.tune(2, 2, "tv", BASIC);
        site.report(1, LinkState.of(800, 0));
        site.run(1_000);
        site.report(1, LinkState.NONE);
        site.takeOver(true);
        site.run(1_000);
        site.leave(2);

        assertThat(site.join(3, 3, BASIC, 400).getRefusalsList()).hasSize(1);
    }

    @Test
    void aViewerThatHasLongBeenSilentGetsNoClaimByBeingLowered() {
        TestSite site = new TestSite(LINEUP, 100_000);
        site.join(1, 1, PREMIUM, 800);
        site.join(2, 2, BASIC, 400);
        site.report(1, LinkState.NONE);
        for (int second = 0; second < 20; second++) {
            site.report(2, LinkState.of(400, 0));
            site.run(1_000);
        }
        site.budget(800);
        site.takeOver(false);
        site.leave(2);

        assertThat(site.join(3, 3, BASIC, 400).getRefusalsList()).isEmpty();
    }
}
