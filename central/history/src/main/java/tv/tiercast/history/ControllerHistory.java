package tv.tiercast.history;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.controller.ControllerNode;
import tv.tiercast.controller.operator.Chronicler;
import tv.tiercast.controller.operator.ShardView;
import tv.tiercast.history.ask.GapFiller;
import tv.tiercast.history.ask.InquiryDesk;
import tv.tiercast.history.ask.InquiryExchange;
import tv.tiercast.history.ask.Investigation;
import tv.tiercast.history.ask.MoveGate;
import tv.tiercast.history.follow.FleetFollower;
import tv.tiercast.history.store.HistoryFolder;
import tv.tiercast.history.store.HistoryTable;
import tv.tiercast.history.store.Housekeeper;
import tv.tiercast.history.store.RowWriter;
import tv.tiercast.history.store.TableFiles;
import tv.tiercast.protocol.chain.EndedCut;
import tv.tiercast.protocol.ledger.Refusal;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.SiteSnapshot;
import tv.tiercast.replication.Cluster;
import tv.tiercast.replication.Directory;
import tv.tiercast.replication.Member;

/**
 * One controller's history. It stands beside the node, as the API does, with threads and files of its own, so nothing
 * that goes wrong here holds up a decision. Every replica of a shard records it, and a question is answered from the best
 * copy of each minute.
 */
public final class ControllerHistory implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ControllerHistory.class);
    private static final long DRAIN_EVERY_MS = 100;
    /** By then every controller has written a minute, unless it is busy. */
    private static final long COPY_AFTER_MS = 15_000;

    private static final Duration MAKING_ROOM = Duration.ofSeconds(3);
    private static final Duration CLOSING = Duration.ofSeconds(3);

    private final ScheduledExecutorService recording = Executors.newSingleThreadScheduledExecutor(daemons("history"));
    private final ScheduledExecutorService tidying =
            Executors.newSingleThreadScheduledExecutor(daemons("history-tidy"));
    private final ScheduledExecutorService copying =
            Executors.newSingleThreadScheduledExecutor(daemons("history-copy"));
    private final HistorySettings settings;
    private final LongSupplier wallMs;
    private final HistoryFolder folder;
    private final Housekeeper housekeeper;
    private final RowWriter writer;
    private final FleetFollower follower;
    private final InquiryExchange exchange;
    private final Chronicler chronicler;
    private volatile @Nullable ControllerNode node;
    /** The time up to which gaps were last filled, and of which shards. */
    private Map.Entry<Long, List<Integer>> filled = Map.entry(0L, List.of());

    /** Make it before the node, since on a full disk it first makes room for the node's log. */
    public ControllerHistory(HistorySettings settings, LongSupplier wallMs) {
        this(settings, wallMs, new HistoryFolder(settings.folder()));
    }

    @SuppressWarnings("FutureReturnValueIgnored") // the tasks catch what they throw
    ControllerHistory(HistorySettings settings, LongSupplier wallMs, HistoryFolder folder) {
        this.settings = settings;
        this.wallMs = wallMs;
        this.folder = folder;
        writer = new RowWriter(folder);
        follower = new FleetFollower(writer, settings.namesViewers());
        exchange = new InquiryExchange(new InquiryDesk(folder, this::unwritten)::answer, daemons("history-read-%d"));
        MoveGate gate = new MoveGate(
                () -> newestMinutes(witnesses(), requireNonNull(node).operator().wallMs()),
                survey -> daemons("history-survey").newThread(survey).start(),
                () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));
        chronicler = new Hearing(settings.days() == 0 ? Chronicler.NONE : follower.tap(), exchange, gate);
        housekeeper = new Housekeeper(
                folder,
                TimeUnit.DAYS.toMillis(settings.days()),
                settings.maxBytes(),
                () -> recording.execute(follower::onRowsLost));
        recording.scheduleWithFixedDelay(follower::takeTurn, 0, DRAIN_EVERY_MS, TimeUnit.MILLISECONDS);
        CompletableFuture.runAsync(() -> housekeeper.makeRoom(wallMs.getAsLong()), tidying)
                .completeOnTimeout(null, MAKING_ROOM.toMillis(), TimeUnit.MILLISECONDS)
                .join();
        tidying.scheduleWithFixedDelay(
                () -> housekeeper.tidy(
                        wallMs.getAsLong(), TimeUnit.NANOSECONDS.toMillis(System.nanoTime()), follower.areShardsBusy()),
                0,
                1,
                TimeUnit.SECONDS);
    }

    /** For the node's constructor. */
    public Chronicler chronicler() {
        return chronicler;
    }

    /** Lets it ask and answer the other controllers, and copy from them what it lacks. */
    @SuppressWarnings("FutureReturnValueIgnored") // the task catches what it throws
    public void join(ControllerNode joined) {
        node = joined;
        exchange.sendBy(joined::tellChronicler);
        copying.scheduleWithFixedDelay(() -> fillGapsIfDue(joined), 5, 1, TimeUnit.SECONDS);
    }

    /** The controllers that a question goes to. The node must have its directory. */
    public Investigation.Witnesses witnesses() {
        Cluster cluster = requireNonNull(node).cluster();
        Directory directory = requireNonNull(requireNonNull(node).directory());
        return new Investigation.Witnesses(
                exchange,
                directory.members().stream()
                        .map(Member::id)
                        .filter(id -> !directory.gone().contains(id))
                        .toList(),
                id -> id == cluster.id() || cluster.isInTouchWith(id),
                directory.shardCount());
    }

    /** How many minutes the controllers that are not being drained have yet to copy from this one. */
    public int minutesOnlyAt(int controller) {
        long nowMs = requireNonNull(node).operator().wallMs();
        long fromMs = housekeeper.keepsFromMs(nowMs);
        Directory directory = requireNonNull(requireNonNull(node).directory());
        return fromMs < nowMs
                ? GapFiller.minutesOnlyAt(witnesses(), controller, directory::isActive, fromMs, nowMs)
                : 0;
    }

    /** Who has the minutes that cannot be copied yet. */
    static Investigation newestMinutes(Investigation.Witnesses witnesses, long nowMs) {
        return new Investigation(witnesses, List.of(), copiedUntilMs(nowMs), nowMs, false);
    }

    void fillGaps(Investigation.Witnesses witnesses, int self, List<Integer> shards, long toMs) {
        long fromMs = housekeeper.keepsFromMs(wallMs.getAsLong());
        if (fromMs < toMs && !shards.isEmpty()) {
            new GapFiller(witnesses, folder, settings.namesViewers(), this::awaitTurnFor)
                    .fill(self, shards, fromMs, toMs);
        }
    }

    InquiryExchange exchange() {
        return exchange;
    }

    /** Writes the unfinished minute, unless the disk hangs. */
    @Override
    public synchronized void close() {
        if (recording.isShutdown()) {
            return;
        }
        exchange.close();
        tidying.shutdownNow();
        copying.shutdownNow();
        recording.execute(() -> {
            follower.finish();
            writer.discard();
        });
        recording.shutdown();
        if (!Uninterruptibles.awaitTerminationUninterruptibly(recording, CLOSING)) {
            LOG.warn("The history's last minute was not written in time");
        }
    }

    /** Once a minute, and when the controller is given a shard. */
    private void fillGapsIfDue(ControllerNode joined) {
        Directory directory = joined.directory();
        if (directory == null) {
            return;
        }
        int self = joined.cluster().id();
        Map.Entry<Long, List<Integer>> due = Map.entry(
                copiedUntilMs(joined.operator().wallMs()),
                IntStream.range(0, directory.shardCount())
                        .filter(shard -> directory.placement(shard).replicas().contains(self))
                        .boxed()
                        .toList());
        try {
            if (!due.equals(filled) && directory.members().size() > 1) {
                filled = due;
                fillGaps(witnesses(), self, due.getValue(), due.getKey());
            }
        } catch (RuntimeException e) {
            LOG.info("The history's gaps cannot be filled yet: {}", e.getMessage());
        }
    }

    /** Slows the copying while the shards need the cores. Returns whether rows of that time would still be kept. */
    private boolean awaitTurnFor(long rowsMs) {
        if (follower.areShardsBusy()) {
            Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(5));
        }
        return !copying.isShutdown() && rowsMs >= housekeeper.keepsFromMs(wallMs.getAsLong());
    }

    private static long copiedUntilMs(long nowMs) {
        return (nowMs - COPY_AFTER_MS) / HistoryTable.MINUTE_MS * HistoryTable.MINUTE_MS;
    }

    private Future<TableFiles> unwritten(HistoryTable table, long fromMs, long toMs) {
        return recording.submit(() -> follower.filesOf(table, fromMs, toMs));
    }

    private static ThreadFactory daemons(String name) {
        return new ThreadFactoryBuilder().setDaemon(true).setNameFormat(name).build();
    }

    private record Hearing(Chronicler tap, InquiryExchange exchange, MoveGate gate) implements Chronicler {
        @Override
        public void onRecord(SiteRecord record, long loggedWallMs) {
            tap.onRecord(record, loggedWallMs);
        }

        @Override
        public void onOpening(SiteSnapshot opening, EndedCut endedCut, boolean afterLoss, long loggedWallMs) {
            tap.onOpening(opening, endedCut, afterLoss, loggedWallMs);
        }

        @Override
        public boolean wantsNews() {
            return true; // even if it keeps nothing, since other controllers may
        }

        @Override
        public void onAlarm(int site, String name, boolean stands, long loggedWallMs) {
            tap.onAlarm(site, name, stands, loggedWallMs);
        }

        @Override
        public void onRefusalsMissed(int site, long loggedWallMs) {
            tap.onRefusalsMissed(site, loggedWallMs);
        }

        @Override
        public void onLocalRefusal(int site, Refusal refusal, long refusedWallMs, long loggedWallMs) {
            tap.onLocalRefusal(site, refusal, refusedWallMs, loggedWallMs);
        }

        @Override
        public void onTick(ShardView shard, long wallMs, boolean hasQuorum, boolean leading) {
            tap.onTick(shard, wallMs, hasQuorum, leading);
        }

        @Override
        public boolean mayLeave(int shard, int leaving, List<Integer> staying) {
            return gate.mayLeave(shard, leaving, staying);
        }

        @Override
        public void onMessage(int from, ByteString message) {
            exchange.onMessage(from, message);
        }
    }
}
