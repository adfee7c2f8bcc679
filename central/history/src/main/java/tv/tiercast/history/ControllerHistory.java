package tv.tiercast.history;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.controller.ControllerNode;
import tv.tiercast.controller.operator.Chronicler;
import tv.tiercast.controller.operator.ShardView;
import tv.tiercast.history.ask.InquiryDesk;
import tv.tiercast.history.ask.InquiryExchange;
import tv.tiercast.history.follow.FleetFollower;
import tv.tiercast.history.store.HistoryFolder;
import tv.tiercast.history.store.HistoryTable;
import tv.tiercast.history.store.Housekeeper;
import tv.tiercast.history.store.RowWriter;
import tv.tiercast.history.store.TableFiles;
import tv.tiercast.protocol.ledger.Refusal;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.SiteSnapshot;

/**
 * One controller's history. It stands beside the node, as the API does, with threads and files of its own, so nothing
 * that goes wrong here holds up a decision. Every replica of a shard records it, and a question is answered from the best
 * copy of each minute.
 */
public final class ControllerHistory implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ControllerHistory.class);
    private static final long DRAIN_EVERY_MS = 100;
    private static final long TIDY_EVERY_S = 20;
    private static final Duration CLOSING = Duration.ofSeconds(3);

    private final ScheduledExecutorService recording = Executors.newSingleThreadScheduledExecutor(daemons("history"));
    private final ScheduledExecutorService tidying =
            Executors.newSingleThreadScheduledExecutor(daemons("history-tidy"));
    private final RowWriter writer;
    private final FleetFollower follower;
    private final InquiryExchange exchange;
    private final Chronicler chronicler;

    @SuppressWarnings("FutureReturnValueIgnored") // the tasks catch what they throw
    public ControllerHistory(HistorySettings settings, LongSupplier wallMs) {
        HistoryFolder folder = new HistoryFolder(settings.folder());
        writer = new RowWriter(folder);
        follower = new FleetFollower(writer, settings.namesViewers());
        exchange = new InquiryExchange(new InquiryDesk(folder, this::unwritten)::answer, daemons("history-read-%d"));
        chronicler = new Hearing(settings.days() == 0 ? Chronicler.NONE : follower.tap(), exchange);
        Housekeeper housekeeper = new Housekeeper(
                folder,
                TimeUnit.DAYS.toMillis(settings.days()),
                settings.maxBytes(),
                () -> recording.execute(follower::onRowsLost));
        recording.scheduleWithFixedDelay(follower::takeTurn, 0, DRAIN_EVERY_MS, TimeUnit.MILLISECONDS);
        tidying.scheduleWithFixedDelay(
                () -> housekeeper.tidy(wallMs.getAsLong(), follower.areShardsBusy()),
                TIDY_EVERY_S,
                TIDY_EVERY_S,
                TimeUnit.SECONDS);
    }

    /** For the node's constructor. */
    public Chronicler chronicler() {
        return chronicler;
    }

    /** Lets it ask and answer the other controllers. */
    public InquiryExchange join(ControllerNode node) {
        exchange.sendBy(node::tellChronicler);
        return exchange;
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
        recording.execute(() -> {
            follower.finish();
            writer.discard();
        });
        recording.shutdown();
        if (!Uninterruptibles.awaitTerminationUninterruptibly(recording, CLOSING)) {
            LOG.warn("The history's last minute was not written in time");
        }
    }

    private Future<TableFiles> unwritten(HistoryTable table, long fromMs, long toMs) {
        return recording.submit(() -> follower.filesOf(table, fromMs, toMs));
    }

    private static ThreadFactory daemons(String name) {
        return new ThreadFactoryBuilder().setDaemon(true).setNameFormat(name).build();
    }

    private record Hearing(Chronicler tap, InquiryExchange exchange) implements Chronicler {
        @Override
        public void onRecord(SiteRecord record, long loggedWallMs) {
            tap.onRecord(record, loggedWallMs);
        }

        @Override
        public void onOpening(SiteSnapshot opening, long loggedWallMs) {
            tap.onOpening(opening, loggedWallMs);
        }

        @Override
        public void onLocalRefusal(int site, Refusal refusal, long refusedWallMs) {
            tap.onLocalRefusal(site, refusal, refusedWallMs);
        }

        @Override
        public void onTick(ShardView shard, long wallMs, boolean hasQuorum, boolean leading) {
            tap.onTick(shard, wallMs, hasQuorum, leading);
        }

        @Override
        public void onMessage(int from, ByteString message) {
            exchange.onMessage(from, message);
        }
    }
}
