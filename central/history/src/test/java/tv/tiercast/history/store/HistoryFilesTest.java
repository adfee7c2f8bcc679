package tv.tiercast.history.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.history.row.PastEvent;

/** No file is decoded unverified, or deleted on the word of one counter or one clock. */
class HistoryFilesTest {
    private static final long START_MS = 1_800_000_000_000L;
    private static final long HOUR_MS = 3_600_000;
    private static final HistoryTable EVENTS = HistoryTable.VIEWER_EVENTS;

    @TempDir
    Path root;

    @Test
    void aJumpOfTheClockDeletesNothingUntilItHasLastedADay() throws Exception {
        write(new HistoryFolder(root), 1, START_MS);
        Housekeeper housekeeper = keeping(2 * HOUR_MS);
        housekeeper.tidy(START_MS + 200 * HOUR_MS, 0, false);
        housekeeper.tidy(START_MS, HOUR_MS, false);
        housekeeper.tidy(START_MS + 200 * HOUR_MS, 24 * HOUR_MS, false);
        assertThat(viewers()).containsExactly(1L);
        housekeeper.tidy(START_MS + 200 * HOUR_MS, 48 * HOUR_MS, false);
        assertThat(viewers()).isEmpty();
    }

    @Test
    void anHourGoesOnTimeOnceEnoughLaterOnesAreRecorded() throws Exception {
        for (int hour = 0; hour < 4; hour++) {
            write(new HistoryFolder(root), hour, START_MS + hour * HOUR_MS);
        }
        keeping(2 * HOUR_MS).tidy(START_MS + 3 * HOUR_MS, 0, false);
        assertThat(viewers()).containsExactly(1L, 2L, 3L);
    }

    @Test
    void aDiskThatIsMountedLateLosesNoFile(@TempDir Path elsewhere) throws Exception {
        write(new HistoryFolder(root), 1, START_MS);
        Path disk = Files.move(root.resolve(EVENTS.folderName()), elsewhere.resolve("disk"));
        HistoryFolder early = new HistoryFolder(root);
        early.scratch();
        Files.move(disk, root.resolve(EVENTS.folderName()));
        write(early, 2, START_MS + 60_000);
        assertThat(early.list(EVENTS)).extracting(HistoryFile::lastWrite).containsExactly(1L, 2L);

        keeping(9 * HOUR_MS).tidy(START_MS + 2 * HOUR_MS, 0, false);
        assertThat(viewers()).containsExactly(1L, 2L);
    }

    @Test
    void aMergeGivesNoDamagedFileAValidChecksum() throws Exception {
        HistoryFolder folder = new HistoryFolder(root);
        for (int minute = 0; minute < 3; minute++) {
            write(folder, minute, START_MS + minute * 60_000L);
        }
        edit(folder.pathOf(folder.list(EVENTS).get(0)), "loss_ppm", "loss_ppl");
        Housekeeper housekeeper = keeping(9 * HOUR_MS);
        housekeeper.tidy(START_MS + 2 * HOUR_MS, 0, false);
        housekeeper.tidy(START_MS + 2 * HOUR_MS, HOUR_MS, false);
        assertThat(folder.list(EVENTS)).extracting(HistoryFile::damaged).containsExactly(true, false);
        assertThat(viewers()).containsExactly(1L, 2L);
    }

    @Test
    void theFilesOfTheLastReleaseOpenAndThoseThatCrashTheDecoderAreSetAside() throws Exception {
        Path released = Path.of("src/test/resources/viewer-events-0.6.0.parquet");
        Path events = Files.createDirectory(root.resolve(EVENTS.folderName()));
        // That release could repeat a write's number.
        Files.copy(released, events.resolve("20270115T0800_20270115T0800_1_1.parquet"));
        Files.copy(released, events.resolve("20270115T0801_20270115T0801_1_1.parquet"));
        edit(Files.copy(released, events.resolve("20270115T0802_20270115T0802_2_2.parquet")), "loss_ppm", "loss_ppl");
        // The size of each delta-coded block becomes 0.
        edit(
                Files.copy(released, events.resolve("20270115T0803_20270115T0803_3_3.parquet")),
                "\200\020\010",
                "\000\020\010");
        assertThatThrownBy(this::viewers).hasMessageContaining("still converting");

        keeping(HOUR_MS).tidy(START_MS, 0, false);
        List<PastEvent> rows = select("*", SqlEngine.rowsOf(List.of(released)));
        assertThat(rows).isNotEmpty();
        assertThat(events()).containsExactlyInAnyOrderElementsOf(Iterables.concat(rows, rows));
        assertThat(new HistoryFolder(root).list(EVENTS))
                .filteredOn(HistoryFile::damaged)
                .extracting(HistoryFile::lastWrite)
                .containsExactly(2L, 3L);
    }

    @Test
    void theLastReleaseFindsItsConvertedFilesAndOursAndReadsThemBesideNewOnesOfItsOwn() throws Exception {
        Path released = Path.of("src/test/resources/viewer-events-0.6.0.parquet");
        Path events = Files.createDirectory(root.resolve(EVENTS.folderName()));
        Path converted = Files.copy(released, events.resolve("20270115T0800_20270115T0800_1_1.parquet"));
        keeping(HOUR_MS).tidy(START_MS, 0, false);
        write(new HistoryFolder(root), 7, START_MS + 60_000);
        Path ours = events.resolve("20270115T0801_20270115T0801_2_2.parquet");
        Path later = Files.copy(released, events.resolve("20270115T0802_20270115T0802_3_3.parquet"));

        List<PastEvent> asItReads = select("*", SqlEngine.rowsOf(List.of(converted, ours, later)));
        assertThat(asItReads)
                .hasSize(2 * select("*", SqlEngine.rowsOf(List.of(released))).size() + 1);

        keeping(HOUR_MS).tidy(START_MS, 0, false);
        assertThat(events()).containsExactlyInAnyOrderElementsOf(asItReads);
    }

    @Test
    void rowsThatFindNoMemoryFailTheirWrite() throws Exception {
        HistoryFolder folder = new HistoryFolder(root);
        RowWriter writer = new RowWriter(folder);
        writer.add(EVENTS, PastEvent.getDefaultInstance(), START_MS, START_MS);
        Files.createFile(folder.scratchNamed(1)); // where it would spill
        PastEvent large = PastEvent.newBuilder().setDetail("x".repeat(1 << 20)).build();
        for (int mib = 0; mib < 220; mib++) {
            writer.add(EVENTS, large, START_MS, START_MS);
        }
        assertThatThrownBy(writer::writeAll).isInstanceOf(SQLException.class);
        writer.discard();
        assertThat(folder.list(EVENTS)).isEmpty();
    }

    private Housekeeper keeping(long keptMs) {
        return new Housekeeper(new HistoryFolder(root), keptMs, Long.MAX_VALUE, () -> {});
    }

    private static void write(HistoryFolder folder, long viewer, long atMs) throws IOException, SQLException {
        RowWriter writer = new RowWriter(folder);
        writer.add(
                EVENTS, PastEvent.newBuilder().setViewer(viewer).setAtMs(atMs).build(), atMs, atMs);
        writer.writeAll();
        writer.discard();
    }

    private static void edit(Path file, String bytes, String others) throws IOException {
        Files.writeString(
                file,
                Files.readString(file, StandardCharsets.ISO_8859_1).replace(bytes, others),
                StandardCharsets.ISO_8859_1);
    }

    private List<Long> viewers() throws IOException, SQLException {
        return events().stream().map(PastEvent::getViewer).toList();
    }

    private List<PastEvent> events() throws IOException, SQLException {
        List<PastEvent> events = new ArrayList<>();
        for (String rows :
                new HistoryFolder(root).written(EVENTS, 0, Long.MAX_VALUE).verifiedRows()) {
            events.addAll(select("* EXCLUDE (parcel)", "(" + rows + ")"));
        }
        return events;
    }

    private List<PastEvent> select(String columns, String rows) throws SQLException {
        try (SqlEngine engine = new SqlEngine(1, 64, root.resolve("spill"))) {
            return engine.select(
                    PastEvent.getDefaultInstance(), "SELECT " + columns + " FROM " + rows + " ORDER BY viewer");
        }
    }
}
