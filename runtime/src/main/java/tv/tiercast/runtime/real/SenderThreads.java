package tv.tiercast.runtime.real;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import tv.tiercast.runtime.BurstSender;
import tv.tiercast.runtime.Network;

/** Shares bursts out among a few threads, since nearly all of a datagram's cost is the kernel's, on the sender's core. */
final class SenderThreads implements BurstSender {
    private static final int MOST_THREADS = 4;

    /** About 0.1 ms of sending, which is also all that a thread holds up when it loses its core. */
    private static final int DATAGRAMS_PER_PARCEL = 24;

    private final ThreadLocal<ByteBuffer> scratch =
            ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(Network.MAX_DATAGRAM_BYTES));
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
        Burst burst = new Burst(datagrams.size(), lastBurst.incrementAndGet(), new AtomicInteger(), whenSent);
        for (int from = 0; from < datagrams.size(); from += DATAGRAMS_PER_PARCEL) {
            threads.execute(new Parcel(
                    burst, datagrams.subList(from, Math.min(datagrams.size(), from + DATAGRAMS_PER_PARCEL))));
        }
    }

    void stop() {
        threads.shutdownNow();
    }

    private record Burst(int size, long order, AtomicInteger sent, Runnable whenSent) {}

    private final class Parcel implements Runnable, Comparable<Parcel> {
        private final Burst burst;
        private final List<Datagram> datagrams;

        Parcel(Burst burst, List<Datagram> datagrams) {
            this.burst = burst;
            this.datagrams = datagrams;
        }

        @Override
        public void run() {
            ByteBuffer buffer = scratch.get();
            for (Datagram datagram : datagrams) {
                ((RealDatagramPort) datagram.from()).shared().send(datagram, buffer);
            }
            if (burst.sent.addAndGet(datagrams.size()) == burst.size) {
                burst.whenSent.run();
            }
        }

        @Override
        public int compareTo(Parcel other) {
            return burst.size != other.burst.size
                    ? Integer.compare(burst.size, other.burst.size)
                    : Long.compare(burst.order, other.burst.order);
        }
    }
}
