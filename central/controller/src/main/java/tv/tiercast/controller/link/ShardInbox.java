package tv.tiercast.controller.link;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.ArrayList;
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
 * The bounded way from the links' loops to one shard's loop. As the backlog grows it sheds link states,
 * then requests, and last whole messages. Agents send all of those again. Link capacities and mends,
 * which cuts depend on, pass until the end.
 */
public final class ShardInbox {
    // The backlog is weighed in requests, at roughly 100 bytes each.
    static final long SHED_STATES_WEIGHT = 50_000;
    static final long SHED_REQUESTS_WEIGHT = 200_000;
    static final long SHED_ALL_WEIGHT = 300_000;
    private static final long TURN_WEIGHT = 2_000;
    private static final int BYTES_PER_WEIGHT = 100;

    /** One site's huge append must not have the other sites' messages shed. */
    private static final int MAX_APPEND_WEIGHT = 20_000;

    private static final int STATES_PER_WEIGHT = 8;

    private static final int TABLE_BYTES_PER_VIEWER = 30;

    /** Nobody waits for a routine digest, so it is read when the loop next has other work, or with those of this many beats. */
    private static final int DIGEST_BEATS = 4;

    /** Takes messages on the shard's loop. */
    @FunctionalInterface
    public interface Receiver {
        /** Without {@code withStates}, the digests have lost their lists of viewers. */
        void receive(AgentLink link, List<FromSite> messages, boolean withStates);
    }

    private record Parcel(AgentLink link, List<FromSite> messages, boolean withStates, boolean asks, long weight) {}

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
        return backlog.get() >= SHED_STATES_WEIGHT;
    }

    /** Any thread may call it. Requests wait for the next {@link Beat} if others came in this one. */
    public void offer(AgentLink link, List<FromSite> offered, boolean urgent) {
        long waiting = backlog.get();
        if (waiting >= SHED_ALL_WEIGHT) {
            counters.add(Counter.MESSAGES_SHED, offered.size());
            return;
        }
        boolean withStates = waiting < SHED_STATES_WEIGHT;
        List<FromSite> messages = withStates ? offered : thin(offered, waiting >= SHED_REQUESTS_WEIGHT);
        Parcel parcel = new Parcel(link, messages, withStates, hasRequests(messages), weigh(messages));
        backlog.addAndGet(parcel.weight);
        parcels.add(parcel);
        long nowNanos = loop.nowNanos();
        if (urgent || waiting >= TURN_WEIGHT || (parcel.asks && nowNanos >= nextBeatNanos && !dueOnBeat.get())) {
            deliverSoon();
        } else if (parcel.asks) {
            deliverAt(nextBeatNanos, dueOnBeat);
        } else {
            deliverAt(Beat.nextOfEvery(nowNanos, DIGEST_BEATS), dueAtLeisure);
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
            if (parcel.asks && !dueOnBeat.get()) {
                // More are likely. Set from here, the timer spares their link's loop from waking this one to set it.
                nextBeatNanos = Beat.after(loop.nowNanos(), 1);
                deliverAt(nextBeatNanos, dueOnBeat);
            }
            weight += parcel.weight;
            backlog.addAndGet(-parcel.weight);
            receiver.receive(parcel.link, parcel.messages, parcel.withStates);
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

    private static boolean hasRequests(List<FromSite> messages) {
        for (FromSite message : messages) {
            if (message.getRequestsCount() > 0 || message.getAppend().getStepsCount() > 0) {
                return true;
            }
        }
        return false;
    }

    private List<FromSite> thin(List<FromSite> messages, boolean shedRequests) {
        List<FromSite> thinned = new ArrayList<>(messages.size());
        for (FromSite message : messages) {
            FromSite.Builder kept = message.toBuilder();
            if (message.hasDigest()) {
                kept.getDigestBuilder().clearViewer().clearLink();
                counters.count(Counter.DIGESTS_SHED);
            }
            if (shedRequests) {
                kept.clearRequests();
                counters.add(Counter.REQUESTS_SHED, message.getRequestsCount());
            }
            thinned.add(kept.build());
        }
        return thinned;
    }

    private static long weigh(List<FromSite> messages) {
        long weight = 0;
        for (FromSite message : messages) {
            weight += 1
                    + message.getRequestsCount()
                    + (message.getDigest().getViewerCount()
                                    + message.getMend().getViewerCount()
                                    + message.getMend().getTable().size() / TABLE_BYTES_PER_VIEWER)
                            / STATES_PER_WEIGHT
                    + message.getAdopt().getViewerCount()
                    + Math.min(MAX_APPEND_WEIGHT, message.getAppend().getSerializedSize() / BYTES_PER_WEIGHT);
        }
        return weight;
    }
}
