package tv.tiercast.history.ask;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.Message;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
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
import tv.tiercast.history.row.PastEvent;
import tv.tiercast.history.row.SiteMinute;
import tv.tiercast.history.row.TimelineStep;
import tv.tiercast.history.store.HistoryFolder;
import tv.tiercast.history.store.HistoryTable;
import tv.tiercast.history.store.SqlEngine;
import tv.tiercast.history.store.TableFiles;

/** Answers an inquiry from this controller's files. Only numbers from the inquiry enter the SQL. */
public final class InquiryDesk {
    private static final int MEMORY_MIB = 256;
    private static final long FILES_WITHIN_S = 10;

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
        int threads = Math.min(4, (Runtime.getRuntime().availableProcessors() + 1) / 2);
        folder.reading().lock();
        try (SqlEngine engine = new SqlEngine(threads, MEMORY_MIB, folder.scratch())) {
            return new Search(inquiry, engine).answer().build();
        } catch (IOException | SQLException | RuntimeException e) {
            return InquiryExchange.failure("it cannot read its history: " + e.getMessage());
        } finally {
            folder.reading().unlock();
        }
    }

    private final class Search {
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
            String learnt = during("at_ms + delay_ms") + " AND at_ms < " + inquiry.getToMs() + " AND kind != 'stayed'";
            String order = inquiry.getOldestFirst() ? "at_ms, version" : "at_ms DESC, version DESC";
            return switch (inquiry.getSubject()) {
                case COVERAGE -> answer.addAllSpans(coverage());
                case STORY -> answer.addAllEvents(events(HistoryTable.VIEWER_EVENTS, viewer, order));

                case SITE_EVENTS -> answer.addAllEvents(events(HistoryTable.SITE_EVENTS, during("at_ms"), order));
                case STREAM ->
                    answer.addAllEvents(events(HistoryTable.SITE_EVENTS, learnt, EventOrder.AS_LEARNT_SQL))
                            .addAllEvents(events(HistoryTable.VIEWER_EVENTS, learnt, EventOrder.AS_LEARNT_SQL));
                case SITE_TOTALS ->
                    answer.addAllSites(sums(HistoryTable.SITES, SiteMinute.getDefaultInstance(), "site", "true"));
                case HARMS ->
                    answer.addAllHarms(
                            sums(HistoryTable.HARMS, HarmMinute.getDefaultInstance(), "harm, cause, priority", "true"));
                case TIMELINE -> answer.addAllSteps(timeline());
                case CHANNELS -> answer.addAllAudiences(audiences("minute_ms, channel"));
                case TIERS -> answer.addAllAudiences(audiences("minute_ms, channel, kbps"));
                default -> answer.setError("it does not know that question");
            };
        }

        /** Consecutive minutes of one grade are as far from their rank as each other. */
        private List<CoveredSpan> coverage() throws IOException, SQLException {
            return select(
                    HistoryTable.COVERAGE,
                    CoveredSpan.getDefaultInstance(),
                    during("minute_ms")
                            + (inquiry.getNeedsViewers() ? " AND names_viewers AND " : " AND ")
                            + folder.undamagedMinutes(),
                    """
                    SELECT shard, min(minute) AS from_minute, max(minute) + 1 AS to_minute, grade
                    FROM (SELECT *, minute - row_number() OVER (PARTITION BY shard, grade ORDER BY minute) AS run
                          FROM (SELECT shard, minute_ms // 60000 AS minute,
                                       if(bool_and(whole), 100 + (2 * sum(led_s) > sum(seconds))::INTEGER, least(60, sum(seconds))) AS grade
                                FROM found GROUP BY ALL))
                    GROUP BY shard, grade, run""");
        }

        /** Each minute adds its means, which the asker divides by the number of minutes. */
        private List<TimelineStep> timeline() throws IOException, SQLException {
            return select(
                    HistoryTable.SITES, TimelineStep.getDefaultInstance(), ours(HistoryTable.SITES), """
                    SELECT minute_ms - minute_ms %% %d AS from_ms, sum(viewer_s / seconds) AS viewers,
                           sum(lowered_s / seconds) AS lowered, sum(parked_s / seconds) AS parked,
                           sum(dark_s / seconds) AS dark, sum(shut_out_s / seconds) AS shut_out,
                           sum(budget_kbit / seconds) AS budget_kbps, sum(need_kbit / seconds) AS need_kbps,
                           sum(load_kbit / seconds) AS load_kbps, sum(cut_off_s / seconds) AS sites_cut_off,
                           sum(admitted) AS admitted, sum(refused) AS refused, sum(moves) AS moves
                    FROM found GROUP BY 1""".formatted(
                                    inquiry.getStepMs()));
        }

        /** The last minute, and every one that is a whole number of steps before it. */
        private List<AudienceMinute> audiences(String keys) throws IOException, SQLException {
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
                    keys,
                    minutes + (inquiry.getChannel() == 0 ? "" : " AND channel = " + inquiry.getChannel()));
        }

        private List<PastEvent> events(HistoryTable table, String condition, String order)
                throws IOException, SQLException {
            return select(
                    table,
                    PastEvent.getDefaultInstance(),
                    condition + " AND " + ours(table),
                    "FROM found ORDER BY " + order + " LIMIT " + inquiry.getLimit());
        }

        private <M extends Message> List<M> sums(HistoryTable table, M row, String keys, String condition)
                throws IOException, SQLException {
            return select(
                    table,
                    row,
                    condition + " AND " + ours(table),
                    "SELECT " + keys + ", " + RowSums.sql(row.getDescriptorForType()) + " FROM found GROUP BY " + keys);
        }

        /** The query reads the rows that meet the condition as {@code found}. */
        private <M extends Message> List<M> select(HistoryTable table, M row, String condition, String query)
                throws IOException, SQLException {
            try (TableFiles files = filesOf(table)) {
                return files.paths().isEmpty()
                        ? List.of()
                        : engine.select(
                                row,
                                "WITH found AS NOT MATERIALIZED (FROM " + SqlEngine.rowsOf(files.paths()) + " WHERE "
                                        + condition + ") " + query);
            } catch (SQLException e) {
                folder.setDamagedAside(e, table, inquiry.getFromMs(), inquiry.getToMs(), engine);
                throw e;
            }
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
                    .map(span -> "(" + span.getShard() + ", " + span.getFromMinute() + ", " + span.getToMinute() + ")")
                    .collect(Collectors.joining(", "));
            String sites = inquiry.getSitesList().stream().map(String::valueOf).collect(Collectors.joining(", "));
            return table.learntMs() + " // 60000 * " + shards + " + "
                    + (table.hasSites() ? "site % " + shards : "shard")
                    + " IN (SELECT unnest(range(since, until)) * " + shards + " + part FROM (VALUES " + spans
                    + ") spans(part, since, until))"
                    + (sites.isEmpty() ? "" : " AND site IN (" + sites + ")");
        }
    }
}
