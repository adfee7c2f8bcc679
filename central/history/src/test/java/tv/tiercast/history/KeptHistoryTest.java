package tv.tiercast.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static tv.tiercast.history.ThreeHistories.START_MS;
import static tv.tiercast.history.ThreeHistories.join;

import com.google.common.io.MoreFiles;
import com.google.common.util.concurrent.Futures;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.history.ask.EventCursor;
import tv.tiercast.history.ask.InquiryDesk;
import tv.tiercast.history.ask.Investigation;
import tv.tiercast.history.ask.MoveGate;
import tv.tiercast.history.feed.ShardTap;
import tv.tiercast.history.feed.Spool;
import tv.tiercast.history.feed.wire.FeedNote;
import tv.tiercast.history.feed.wire.NoteBatch;
import tv.tiercast.history.follow.FleetFollower;
import tv.tiercast.history.row.AudienceMinute;
import tv.tiercast.history.row.CoveredSpan;
import tv.tiercast.history.row.HistoryGap;
import tv.tiercast.history.row.Inquiry;
import tv.tiercast.history.row.PastEvent;
import tv.tiercast.history.row.SiteMinute;
import tv.tiercast.history.row.TimelineStep;
import tv.tiercast.history.store.HistoryFolder;
import tv.tiercast.history.store.Housekeeper;
import tv.tiercast.history.store.RowWriter;
import tv.tiercast.protocol.ledger.SiteRecord;

/** The history under faults and limits: each event is there once, or a gap says that it may not be. */
class KeptHistoryTest {
    private static final long MINUTE_MS = 60_000;
    private static final long HOUR_MS = 60 * MINUTE_MS;

    @TempDir
    Path root;

    private long viewers;

    @Test
    void controllersThatRestartInTurnFillEachOthersGapsAndOneMayBeLost() {
        try (ThreeHistories three = new ThreeHistories(root, true)) {
            for (int id = 0; id < 3; id++) {
                joinFor(three, 90);
                three.stop(id);
                joinFor(three, 60);
                three.start(id);
                joinFor(three, 30);
            }
            assertWhole(three);
            three.stop(1);
            assertWhole(three);

            three.stop(0);
            assertThat(three.ask().gaps()).singleElement().satisfies(gap -> {
                assertThat(List.of(gap.getFromMs(), gap.getToMs()))
                        .containsExactly(START_MS + 7 * MINUTE_MS, START_MS + 9 * MINUTE_MS);
                assertThat(gap.getExplanation()).contains("only a part", "controller 0: it cannot be reached");
            });
        }
    }

    @Test
    void aDamagedFileIsAnsweredForByAnotherCopyOrElseIsAGap() throws IOException {
        try (ThreeHistories three = new ThreeHistories(root, true)) {
            joinFor(three, 190);
            assertWhole(three);
            Files.writeString(filesOf(three, "sites").get(1), "not what was written");
            assertWhole(three);

            three.stop(1, 2);
            assertThat(three.ask().gaps())
                    .extracting(HistoryGap::getFromMs, HistoryGap::getToMs)
                    .containsExactly(tuple(START_MS, START_MS + MINUTE_MS));
            assertThat(admitted(three)).isEqualTo(viewers - 12);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void itOutlivesAllTheControllersThatRecordedIt(boolean namesViewers) throws IOException {
        try (ThreeHistories three = new ThreeHistories(root, namesViewers)) {
            joinFor(three, 200);
            for (int id = 0; id < 3; id++) {
                three.stop(id);
                MoreFiles.deleteRecursively(three.folderOf(id));
                three.start(id);
                joinFor(three, 60);
                three.fillGaps(id);
            }
            assertThat(three.ask().gaps()).isEmpty();
            three.stop(0, 1);
            assertThat(three.ask().gaps()).isEmpty();
            assertThat(admitted(three)).isEqualTo(viewers);
            assertThat(three.ask().stream(START_MS, three.wallMs, 1000))
                    .hasSize((int) viewers)
                    .allMatch(event -> event.hasViewer() == namesViewers);
        }
    }

    @Test
    void aCopyThatIsInterruptedCountsForNothingAndIsMadeAgain() throws IOException {
        try (ThreeHistories three = new ThreeHistories(root, true)) {
            three.stop(0, 1);
            joinFor(three, 130);
            MoreFiles.deleteRecursively(three.folderOf(0));
            Path obstacle = Files.createFile(
                    Files.createDirectories(three.folderOf(0).resolve("copied")).resolve("coverage"));
            three.start(0);
            three.fillGaps(0);
            assertThat(filesOf(three, "copied/viewer_events")).isNotEmpty();
            assertThat(three.minutesOnlyAt(2)).isEqualTo(2);

            Files.delete(obstacle);
            joinFor(three, 60);
            three.fillGaps(0);
            assertThat(three.minutesOnlyAt(2)).isZero();
            three.stop(2);
            assertWhole(three);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {20, 55, 65})
    void theLastReplicaWithAWholeMinuteLeavesOnlyOnceThatCanBeCopied(int othersRestartAtS) throws IOException {
        try (ThreeHistories three = new ThreeHistories(root, true)) {
            MoveGate gate = three.gateAt(2);
            joinFor(three, othersRestartAtS);
            assertWhole(three);
            assertThat(gate.mayLeave(0, 2, List.of(0, 1))).isTrue();
            three.stop(0, 1);
            MoreFiles.deleteRecursively(three.folderOf(0));
            three.start(0);
            do {
                joinFor(three, 5);
            } while (!gate.mayLeave(0, 2, List.of(0, 1)));
            assertThat((three.wallMs - START_MS) / 1000).isEqualTo(othersRestartAtS / 60 * 60 + 75);

            three.paused.add(2); // it holds no shard now
            joinFor(three, 5);
            assertThat(three.minutesOnlyAt(2)).isEqualTo(othersRestartAtS / 60 + 1);
            three.fillGaps(0);
            assertThat(three.minutesOnlyAt(2)).isZero();
            assertThat(three.minutesOnlyAt(2, 0))
                    .as("if the copy's holder is leaving too")
                    .isPositive();
            three.stop(2);
            assertWhole(three);
        }
    }

    @Test
    void theLongestPartOfAMinuteThatNobodyHasWholeIsKeptToo() {
        try (ThreeHistories three = new ThreeHistories(root, true)) {
            MoveGate gate = three.gateAt(2);
            three.stop(0, 1);
            three.paused.add(2);
            three.pass(10);
            three.paused.clear();
            joinFor(three, 30);
            three.start(0);
            do {
                joinFor(three, 5);
            } while (!gate.mayLeave(0, 2, List.of(0, 1)));
            three.paused.add(2);

            assertThat(three.minutesOnlyAt(2)).isEqualTo(1);
            three.fillGaps(0);
            assertThat(three.minutesOnlyAt(2)).isZero();
            three.stop(2);
            assertThat(admitted(three)).isEqualTo(viewers);
        }
    }

    @Test
    void replicasThatCannotRecordHoldUpNoMoveForLong() {
        try (ThreeHistories three = new ThreeHistories(root, true)) {
            three.paused.addAll(List.of(0, 1));
            three.pass(10);
            MoveGate hung = new MoveGate(three::ask, survey -> {}, () -> three.wallMs);
            for (MoveGate gate : List.of(three.gateAt(2), hung)) {
                for (long heldMs = 0; heldMs < MoveGate.LONGEST_HOLD_MS; heldMs += 30_000) {
                    assertThat(gate.mayLeave(0, 2, List.of(0, 1))).isFalse();
                    three.pass(30);
                }
                assertThat(gate.mayLeave(0, 2, List.of(0, 1))).isTrue();
            }
        }
    }

    @Test
    void aFlippedBitIsAGapAndNeverOtherRows() throws IOException {
        try (ThreeHistories three = new ThreeHistories(root, true)) {
            three.stop(1, 2);
            joinFor(three, 70);
            assertWhole(three);
            Path file = filesOf(three, "viewer_events").get(0);
            byte[] sound = Files.readAllBytes(file);
            for (int at = 0; at < sound.length; at += sound.length / 12) {
                byte[] flipped = sound.clone();
                flipped[at] ^= 1;
                Files.delete(filesOf(three, "viewer_events").get(0));
                Files.write(file, flipped);
                Investigation past = three.ask();
                assertThat(past.stream(START_MS, START_MS + MINUTE_MS, 1000)).isEmpty();
                assertThat(past.gaps()).isNotEmpty();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aMissingFileIsAnsweredForByOthersAndCopiedFromThem(boolean setAsideFirst) throws IOException {
        try (ThreeHistories three = new ThreeHistories(root, true)) {
            joinFor(three, 190);
            assertWhole(three);
            if (setAsideFirst) {
                Files.writeString(filesOf(three, "viewer_events").get(1), "not what was written");
                assertWhole(three);
            }
            Files.delete(filesOf(three, "viewer_events").get(1));
            assertWhole(three);

            three.fillGaps(0);
            three.stop(1, 2);
            assertWhole(three);
        }
    }

    @Test
    void aQuestionUnderWayLearnsOfDamageThatAnotherHasFound() throws IOException {
        try (ThreeHistories three = new ThreeHistories(root, true)) {
            joinFor(three, 70);
            Investigation first = three.ask();
            Investigation second = three.ask();
            Files.writeString(filesOf(three, "viewer_events").get(0), "not what was written");

            assertThat(first.stream(START_MS, three.wallMs, 1000)).hasSize(14);
            assertThat(second.stream(START_MS, three.wallMs, 1000)).hasSize(14);
        }
    }

    @Test
    void aCursorThatNoAnswerGaveGetsNoMoreThanItsLimit() {
        try (ThreeHistories three = new ThreeHistories(root, true)) {
            joinFor(three, 50);
            assertThat(new EventCursor(START_MS, 999_999)
                            .read(three.ask(), three.wallMs, 2)
                            .events())
                    .extracting(PastEvent::getViewer)
                    .containsExactly(1L, 2L);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 9})
    void aLeaderThatIsPausedAsAMinuteEndsTakesNothingOutOfIt(int pausedS) {
        try (ThreeHistories three = new ThreeHistories(root, true)) {
            three.pass(59);
            three.paused.add(0);
            three.commit(0, SiteRecord.newBuilder().addChanges(join(1, 1, 400)));
            three.pass(pausedS);
            three.paused.clear();
            Ledger ahead = three.ledgers[0];
            three.ledgers[0] = Ledger.fromSnapshot(
                    three.ledgers[1].snapshot().toBuilder().setSite(0).build());
            three.paused.addAll(List.of(1, 2));
            three.pass(1); // its first look is at the ledger that it had
            three.paused.clear();
            three.ledgers[0] = ahead;
            if (pausedS > 3) {
                assertThat(admitted(three)).as("before it has caught up").isEqualTo(1);
            }
            three.catchUp();
            three.pass(10);
            assertThat(three.ask().timeline(MINUTE_MS))
                    .extracting(TimelineStep::getAdmitted)
                    .containsExactly(1L, 0L);
            assertThat(three.ask().gaps()).isEmpty();
        }
    }

    @Test
    void missedRecordsLeaveAGapAndTheSiteIsFollowedAgain() {
        try (ThreeHistories three = new ThreeHistories(root, true)) {
            joinFor(three, 70);
            three.unheard(0, SiteRecord.newBuilder().addChanges(join(5000, 1, 400)));
            joinFor(three, 70);
            three.commit(0, SiteRecord.newBuilder().addChanges(join(5000, 2, 400)));
            three.pass(1);

            assertThat(three.ask().gaps()).extracting(HistoryGap::getFromMs).containsExactly(START_MS + MINUTE_MS);
            assertThat(three.ask().story(5000, three.wallMs, 9, 0))
                    .extracting(PastEvent::getFromChannel)
                    .containsExactly(1);
        }
    }

    @Test
    void aSiteWhoseRecordFailsInTheHistoryIsCopiedAnew() {
        try (ThreeHistories three = new ThreeHistories(root, true)) {
            three.pass(5);
            SiteRecord unfit = three.unheard(0, SiteRecord.newBuilder().addChanges(join(5000, 1, 400))).toBuilder()
                    .setBudget(Budgets.of(1))
                    .build();
            three.tell(chronicler -> chronicler.onRecord(ThreeHistories.stored(unfit), 0, three.wallMs));
            assertThat(three.ask().gaps()).hasSize(1);
            three.pass(70);

            assertThat(three.ask().lastTiers())
                    .extracting(AudienceMinute::getViewers)
                    .containsExactly(1L);
        }
    }

    @Test
    void aSitesBadRecordLeavesNoGapAtAnotherShard() {
        try (ThreeHistories three = new ThreeHistories(root, true)) {
            three.pass(5);
            SiteRecord unfit = three.unheard(0, SiteRecord.newBuilder().addChanges(join(5000, 1, 400))).toBuilder()
                    .setBudget(Budgets.of(1))
                    .build();
            three.tell(chronicler -> chronicler.onRecord(ThreeHistories.stored(unfit), 0, three.wallMs));

            assertThat(three.ask(List.of(0), START_MS, false).gaps()).hasSize(1);
            assertThat(three.ask(List.of(1), START_MS, false).gaps()).isEmpty();
        }
    }

    @Test
    void aRecorderThatDiesCostsItsCopyOfThatMinuteAndNoMore() {
        try (ThreeHistories three = new ThreeHistories(root, true)) {
            joinFor(three, 90);
            three.crashRecorder(0);
            joinFor(three, 100);
            assertWhole(three);

            three.stop(1, 2);
            assertThat(three.ask().gaps())
                    .extracting(HistoryGap::getFromMs, HistoryGap::getToMs)
                    .containsExactly(tuple(START_MS + MINUTE_MS, START_MS + 2 * MINUTE_MS));
            assertThat(three.ask().stream(START_MS, three.wallMs, 1000))
                    .extracting(PastEvent::getViewer)
                    .doesNotHaveDuplicates()
                    .contains(0L, viewers - 1);
            assertThat(three.ask().lastTiers())
                    .extracting(AudienceMinute::getViewers)
                    .containsExactly(viewers);
        }
    }

    @Test
    void aFollowerThatStallsHoldsNobodyUpAndAdmitsWhatItHasMissed() throws IOException {
        HistoryFolder folder = new HistoryFolder(root);
        RowWriter writer = new RowWriter(folder);
        FleetFollower stalled = new FleetFollower(writer, true, site -> {});
        Spool spool = new Spool(32 << 20);
        ShardTap tap = new ShardTap(spool, false);
        Ledger ledger = new Ledger(0);
        OneSiteShard shard = new OneSiteShard(Lineup.builtIn(), ledger, true, false, null);
        SiteRecord.Builder idle = SiteRecord.newBuilder();
        LongStream.range(1L << 56, (1L << 56) + 2 * Ledger.MAX_VIEWERS) // the most rows that a record may have
                .forEach(viewer -> idle.addChangesBuilder().setViewer(viewer).setGone(true));
        for (int second = -2; second < 90; second++) {
            if (second > 60) {
                ledger.apply(
                        SiteRecord.newBuilder().setVersion(ledger.version() + 1).build());
                tap.onRecord(
                        ThreeHistories.stored(idle.setVersion(ledger.version()).build()), 0, START_MS + second * 1000L);
            }
            tap.onTick(shard, START_MS + second * 1000L, true, true);
        }

        for (NoteBatch batch = spool.take(); batch.getNotesCount() > 0; batch = spool.take()) {
            for (ByteString note : batch.getNotesList()) {
                stalled.read(FeedNote.parseFrom(note));
            }
        }
        InquiryDesk desk = new InquiryDesk(
                folder, (table, from, to) -> Futures.submit(() -> stalled.filesOf(table, from, to), Runnable::run));
        Inquiry coverage = Inquiry.newBuilder()
                .setSubject(Inquiry.Subject.COVERAGE)
                .setFromMs(START_MS)
                .setToMs(START_MS + 90_000)
                .build();
        assertThat(desk.answer(coverage).getSpansList())
                .extracting(CoveredSpan::getGrade)
                .containsExactlyInAnyOrder(101, 30);
        writer.discard();
    }

    @Test
    void whatCannotBeWrittenIsAGapAndWritingResumes() throws IOException {
        try (ThreeHistories three = new ThreeHistories(root, true)) {
            three.stop(1, 2);
            Path obstacle = Files.createFile(three.folderOf(0).resolve("viewer_events"));
            three.pass(10);
            joinFor(three, 80);
            three.stop(0);
            Files.delete(obstacle);
            three.start(0);
            three.pass(1);
            joinFor(three, 100);

            assertThat(three.ask().gaps())
                    .extracting(HistoryGap::getToMs)
                    .containsExactly(START_MS + MINUTE_MS, START_MS + 2 * MINUTE_MS);
            assertThat(three.ask().stream(START_MS, three.wallMs, 1000)).hasSize(20);
        }
    }

    @Test
    void onAFullDiskItGivesWayBeforeTheControllerOpensItsLog() throws IOException {
        try (ThreeHistories three = new ThreeHistories(root, true)) {
            joinFor(three, 10);
            three.stop(0);
            assertThat(filesOf(three, "sites")).isNotEmpty();
            ControllerHistory restarted = new ControllerHistory(
                    HistorySettings.usual(three.folderOf(0)),
                    () -> START_MS,
                    HistoryRecorder::new,
                    new HistoryFolder(three.folderOf(0), () -> 0));
            assertThat(filesOf(three, "sites")).isEmpty();
            restarted.close();
        }
    }

    @Test
    void mergingChangesNoAnswerEvenIfItIsInterrupted() throws IOException {
        try (ThreeHistories three = new ThreeHistories(root, true)) {
            three.stop(1, 2);
            joinFor(three, 180);
            three.pass(5);
            three.stop(0);
            Path part = filesOf(three, "viewer_events").get(1);
            byte[] bytes = Files.readAllBytes(part);
            tidy(three, START_MS + 2 * HOUR_MS, Long.MAX_VALUE);
            assertThat(filesOf(three, "viewer_events")).hasSize(1);

            Files.write(part, bytes);
            three.start(0);
            three.wallMs -= 5000;
            assertWhole(three);
        }
    }

    @Test
    void theOldestHoursGoByAgeAndBySize() throws IOException {
        try (ThreeHistories three = new ThreeHistories(root, true)) {
            three.stop(1, 2);
            for (int hour = 0; hour < 3; hour++) {
                three.wallMs = START_MS + hour * HOUR_MS + MINUTE_MS;
                three.pass(1);
                joinFor(three, 50);
                three.stop(0);
                three.start(0);
            }
            tidy(three, START_MS + 25 * HOUR_MS - 1, Long.MAX_VALUE);
            assertThat(admitted(three)).isEqualTo(30);
            tidy(three, START_MS + 25 * HOUR_MS, Long.MAX_VALUE);
            assertThat(admitted(three)).isEqualTo(20);

            long bytes = filesOf(three, "").stream()
                    .mapToLong(file -> file.toFile().length())
                    .sum();
            tidy(three, three.wallMs, bytes - 1);
            assertThat(admitted(three)).isEqualTo(10);
            assertThat(three.ask().gaps().get(0).getToMs()).isEqualTo(START_MS + 2 * HOUR_MS + MINUTE_MS);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aCursorGivesEachEventOnceWhereverItsPagesEnd(boolean namesViewers) {
        try (ThreeHistories three = new ThreeHistories(root, namesViewers)) {
            joinFor(three, 70);
            SiteRecord.Builder crowd = SiteRecord.newBuilder().setBudget(ThreeHistories.declared(50_000));
            IntStream.range(0, 20).forEach(i -> crowd.addChanges(join(900 + i, 1 + i * 7 % 20, 400)));
            three.commit(1, crowd);
            joinFor(three, 70);
            List<PastEvent> all = three.ask().stream(START_MS, three.wallMs, 1000);

            List<PastEvent> paged = new ArrayList<>();
            for (EventCursor cursor = new EventCursor(START_MS, 0); cursor.learntMs() < three.wallMs; ) {
                EventCursor.Page page = cursor.read(three.ask(), three.wallMs, 6);
                paged.addAll(page.events());
                cursor = EventCursor.parse(page.next().toString());
                if (paged.size() == 24) {
                    three.stop(0);
                }
            }
            assertThat(paged).hasSize(28 + 21).isEqualTo(all);
        }
    }

    @Test
    void aCursorGivesAnAlarmOnceThoughControllersSawItAtDifferentTimes() {
        try (ThreeHistories three = new ThreeHistories(root, true)) {
            three.pass(10);
            three.cutOff.add(0);
            three.paused.addAll(List.of(1, 2));
            three.pass(1);
            three.paused.clear();
            three.catchUp();
            three.pass(10);
            EventCursor.Page first = new EventCursor(START_MS, 0).read(three.ask(), START_MS + 10_500, 9);
            assertThat(first.events()).extracting(PastEvent::getDetail).containsExactly("site_cut_off");

            three.stop(0);
            List<PastEvent> rest =
                    first.next().read(three.ask(), three.wallMs, 9).events();
            assertThat(rest).isEmpty();
            assertThat(three.ask().stream(START_MS, three.wallMs, 9)).isEqualTo(first.events());
        }
    }

    @Test
    void withoutViewersNumbersTheFiguresStayAndAStoryIsAGap() {
        try (ThreeHistories three = new ThreeHistories(root, false)) {
            joinFor(three, 70);

            assertThat(admitted(three)).isEqualTo(14);
            assertThat(three.ask().stream(START_MS, three.wallMs, 99))
                    .hasSize(14)
                    .noneMatch(PastEvent::hasViewer);
            assertThat(three.ask(List.of(), START_MS, true).gaps())
                    .extracting(HistoryGap::getExplanation)
                    .containsExactly("nothing is recorded with viewers' numbers");
        }
    }

    /** A viewer joins every five seconds, at each site in turn. */
    private void joinFor(ThreeHistories three, int seconds) {
        for (int passed = 0; passed < seconds; passed += 5) {
            three.commit((int) (viewers % 2), SiteRecord.newBuilder().addChanges(join(viewers, 1, 400)));
            viewers++;
            three.pass(5);
        }
    }

    private void assertWhole(ThreeHistories three) {
        assertThat(admitted(three)).isEqualTo(viewers);
        Investigation past = three.ask();
        assertThat(past.stream(START_MS, three.wallMs, 1000))
                .extracting(PastEvent::getViewer)
                .isEqualTo(LongStream.range(0, viewers).boxed().toList());
        assertThat(past.siteTotals()).extracting(SiteMinute::getSeconds).containsOnly((three.wallMs - START_MS) / 1000);
        assertThat(past.timeline(HOUR_MS))
                .extracting(TimelineStep::getBudgetKbps)
                .containsExactly(2.0 * ThreeHistories.NORMAL_KBPS);
        assertThat(past.gaps()).isEmpty();
    }

    private static long admitted(ThreeHistories three) {
        return three.ask().siteTotals().stream()
                .mapToLong(SiteMinute::getAdmitted)
                .sum();
    }

    /** With a day's history kept, by a clock that has said so for a day. */
    private static void tidy(ThreeHistories three, long wallMs, long maxBytes) {
        Housekeeper housekeeper =
                new Housekeeper(new HistoryFolder(three.folderOf(0)), 24 * HOUR_MS, maxBytes, () -> {});
        housekeeper.tidy(wallMs, 0, false);
        housekeeper.tidy(wallMs, 24 * HOUR_MS, false);
    }

    private static List<Path> filesOf(ThreeHistories three, String table) throws IOException {
        try (Stream<Path> files = Files.walk(three.folderOf(0).resolve(table))) {
            return files.filter(Files::isRegularFile).sorted().toList();
        }
    }
}
