package tv.tiercast.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.checker.Story.holds;
import static tv.tiercast.checker.Story.twoViewers;
import static tv.tiercast.checker.history.DeclarationAnswered.Outcome.IN_FORCE;
import static tv.tiercast.checker.history.DeclarationAnswered.Outcome.PENDING;
import static tv.tiercast.protocol.ledger.Reason.BUDGET;
import static tv.tiercast.protocol.ledger.Reason.OWN_LINK;
import static tv.tiercast.protocol.ledger.Reason.REQUESTED;
import static tv.tiercast.protocol.viewer.Answer.Outcome.ADMITTED;
import static tv.tiercast.protocol.viewer.Answer.Outcome.REFUSED;

import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.checker.history.DeclarationAnswered;
import tv.tiercast.checker.history.Fault;
import tv.tiercast.checker.history.History;
import tv.tiercast.checker.history.HistoryStore;
import tv.tiercast.checker.history.HistoryWriter;
import tv.tiercast.checker.history.PartVerdict;
import tv.tiercast.checker.history.RequestSent;
import tv.tiercast.checker.history.RunEvent;
import tv.tiercast.checker.history.SiteEvent;
import tv.tiercast.checker.history.Tally;
import tv.tiercast.checker.history.UnreadReports;
import tv.tiercast.protocol.forwarder.Counters;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteSnapshot;
import tv.tiercast.protocol.viewer.Answer;

/** Most tests tell two stories that differ in one thing: the first is allowed, and the second is not. */
class CheckerTest {
    @Test
    void aNewAgentMustTellEveryViewerWhoseReportsReachIt() {
        for (boolean silent : new boolean[] {true, false}) {
            Story story = twoViewers().fault(Fault.Kind.KILL, Fault.Target.AGENT, "", 1);
            (silent ? story.fallsSilent(4) : story.measures(4, 50_000))
                    .at(4)
                    .budget(5_000)
                    .commits(holds(4, 2, 400, BUDGET));
            story.shows(story.untoldInstall());
            assertThat(story.waitsUntil(12).broken()).isEqualTo(silent ? List.of() : List.of("durable"));
        }
    }

    @Test
    void whatASiteHostHasFoundCountsAsIfTheRunnerHadFoundIt() {
        Story story = twoViewers().measures(4, 50_000).at(4).budget(5_000).commits(holds(4, 2, 400, BUDGET));
        story.shows(story.untoldInstall());
        History atHost = History.open(story.waitsUntil(12).record());
        HistoryStore atRunner = HistoryStore.inMemory();
        try (HistoryWriter<RunEvent> run = HistoryWriter.forRun(atRunner);
                HistoryWriter<PartVerdict> verdicts = HistoryWriter.create(atRunner, Checker.VERDICTS_FILE)) {
            atHost.runEvents().forEach(run::write);
            Checker.checkParts(atHost).forEach(verdicts::write);
        }

        Verdict addedUp = Checker.check(History.open(atRunner));

        assertThat(addedUp.counts()).containsEntry("durable", 1L);
        assertThat(addedUp.toJson()).isEqualTo(Checker.check(atHost).toJson().put("parts_judged_elsewhere", 1));
    }

    @Test
    void aRunMustHaveItsFaultsAndSomeTraffic() {
        assertThat(twoViewers().verdict().passed()).isTrue();
        assertThat(new Story().verdict().doubts()).contains("no viewer was admitted");
        Story unfired = twoViewers();
        unfired.header.setExpectedFaults(1);
        Verdict verdict = unfired.verdict();
        assertThat(verdict.passed()).isFalse();
        assertThat(verdict.toText()).contains("only 0 of 1 faults fired");
    }

    @Test
    void aRunDoesNotPassIfAnAgentWithNoFaultDropsManyReports() {
        assertThat(dropping(twoViewers(), 20).passed()).isTrue();
        assertThat(dropping(twoViewers().fault(Fault.Kind.PAUSE, Fault.Target.AGENT, "", 1), 500)
                        .passed())
                .isTrue();
        assertThat(dropping(twoViewers(), 21).doubts())
                .singleElement()
                .asString()
                .contains("21 datagrams unread");
    }

    @Test
    void aRunDoesNotPassIfARequestIsRefusedForOverloadWithNoFault() {
        assertThat(shedding(twoViewers()).doubts())
                .singleElement()
                .asString()
                .contains("1 requests were refused as OVERLOAD");
        assertThat(shedding(afterAPause().at(22)).doubts()).isEmpty();
        assertThat(shedding(afterAPause().at(24)).doubts()).hasSize(1);
    }

    private static Story afterAPause() {
        return twoViewers().fault(Fault.Kind.PAUSE, Fault.Target.CONTROLLER, "", 1);
    }

    private static Verdict shedding(Story story) {
        return story.asks(4, 3)
                .hears(4, Answer.Outcome.REFUSED, Reason.OVERLOAD)
                .verdict();
    }

    /** Of 1,010 reports. */
    private static Verdict dropping(Story story, int datagrams) {
        UnreadReports.Builder unread = UnreadReports.newBuilder().addSites(0).setDropped(datagrams);
        return story.site(SiteEvent.newBuilder()
                        .setUnread(unread.setFromUs(2_000_000).setUntilUs(2_100_000)))
                .site(SiteEvent.newBuilder().setTally(Tally.newBuilder().setReportsSent(1_000)))
                .verdict();
    }

    @Test
    void aViolationNamesThePromiseTheViewerAndItsEvents() {
        Verdict verdict = twoViewers().delivers(holds(4, 0, 0, BUDGET)).verdict();
        assertThat(verdict.counts()).hasSize(7).containsEntry("never_dropped", 1L);
        assertThat(verdict.toText())
                .contains("never_dropped at 2.000 s, site 0, viewer 4", "sent request 2 for channel 2");
        assertThat(verdict.toJson().at("/details/0/viewer").asLong()).isEqualTo(4);
    }

    @Test
    void aLateLabIsNamedBesideViolationsButExcusesNone() {
        Story story = twoViewers().delivers(holds(4, 0, 0, BUDGET));
        Verdict verdict = story.site(
                        SiteEvent.newBuilder().setTally(Tally.newBuilder().addWorstLagUs(2_500_000)))
                .verdict();
        assertThat(verdict.passed()).isFalse();
        assertThat(verdict.toText()).contains("ran up to 2.5 s late");
    }

    @Test
    void aGroupCostsItsRateOnce() {
        assertThat(twoViewers().joins(2, 1, 4_500).broken()).isEmpty();
        assertThat(twoViewers().joins(2, 3, 4_500).broken()).containsExactly("budget");
    }

    @Test
    void inForceBindsTheSiteAndPendingDoesNotYet() {
        assertThat(twoViewers().declares(1, 9_000, PENDING).broken()).isEmpty();
        assertThat(twoViewers().declares(1, 9_000, IN_FORCE).broken()).containsExactly("budget");
        assertThat(twoViewers().declares(1, 9_000, PENDING).at(8).broken()).containsExactly("budget");
    }

    @Test
    void aPlannedCutIsFittedByItsStartAndNoMoreThanFifteenSecondsBefore() {
        assertThat(twoViewers()
                        .plans(9_000, 17)
                        .at(3)
                        .budget(9_000)
                        .delivers()
                        .at(18)
                        .broken())
                .isEmpty();
        assertThat(twoViewers().plans(9_000, 19).at(3).budget(9_000).delivers().broken())
                .containsExactly("budget");
        assertThat(twoViewers().plans(9_000, 30).at(9).broken()).isEmpty();
        assertThat(twoViewers().plans(9_000, 8).at(9).broken()).containsExactly("budget");
    }

    @Test
    void noDeclarationLiftsASitePastItsUplink() {
        assertThat(twoViewers().declares(1, 50_000, IN_FORCE).at(3).delivers().broken())
                .isEmpty();
        assertThat(twoViewers()
                        .declares(1, 50_000, IN_FORCE)
                        .at(3)
                        .budget(50_000)
                        .delivers()
                        .broken())
                .containsExactly("budget");
    }

    @Test
    void aLateDeclarationMustNotOverwriteANewerOne() {
        Story story = twoViewers()
                .budget(9_000)
                .delivers()
                .declares(2, 9_000, IN_FORCE)
                .at(3);
        assertThat(story.declares(1, 9_500, PENDING).budget(9_500).delivers().broken())
                .containsExactly("budget");
    }

    @Test
    void countersMustObeyTheBudget() {
        for (long bytes : new long[] {1_250_000, 1_260_000}) {
            Counters.Builder counters = Counters.newBuilder().setLoadKbps(9_000);
            Story story = twoViewers().site(SiteEvent.newBuilder().setCounters(counters.setAtUs(2_000_000)));
            story.at(3)
                    .site(SiteEvent.newBuilder()
                            .setCounters(counters.setAtUs(3_000_000).setSentBytes(bytes)));
            assertThat(story.broken()).isEqualTo(bytes == 1_250_000 ? List.of() : List.of("budget"));
        }
    }

    @Test
    void aForwarderThatWakesEndsOverdueHandoffsBeforeAllElse() {
        Story ends = inHandoff(400)
                .fault(Fault.Kind.PAUSE, Fault.Target.FORWARDER, "", 3)
                .at(4);
        assertThat(ends.shows(ends.delivery(), holds(4, 2, 400, OWN_LINK).setNumber(2))
                        .broken())
                .doesNotContain("handoff");

        Story goesOn = inHandoff(400)
                .fault(Fault.Kind.PAUSE, Fault.Target.FORWARDER, "", 3)
                .at(4);
        assertThat(goesOn.shows(goesOn.delivery()).broken()).containsExactly("handoff");
    }

    @Test
    void aHandoffIsShortCountedAndSingle() {
        assertThat(inHandoff(400).at(2.9).broken()).isEmpty();
        assertThat(inHandoff(400).at(3.1).broken()).containsExactly("handoff");
        assertThat(inHandoff(1_500).broken()).containsOnly("handoff");
        assertThat(twoViewers()
                        .measures(4, 400)
                        .delivers(
                                holds(4, 2, 400, OWN_LINK).addHandoffKbps(4_500).addHandoffKbps(1_500))
                        .broken())
                .containsExactly("handoff");
    }

    @Test
    void aRefusalHasNoEffectAndARequestOnlyOne() {
        Story refused = twoViewers().asks(4, 3).delivers(holds(4, 3, 400, REQUESTED));
        assertThat(refused.hears(4, REFUSED, OWN_LINK).broken()).containsExactly("never_dropped");
        assertThat(twoViewers().joins(4, 3, 400).hears(4, REFUSED, OWN_LINK).broken())
                .containsExactly("durable");
        assertThat(twoViewers()
                        .joins(4, 3, 400)
                        .at(3)
                        .delivers(holds(4, 2, 400, REQUESTED))
                        .broken())
                .containsExactly("durable");
        assertThat(twoViewers().asks(2, 3).hears(2, ADMITTED, REQUESTED).broken())
                .containsExactly("never_dropped");
    }

    @Test
    void aSlowWatcherDoesNotMakeTheForwarderLookLate() {
        Story story =
                new Story().site(SiteEvent.newBuilder().setForwarderUp(false)).at(1);
        story.shows(story.delivery().setWhole(true).setAtUs(0)).at(2).asks(1, 1);
        story.hears(1, ADMITTED, REQUESTED).at(2.5);
        story.shows(story.commits(holds(1, 1, 400, REQUESTED)).untoldInstall().setAtUs(2_000_000));
        assertThat(story.at(3).delivers().broken()).isEmpty();
    }

    @Test
    void onlyASpoiledDiskExcusesAnOlderTableAndOnlyUntilItIsRefilled() {
        assertThat(forwarderReturnsEmpty("disk=empty", 4).broken()).isEmpty();
        assertThat(forwarderReturnsEmpty("disk=kept", 4).broken()).containsExactly("durable");
        assertThat(forwarderReturnsEmpty("disk=full", 4).broken()).containsExactly("durable");
        assertThat(forwarderReturnsEmpty("disk=empty", 10).broken()).containsExactly("durable");
    }

    @Test
    void theControllersMustAgreeWithTheForwarder() {
        SiteSnapshot.Builder ledger = SiteSnapshot.newBuilder()
                .setVersion(2)
                .addViewer(1)
                .addChannel(1)
                .addKbps(4_500)
                .addNumber(1);
        assertThat(twoViewers().run(RunEvent.newBuilder().setLedger(ledger)).broken())
                .containsExactly("durable");
        ledger.addViewer(4).addChannel(2).addKbps(4_500).addNumber(2);
        assertThat(twoViewers().run(RunEvent.newBuilder().setLedger(ledger)).broken())
                .isEmpty();
    }

    @Test
    void aCutThatWasAnsweredInForceOutlastsARestartWithAFullDisk() {
        for (DeclarationAnswered.Outcome outcome : List.of(PENDING, IN_FORCE)) {
            Story story = twoViewers().fault(Fault.Kind.DEGRADE, Fault.Target.FORWARDER, "disk=full", 5);
            story.budget(9_000).delivers().declares(1, 9_000, outcome).at(3);
            story.fault(Fault.Kind.KILL, Fault.Target.FORWARDER, "disk=kept", 1)
                    .site(SiteEvent.newBuilder().setForwarderUp(false))
                    .at(4);
            story.shows(
                    story.delivery().setWhole(true).setVersion(2).setBudgetKbps(10_000),
                    holds(1, 1, 4_500, REQUESTED).setNumber(1),
                    holds(4, 2, 4_500, REQUESTED).setNumber(2));
            assertThat(story.broken()).isEqualTo(outcome == PENDING ? List.of() : List.of("budget"));
        }
    }

    @Test
    void timeWithoutAnAgentIsNotSilence() {
        for (int expiresS : new int[] {365, 300}) {
            Story story = twoViewers()
                    .asks(4, 0)
                    .hears(4, REFUSED, Reason.OVERLOAD)
                    .at(10)
                    .fault(Fault.Kind.KILL, Fault.Target.AGENT, "", 100);
            story.header.setAgentsPerSite(1);
            assertThat(story.at(expiresS)
                            .delivers(holds(4, 0, 0, Reason.EXPIRED))
                            .broken())
                    .isEqualTo(expiresS == 365 ? List.of() : List.of("never_dropped"));
        }
        assertThat(twoViewers().at(600).delivers(holds(4, 0, 0, Reason.EXPIRED)).broken())
                .as("it never stopped reporting")
                .containsExactly("never_dropped");
    }

    @Test
    void norIsTimeInWhichTheStandbyIsDownToo() {
        for (int standbyDownS : new int[] {2, 50}) {
            Story story = asleep().at(10).coveredPause("a0", 100).at(20).coveredPause("a1", standbyDownS);
            story.header.setAgentsPerSite(2);
            assertThat(story.at(280).delivers(holds(4, 0, 0, Reason.EXPIRED)).broken())
                    .isEqualTo(standbyDownS == 2 ? List.of() : List.of("never_dropped"));
        }
    }

    @Test
    void aSleepersSessionExpiresNeitherEarlyNorNever() {
        assertThat(asleep().at(265)
                        .delivers(holds(4, 0, 0, Reason.EXPIRED))
                        .at(400)
                        .verdict()
                        .traffic()
                        .overstayed())
                .isZero();
        assertThat(asleep().at(400).verdict().traffic().overstayed()).isOne();
        assertThat(asleep().at(265).delivers(holds(4, 0, 0, Reason.EXPIRED)).broken())
                .isEmpty();
        assertThat(asleep().at(240).delivers(holds(4, 0, 0, Reason.EXPIRED)).broken())
                .containsExactly("never_dropped");
    }

    @Test
    void aSleeperIsDueToExpireFromTheLastChangeOfOwner() {
        assertThat(asleep().at(100).reopens().at(370).verdict().traffic().overstayed())
                .isZero();
        assertThat(asleep().at(100).reopens().at(390).verdict().traffic().overstayed())
                .isOne();
    }

    private static Story asleep() {
        return twoViewers().site(SiteEvent.newBuilder().setViewer(4).setAsleep(true));
    }

    @Test
    void aRunFailsIfARequestIsUnsettledWellAfterItsFaults() {
        assertThat(settled(twoViewers()).passed()).isTrue();
        assertThat(settled(twoViewers().asks(4, 3).fault(Fault.Kind.KILL, Fault.Target.AGENT, "", 30))
                        .passed())
                .isTrue();
        assertThat(settled(twoViewers().asks(4, 3)).doubts())
                .singleElement()
                .asString()
                .contains("unsettled");
        assertThat(settled(twoViewers()
                                .site(SiteEvent.newBuilder()
                                        .setViewer(14)
                                        .setRequest(RequestSent.newBuilder().setChannel(1))))
                        .passed())
                .as("never sent")
                .isFalse();
    }

    private static Verdict settled(Story story) {
        story.settlingS = 30;
        return story.at(40).verdict();
    }

    private static Story inHandoff(int kbps) {
        return twoViewers()
                .measures(4, kbps)
                .delivers(holds(4, 2, kbps, OWN_LINK).addHandoffKbps(4_500));
    }

    private static Story forwarderReturnsEmpty(String disk, double refilledAtS) {
        Story story = twoViewers().fault(Fault.Kind.KILL, Fault.Target.FORWARDER, disk, 1);
        story.site(SiteEvent.newBuilder().setForwarderUp(false)).at(3);
        story.shows(story.delivery().setWhole(true).setVersion(0)).at(refilledAtS);
        return story.shows(
                story.delivery(),
                holds(1, 1, 4_500, REQUESTED).setNumber(1),
                holds(4, 2, 4_500, REQUESTED).setNumber(2));
    }
}
