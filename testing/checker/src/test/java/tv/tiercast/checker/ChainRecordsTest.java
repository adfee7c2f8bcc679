package tv.tiercast.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.checker.Story.chainOfTwo;
import static tv.tiercast.checker.Story.holds;
import static tv.tiercast.protocol.ledger.Reason.BUDGET;
import static tv.tiercast.protocol.ledger.Reason.OWN_LINK;
import static tv.tiercast.protocol.ledger.Reason.REQUESTED;

import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.checker.history.DeclarationAnswered;
import tv.tiercast.checker.history.Fault;
import tv.tiercast.checker.history.LedgerSample;
import tv.tiercast.checker.history.RunEvent;
import tv.tiercast.checker.history.SiteEvent;
import tv.tiercast.protocol.forwarder.Counters;
import tv.tiercast.protocol.forwarder.Holding;
import tv.tiercast.protocol.ledger.SiteRecord;

/** The records of a site that plans: voids, storage, early cuts and declarations. In each test the first story is allowed. */
class ChainRecordsTest {
    @Test
    void aCutIsPlannedOnWhatWasDelivered() {
        assertThat(cut(withAJoinInTheTail().voids()).findings()).isEmpty();
        assertThat(cut(withAJoinInTheTail()).findings()).anyMatch(line -> line.contains("may only lower or park"));
        assertThat(withAJoinInTheTail()
                        .install()
                        .commits(SiteRecord.newBuilder().setParent(1_026))
                        .install()
                        .findings())
                .singleElement()
                .asString()
                .contains("planned on version 1026, but delivered after 1027");
    }

    @Test
    void noViewerHearsOfAVoidedRecordThoughALaterOneMovesIt() {
        for (boolean told : new boolean[] {false, true}) {
            Holding.Builder voided = holds(4, 2, 1_500, OWN_LINK);
            Story story = chainOfTwo().commits(voided).voids();
            assertThat(cut(told ? story.told(voided) : story).broken())
                    .isEqualTo(told ? List.of("durable") : List.of());
        }
    }

    @Test
    void aJoinBehindAVoidIsNotAdmittedToTheSlate() {
        assertThat(withAJoinInTheTail()
                        .voids()
                        .delivers(holds(3, 3, 400, REQUESTED))
                        .broken())
                .isEmpty();
        assertThat(withAJoinInTheTail()
                        .voids()
                        .delivers(holds(3, 3, 0, REQUESTED))
                        .broken())
                .containsExactly("never_dropped");
    }

    @Test
    void onlyAnEarlyCutIsDeliveredBeforeItIsStored() {
        assertThat(cut(stored()).at(2.1).stores().waitsUntil(20).findings()).isEmpty();
        assertThat(stored().joins(3, 3, 400).at(2.001).stores().findings())
                .singleElement()
                .asString()
                .contains("delivered before it was stored");
        assertThat(stored().opens(holds(1, 1, 4_500, REQUESTED), holds(4, 2, 4_500, REQUESTED))
                        .broken())
                .containsExactly("durable");
    }

    @Test
    void aLedgerThatIsReadLaterHasEveryDeliveredMoveButThoseOfAnEarlyCut() {
        assertThat(sampled(chainOfTwo().joins(3, 3, 400), 1_027).broken()).isEmpty();
        assertThat(sampled(chainOfTwo().joins(3, 3, 400), 1_026, 3L).broken()).isEmpty();
        assertThat(sampled(cut(chainOfTwo()), 1_026).broken()).isEmpty();
        assertThat(sampled(chainOfTwo().joins(3, 3, 400), 1_026).broken()).containsExactly("durable");
    }

    @Test
    void anEarlyCutIsStoredOnceTheSiteIsServed() {
        assertThat(cut(stored())
                        .fault(Fault.Kind.CUT_OFF, Fault.Target.SITE_LINK, "", 30)
                        .waitsUntil(20)
                        .findings())
                .isEmpty();
        assertThat(cut(stored()).waitsUntil(20).findings())
                .singleElement()
                .asString()
                .contains("not taken into the ledger");
    }

    @Test
    void anEarlyCutNeedsTheLease() {
        for (double atS : new double[] {2.5, 2.6}) {
            Story story = chainOfTwo()
                    .fault(Fault.Kind.CUT_OFF, Fault.Target.SITE_LINK, "", 30)
                    .at(atS);
            assertThat(cut(story).broken()).isEqualTo(atS == 2.5 ? List.of() : List.of("cut_off"));
        }
    }

    @Test
    void aControllerThatWasAddedMayRenewItWhileTheFoundersAreDown() {
        for (String change : new String[] {"MEMBER_GONE", ""}) {
            Story story = chainOfTwo()
                    .fault(Fault.Kind.DEGRADE, Fault.Target.CONTROLLER, change, 1)
                    .at(4)
                    .fault(Fault.Kind.KILL, Fault.Target.CONTROLLER, "", 30)
                    .at(9);
            assertThat(cut(story).broken()).isEqualTo(change.isEmpty() ? List.of("cut_off") : List.of());
        }
    }

    @Test
    void itAnswersARealCutKeepsPriorityAndIsSavedFirst() {
        assertThat(cut(chainOfTwo()).findings()).isEmpty();
        assertThat(chainOfTwo()
                        .linkReads(6_000)
                        .cutsEarly(5_000, holds(4, 2, 400, BUDGET))
                        .broken())
                .containsExactly("durable");
        assertThat(chainOfTwo().linkReads(9_000).cutsEarly(9_000).broken()).containsExactly("durable");
        assertThat(chainOfTwo()
                        .linkReads(5_000)
                        .cutsEarly(5_000, holds(1, 1, 400, BUDGET))
                        .broken())
                .containsExactly("priority");
        assertThat(cut(chainOfTwo()
                                .told(holds(4, 2, 400, BUDGET).setNumber(1_027))
                                .at(2.2))
                        .broken())
                .containsExactly("durable");
    }

    @Test
    void oneThatAFullDiskCanLoseIsToldOnlyOnceItIsStored() {
        for (double storedS : new double[] {2, 2.1}) {
            Story story = cut(stored().fault(Fault.Kind.DEGRADE, Fault.Target.FORWARDER, "disk=full", 2))
                    .at(storedS)
                    .stores()
                    .restartsForwarder("kept");
            story.shows(story.delivery().setWhole(true).setVersion(1_026));
            assertThat(story.findings())
                    .filteredOn(line -> line.contains("went back"))
                    .hasSize(storedS == 2 ? 0 : 1);
        }
    }

    @Test
    void aCutMayStayAboveAPendingDeclarationOnlyIfItAdmitsNobody() {
        for (boolean admits : new boolean[] {false, true}) {
            Story story = chainOfTwo()
                    .declares(1, 1_000, DeclarationAnswered.Outcome.PENDING)
                    .at(4)
                    .linkReads(6_400)
                    .budget(6_400)
                    .asks(3, 3)
                    .commits(holds(4, 2, 1_500, BUDGET));
            if (admits) {
                story.commits(holds(3, 3, 400, REQUESTED));
            }

            assertThat(story.install().broken().contains("budget")).isEqualTo(admits);
        }
    }

    @Test
    void aPendingDeclarationBindsWhatIsAskedForAfterIt() {
        Story before = chainOfTwo()
                .asks(3, 3)
                .at(2.1)
                .declares(1, 9_000, DeclarationAnswered.Outcome.PENDING)
                .at(2.3);
        assertThat(before.delivers(holds(3, 3, 400, REQUESTED)).findings()).isEmpty();
        Story after = chainOfTwo()
                .declares(1, 9_000, DeclarationAnswered.Outcome.PENDING)
                .at(2.3);
        assertThat(after.joins(3, 3, 400).broken()).containsExactly("budget");
    }

    @Test
    void aStoredRecordIsNotDeliveredOntoALinkThatHasShrunk() {
        for (int kbps : new int[] {9_400, 9_000}) {
            Story story = withAJoinInTheTail()
                    .fault(Fault.Kind.DEGRADE, Fault.Target.CONTROLLER, "", 3)
                    .linkReads(kbps)
                    .at(4)
                    .install();
            assertThat(story.broken()).isEqualTo(kbps == 9_400 ? List.of() : List.of("budget"));
        }
    }

    @Test
    void theBudgetReturnsOnceTheCutHasEnded() {
        for (int atS : new int[] {7, 9}) {
            Story story = cut(chainOfTwo()).at(3).linkReads(10_000).at(atS);
            story.site(SiteEvent.newBuilder()
                    .setCounters(Counters.newBuilder().setAtUs(atS * 1_000_000L).setLoadKbps(4_900)));
            assertThat(story.broken()).isEqualTo(atS == 7 ? List.of() : List.of("budget"));
        }
    }

    @Test
    void aLateRecordIsExcusedByAFaultAndNotByItsOwnTimeOfDay() {
        for (boolean fault : new boolean[] {true, false}) {
            Story story = Story.ofChain().at(1).measures(2, 50_000);
            story.plannedAtS = 1;
            story.joins(2, 1, 4_500).at(8).measures(2, 2_000).at(11);
            if (fault) {
                story.fault(Fault.Kind.DEGRADE, Fault.Target.CONTROLLER, "", 4);
            }
            story.plannedAtS = 11;
            story.at(12).measures(2, 50_000).at(15).delivers(holds(2, 1, 1_500, OWN_LINK));
            assertThat(story.broken()).isEqualTo(fault ? List.of() : List.of("priority"));
        }
    }

    @Test
    void aRunWhoseChainWasNeverShownIsNoPass() {
        assertThat(chainOfTwo().verdict().passed()).isTrue();
        Story story = Story.ofChain();
        story.showsDecisions = false;
        assertThat(story.at(1).joins(1, 1, 4_500).verdict().doubts())
                .containsExactly("the check durable.parent judged no case");
    }

    private static Story sampled(Story story, long version, Long... unconfirmed) {
        return story.at(2.2)
                .run(RunEvent.newBuilder()
                        .setLedgerSample(LedgerSample.newBuilder()
                                .setSentUs(2_100_000)
                                .setVersion(version)
                                .addAllUnconfirmed(List.of(unconfirmed))));
    }

    private static Story withAJoinInTheTail() {
        return chainOfTwo().asks(3, 3).commits(holds(3, 3, 400, REQUESTED));
    }

    /** The history shows the controllers' receipts. */
    private static Story stored() {
        Story story = Story.ofChain().grants().stores().at(1);
        story.asks(1, 1).commits(holds(1, 1, 4_500, REQUESTED)).asks(4, 2).commits(holds(4, 2, 4_500, REQUESTED));
        return story.stores().install().at(2);
    }

    private static Story cut(Story story) {
        return story.linkReads(5_500).cutsEarly(5_500, holds(4, 2, 400, BUDGET));
    }
}
