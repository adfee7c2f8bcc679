package tv.tiercast.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static tv.tiercast.history.ThreeHistories.NORMAL_KBPS;
import static tv.tiercast.history.ThreeHistories.START_MS;
import static tv.tiercast.history.ThreeHistories.declared;
import static tv.tiercast.history.ThreeHistories.join;
import static tv.tiercast.history.ThreeHistories.move;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.core.chain.Chain;
import tv.tiercast.core.chain.Steps;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.BuiltIn;
import tv.tiercast.history.ask.AudienceTotal;
import tv.tiercast.history.row.AudienceMinute;
import tv.tiercast.history.row.HarmMinute;
import tv.tiercast.history.row.HarmMinute.Harm;
import tv.tiercast.history.row.HistoryGap;
import tv.tiercast.history.row.PastEvent;
import tv.tiercast.history.row.PastEvent.Kind;
import tv.tiercast.history.row.SiteMinute;
import tv.tiercast.history.row.TimelineStep;
import tv.tiercast.protocol.chain.EndedCut;
import tv.tiercast.protocol.ledger.Owner;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.Refusal;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.SiteSnapshot;

/** What the history makes of a site's records. */
class RecordedEventsTest {
    private ThreeHistories three;

    @BeforeEach
    void start(@TempDir Path root) {
        three = new ThreeHistories(root, true);
        three.commit(
                0,
                SiteRecord.newBuilder()
                        .addChanges(join(7, 1, 2500))
                        .addChanges(join(8, 2, 1500).setPriority(Priority.PREMIUM)));
        three.pass(10);
    }

    @AfterEach
    void close() {
        three.close();
    }

    @Test
    void aCutIsCountedBySecondCauseAndPriorityWithTheNeedThatItDenied() {
        three.commit(0, cut());
        three.pass(70);
        three.commit(
                0,
                SiteRecord.newBuilder()
                        .setBudget(Budgets.of(NORMAL_KBPS))
                        .addChanges(move(7, 1, 2500, Reason.RECOVERY)));
        three.pass(5);

        assertThat(three.ask().harms())
                .extracting(HarmMinute::getHarm, HarmMinute::getCause, HarmMinute::getPriority, HarmMinute::getAmount)
                .containsExactlyInAnyOrder(
                        tuple(Harm.PARKED, "declared_cut", Priority.BASIC, 70L),
                        tuple(Harm.LOWERED, "declared_cut", Priority.PREMIUM, 70L),
                        tuple(Harm.LOWERED, "hold_after_cut", Priority.PREMIUM, 5L));
        TimelineStep minute =
                three.ask(List.of(0), START_MS, false).timeline(60_000).get(0);
        assertThat(minute.getNeedKbps()).isEqualTo(4000);
        assertThat(minute.getLoadKbps()).isEqualTo((10 * 4000 + 50 * 400) / 60.0);
        assertThat(three.ask().lastTiers())
                .extracting(AudienceMinute::getChannel, AudienceMinute::getKbps, AudienceMinute::getLowered)
                .containsExactlyInAnyOrder(tuple(1, 2500, 0L), tuple(2, 400, 1L));
        assertThat(three.ask().siteEvents(three.wallMs, 9, 0))
                .filteredOn(event -> event.getKind() == Kind.BUDGET)
                .extracting(PastEvent::getDetail)
                .containsExactly("declared by noc", "its normal budget");
    }

    @Test
    void aChannelsPeakAndMeanAreOfEveryMinuteHoweverLongThePeriod() {
        three.pass(60);
        three.commit(0, SiteRecord.newBuilder().addChanges(join(20, 1, 400)));
        three.commit(1, SiteRecord.newBuilder().addChanges(join(21, 1, 400)));
        three.pass(60);
        three.commit(0, SiteRecord.newBuilder().addChanges(join(20, 3, 400)));
        three.pass(60);
        assertThat(three.ask(List.of(), START_MS - 7 * 86_400_000L, false).audiences(0))
                .containsEntry(1, new AudienceTotal(1 + 1 + 3 + 2 + 2, 3, START_MS + 60_000));
    }

    @Test
    void aTimelinesStepHasItsLowestBudgetHoweverShortTheCut() {
        three.commit(0, cut());
        three.commit(0, SiteRecord.newBuilder().setBudget(Budgets.of(NORMAL_KBPS)));
        three.pass(130);
        assertThat(three.ask().timeline(120_000))
                .extracting(TimelineStep::getLowestBudgetKbps)
                .containsExactly(NORMAL_KBPS + 500, 2 * NORMAL_KBPS);
    }

    @ParameterizedTest
    @CsvSource({"3760, uplink", "3000, link_cut"})
    void aMonitorsShareOfASoundLinkIsNoCut(long linkKbps, String cause) {
        three.commit(
                0,
                cut().setBudget(Budgets.of(4000).toBuilder()
                        .setLinkKbps(linkKbps)
                        .setLinkShare(0.94)));
        three.pass(5);
        assertThat(three.ask().harms()).extracting(HarmMinute::getCause).containsOnly(cause);
    }

    @Test
    void anOperatorsCutIsNotBlamedOnTheLinkWhileItIsYetToBeStored() {
        three.fittedEarly = declared(500);
        three.pass(2);
        assertThat(three.ask().harms()).extracting(HarmMinute::getCause).containsOnly("declared_cut");
    }

    @Test
    void theControllersOwnAlarmsAreRecorded() {
        three.commit(0, cut());
        three.pass(2);
        three.commit(
                0,
                SiteRecord.newBuilder()
                        .setBudget(Budgets.of(NORMAL_KBPS))
                        .addChanges(move(7, 1, 2500, Reason.RECOVERY)));
        three.pass(2);
        assertThat(three.ask().siteEvents(three.wallMs, 9, 0))
                .extracting(PastEvent::getKind, PastEvent::getDetail)
                .containsSubsequence(tuple(Kind.ALARM, "viewers_parked"), tuple(Kind.ALARM_ENDED, "viewers_parked"));
    }

    @Test
    void whatKeepsAViewerLowIsRecordedWhenItChangesWithoutAMove() {
        three.commit(0, cut().addLapsedClaims(8));
        three.pass(1);
        three.commit(0, SiteRecord.newBuilder().addNewClaims(8));
        three.pass(1);
        three.commit(0, SiteRecord.newBuilder().addLapsedClaims(8));
        three.pass(1);
        assertThat(storyOf(8))
                .extracting(PastEvent::getKind, PastEvent::getRationed)
                .containsExactly(
                        tuple(Kind.JOINED, false),
                        tuple(Kind.MOVED, false),
                        tuple(Kind.STAYED, true),
                        tuple(Kind.STAYED, false));
    }

    @Test
    void refusalsThatAreHeardOfAfterTheJoinThatEndedThemStillShutItOut() {
        three.commit(0, SiteRecord.newBuilder().addChanges(join(20, 3, 400)));
        Refusal refusal = Refusal.newBuilder()
                .setViewer(20)
                .setChannel(3)
                .setReason(Reason.CUT_OFF)
                .build();
        three.tell(chronicler -> chronicler.onLocalRefusal(0, refusal, three.wallMs - 8000, three.wallMs));
        three.tell(chronicler -> chronicler.onLocalRefusal(0, refusal, three.wallMs - 3000, three.wallMs));
        three.pass(1);
        assertThat(three.ask(List.of(0), START_MS, false).siteTotals().get(0).getShutOutS())
                .isEqualTo(8);
        assertThat(storyOf(20)).extracting(PastEvent::getFromChannel).containsExactly(0, 0, 0);
    }

    @Test
    void refusalsThatTheAgentCouldNotKeepAreAGapOfItsShard() {
        three.tell(chronicler -> chronicler.onRefusalsMissed(0, three.wallMs));
        three.pass(70);

        assertThat(three.ask(List.of(0), START_MS, false).gaps())
                .extracting(HistoryGap::getFromMs, HistoryGap::getToMs)
                .containsExactly(tuple(START_MS, START_MS + 60_000));
        assertThat(three.ask(List.of(1), START_MS, false).gaps()).isEmpty();
    }

    @Test
    void aRefusedJoinIsShutOutUntilItGetsInOrGivesUp() {
        Refusal.Builder refusal = Refusal.newBuilder().setChannel(3).setReason(Reason.BUDGET);
        three.commit(
                0,
                SiteRecord.newBuilder()
                        .addRefusals(refusal.setViewer(7))
                        .addRefusals(refusal.setViewer(20))
                        .addRefusals(refusal.setViewer(21)));
        three.pass(4);
        three.commit(0, SiteRecord.newBuilder().addChanges(join(20, 3, 400)));
        three.pass(30);

        SiteMinute site = three.ask(List.of(0), START_MS, false).siteTotals().get(0);
        assertThat(site.getRefused()).isEqualTo(3);
        assertThat(site.getShutOutS()).isEqualTo(4 + 10).isEqualTo(site.getUplinkLostS());
    }

    @Test
    void aSiteThatHasYetToReportAfterALossIsAGapOfItsShard() {
        three.ledgers[0] = Ledger.fromSnapshot(three.ledgers[0].snapshot().toBuilder()
                .setOwner(Owner.newBuilder().setEpoch(1).setClockId(5))
                .build());
        three.unreported.add(0);
        three.pass(5);
        three.unreported.clear();
        three.pass(65);

        assertThat(three.ask(List.of(0), START_MS, false).gaps()).hasSize(1);
        assertThat(three.ask(List.of(0), START_MS, false).siteTotals().get(0).getCutOffS())
                .isEqualTo(5);
        assertThat(three.ask(List.of(1), START_MS, false).gaps()).isEmpty();
    }

    @Test
    void aViewerWhoseTierGetsANewAddressIsListedAgain() {
        three.commit(
                0,
                SiteRecord.newBuilder()
                        .addChanges(move(7, 1, 2500, Reason.CATALOG).setAddress(BuiltIn.address(9, 9))));
        three.pass(1);

        assertThat(storyOf(7)).extracting(PastEvent::getKind).containsExactly(Kind.JOINED, Kind.STAYED);
    }

    @Test
    void aCutOffIsNotedAndMovesNobody() {
        three.cutOff.add(0);
        three.pass(5);
        three.cutOff.clear();
        three.pass(5);

        assertThat(storyOf(7)).extracting(PastEvent::getKind).containsExactly(Kind.JOINED);
        assertThat(three.ask().siteEvents(three.wallMs, 9, 0))
                .extracting(PastEvent::getKind, PastEvent::getDetail)
                .containsExactly(tuple(Kind.ALARM, "site_cut_off"), tuple(Kind.ALARM_ENDED, "site_cut_off"));
    }

    @Test
    void anAlarmThatFlapsPushesNoTakeoverOrBudgetOutOfAStory() {
        three.commit(0, SiteRecord.newBuilder().setBudget(Budgets.of(50_000)));
        for (int flap = 0; flap < 5; flap++) {
            three.cutOff.add(0);
            three.pass(2);
            three.cutOff.clear();
            three.pass(2);
        }

        assertThat(three.ask().siteEvents(three.wallMs, 2, 0))
                .extracting(PastEvent::getKind)
                .containsExactly(Kind.BUDGET, Kind.ALARM, Kind.ALARM_ENDED);
    }

    @Test
    void anOpeningTellsOfACutThatCameAndWentBeforeIt() {
        SiteSnapshot opening = three.ledgers[0].snapshot().toBuilder()
                .setVersion(2000)
                .setKbps(0, 400)
                .build();
        EndedCut cut = EndedCut.newBuilder()
                .setBudget(declared(1500))
                .addPlaces(move(7, 1, 0, Reason.BUDGET))
                .addPlaces(move(8, 2, 1500, Reason.REQUESTED))
                .build();
        three.ledgers[0] = Ledger.fromSnapshot(opening);
        three.tell(chronicler -> chronicler.onOpening(opening, cut, false, three.wallMs));
        three.pass(1);

        assertThat(three.ask().stream(START_MS + 1, three.wallMs, 9))
                .extracting(PastEvent::getKind, PastEvent::getFromKbps, PastEvent::getKbps)
                .containsExactly(
                        tuple(Kind.BUDGET, NORMAL_KBPS, 1500L),
                        tuple(Kind.MOVED, 2500L, 0L),
                        tuple(Kind.BUDGET, 1500L, NORMAL_KBPS),
                        tuple(Kind.MOVED, 0L, 400L));
    }

    @Test
    void anOpeningTellsOnlyOfThoseWhomItMoves() {
        SiteSnapshot opening = three.ledgers[0].snapshot().toBuilder()
                .setVersion(2000)
                .setKbps(0, 800)
                .setOwner(Owner.newBuilder()
                        .setEpoch(2)
                        .setCertificate("b")
                        .setViewerAddress("b:7500")
                        .setReplaced("a"))
                .build();
        three.ledgers[0] = Ledger.fromSnapshot(opening);
        three.tell(chronicler -> chronicler.onOpening(opening, EndedCut.getDefaultInstance(), false, three.wallMs));
        three.pass(1);

        assertThat(three.ask().stream(START_MS + 1, three.wallMs, 9))
                .extracting(PastEvent::getKind, PastEvent::getViewer, PastEvent::getFromKbps)
                .containsExactly(tuple(Kind.TAKEOVER, 0L, 0L), tuple(Kind.MOVED, 7L, 2500L));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRecordIsDatedByItsSiteAndStreamedWhenItIsLearntOf(boolean early) {
        SiteRecord cut = SiteRecord.newBuilder()
                .setParent(2)
                .setVersion(9)
                .setEarly(early)
                .setWallMs(START_MS + 4000)
                .setBudget(declared(2000))
                .addChanges(move(7, 1, 400, Reason.BUDGET))
                .build();
        three.ledgers[0] = Chain.follow(three.ledgers[0], Steps.of(cut));
        three.tell(chronicler -> chronicler.onRecord(ThreeHistories.stored(cut), 0, three.wallMs));
        three.pass(1);

        assertThat(three.ask().stream(START_MS + 10_000, three.wallMs, 9))
                .extracting(PastEvent::getKind, PastEvent::getAtMs, PastEvent::getKbps)
                .containsExactly(tuple(Kind.BUDGET, START_MS + 4000, 2000L), tuple(Kind.MOVED, START_MS + 4000, 400L));
        assertThat(three.ask().gaps()).isEmpty();
    }

    @Test
    void anOpeningAfterARecoveryTellsWhereViewersAreButOfNoMove() {
        SiteSnapshot opening = three.ledgers[0].snapshot().toBuilder()
                .setVersion(2000)
                .setKbps(0, 800)
                .setBudget(declared(9000))
                .setOwner(three.ledgers[0].owner().toBuilder().setEpoch(2))
                .build();
        three.ledgers[0] = Ledger.fromSnapshot(opening);
        three.tell(chronicler -> chronicler.onOpening(opening, EndedCut.getDefaultInstance(), true, three.wallMs));
        three.pass(1);
        assertThat(three.ask().stream(START_MS + 1, three.wallMs, 9))
                .extracting(PastEvent::getKind)
                .containsExactly(Kind.OPENED);
        assertThat(storyOf(7))
                .extracting(PastEvent::getKind, PastEvent::getKbps)
                .endsWith(tuple(Kind.STAYED, 800L));
    }

    @Test
    void aRecordIsNotDatedBeforeTheOpeningThatItFollows() {
        SiteSnapshot opening = three.ledgers[0].snapshot().toBuilder()
                .setVersion(2000)
                .setKbps(0, 800)
                .build();
        three.ledgers[0] = Ledger.fromSnapshot(opening);
        three.tell(chronicler -> chronicler.onOpening(opening, EndedCut.getDefaultInstance(), false, three.wallMs));
        SiteRecord zap = three.unheard(0, SiteRecord.newBuilder().addChanges(join(7, 3, 400))).toBuilder()
                .setWallMs(three.wallMs - 30)
                .build();
        three.tell(chronicler -> chronicler.onRecord(ThreeHistories.stored(zap), 0, three.wallMs));
        three.pass(1);

        assertThat(storyOf(7)).extracting(PastEvent::getKind).containsExactly(Kind.JOINED, Kind.MOVED, Kind.TUNED);
    }

    @Test
    void aViewerThatHasNotMovedForHoursIsFoundInTheLastOne() {
        three.stop(0, 1);
        for (int minutes = 0; minutes < 125; minutes++) {
            three.pass(60);
            three.ask(List.of(), three.wallMs - 1, true);
        }
        assertThat(three.ask(List.of(), three.wallMs - 3_600_000, true).story(7, three.wallMs, 9, 0))
                .extracting(PastEvent::getKind, PastEvent::getKbps)
                .containsExactly(tuple(Kind.STAYED, 2500L), tuple(Kind.STAYED, 2500L));
    }

    @Test
    void refusalsDoNotCrowdAViewersPlaceOutOfItsStory() {
        Refusal.Builder refusal = Refusal.newBuilder().setViewer(7).setReason(Reason.BUDGET);
        three.commit(0, SiteRecord.newBuilder().addChanges(move(7, 1, 400, Reason.BUDGET)));
        for (int channel = 2; channel < 6; channel++) {
            three.commit(0, SiteRecord.newBuilder().addRefusals(refusal.setChannel(channel)));
            three.pass(1);
        }

        assertThat(three.ask().story(7, three.wallMs, 2, 0))
                .extracting(PastEvent::getKind, PastEvent::getChannel)
                .containsExactly(tuple(Kind.MOVED, 1), tuple(Kind.REFUSED, 4), tuple(Kind.REFUSED, 5));
    }

    @Test
    void aReplayOfTheLogAfterARestartIsNotRecordedTwice() {
        three.stop(0, 1, 2);
        three.start(0);
        three.ledgers[0] = new Ledger(0);
        three.wallMs = START_MS;
        three.commit(0, SiteRecord.newBuilder().setBudget(Budgets.of(NORMAL_KBPS)));
        three.commit(0, SiteRecord.newBuilder().addChanges(join(7, 1, 2500)));
        three.wallMs += 20_000;
        three.pass(5);

        assertThat(storyOf(7)).hasSize(1);
    }

    @Test
    void aMinuteWithARestartInItCountsEachViewerOnce() {
        three.stop(0, 1, 2);
        three.start(0);
        three.pass(5);

        assertThat(three.ask().timeline(60_000))
                .extracting(TimelineStep::getViewers)
                .containsExactly(2.0);
        assertThat(three.ask().lastTiers())
                .extracting(AudienceMinute::getViewers)
                .containsExactly(1L, 1L);
    }

    private static SiteRecord.Builder cut() {
        return SiteRecord.newBuilder()
                .setBudget(declared(500))
                .addChanges(move(7, 1, 0, Reason.BUDGET))
                .addChanges(move(8, 2, 400, Reason.BUDGET));
    }

    private List<PastEvent> storyOf(long viewer) {
        return three.ask().story(viewer, three.wallMs, 9, 0);
    }
}
