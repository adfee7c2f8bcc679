package tv.tiercast.runtime.real;

import com.google.common.collect.Lists;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import tv.tiercast.runtime.BurstSender;

/** Shares bursts out among a few threads, since nearly all of a datagram's cost is the kernel's, on the sender's core. */
final class SenderThreads implements BurstSender {
    private static final int MOST_THREADS = 4;

    /** About 0.1 ms of sending, which is also all that a thread holds up when it loses its core. */
    private static final int DATAGRAMS_PER_PARCEL = 24;

    private final AtomicLong lastBurst = new AtomicLong();
    private final ThreadPoolExecutor threads;

    /** Each thread runs {@code first} when it starts. */
    SenderThreads(int cores, Runnable first) {
        ThreadFactory factory = new DefaultThreadFactory("send", true);
        int count = Math.min(cores, MOST_THREADS);
        threads = new ThreadPoolExecutor(
                count,
                count,
                0,
                TimeUnit.SECONDS,
                new PriorityBlockingQueue<>(),
                work -> factory.newThread(() -> {
                    first.run();
                    SharedSocket.prepareThread();
                    work.run();
                }));
        threads.setRejectedExecutionHandler(new ThreadPoolExecutor.DiscardPolicy()); // only once stopped
        threads.prestartAllCoreThreads();
    }

    @Override
    public void send(List<Datagram> datagrams, Runnable whenSent) {
        if (datagrams.isEmpty()) {
            whenSent.run();
            return;
        }
        Burst burst = new Burst(datagrams, whenSent);
        for (int i = Math.min(threads.getCorePoolSize(), burst.parcels.size()); i > 0; i--) {
            threads.execute(burst);
        }
    }

    void stop() {
        threads.shutdownNow();
    }

    /** Is queued once for each thread. All of it can be sent as soon as one is awake, which may take the caller's core. */
    private final class Burst implements Runnable, Comparable<Burst> {
        private final long order = lastBurst.incrementAndGet();
        private final AtomicInteger taken = new AtomicInteger();
        private final AtomicInteger sent = new AtomicInteger();
        private final List<List<Datagram>> parcels;
        private final Runnable whenSent;

        Burst(List<Datagram> datagrams, Runnable whenSent) {
            this.parcels = Lists.partition(datagrams, DATAGRAMS_PER_PARCEL);
            this.whenSent = whenSent;
        }

        @Override
        public void run() {
            int next = taken.getAndIncrement();
            if (next >= parcels.size()) {
                return;
            }
            for (Datagram datagram : parcels.get(next)) {
                ((RealDatagramPort) datagram.from()).shared().send(datagram);
            }
            if (sent.incrementAndGet() == parcels.size()) {
                whenSent.run();
            } else if (taken.get() < parcels.size()) {
                threads.execute(this); // behind any smaller burst
            }
        }

        @Override
        public int compareTo(Burst other) {
            return parcels.size() != other.parcels.size()
                    ? Integer.compare(parcels.size(), other.parcels.size())
                    : Long.compare(order, other.order);
        }
    }
}
