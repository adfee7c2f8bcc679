package tv.tiercast.history.follow;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.protobuf.Message;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.function.ObjLongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.controller.operator.Chronicler;
import tv.tiercast.history.row.PastEvent;
import tv.tiercast.history.store.HistoryTable;
import tv.tiercast.history.store.RowWriter;
import tv.tiercast.history.store.TableFiles;

/** Reads the {@link ShardTap}, and writes rows. One thread owns it. What it cannot write is lost, and its coverage says so. */
public final class FleetFollower {
    private static final Logger LOG = LoggerFactory.getLogger(FleetFollower.class);

    private static final long WARN_EVERY_MS = 600_000;

    private final ShardTap tap = new ShardTap();
    private final RowWriter writer;
    private final boolean namesViewers;
    private final Map<Integer, SiteFollower> sites = new HashMap<>();
    private final ListMultimap<Integer, ShardMinute> minutes =
            MultimapBuilder.treeKeys().arrayListValues().build();
    private long wallMs;
    private long writtenMinute;
    private long nextWarningMs;
    private boolean failedThisMinute;

    /** What was learnt before the first look is a replay of the log, and an earlier run has written it. */
    private long startedMs = Long.MAX_VALUE;

    private interface Writing {
        void run() throws IOException, SQLException;
    }

    public FleetFollower(RowWriter writer, boolean namesViewers) {
        this.writer = writer;
        this.namesViewers = namesViewers;
    }

    /** Any thread may call what it returns. */
    public Chronicler tap() {
        return tap;
    }

    public void catchUp() {
        readWhile(() -> true);
    }

    /** A burst is when the controller needs its cores, so its history is written afterwards. */
    public void takeTurn() {
        readWhile(() -> !tap.isPutOff(wallMs));
    }

    /** Any thread may call it. */
    public boolean areShardsBusy() {
        return tap.areShardsBusy();
    }

    private void readWhile(BooleanSupplier goesOn) {
        for (boolean more = true; more && goesOn.getAsBoolean(); ) {
            try {
                more = tap.tell(this);
            } catch (RuntimeException e) {
                onFailure(e);
            }
        }
    }

    /** All that has been heard so far. */
    public TableFiles filesOf(HistoryTable table, long fromMs, long toMs) throws IOException {
        catchUp();
        List<Message> unfinished = new ArrayList<>();
        forRowsOf(table, minuteMs -> minuteMs < toMs, toMs, (row, minuteMs) -> unfinished.add(row));
        try {
            return writer.filesOf(table, fromMs, toMs, unfinished);
        } catch (SQLException e) {
            if (table != HistoryTable.COVERAGE) {
                throw new IOException(e.getMessage(), e);
            }
            return writer.written(table, fromMs, toMs); // a full disk still answers for what it holds
        }
    }

    /** Writes the unfinished minutes. */
    public void finish() {
        catchUp();
        writeMinutes(minuteMs -> true);
    }

    public void onRowsLost() {
        minutes.values().forEach(ShardMinute::spoil);
    }

    /** The minute in which they would have been learnt of is not whole. */
    void onRowsLost(int site, long loggedMs) {
        if (loggedMs >= startedMs) {
            minutes.values().stream()
                    .filter(minute -> minute.has(site(site))
                            && (minute.isOpen() || loggedMs < minute.minuteMs + HistoryTable.MINUTE_MS))
                    .forEach(ShardMinute::spoil);
        }
    }

    /** Of the newest look. */
    long wallMs() {
        return wallMs;
    }

    SiteFollower site(int site) {
        return sites.computeIfAbsent(site, number -> new SiteFollower(number, this::add));
    }

    void onSecond(int shard, ShardSecond look) {
        wallMs = look.wallMs();
        startedMs = Math.min(startedMs, wallMs);
        List<ShardMinute> unwritten = minutes.get(shard);
        unwritten.forEach(minute -> minute.add(look, this::site));
        if (unwritten.stream().noneMatch(ShardMinute::isOpen)) {
            ShardMinute minute = begin(shard, look.minuteMs());
            if (unwritten.isEmpty() || failedThisMinute) {
                minute.spoil();
            }
            unwritten.add(minute);
            minute.add(look, this::site);
        }
        long dueMinute = (wallMs - ShardMinute.SETTLED_AFTER_MS) / HistoryTable.MINUTE_MS;
        if (dueMinute != writtenMinute) {
            writtenMinute = dueMinute;
            failedThisMinute = false;
            writeMinutes(minuteMs -> minuteMs != look.minuteMs());
        }
    }

    /** Returns false for an event that an earlier run has had. */
    private boolean add(PastEvent.Builder event) {
        long learntMs = event.getAtMs() + event.getDelayMs();
        if (learntMs < startedMs) {
            return false;
        }
        HistoryTable table = event.hasViewer() ? HistoryTable.VIEWER_EVENTS : HistoryTable.SITE_EVENTS;
        if (namesViewers || event.getKind() != PastEvent.Kind.STAYED) {
            PastEvent row = (namesViewers ? event : event.clone().clearViewer()).build();
            write(() -> writer.add(table, row, row.getAtMs(), learntMs));
        }
        return true;
    }

    private ShardMinute begin(int shard, long minuteMs) {
        ShardMinute minute = new ShardMinute(shard, minuteMs, namesViewers);
        write(() -> {
            if (writer.hasWritten(minuteMs)) {
                minute.leaveOut();
            }
        });
        return minute;
    }

    private void writeMinutes(LongPredicate chosen) {
        for (HistoryTable table : HistoryTable.values()) {
            forRowsOf(
                    table,
                    chosen,
                    Long.MAX_VALUE,
                    (row, minuteMs) -> write(() -> writer.add(table, row, minuteMs, minuteMs)));
        }
        minutes.values().removeIf(minute -> chosen.test(minute.minuteMs));
        sites.values().forEach(site -> site.tally.minutes.keySet().removeIf(chosen::test));
        write(writer::writeAll);
    }

    /** Hands on each row of the chosen minutes, with its minute, as they are known at {@code askedMs}. */
    private void forRowsOf(HistoryTable table, LongPredicate chosen, long askedMs, ObjLongConsumer<Message> rows) {
        Set<Long> leftOut = new HashSet<>();
        for (ShardMinute minute : minutes.values()) {
            if (minute.isLeftOut()) {
                leftOut.add(minute.minuteMs);
            } else if (chosen.test(minute.minuteMs)) {
                minute.rows(table, askedMs).forEach(row -> rows.accept(row, minute.minuteMs));
            }
        }
        sites.values()
                .forEach(site -> site.tally.minutes.forEach((minuteMs, tally) -> {
                    if (chosen.test(minuteMs) && !leftOut.contains(minuteMs)) {
                        tally.rows(table).forEach(row -> rows.accept(row, minuteMs));
                    }
                }));
    }

    private void write(Writing writing) {
        try {
            if (!failedThisMinute) {
                writing.run();
            }
        } catch (IOException | SQLException e) {
            failedThisMinute = true;
            writer.discard();
            onFailure(e);
        }
    }

    private void onFailure(Exception error) {
        onRowsLost();
        if (wallMs >= nextWarningMs) {
            nextWarningMs = wallMs + WARN_EVERY_MS;
            LOG.warn("Some history is lost: {}", error.toString(), error instanceof RuntimeException ? error : null);
        }
    }
}
