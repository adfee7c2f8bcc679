package tv.tiercast.history.follow;

import com.google.protobuf.Message;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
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

    /** By then every shard has ended its minute, so that they share files. */
    private static final long WRITE_AFTER_MS = 2000;

    private static final long WARN_EVERY_MS = 600_000;

    private final ShardTap tap = new ShardTap();
    private final RowWriter writer;
    private final boolean namesViewers;
    private final Map<Integer, SiteFollower> sites = new HashMap<>();
    private final Map<Integer, ShardMinute> minutes = new TreeMap<>();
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
        minutes.values().stream()
                .filter(minute -> minute.minuteMs < toMs)
                .forEach(minute -> unfinished.addAll(minute.rows(table, toMs)));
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
        onRowsLost();
        minutes.values().forEach(this::gather);
        minutes.clear();
        write(writer::writeAll);
    }

    public void onRowsLost() {
        minutes.values().forEach(ShardMinute::spoil);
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
        ShardMinute minute = minutes.get(shard);
        if (minute == null || minute.minuteMs != look.minuteMs()) {
            ShardMinute ended = minute;
            minute = begin(shard, look.minuteMs());
            if (ended != null) {
                ended.end(look, this::site);
                gather(ended);
            }
            if (ended == null || failedThisMinute) {
                minute.spoil();
            }
            minutes.put(shard, minute);
        }
        minute.add(look, this::site);
        long dueMinute = (wallMs - WRITE_AFTER_MS) / HistoryTable.MINUTE_MS;
        if (dueMinute != writtenMinute) {
            writtenMinute = dueMinute;
            failedThisMinute = false;
            write(writer::writeAll);
        }
    }

    /** Returns false for an event that an earlier run has had. */
    private boolean add(PastEvent.Builder event) {
        long learntMs = event.getAtMs() + event.getDelayMs();
        if ((event.getVersion() == 0 ? event.getAtMs() : learntMs) < startedMs) {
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

    private void gather(ShardMinute minute) {
        for (HistoryTable table : HistoryTable.values()) {
            for (Message row : minute.rows(table, minute.minuteMs + HistoryTable.MINUTE_MS)) {
                write(() -> writer.add(table, row, minute.minuteMs, minute.minuteMs));
            }
        }
        minute.clearTallies();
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
