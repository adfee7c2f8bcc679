package tv.tiercast.controller.shard;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import tv.tiercast.controller.link.ShardInbox;
import tv.tiercast.controller.node.Counter;
import tv.tiercast.controller.node.NodeContext;
import tv.tiercast.controller.site.StoredSite;
import tv.tiercast.controller.wire.ShardEntry;
import tv.tiercast.replication.Replica;

/**
 * One term of leading a shard. It takes turns on the shard's loop, each of which may propose one entry, and keeps the
 * entries until they are applied.
 */
final class ShardLeader {
    /** Above this, only budget work is proposed, so that little stands before it in the log. */
    private static final int MAX_OPEN_BYTES = 512 << 10;

    /** The same once the log has stalled for this long. */
    static final long STALLED_MS = 2_500;

    /** It waits for the one under way and its own, and they vary. */
    private static final int SYNCS_IN_A_COMMIT = 3;

    private record Proposal(ShardEntry entry, List<Runnable> thenRun, int bytes, long atMs, long atNanos) {}

    private final Replica replica;
    private final NodeContext node;
    private final ShardPost post;
    private final ShardInbox inbox;
    private final long term;
    private final ArrayDeque<Proposal> open = new ArrayDeque<>();
    private final CommitTimes commitTimes = new CommitTimes();
    private final RecentLongest syncTimes = new RecentLongest();
    private final WriteTurns turns = new WriteTurns();
    private long openBytes;
    private List<Runnable> awaitingProof = new ArrayList<>();
    private boolean turnQueued;
    private long wakeAtNanos = Long.MAX_VALUE;
    private boolean ended;

    /** A time of day that has surely come. */
    private long wallMs;

    ShardLeader(Replica replica, NodeContext node, ShardPost post, ShardInbox inbox) {
        this.replica = replica;
        this.node = node;
        this.post = post;
        this.inbox = inbox;
        this.term = replica.term();
    }

    /** Queues the site if it has something for the log. {@link #schedule} must follow. */
    void consider(StoredSite site) {
        site.queueRevisions(wallMs);
        lineUp(site);
    }

    /** The same for what it has queued by itself. */
    void lineUp(StoredSite site) {
        turns.lineUp(site);
    }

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

    /** How long an entry proposed now may take to commit. */
    long commitMs() {
        return commitTimes.expectedMs(oldestOpenMs(), post.nowMs());
    }

    /** Whether commits have lately taken longer than the disks explain. Call it at each tick. */
    boolean outlastsDisks() {
        syncTimes.add(Math.min(STALLED_MS, replica.quorumSyncMs()), post.nowMs());
        return commitMs() > SYNCS_IN_A_COMMIT * syncTimes.longestMs(post.nowMs());
    }

    /** Runs the task once an entry proposed from now on has been applied, which proves that this replica led. */
    void afterProof(Runnable task) {
        awaitingProof.add(task);
    }

    int awaitingProof() {
        return awaitingProof.size();
    }

    /** Every entry applied during the term is this leader's own, in the order proposed. */
    ShardEntry nextToApply() {
        return open.element().entry;
    }

    void onApplied() {
        Proposal done = open.remove();
        openBytes -= done.bytes;
        commitTimes.add(done.atMs, post.nowMs());
        inbox.onCommitted(done.atNanos);
        done.thenRun.forEach(replica.loop()::execute);
    }

    /** Arranges the next turn, if anything waits for one. */
    void schedule() {
        if (turnQueued) {
            return;
        }
        long atNanos = turns.hasUrgent()
                ? Long.MIN_VALUE
                : isCongested() ? Long.MAX_VALUE : turns.dueAtNanos(!awaitingProof.isEmpty());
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

    private void propose(WriteTurns.Batch batch) {
        ShardEntry entry = batch.entry.setWallMs(node.clock().likeliestMs()).build();
        ByteString bytes = entry.toByteString();
        if (!(batch.forFollowers ? replica.propose(bytes) : replica.proposeQuietly(bytes))) {
            ended = true;
            return;
        }
        open.add(new Proposal(
                entry, awaitingProof, bytes.size(), post.nowMs(), replica.loop().nowNanos()));
        openBytes += bytes.size();
        awaitingProof = new ArrayList<>();
        node.counters().count(Counter.ENTRIES_PROPOSED);
    }

    private void turn() {
        if (ended) {
            return;
        }
        if (!turns.hasUrgent()) {
            inbox.deliver();
        }
        turnQueued = false;
        post.beginTurn();
        WriteTurns.Batch batch = turns.next(replica.loop().nowNanos());
        if (batch.entry.getWritesCount() > 0 || !awaitingProof.isEmpty()) {
            propose(batch);
        }
        schedule();
    }

    private boolean isCongested() {
        return openBytes >= MAX_OPEN_BYTES || oldestOpenMs() >= STALLED_MS;
    }

    private long oldestOpenMs() {
        return open.isEmpty() ? 0 : post.nowMs() - open.element().atMs;
    }
}
