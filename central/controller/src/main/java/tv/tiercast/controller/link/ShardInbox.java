package tv.tiercast.controller.link;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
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

    /** Nobody waits for a routine summary, so it is read when the loop next has other work, or with the others of this span. */
    private static final long SUMMARY_NANOS = MILLISECONDS.toNanos(20);

    /** Takes messages on the shard's loop. */
    @FunctionalInterface
    public interface Receiver {
        void receive(AgentLink link, List<FromSite> messages);
    }

    private record Parcel(AgentLink link, List<FromSite> messages, long weight) {}

    private final Loop loop;
    private final CommitRounds rounds;
    private final Receiver receiver;
    private final Counters counters;
    private final Queue<Parcel> parcels = new ConcurrentLinkedQueue<>();
    private final AtomicLong backlog = new AtomicLong();
    private final AtomicBoolean dueNow = new AtomicBoolean();
    private final AtomicBoolean dueInRound = new AtomicBoolean();
    private final AtomicBoolean dueAtLeisure = new AtomicBoolean();
    private volatile boolean leading;

    public ShardInbox(Loop loop, CommitRounds rounds, Receiver receiver, Counters counters) {
        this.loop = loop;
        this.rounds = rounds;
        this.receiver = receiver;
        this.counters = counters;
    }

    public void setLeading(boolean leading) {
        this.leading = leading;
    }

    /** The leader has applied the entry that it proposed at this time. */
    public void onCommitted(long proposedNanos) {
        rounds.onCommitted(loop, proposedNanos);
    }

    public boolean isShedding() {
        return backlog.get() >= MAX_WEIGHT;
    }

    /** Any thread may call it. A leader's records wait for the next of its {@link CommitRounds}. */
    public void offer(AgentLink link, List<FromSite> messages, boolean urgent) {
        long waiting = backlog.get();
        if (waiting >= MAX_WEIGHT) {
            counters.add(Counter.MESSAGES_SHED, messages.size());
            return;
        }
        Parcel parcel = new Parcel(link, messages, weigh(messages));
        backlog.addAndGet(parcel.weight);
        parcels.add(parcel);
        boolean hasSteps = hasSteps(messages);
        if (urgent || waiting >= TURN_WEIGHT || (hasSteps && !leading)) {
            deliverSoon();
        } else if (hasSteps) {
            deliverInNextRound();
        } else {
            deliverAtLeisure();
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

    private void deliverInNextRound() {
        if (!dueInRound.get() && dueInRound.compareAndSet(false, true)) {
            rounds.join(loop, () -> {
                dueInRound.set(false);
                deliverSoon();
            });
        }
    }

    private void deliverAtLeisure() {
        if (!dueAtLeisure.get() && dueAtLeisure.compareAndSet(false, true)) {
            loop.schedule(SUMMARY_NANOS - Math.floorMod(loop.nowNanos(), SUMMARY_NANOS), NANOSECONDS, () -> {
                dueAtLeisure.set(false);
                if (!dueInRound.get()) {
                    deliver();
                }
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
