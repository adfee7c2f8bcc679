package tv.tiercast.relay.linux;

import com.google.common.util.concurrent.Uninterruptibles;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import tv.tiercast.relay.play.Senders;
import tv.tiercast.relay.play.Showings;

/**
 * Shares a tick among as many cores as its streams need. Each thread takes the next few streams until none is left, so one that
 * wakes late holds nothing up, and each stream keeps its place in the tick.
 */
final class SendThreads implements Senders {
    /** They take about a third of a tick. */
    private static final int STREAMS_PER_THREAD = 400;

    private static final int BATCH = 16;

    private static final class Round<T> {
        final List<T> items;
        final BiConsumer<T, byte[]> job;
        final AtomicInteger next = new AtomicInteger();
        final CountDownLatch batchesLeft;

        Round(List<T> items, BiConsumer<T, byte[]> job) {
            this.items = items;
            this.job = job;
            this.batchesLeft = new CountDownLatch((items.size() + BATCH - 1) / BATCH);
        }

        void work(byte[] scratch) {
            for (int from = next.getAndAdd(BATCH); from < items.size(); from = next.getAndAdd(BATCH)) {
                try {
                    for (int i = from; i < Math.min(items.size(), from + BATCH); i++) {
                        job.accept(items.get(i), scratch);
                    }
                } finally {
                    batchesLeft.countDown();
                }
            }
        }
    }

    private final int mostThreads;
    private final List<Thread> helpers = new ArrayList<>();
    private final byte[] ownScratch = new byte[Showings.SCRATCH_BYTES];
    private volatile @Nullable Round<?> round;

    SendThreads(int mostThreads) {
        this.mostThreads = mostThreads;
    }

    @Override
    public <T> void share(List<T> items, BiConsumer<T, byte[]> job) {
        Round<T> present = new Round<>(items, job);
        round = present;
        for (int i = 0; i < Math.min(mostThreads - 1, items.size() / STREAMS_PER_THREAD); i++) {
            if (i == helpers.size()) {
                helpers.add(new Thread(this::help, "send-" + (i + 1)));
                helpers.get(i).setDaemon(true);
                helpers.get(i).start();
            }
            LockSupport.unpark(helpers.get(i));
        }
        present.work(ownScratch);
        Uninterruptibles.awaitUninterruptibly(present.batchesLeft);
        round = null;
    }

    private void help() {
        byte[] scratch = new byte[Showings.SCRATCH_BYTES];
        while (true) {
            LockSupport.park();
            Round<?> present = round;
            if (present != null) {
                present.work(scratch);
            }
        }
    }
}
