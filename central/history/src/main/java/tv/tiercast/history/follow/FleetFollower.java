package tv.tiercast.history.follow;

import static java.util.Objects.requireNonNull;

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
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongPredicate;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.core.chain.Rebuild;
import tv.tiercast.core.chain.Steps;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.history.feed.wire.DeliveredOpening;
import tv.tiercast.history.feed.wire.DeliveredStep;
import tv.tiercast.history.feed.wire.FeedNote;
import tv.tiercast.history.feed.wire.OwnRefusal;
import tv.tiercast.history.feed.wire.ShardLook;
import tv.tiercast.history.feed.wire.SiteLook;
import tv.tiercast.history.row.PastEvent;
import tv.tiercast.history.store.HistoryTable;
import tv.tiercast.history.store.RowWriter;
import tv.tiercast.history.store.TableFiles;
import tv.tiercast.protocol.chain.StoredChain;

/** Reads a controller's notes, and writes rows. One thread owns it. What it cannot write is lost, and its coverage says so. */
public final class FleetFollower {
    private static final Logger LOG = LoggerFactory.getLogger(FleetFollower.class);

    private static final long WARN_EVERY_MS = 600_000;
    private static final long BUSY_FOR_MS = 1_500;

    private final RowWriter writer;
    private final boolean namesViewers;
    private final Map<Integer, SiteFollower> sites = new HashMap<>();
    private final ListMultimap<Integer, ShardMinute> minutes =
            MultimapBuilder.treeKeys().arrayListValues().build();
    private final IntConsumer asksForCopy;

    /** Those whose ledgers here are out of step, until their copies come. */
    private final Set<Integer> lostSites = new HashSet<>();

    private @Nullable Lineup lineup;
    private volatile long wallMs;
    private volatile long busyMs = Long.MIN_VALUE / 2;
    private String writeFailure = "";
    private long writtenMinute;
    private long nextWarningMs;
    private boolean failedThisMinute;

    /** What was learnt before the first look is a replay of the log, and an earlier run has written it. */
    private long startedMs = Long.MAX_VALUE;

    private interface Writing {
        void run() throws IOException, SQLException;
    }

    /** {@code asksForCopy} is given each site whose notes can no longer be followed. */
    public FleetFollower(RowWriter writer, boolean namesViewers, IntConsumer asksForCopy) {
        this.writer = writer;
        this.namesViewers = namesViewers;
        this.asksForCopy = asksForCopy;
    }

    /** It throws nothing, whatever a site has put in the note. */
    public void read(FeedNote note) {
        try {
            switch (note.getKindCase()) {
                case RECORD -> onRecord(note.getRecord());
                case OPENING -> onOpening(note.getOpening());
                case COPY -> onCopy(note.getCopy());
                case ALARM -> site(note.getAlarm().getSite()).onAlarm(note.getAlarm());
                case REFUSAL -> onRefusal(note.getRefusal());
                case LOOK -> onLook(note.getLook());
                case CATALOG -> lineup = Lineup.of(note.getCatalog());
                default -> onRowsLost();
            }
        } catch (RuntimeException e) {
            onFailure(e);
        }
    }

    /** Whether any was short of CPU at the last looks. Any thread may call it. */
    public boolean areShardsBusy() {
        return Math.abs(wallMs - busyMs) <= BUSY_FOR_MS;
    }

    /** Why it could not write; empty once it has written for a whole minute. */
    public String writeFailure() {
        return writeFailure;
    }

    /** All that has been read so far. */
    public TableFiles filesOf(HistoryTable table, long fromMs, long toMs) throws IOException {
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
        writeMinutes(minuteMs -> true);
    }

    public void onRowsLost() {
        minutes.values().forEach(ShardMinute::spoil);
    }

    private void onRecord(DeliveredStep delivered) {
        follow(
                delivered.getSite(),
                follower -> follower.onRecord(
                        Steps.dated(Steps.parse(delivered.getStep()).getRecord(), delivered.getLateWallMs()),
                        delivered.getLoggedWallMs()));
    }

    private void onOpening(DeliveredOpening delivered) {
        follow(
                delivered.getOpening().getSite(),
                follower -> follower.onOpening(
                        delivered.getOpening(),
                        delivered.getEndedCut(),
                        delivered.getAfterLoss(),
                        delivered.getLoggedWallMs()));
    }

    private void onCopy(StoredChain copy) {
        Ledger ledger = new Rebuild(copy).delivered();
        lostSites.remove(ledger.site());
        site(ledger.site()).startFrom(ledger);
    }

    private void follow(int site, Consumer<SiteFollower> change) {
        if (lostSites.contains(site)) {
            spoilMinutesOf(site);
            return;
        }
        try {
            change.accept(site(site));
        } catch (RuntimeException e) {
            lostSites.add(site);
            asksForCopy.accept(site);
            spoilMinutesOf(site);
            warn(e);
        }
    }

    /** A site's own bad record costs no other shard its history. */
    private void spoilMinutesOf(int site) {
        minutes.values().stream().filter(minute -> minute.has(site(site))).forEach(ShardMinute::spoil);
    }

    /** If some were missed, the minute in which they would have been learnt of is not whole. */
    private void onRefusal(OwnRefusal own) {
        SiteFollower site = site(own.getSite());
        long loggedMs = own.getLoggedWallMs();
        if (own.hasRefusal()) {
            site.onLocalRefusal(own.getRefusal(), own.getRefusedWallMs(), loggedMs);
        } else if (loggedMs >= startedMs) {
            minutes.values().stream()
                    .filter(minute -> minute.has(site)
                            && (minute.isOpen() || loggedMs < minute.minuteMs + HistoryTable.MINUTE_MS))
                    .forEach(ShardMinute::spoil);
        }
    }

    private SiteFollower site(int site) {
        return sites.computeIfAbsent(site, number -> new SiteFollower(number, this::add));
    }

    private void onLook(ShardLook seen) {
        boolean missed = seen.getMissedRecords();
        for (SiteLook site : lostSites.isEmpty() ? List.<SiteLook>of() : seen.getSitesList()) {
            if (lostSites.contains(site.getSite())) {
                asksForCopy.accept(site.getSite()); // the first request may have crossed a step
                missed = true;
            }
        }
        ShardSecond look = new ShardSecond(
                seen.getWallMs(),
                requireNonNull(lineup),
                seen.getSitesList(),
                seen.getHasQuorum(),
                seen.getLeading(),
                missed);
        int shard = seen.getShard();
        wallMs = look.wallMs();
        busyMs = seen.getBusy() ? look.wallMs() : busyMs;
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
            writeFailure = failedThisMinute ? writeFailure : "";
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
            writeFailure = e.toString();
            writer.discard();
            onFailure(e);
        }
    }

    private void onFailure(Exception error) {
        onRowsLost();
        warn(error);
    }

    private void warn(Exception error) {
        if (wallMs >= nextWarningMs) {
            nextWarningMs = wallMs + WARN_EVERY_MS;
            LOG.warn("Some history is lost: {}", error.toString(), error instanceof RuntimeException ? error : null);
        }
    }
}
