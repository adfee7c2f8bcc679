package tv.tiercast.history.feed;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.controller.operator.Chronicler;
import tv.tiercast.history.ask.InquiryExchange;
import tv.tiercast.history.feed.wire.FeedNote;
import tv.tiercast.history.feed.wire.NoteBatch;
import tv.tiercast.history.feed.wire.RecorderDuties;
import tv.tiercast.history.feed.wire.RecorderReply;
import tv.tiercast.history.feed.wire.RecorderTerms;
import tv.tiercast.history.feed.wire.RelayedMessage;
import tv.tiercast.history.row.ChroniclerMessage;

/**
 * Keeps a recorder running, and feeds it, so that the controller never waits for one that is slow, stuck or dead. A new
 * recorder gets an empty spool and copies of the sites. So no note is tried twice, and none can crash it in a loop. Any
 * thread may call it. See journal/the-historys-process.md.
 */
public final class RecorderKeeper implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RecorderKeeper.class);

    private static final long FEED_EVERY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** The pause before a new start doubles up to this, until a recorder has lasted as long. */
    private static final long LONGEST_PAUSE_S = 30;

    /** Counted in calls of {@link #tick}, so that a pause of the controller is not taken for the recorder's. */
    private static final int STUCK_AFTER_S = 120;

    private static final int BEHIND_AFTER_S = 60;
    private static final int STALLED_AFTER_S = 5;
    private static final Duration CLOSING = Duration.ofSeconds(5);
    private static final String DOWN = "its history's process is down";

    /** One recorder's notes, and what it has said. */
    private final class Run {
        final Spool spool = new Spool(spoolBytes);
        final ShardTap tap;
        final AtomicLong sentS = new AtomicLong();
        final AtomicInteger silentS = new AtomicInteger();
        volatile long readS;
        volatile @Nullable Recording recorder;

        Run(boolean midway) {
            tap = new ShardTap(spool, midway);
        }

        void onReply(RecorderReply reply) {
            switch (reply.getKindCase()) {
                case RELAYED -> inquiries.passOn(reply.getRelayed());
                case LOST_SITE -> tap.onLost(reply.getLostSite());
                default -> {
                    silentS.set(0);
                    readS = reply.getProgress().getDuties();
                    keepsFromMs = reply.getProgress().getKeepsFromMs();
                    String cause = reply.getProgress().getWriteFailure();
                    failure = cause.isEmpty() ? "" : "its history cannot be written: " + cause;
                }
            }
        }

        /** One that has yet to say anything may only be slow to start. */
        boolean hasStalled() {
            return readS > 0 && silentS.get() > STALLED_AFTER_S;
        }

        long behindS() {
            return sentS.get() - readS;
        }

        void end() {
            Optional.ofNullable(recorder).ifPresent(Recording::close);
        }
    }

    private final Recording.Starter starter;
    private final Supplier<RecorderTerms> terms;
    private final long spoolBytes;
    private final RelayedInquiries inquiries;
    private final CountDownLatch closing = new CountDownLatch(1);
    private final Thread feeder = new Thread(this::keepRecording, "history-feed");

    /** Null before the first recorder, and between one's end and the next one's start. */
    private volatile @Nullable Run run;

    private volatile String failure = "";
    private volatile long keepsFromMs;

    /** The {@code sender} carries messages to controllers' histories. */
    public RecorderKeeper(
            Recording.Starter starter,
            Supplier<RecorderTerms> terms,
            long spoolBytes,
            BiConsumer<Integer, ByteString> sender) {
        this.starter = starter;
        this.terms = terms;
        this.spoolBytes = spoolBytes;
        this.inquiries = new RelayedInquiries(sender);
    }

    /** Starts the first recorder. Sites that have changed before are copied to it. */
    public void begin() {
        run = new Run(false);
        feeder.setDaemon(true);
        feeder.start();
    }

    /** What takes the shards' news just now. */
    public Chronicler tap() {
        Run now = run;
        return now == null ? Chronicler.NONE : now.tap;
    }

    /** Passes a controller's message on behind the notes, so that an answer holds all that was heard before its question. */
    public void relay(int from, ChroniclerMessage message) {
        boolean room = !message.hasInquiry() || inquiries.add(from, message.getCall());
        RelayedMessage.Builder relayed =
                RelayedMessage.newBuilder().setController(from).setMessage(message.toByteString());
        Run now = run;
        if (now != null && message.getInquiry().getImpatient() && now.hasStalled()) {
            inquiries.fail(from, message.getCall(), InquiryExchange.TOO_LATE);
        } else if (now != null
                && room
                && now.behindS() < BEHIND_AFTER_S
                && now.spool.offer(FeedNote.newBuilder().setRelayed(relayed))) {
            LockSupport.unpark(feeder);
        } else if (message.hasInquiry()) {
            inquiries.fail(from, message.getCall(), now == null ? DOWN : "its history is too far behind");
        }
    }

    /** Call it once a second. */
    public void tick(RecorderDuties.Builder duties) {
        Run now = run;
        if (now != null) {
            now.spool.offer(FeedNote.newBuilder().setDuties(duties.setNumber(now.sentS.incrementAndGet())));
            if (now.silentS.incrementAndGet() == STUCK_AFTER_S) {
                LOG.warn("The history's process has read nothing for {} s, and is replaced", STUCK_AFTER_S);
                now.end();
            }
        }
    }

    /** Why the history is not being recorded in time; empty if it is. */
    public String trouble() {
        Run now = run;
        long behindS = now == null ? 0 : now.behindS();
        return failure.isEmpty() && behindS >= BEHIND_AFTER_S ? "its history is " + behindS + " s behind" : failure;
    }

    /** The time before which the recorder would keep no rows, as it last said. */
    public long keepsFromMs() {
        return keepsFromMs;
    }

    /** Has the recorder write its unfinished minute, unless that takes too long. */
    @Override
    public void close() {
        closing.countDown();
        LockSupport.unpark(feeder);
        Uninterruptibles.joinUninterruptibly(feeder, CLOSING);
        if (feeder.isAlive()) {
            LOG.warn("The history's last minute was not written in time");
        }
    }

    private void keepRecording() {
        long pauseS = 0;
        for (Run now = run; now != null; now = run) {
            long beganNanos = System.nanoTime();
            try {
                feed(now);
            } catch (IOException | RuntimeException e) {
                failure = "its history is not being recorded: " + e.getMessage();
                LOG.warn("The history's recorder has failed, and is started again: {}", e.getMessage());
            }
            run = null;
            inquiries.failAll(DOWN);
            now.end();
            pauseS = TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - beganNanos) >= LONGEST_PAUSE_S ? 0 : pauseS;
            if (!Uninterruptibles.awaitUninterruptibly(closing, pauseS, TimeUnit.SECONDS)) {
                run = new Run(true);
            }
            pauseS = Math.min(LONGEST_PAUSE_S, Math.max(1, 2 * pauseS));
        }
    }

    /** Returns once the controller is stopping. */
    private void feed(Run now) throws IOException {
        Recording recorder = starter.start(terms.get(), now::onReply);
        now.recorder = recorder;
        while (true) {
            boolean stopping = closing.getCount() == 0;
            NoteBatch batch = now.spool.take();
            boolean drained = now.spool.isEmpty();
            recorder.take(stopping && drained ? batch.toBuilder().setLast(true).build() : batch);
            if (drained && stopping) {
                return;
            } else if (drained) {
                LockSupport.parkNanos(FEED_EVERY_NANOS);
            }
        }
    }
}
