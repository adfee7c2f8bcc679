package tv.tiercast.history;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tv.tiercast.controller.ControllerNode;
import tv.tiercast.controller.operator.Chronicler;
import tv.tiercast.controller.operator.HealthCheck;
import tv.tiercast.controller.operator.ShardView;
import tv.tiercast.core.chain.StoredStep;
import tv.tiercast.history.ask.GapFiller;
import tv.tiercast.history.ask.InquiryExchange;
import tv.tiercast.history.ask.Investigation;
import tv.tiercast.history.ask.MoveGate;
import tv.tiercast.history.feed.RecorderKeeper;
import tv.tiercast.history.feed.Recording;
import tv.tiercast.history.feed.wire.RecorderDuties;
import tv.tiercast.history.feed.wire.RecorderTerms;
import tv.tiercast.history.store.HistoryFolder;
import tv.tiercast.history.store.HistoryTable;
import tv.tiercast.history.store.Housekeeper;
import tv.tiercast.protocol.chain.EndedCut;
import tv.tiercast.protocol.ledger.Refusal;
import tv.tiercast.protocol.ledger.SiteSnapshot;
import tv.tiercast.replication.Cluster;
import tv.tiercast.replication.Directory;
import tv.tiercast.replication.Member;
import tv.tiercast.runtime.Release;

/**
 * One controller's history, as the controller sees it. A {@link HistoryRecorder} does the work elsewhere, so nothing that
 * goes wrong there holds up a decision. Every replica of a shard records it, and a question is answered from the best copy
 * of each minute.
 */
public final class ControllerHistory implements AutoCloseable {
    /** By then every controller has written a minute, unless it is busy. */
    private static final long COPY_AFTER_MS = 15_000;

    private static final Duration MAKING_ROOM = Duration.ofSeconds(3);

    /** A record of one channel change takes some 250 bytes of it. */
    private static final long SPOOL_BYTES =
            Math.min(1L << 30, Runtime.getRuntime().maxMemory() / 8);

    private final ScheduledExecutorService ticking =
            Executors.newSingleThreadScheduledExecutor(HistoryRecorder.daemons("history-duties"));
    private final HistorySettings settings;
    private final LongSupplier wallMs;
    private final RecorderKeeper keeper;
    private final InquiryExchange exchange;
    private final Chronicler chronicler;
    private volatile BiConsumer<Integer, ByteString> sender = (controller, message) -> {};
    private volatile @Nullable ControllerNode node;

    /** Make it before the node, since on a full disk it first makes room for the node's log. */
    public ControllerHistory(HistorySettings settings, LongSupplier wallMs, Recording.Starter recorders) {
        this(settings, wallMs, recorders, new HistoryFolder(settings.folder()));
    }

    ControllerHistory(
            HistorySettings settings, LongSupplier wallMs, Recording.Starter recorders, HistoryFolder folder) {
        this.settings = settings;
        this.wallMs = wallMs;
        Housekeeper housekeeper = new Housekeeper(folder, keptMs(), settings.maxBytes(), () -> {});
        CompletableFuture.runAsync(() -> housekeeper.makeRoom(wallMs.getAsLong()))
                .completeOnTimeout(null, MAKING_ROOM.toMillis(), TimeUnit.MILLISECONDS)
                .join();
        keeper = new RecorderKeeper(recorders, this::terms, SPOOL_BYTES, this::send);
        exchange = new InquiryExchange(this::send, keeper::relay);
        chronicler = new Hearing(new MoveGate(
                () -> newestMinutes(witnesses(), requireNonNull(node).operator().wallMs()),
                survey -> HistoryRecorder.daemons("history-survey")
                        .newThread(survey)
                        .start(),
                () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime())));
    }

    /** For the node's constructor. */
    public Chronicler chronicler() {
        return chronicler;
    }

    /**
     * Lets it ask and answer the other controllers, and copy from them what it lacks. The recorder starts only once the
     * node's shards are loaded, since it would take their cores, and an earlier one has had the entries that they replay.
     */
    @SuppressWarnings("FutureReturnValueIgnored") // the task throws nothing
    public void join(ControllerNode joined) {
        node = joined;
        sendBy(joined::tellChronicler);
        joined.listing().thenRun(this::begin);
        joined.operator().addCheck(() -> {
            String trouble = keeper.trouble();
            return new HealthCheck("history", trouble.isEmpty(), false, trouble);
        });
        ticking.scheduleWithFixedDelay(() -> keeper.tick(dutiesOf(joined)), 0, 1, TimeUnit.SECONDS);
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
        long fromMs = Math.max(nowMs - keptMs(), keeper.keepsFromMs());
        Directory directory = requireNonNull(requireNonNull(node).directory());
        return fromMs < nowMs
                ? GapFiller.minutesOnlyAt(witnesses(), controller, directory::isActive, fromMs, nowMs)
                : 0;
    }

    /** Who has the minutes that cannot be copied yet. */
    static Investigation newestMinutes(Investigation.Witnesses witnesses, long nowMs) {
        return new Investigation(witnesses, List.of(), copiedUntilMs(nowMs), nowMs, false);
    }

    void sendBy(BiConsumer<Integer, ByteString> sender) {
        this.sender = sender;
    }

    void begin() {
        keeper.begin();
    }

    InquiryExchange exchange() {
        return exchange;
    }

    /** Has the unfinished minute written, unless the disk hangs. */
    @Override
    public void close() {
        ticking.shutdownNow();
        keeper.close();
    }

    private void send(int controller, ByteString message) {
        sender.accept(controller, message);
    }

    private long keptMs() {
        return TimeUnit.DAYS.toMillis(settings.days());
    }

    private RecorderTerms terms() {
        return RecorderTerms.newBuilder()
                .setRelease(Release.VERSION)
                .setFolder(settings.folder().toAbsolutePath().toString())
                .setDays(settings.days())
                .setMaxBytes(settings.maxBytes())
                .setNamesViewers(settings.namesViewers())
                .setWallMs(wallMs.getAsLong())
                .build();
    }

    private RecorderDuties.Builder dutiesOf(ControllerNode joined) {
        RecorderDuties.Builder duties = RecorderDuties.newBuilder().setWallMs(wallMs.getAsLong());
        Directory directory = joined.directory();
        if (directory == null) {
            return duties;
        }
        int self = joined.cluster().id();
        Investigation.Witnesses all = witnesses();
        all.controllers().stream().filter(all.inTouch()::test).forEach(duties::addInTouch);
        IntStream.range(0, directory.shardCount())
                .filter(shard -> directory.placement(shard).replicas().contains(self))
                .forEach(duties::addShards);
        return duties.setSelf(self)
                .addAllControllers(all.controllers())
                .setShardCount(all.shardCount())
                .setCopyUntilMs(copiedUntilMs(joined.operator().wallMs()));
    }

    private static long copiedUntilMs(long nowMs) {
        return (nowMs - COPY_AFTER_MS) / HistoryTable.MINUTE_MS * HistoryTable.MINUTE_MS;
    }

    private final class Hearing implements Chronicler {
        private final MoveGate gate;

        Hearing(MoveGate gate) {
            this.gate = gate;
        }

        @Override
        public void onRecord(StoredStep record, long lateWallMs, long loggedWallMs) {
            tap().onRecord(record, lateWallMs, loggedWallMs);
        }

        @Override
        public void onOpening(SiteSnapshot opening, EndedCut endedCut, boolean afterLoss, long loggedWallMs) {
            tap().onOpening(opening, endedCut, afterLoss, loggedWallMs);
        }

        @Override
        public boolean wantsNews() {
            return true; // even if it keeps nothing, since other controllers may
        }

        @Override
        public void onAlarm(int site, String name, boolean stands, long loggedWallMs) {
            tap().onAlarm(site, name, stands, loggedWallMs);
        }

        @Override
        public void onRefusalsMissed(int site, long loggedWallMs) {
            tap().onRefusalsMissed(site, loggedWallMs);
        }

        @Override
        public void onLocalRefusal(int site, Refusal refusal, long refusedWallMs, long loggedWallMs) {
            tap().onLocalRefusal(site, refusal, refusedWallMs, loggedWallMs);
        }

        @Override
        public void onTick(ShardView shard, long wallMs, boolean hasQuorum, boolean leading) {
            tap().onTick(shard, wallMs, hasQuorum, leading);
        }

        @Override
        public boolean mayLeave(int shard, int leaving, List<Integer> staying) {
            return gate.mayLeave(shard, leaving, staying);
        }

        @Override
        public void onMessage(int from, ByteString message) {
            exchange.onMessage(from, message);
        }

        private Chronicler tap() {
            return settings.days() == 0 ? Chronicler.NONE : keeper.tap();
        }
    }
}
