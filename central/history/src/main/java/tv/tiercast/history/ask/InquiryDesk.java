package tv.tiercast.history.ask;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.Message;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import tv.tiercast.history.row.AudienceMinute;
import tv.tiercast.history.row.CoveredSpan;
import tv.tiercast.history.row.HarmMinute;
import tv.tiercast.history.row.Inquiry;
import tv.tiercast.history.row.InquiryAnswer;
import tv.tiercast.history.row.MinuteSeries;
import tv.tiercast.history.row.PastEvent;
import tv.tiercast.history.row.SiteEventCount;
import tv.tiercast.history.row.SiteMinute;
import tv.tiercast.history.row.TimelineStep;
import tv.tiercast.history.store.DamagedHistoryException;
import tv.tiercast.history.store.HistoryFolder;
import tv.tiercast.history.store.HistoryTable;
import tv.tiercast.history.store.OldFiles;
import tv.tiercast.history.store.Parcels;
import tv.tiercast.history.store.SqlEngine;
import tv.tiercast.history.store.TableFiles;

/** Answers an inquiry from this controller's files. Only numbers from the inquiry enter the SQL. */
public final class InquiryDesk {
    /** A site's totals have no column for damage, so those rows keep their sites. */
    private static final String HARM_KEYS = "harm, cause, priority, if(harm = 'damaged', site, NULL) AS site";

    private static final int MEMORY_MIB = 256;
    private static final long FILES_WITHIN_S = 10;
    private static final Duration CONVERTED_WITHIN = Duration.ofSeconds(4);

    /** The files of a table, with the rows that are still in memory. */
    public interface Source {
        Future<TableFiles> filesOf(HistoryTable table, long fromMs, long toMs);
    }

    private final HistoryFolder folder;
    private final Source source;

    public InquiryDesk(HistoryFolder folder, Source source) {
        this.folder = folder;
        this.source = source;
    }

    public InquiryAnswer answer(Inquiry inquiry) {
        try {
            if (inquiry.getSubject() == Inquiry.Subject.PIECE) {
                return InquiryAnswer.newBuilder()
                        .setPiece(new Parcels(folder).piece(inquiry.getFile(), inquiry.getOffset()))
                        .build();
            } else if (inquiry.getSubject() == Inquiry.Subject.COVERAGE) {
                awaitConversion(inquiry);
            }
            return search(inquiry);
        } catch (IOException | SQLException | RuntimeException e) {
            return InquiryExchange.failure("it cannot read its history: " + e.getMessage()).toBuilder()
                    .setFoundDamage(e instanceof DamagedHistoryException)
                    .build();
        }
    }

    /** A small history is converted within moments of the start, which a person's question waits for. */
    private void awaitConversion(Inquiry inquiry) throws IOException {
        Stopwatch waited = Stopwatch.createStarted();
        while (folder.awaitsConversion(inquiry.getFromMs(), inquiry.getToMs())) {
            if (inquiry.getWrittenOnly() || waited.elapsed().compareTo(CONVERTED_WITHIN) > 0) {
                throw new IOException(OldFiles.UNDER_WAY);
            }
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
        }
    }

    private InquiryAnswer search(Inquiry inquiry) throws IOException, SQLException {
        int threads =
                inquiry.getWrittenOnly() ? 1 : Math.min(4, (Runtime.getRuntime().availableProcessors() + 1) / 2);
        folder.reading().lock();
        try (SqlEngine engine = new SqlEngine(threads, MEMORY_MIB, folder.scratch());
                Search search = new Search(inquiry, engine)) {
            long edition = inquiry.getSubject() == Inquiry.Subject.COVERAGE ? folder.edition() : inquiry.getEdition();
            InquiryAnswer answer = search.answer().setEdition(edition).build();
            if (folder.edition() != edition) {
                throw new DamagedHistoryException();
            }
            return answer;
        } finally {
            folder.reading().unlock();
        }
    }

    private final class Search implements AutoCloseable {
        private final List<TableFiles> opened = new ArrayList<>();
        private final Inquiry inquiry;
        private final SqlEngine engine;

        Search(Inquiry inquiry, SqlEngine engine) {
            this.inquiry = inquiry;
            this.engine = engine;
        }

        InquiryAnswer.Builder answer() throws IOException, SQLException {
            InquiryAnswer.Builder answer = InquiryAnswer.newBuilder();
            String viewer = during("at_ms") + " AND viewer = " + inquiry.getViewer()
                    + (inquiry.getWithoutRefusals() ? " AND kind != 'refused'" : "");

            String order = inquiry.getOldestFirst() ? "at_ms, version" : "at_ms DESC, version DESC";
            return switch (inquiry.getSubject()) {
                case COVERAGE -> coverage();
                case STORY -> answer.addAllEvents(events(HistoryTable.VIEWER_EVENTS, viewer, order));

                case SITE_EVENTS ->
                    answer.addAllEvents(events(
                            HistoryTable.SITE_EVENTS,
                            during("at_ms") + " AND (kind IN ('alarm', 'alarm_ended')) = " + inquiry.getAlarms(),
                            order));
                case STREAM ->
                    answer.addAllEvents(select(
                            streamed(),
                            PastEvent.getDefaultInstance(),
                            "SELECT * EXCLUDE (parcel) FROM found ORDER BY " + EventOrder.AS_LEARNT_SQL + " LIMIT "
                                    + inquiry.getLimit() + " OFFSET " + inquiry.getSkipped()));
                case STREAM_COUNTS ->
                    answer.addAllCounts(select(
                            streamed(),
                            SiteEventCount.getDefaultInstance(),
                            "SELECT site, count(*) AS events FROM found GROUP BY site"));
                case SITE_TOTALS ->
                    answer.addAllSites(sums(HistoryTable.SITES, SiteMinute.getDefaultInstance(), "site", "true"));
                case HARMS ->
                    answer.addAllHarms(sums(HistoryTable.HARMS, HarmMinute.getDefaultInstance(), HARM_KEYS, "true"));
                case TIMELINE -> answer.addAllSteps(timeline());
                case LOWEST_BUDGETS -> answer.addAllSeries(lowestBudgets());
                case CHANNEL_VIEWERS ->
                    answer.addAllSeries(select(
                            found(ofChannel() + " AND " + ours(HistoryTable.AUDIENCES), HistoryTable.AUDIENCES),
                            MinuteSeries.getDefaultInstance(),
                            """
                            SELECT channel, list(minute_ms // 60000) AS minutes, list(viewers) AS figures
                            FROM (SELECT channel, minute_ms, sum(viewers)::BIGINT AS viewers FROM found GROUP BY ALL) GROUP BY channel"""));
                case TIERS -> answer.addAllAudiences(tiers());
                case PARCEL -> parcel();
                default -> answer.setError("it does not know that question");
            };
        }

        @Override
        public void close() throws IOException {
            for (TableFiles files : opened) {
                files.close();
            }
        }

        /** Consecutive minutes of one grade are as far from their rank as each other. */
        private InquiryAnswer.Builder coverage() throws IOException, SQLException {
            InquiryAnswer.Builder answer = InquiryAnswer.newBuilder();
            for (CoveredSpan span : select(
                    found(
                            during("minute_ms")
                                    + (inquiry.getNeedsViewers() ? " AND names_viewers" : "")
                                    + undamaged(false)
                                    + undamaged(true),
                            HistoryTable.COVERAGE),
                    CoveredSpan.getDefaultInstance(),
                    """
                    SELECT shard, parcel, min(minute) AS from_minute, max(minute) + 1 AS to_minute, grade
                    FROM (SELECT *, minute - row_number() OVER (PARTITION BY shard, parcel, grade ORDER BY minute) AS run
                          FROM (SELECT shard, parcel, minute_ms // 60000 AS minute,
                                       if(bool_and(whole), 100 + (2 * sum(led_s) > sum(seconds))::INTEGER, least(60, sum(seconds))) AS grade
                                FROM found GROUP BY ALL))
                    GROUP BY shard, parcel, grade, run""")) {
                (span.getParcel() == 0 ? answer.addSpansBuilder() : answer.addCopiedSpansBuilder()).mergeFrom(span);
            }
            return answer;
        }

        private String undamaged(boolean copied) throws IOException {
            return folder.damagedMinutes(copied).asRanges().stream()
                    .map(minutes -> " AND NOT ((parcel != 0) = " + copied + " AND minute_ms // 60000 BETWEEN "
                            + minutes.lowerEndpoint() + " AND " + (minutes.upperEndpoint() - 1) + ")")
                    .collect(Collectors.joining());
        }

        private InquiryAnswer.Builder parcel() throws IOException, SQLException {
            HistoryTable table = HistoryTable.valueOf(inquiry.getTable());
            Optional<String> rows = found(ours(table), table);
            return rows.isEmpty()
                    ? InquiryAnswer.newBuilder()
                    : InquiryAnswer.newBuilder()
                            .setPacked(new Parcels(folder)
                                    .pack(
                                            engine,
                                            table,
                                            rows.get(),
                                            inquiry.getParcel(),
                                            !inquiry.getWithoutViewers()));
        }

        private Optional<String> streamed() throws IOException {
            return found(
                    during("at_ms + delay_ms") + " AND at_ms < " + inquiry.getToMs() + " AND kind != 'stayed' AND "
                            + ours(HistoryTable.SITE_EVENTS),
                    HistoryTable.SITE_EVENTS,
                    HistoryTable.VIEWER_EVENTS);
        }

        /** A minute's row has only the mean. Where the budget changed, the events have the figures. */
        private List<MinuteSeries> lowestBudgets() throws IOException, SQLException {
            String changes = found("kind = 'budget' AND " + ours(HistoryTable.SITE_EVENTS), HistoryTable.SITE_EVENTS)
                    .map(events ->
                            "SELECT site, (at_ms + delay_ms) // 60000 * 60000 AS minute_ms, min(least(kbps, from_kbps)) AS kbps FROM "
                                    + events + " GROUP BY ALL")
                    .orElse("SELECT 0 AS site, 0 AS minute_ms, NULL AS kbps");
            return select(
                    found(ours(HistoryTable.SITES), HistoryTable.SITES),
                    MinuteSeries.getDefaultInstance(),
                    """
                    SELECT list(minute_ms // 60000) AS minutes, list(kbps) AS figures
                    FROM (SELECT minute_ms, sum(least(budget_kbit // seconds, kbps))::BIGINT AS kbps
                          FROM found LEFT JOIN (%s) USING (site, minute_ms) WHERE seconds > 0 GROUP BY ALL)""".formatted(changes));
        }

        /** Each minute adds its means, which the asker divides by the number of minutes. A row of late news has no seconds. */
        private List<TimelineStep> timeline() throws IOException, SQLException {
            return select(
                    found(ours(HistoryTable.SITES), HistoryTable.SITES),
                    TimelineStep.getDefaultInstance(),
                    """
                    SELECT minute_ms - minute_ms %% %d AS from_ms, sum(viewer_s / seconds) AS viewers,
                           sum(lowered_s / seconds) AS lowered, sum(parked_s / seconds) AS parked,
                           sum(dark_s / seconds) AS dark, sum(shut_out_s / seconds) AS shut_out,
                           sum(budget_kbit / seconds) AS budget_kbps, sum(need_kbit / seconds) AS need_kbps,
                           sum(load_kbit / seconds) AS load_kbps, sum(cut_off_s / seconds) AS sites_cut_off,
                           sum(admitted) AS admitted, sum(refused) AS refused, sum(moves) AS moves
                    FROM (SELECT * REPLACE (if(seconds = 0, 60, seconds) AS seconds) FROM found) GROUP BY 1""".formatted(inquiry.getStepMs()));
        }

        /** The last minute, and every one that is a whole number of steps before it. */
        private List<AudienceMinute> tiers() throws IOException, SQLException {
            long lastMs = (inquiry.getToMs() - 1) / HistoryTable.MINUTE_MS * HistoryTable.MINUTE_MS;
            String minutes = LongStream.iterate(
                            lastMs,
                            ms -> ms >= inquiry.getFromMs(),
                            ms -> ms - Math.max(HistoryTable.MINUTE_MS, inquiry.getStepMs()))
                    .mapToObj(Long::toString)
                    .collect(Collectors.joining(", ", "minute_ms IN (", ")"));
            return sums(
                    HistoryTable.AUDIENCES,
                    AudienceMinute.getDefaultInstance(),
                    "minute_ms, channel, kbps",
                    minutes + " AND " + ofChannel());
        }

        private String ofChannel() {
            return during("minute_ms") + (inquiry.getChannel() == 0 ? "" : " AND channel = " + inquiry.getChannel());
        }

        private List<PastEvent> events(HistoryTable table, String condition, String order)
                throws IOException, SQLException {
            return select(
                    found(condition + " AND " + ours(table), table),
                    PastEvent.getDefaultInstance(),
                    "SELECT * EXCLUDE (parcel) FROM found ORDER BY " + order + " LIMIT " + inquiry.getLimit());
        }

        private <M extends Message> List<M> sums(HistoryTable table, M row, String keys, String condition)
                throws IOException, SQLException {
            return select(
                    found(condition + " AND " + ours(table), table),
                    row,
                    "SELECT " + keys + ", " + RowSums.sql(row.getDescriptorForType()) + " FROM found GROUP BY ALL");
        }

        /** The query reads the rows as {@code found}. */
        private <M extends Message> List<M> select(Optional<String> rows, M row, String query) throws SQLException {
            return rows.isEmpty()
                    ? List.of()
                    : engine.select(row, "WITH found AS NOT MATERIALIZED " + rows.get() + " " + query);
        }

        /** SQL for the rows that meet the condition, unless no file has any. */
        private Optional<String> found(String condition, HistoryTable... tables) throws IOException {
            List<String> parts = new ArrayList<>();
            for (HistoryTable table : tables) {
                TableFiles files = inquiry.getWrittenOnly()
                        ? folder.written(table, inquiry.getFromMs(), inquiry.getToMs())
                        : filesOf(table);
                opened.add(files);
                parts.addAll(files.verifiedRows());
            }
            return parts.isEmpty()
                    ? Optional.empty()
                    : Optional.of("(FROM (" + String.join(" UNION ALL ", parts) + ") WHERE " + condition + ")");
        }

        private TableFiles filesOf(HistoryTable table) throws IOException {
            Future<TableFiles> files = source.filesOf(table, inquiry.getFromMs(), inquiry.getToMs());
            try {
                return requireNonNull(Uninterruptibles.getUninterruptibly(files, FILES_WITHIN_S, TimeUnit.SECONDS));
            } catch (ExecutionException e) {
                throw new IOException(Throwables.getRootCause(e).getMessage(), e);
            } catch (TimeoutException e) {
                files.cancel(false);
                throw new IOException("its disk is too slow", e);
            }
        }

        private String during(String ms) {
            return ms + " >= " + inquiry.getFromMs() + " AND " + ms + " < " + inquiry.getToMs();
        }

        /** The rows of the chosen sites, in the minutes of each shard that this controller answers for. */
        private String ours(HistoryTable table) {
            int shards = inquiry.getShardCount();
            String spans = inquiry.getSpansList().stream()
                    .map(span -> "(" + span.getShard() + ", " + span.getFromMinute() + ", " + span.getToMinute() + ", "
                            + span.getParcel() + ")")
                    .collect(Collectors.joining(", "));
            String sites = inquiry.getSitesList().stream().map(String::valueOf).collect(Collectors.joining(", "));
            return "(parcel, " + table.learntMs() + " // 60000 * " + shards + " + "
                    + (table.hasSites() ? "site % " + shards : "shard")
                    + ") IN (SELECT sent::BIGINT, unnest(range(since, until)) * " + shards + " + part FROM (VALUES "
                    + spans + ") spans(part, since, until, sent))"
                    + (sites.isEmpty() ? "" : " AND site IN (" + sites + ")");
        }
    }
}
