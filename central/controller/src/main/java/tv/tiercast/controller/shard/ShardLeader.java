package tv.tiercast.controller.shard;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import tv.tiercast.controller.link.ShardInbox;
import tv.tiercast.controller.node.Counter;
import tv.tiercast.controller.node.NodeContext;
import tv.tiercast.replication.Replica;

/**
 * One term of leading a shard. It takes turns on the shard's loop, each of which may propose one entry, and keeps the
 * entries until they are applied.
 *
 * @param <S> a site
 * @param <E> what an entry was made from, so that its leader need not decode it
 */
abstract class ShardLeader<S, E> {
    /** Above this, only budget work is proposed, so that little stands before it in the log. */
    private static final int MAX_OPEN_BYTES = 512 << 10;

    /** The same once the log has stalled for this long. */
    static final long STALLED_MS = 2_500;

    private record Proposal<E>(E content, List<Runnable> thenRun, int bytes, long atMs) {}

    final Replica replica;
    final NodeContext node;
    final ShardPost post;

    /** A time of day that has surely come. */
    long wallMs;

    private final ShardInbox inbox;
    private final long term;
    private final ArrayDeque<Proposal<E>> open = new ArrayDeque<>();
    private final CommitTimes commitTimes = new CommitTimes();
    private long openBytes;
    private List<Runnable> awaitingProof = new ArrayList<>();
    private boolean turnQueued;
    private long wakeAtNanos = Long.MAX_VALUE;
    private boolean ended;

    ShardLeader(Replica replica, NodeContext node, ShardPost post, ShardInbox inbox) {
        this.replica = replica;
        this.node = node;
        this.post = post;
        this.inbox = inbox;
        this.term = replica.term();
    }

    /** Queues the site if it has something for the log. {@link #schedule} must follow. */
    abstract void consider(S site);

    /** Whether work waits that keeps no {@link Beat}. */
    abstract boolean hasBudgetWork();

    /** {@link Long#MAX_VALUE} if none waits. */
    abstract long otherWorkAtNanos();

    abstract void takeTurn();

    abstract void afterApplying(E content);

    long term() {
        return term;
    }

    void end() {
        ended = true;
    }

    /** Reads the time of day by which declarations expire. */
    void readClock() {
        wallMs =
                node.clock().earliestMs(node.fleet().replicasOf(replica.shard()).size());
    }

    /** How long an entry proposed now may take to commit, going by the slowest of late. */
    long commitMs() {
        return Math.max(commitTimes.longestMs(post.nowMs()), oldestOpenMs());
    }

    /** Runs the task once an entry proposed from now on has been applied, which proves that this replica led. */
    void afterProof(Runnable task) {
        awaitingProof.add(task);
    }

    int awaitingProof() {
        return awaitingProof.size();
    }

    /** Every entry applied during the term is this leader's own, in the order proposed. */
    E nextToApply() {
        return open.element().content;
    }

    void onApplied() {
        Proposal<E> done = open.remove();
        openBytes -= done.bytes;
        commitTimes.add(post.nowMs() - done.atMs, post.nowMs());
        afterApplying(done.content);
        done.thenRun.forEach(replica.loop()::execute);
    }

    /** Arranges the next turn, if anything waits for one. */
    void schedule() {
        if (turnQueued) {
            return;
        }
        long atNanos = hasBudgetWork() ? Long.MIN_VALUE : isCongested() ? Long.MAX_VALUE : otherWorkAtNanos();
        if (atNanos == Long.MAX_VALUE) {
            return;
        }
        long nowNanos = replica.loop().nowNanos();
        if (atNanos <= nowNanos) {
            turnQueued = true;
            replica.loop().execute(this::turn);
        } else if (atNanos < wakeAtNanos) {
            wakeAtNanos = atNanos;
            replica.loop().schedule(atNanos - nowNanos, NANOSECONDS, () -> {
                if (wakeAtNanos == atNanos) {
                    wakeAtNanos = Long.MAX_VALUE;
                    schedule();
                }
            });
        }
    }

    /** @param forFollowers they must apply it without delay */
    void propose(ByteString entry, E content, boolean forFollowers) {
        if (!(forFollowers ? replica.propose(entry) : replica.proposeQuietly(entry))) {
            ended = true;
            return;
        }
        open.add(new Proposal<>(content, awaitingProof, entry.size(), post.nowMs()));
        openBytes += entry.size();
        awaitingProof = new ArrayList<>();
        node.counters().count(Counter.ENTRIES_PROPOSED);
    }

    private void turn() {
        if (ended) {
            return;
        }
        if (!hasBudgetWork()) {
            inbox.deliver();
        }
        turnQueued = false;
        post.beginTurn();
        takeTurn();
        schedule();
    }

    private boolean isCongested() {
        return openBytes >= MAX_OPEN_BYTES || oldestOpenMs() >= STALLED_MS;
    }

    private long oldestOpenMs() {
        return open.isEmpty() ? 0 : post.nowMs() - open.element().atMs;
    }
}
