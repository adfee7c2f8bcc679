package tv.tiercast.history;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.history.ask.GapFiller;
import tv.tiercast.history.ask.InquiryDesk;
import tv.tiercast.history.ask.InquiryExchange;
import tv.tiercast.history.ask.InquiryQueues;
import tv.tiercast.history.ask.Investigation;
import tv.tiercast.history.feed.Recording;
import tv.tiercast.history.feed.wire.FeedNote;
import tv.tiercast.history.feed.wire.NoteBatch;
import tv.tiercast.history.feed.wire.RecorderDuties;
import tv.tiercast.history.feed.wire.RecorderProgress;
import tv.tiercast.history.feed.wire.RecorderReply;
import tv.tiercast.history.feed.wire.RecorderTerms;
import tv.tiercast.history.feed.wire.RelayedMessage;
import tv.tiercast.history.follow.FleetFollower;
import tv.tiercast.history.store.HistoryFolder;
import tv.tiercast.history.store.HistoryTable;
import tv.tiercast.history.store.Housekeeper;
import tv.tiercast.history.store.RowWriter;
import tv.tiercast.history.store.TableFiles;

/**
 * All of a controller's history that costs CPU, memory or disk, which is why it runs in a process of its own. It turns the
 * controller's notes into rows, keeps the files, answers inquiries from them, and copies the minutes that it lacks.
 */
public final class HistoryRecorder implements Recording {
    private static final Logger LOG = LoggerFactory.getLogger(HistoryRecorder.class);

    private final ExecutorService recording = Executors.newSingleThreadExecutor(daemons("history"));
    private final ScheduledExecutorService tidying =
            Executors.newSingleThreadScheduledExecutor(daemons("history-tidy"));
    private final ScheduledExecutorService copying =
            Executors.newSingleThreadScheduledExecutor(daemons("history-copy"));
    private final boolean namesViewers;
    private final Consumer<RecorderReply> replies;
    private final HistoryFolder folder;
    private final Housekeeper housekeeper;
    private final RowWriter writer;
    private final FleetFollower follower;
    private final InquiryQueues queues;
    private final InquiryExchange exchange;
    private volatile RecorderDuties duties;

    /** The time up to which gaps were last filled, and of which shards. */
    private Map.Entry<Long, List<Integer>> filled = Map.entry(0L, List.of());

    @SuppressWarnings("FutureReturnValueIgnored") // the tasks catch what they throw
    public HistoryRecorder(RecorderTerms terms, Consumer<RecorderReply> replies) {
        this.namesViewers = terms.getNamesViewers();
        this.replies = replies;
        duties = RecorderDuties.newBuilder().setWallMs(terms.getWallMs()).build();
        folder = new HistoryFolder(Path.of(terms.getFolder()));
        writer = new RowWriter(folder);
        follower = new FleetFollower(
                writer, namesViewers, site -> reply(RecorderReply.newBuilder().setLostSite(site)));
        queues = new InquiryQueues(
                new InquiryDesk(folder, this::unwritten)::answer, daemons("history-read-%d"), this::send);
        exchange = new InquiryExchange(this::send, queues::take);
        housekeeper = new Housekeeper(
                folder,
                TimeUnit.DAYS.toMillis(terms.getDays()),
                terms.getMaxBytes(),
                () -> recording.execute(follower::onRowsLost));
        tidying.scheduleWithFixedDelay(
                () -> housekeeper.tidy(
                        duties.getWallMs(), TimeUnit.NANOSECONDS.toMillis(System.nanoTime()), follower.areShardsBusy()),
                0,
                1,
                TimeUnit.SECONDS);
        copying.scheduleWithFixedDelay(this::fillGapsIfDue, 5, 1, TimeUnit.SECONDS);
    }

    @Override
    public void take(NoteBatch batch) throws IOException {
        FutureTask<?> reading = new FutureTask<>(() -> {
            for (ByteString note : batch.getNotesList()) {
                read(note);
            }
            if (batch.getLast()) {
                follower.finish();
                writer.discard();
            }
            return batch;
        });
        try {
            recording.execute(reading);
            Uninterruptibles.getUninterruptibly(reading);
        } catch (ExecutionException | RejectedExecutionException e) {
            throw new IOException("it has ended: " + e.getMessage(), e);
        }
    }

    @Override
    public synchronized void close() {
        if (!recording.isShutdown()) {
            queues.close();
            tidying.shutdownNow();
            copying.shutdownNow();
            recording.execute(writer::discard);
            recording.shutdown();
        }
    }

    /** Copies from other controllers the minutes that it lacks. */
    void fillGaps(RecorderDuties due) {
        long fromMs = housekeeper.keepsFromMs(due.getWallMs());
        if (fromMs < due.getCopyUntilMs() && due.getShardsCount() > 0) {
            Investigation.Witnesses witnesses = new Investigation.Witnesses(
                    exchange,
                    due.getControllersList(),
                    id -> (duties.getNumber() > due.getNumber() ? duties : due)
                            .getInTouchList()
                            .contains(id),
                    due.getShardCount());
            new GapFiller(witnesses, folder, namesViewers, this::awaitTurnFor)
                    .fill(due.getSelf(), due.getShardsList(), fromMs, due.getCopyUntilMs());
        }
    }

    private void read(ByteString bytes) throws InvalidProtocolBufferException {
        FeedNote note = FeedNote.parseFrom(bytes);
        if (note.hasRelayed()) {
            exchange.onMessage(
                    note.getRelayed().getController(), note.getRelayed().getMessage());
        } else if (note.hasDuties()) {
            duties = note.getDuties();
            reply(RecorderReply.newBuilder()
                    .setProgress(RecorderProgress.newBuilder()
                            .setDuties(duties.getNumber())
                            .setWriteFailure(follower.writeFailure())
                            .setKeepsFromMs(housekeeper.keepsFromMs(duties.getWallMs()))));
        } else {
            follower.read(note);
        }
    }

    private void send(int controller, ByteString message) {
        reply(RecorderReply.newBuilder()
                .setRelayed(
                        RelayedMessage.newBuilder().setController(controller).setMessage(message)));
    }

    private void reply(RecorderReply.Builder reply) {
        replies.accept(reply.build());
    }

    /** Once a minute, and when the controller is given a shard. */
    private void fillGapsIfDue() {
        RecorderDuties now = duties;
        Map.Entry<Long, List<Integer>> due = Map.entry(now.getCopyUntilMs(), now.getShardsList());
        try {
            if (!due.equals(filled) && now.getControllersCount() > 1) {
                filled = due;
                fillGaps(now);
            }
        } catch (RuntimeException e) {
            LOG.info("The history's gaps cannot be filled yet: {}", e.getMessage());
        }
    }

    /** Slows the copying while the shards need the disk and the links. Returns whether rows of that time would still be kept. */
    private boolean awaitTurnFor(long rowsMs) {
        if (follower.areShardsBusy()) {
            Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(5));
        }
        return !copying.isShutdown() && rowsMs >= housekeeper.keepsFromMs(duties.getWallMs());
    }

    private Future<TableFiles> unwritten(HistoryTable table, long fromMs, long toMs) {
        return recording.submit(() -> follower.filesOf(table, fromMs, toMs));
    }

    static ThreadFactory daemons(String name) {
        return new ThreadFactoryBuilder().setDaemon(true).setNameFormat(name).build();
    }
}
