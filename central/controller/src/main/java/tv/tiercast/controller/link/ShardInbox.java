package tv.tiercast.controller.link;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import tv.tiercast.controller.node.Beat;
import tv.tiercast.controller.node.Counter;
import tv.tiercast.controller.node.Counters;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.runtime.Loop;

/**
 * The bounded way from the links' loops to one shard's loop. When it is full it sheds messages, which agents
 * send again.
 */
public final class ShardInbox {
    // The backlog is weighed in units of roughly 100 bytes.
    static final long MAX_WEIGHT = 300_000;
    private static final long TURN_WEIGHT = 2_000;
    private static final int BYTES_PER_WEIGHT = 100;

    /** One site's huge append must not have the other sites' messages shed. */
    private static final int MAX_APPEND_WEIGHT = 20_000;

    /** Nobody waits for a routine summary, so it is read when the loop next has other work, or with those of this many beats. */
    private static final int SUMMARY_BEATS = Beat.in(20);

    /** Takes messages on the shard's loop. */
    @FunctionalInterface
    public interface Receiver {
        void receive(AgentLink link, List<FromSite> messages);
    }

    private record Parcel(AgentLink link, List<FromSite> messages, boolean hasSteps, long weight) {}

    private final Loop loop;
    private final Receiver receiver;
    private final Counters counters;
    private final Queue<Parcel> parcels = new ConcurrentLinkedQueue<>();
    private final AtomicLong backlog = new AtomicLong();
    private final AtomicBoolean dueNow = new AtomicBoolean();
    private final AtomicBoolean dueOnBeat = new AtomicBoolean();
    private final AtomicBoolean dueAtLeisure = new AtomicBoolean();
    private volatile long nextBeatNanos = Long.MIN_VALUE;

    public ShardInbox(Loop loop, Receiver receiver, Counters counters) {
        this.loop = loop;
        this.receiver = receiver;
        this.counters = counters;
    }

    public boolean isShedding() {
        return backlog.get() >= MAX_WEIGHT;
    }

    /** Any thread may call it. Records wait for the next {@link Beat} if others came in this one. */
    public void offer(AgentLink link, List<FromSite> messages, boolean urgent) {
        long waiting = backlog.get();
        if (waiting >= MAX_WEIGHT) {
            counters.add(Counter.MESSAGES_SHED, messages.size());
            return;
        }
        Parcel parcel = new Parcel(link, messages, hasSteps(messages), weigh(messages));
        backlog.addAndGet(parcel.weight);
        parcels.add(parcel);
        long nowNanos = loop.nowNanos();
        if (urgent || waiting >= TURN_WEIGHT || (parcel.hasSteps && nowNanos >= nextBeatNanos && !dueOnBeat.get())) {
            deliverSoon();
        } else if (parcel.hasSteps) {
            deliverAt(nextBeatNanos, dueOnBeat);
        } else {
            deliverAt(Beat.nextOfEvery(nowNanos, SUMMARY_BEATS), dueAtLeisure);
        }
    }

    /** Hands the receiver one turn's worth of what waits. Call it on the shard's loop. */
    public void deliver() {
        long weight = 0;
        while (weight < TURN_WEIGHT) {
            Parcel parcel = parcels.poll();
            if (parcel == null) {
                return;
            }
            if (parcel.hasSteps && !dueOnBeat.get()) {
                // More are likely. Set from here, the timer spares their link's loop from waking this one to set it.
                nextBeatNanos = Beat.after(loop.nowNanos(), 1);
                deliverAt(nextBeatNanos, dueOnBeat);
            }
            weight += parcel.weight;
            backlog.addAndGet(-parcel.weight);
            receiver.receive(parcel.link, parcel.messages);
        }
        deliverSoon();
    }

    private void deliverSoon() {
        if (dueNow.compareAndSet(false, true)) {
            loop.execute(() -> {
                dueNow.set(false);
                deliver();
            });
        }
    }

    private void deliverAt(long atNanos, AtomicBoolean due) {
        if (!due.get() && due.compareAndSet(false, true)) {
            long nowNanos = loop.nowNanos();
            loop.schedule(Math.max(atNanos, nowNanos) - nowNanos, NANOSECONDS, () -> {
                due.set(false);
                deliver();
            });
        }
    }

    private static boolean hasSteps(List<FromSite> messages) {
        for (FromSite message : messages) {
            if (message.getAppend().getStepsCount() > 0) {
                return true;
            }
        }
        return false;
    }

    private static long weigh(List<FromSite> messages) {
        long weight = 0;
        for (FromSite message : messages) {
            weight += 1 + Math.min(MAX_APPEND_WEIGHT, message.getAppend().getSerializedSize() / BYTES_PER_WEIGHT);
        }
        return weight;
    }
}
