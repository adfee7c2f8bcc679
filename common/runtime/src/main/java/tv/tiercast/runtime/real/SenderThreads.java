package tv.tiercast.runtime.real;

import com.google.common.collect.Lists;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import tv.tiercast.runtime.BurstSender;
import tv.tiercast.runtime.DatagramPort;

/** Shares bursts out among a few threads, since nearly all of a datagram's cost is the kernel's, on the sender's core. */
final class SenderThreads implements BurstSender {
    private static final int MOST_THREADS = 4;

    private final ThreadLocal<KernelParcel> scratch = ThreadLocal.withInitial(KernelParcel::new);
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
                    KernelParcel unused = scratch.get(); // made now, and not in the first cut
                    work.run();
                }));
        threads.setRejectedExecutionHandler(new ThreadPoolExecutor.DiscardPolicy()); // only once stopped
        threads.prestartAllCoreThreads();
    }

    @Override
    public void send(List<Datagram> datagrams, Runnable whenSent) {
        if (datagrams.isEmpty()) {
            whenSent.run();
        } else {
            queue(new Burst(datagrams, datagrams.size() / KernelParcel.MAX_SIZE, whenSent));
        }
    }

    @Override
    public void sendLast(List<Datagram> datagrams) {
        queue(new Burst(datagrams, Integer.MAX_VALUE, () -> {}));
    }

    private void queue(Burst burst) {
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
        private final int rank;

        Burst(List<Datagram> datagrams, int rank, Runnable whenSent) {
            this.rank = rank;
            this.parcels = Lists.partition(datagrams, KernelParcel.MAX_SIZE);
            this.whenSent = whenSent;
        }

        @Override
        public void run() {
            int next = taken.getAndIncrement();
            if (next >= parcels.size()) {
                return;
            }
            send(new ArrayList<>(parcels.get(next)));
            if (sent.incrementAndGet() == parcels.size()) {
                whenSent.run();
            } else if (taken.get() < parcels.size()) {
                threads.execute(this); // behind any smaller burst
            }
        }

        /** A port that listens on every address answers from a socket for each. */
        private void send(List<Datagram> parcel) {
            int first = 0;
            for (int end = 1; end <= parcel.size(); end++) {
                DatagramPort from = parcel.get(first).from();
                if (end == parcel.size() || !parcel.get(end).from().equals(from)) {
                    ((RealDatagramPort) from).shared().send(parcel.subList(first, end), scratch.get());
                    first = end;
                }
            }
        }

        @Override
        public int compareTo(Burst other) {
            return rank != other.rank ? Integer.compare(rank, other.rank) : Long.compare(order, other.order);
        }
    }
}
