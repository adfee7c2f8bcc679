package tv.tiercast.controller.shard;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import tv.tiercast.controller.link.ShardInbox;
import tv.tiercast.controller.node.Beat;
import tv.tiercast.controller.node.Counter;
import tv.tiercast.controller.node.NodeContext;
import tv.tiercast.controller.site.Formats;
import tv.tiercast.controller.site.LogStep;
import tv.tiercast.controller.site.ReplicatedSite;
import tv.tiercast.controller.site.SiteLead;
import tv.tiercast.controller.site.WorkUrgency;
import tv.tiercast.replication.Replica;

/**
 * One term of leading a shard: which site is planned next, and when its record is proposed.
 *
 * <p>A turn plans for about a millisecond, proposes one entry and yields. Budget work is proposed at once. Other work
 * gets one entry in each {@link Beat}, however many are still uncommitted, so that a slow commit delays each entry once.
 */
final class ShardScheduler {
    private static final int TURN_SITES = 128;
    private static final int TURN_BYTES = 256 << 10;
    private static final int UPKEEP_BEATS = 4;

    /** Above this, only budget work is proposed, so that little stands before it in the log. */
    private static final int MAX_OPEN_BYTES = 512 << 10;
    /** The same once the log has stalled for this long, so that requests can still be refused. */
    static final long STALLED_MS = 2_500;

    private record Proposal(List<LogStep> steps, List<Slot> slots, List<Runnable> thenRun, int bytes, long atMs) {}

    private final Replica replica;
    private final NodeContext node;
    private final ShardPost post;
    private final ShardInbox inbox;
    private final long term;
    private final Int2ObjectOpenHashMap<Slot> slots = new Int2ObjectOpenHashMap<>();
    private final WorkQueue queue = new WorkQueue();
    private final ArrayDeque<Proposal> open = new ArrayDeque<>();
    private final TurnPace pace = new TurnPace();
    private final CommitTimes commitTimes = new CommitTimes();
    private long openBytes;
    private List<Runnable> awaitingProof = new ArrayList<>();
    private long wallMs;
    private long routineAtNanos;
    private long requestsAtNanos;
    private boolean upkeepLeft;
    private boolean turnQueued;
    private long wakeAtNanos = Long.MAX_VALUE;
    private boolean ended;

    ShardScheduler(Replica replica, NodeContext node, ShardPost post, ShardInbox inbox) {
        this.replica = replica;
        this.node = node;
        this.post = post;
        this.inbox = inbox;
        this.term = replica.term();
        this.routineAtNanos = Beat.after(replica.loop().nowNanos(), -UPKEEP_BEATS);
        this.requestsAtNanos = routineAtNanos;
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

    /** Queues the site if it needs a record. {@link #schedule} must follow. */
    void consider(ReplicatedSite site) {
        Slot slot = slots.get(site.id());
        if (slot == null) {
            slot = new Slot(site, new SiteLead(site));
            slots.put(site.id(), slot);
        }
        queue.add(slot, slot.lead.urgency(wallMs, commitMs()));
    }

    /** How long an entry proposed now may take to commit, going by the slowest of late. */
    long commitMs() {
        return Math.max(commitTimes.longestMs(post.nowMs()), oldestOpenMs());
    }

    private long oldestOpenMs() {
        return open.isEmpty() ? 0 : post.nowMs() - open.element().atMs;
    }

    /** Runs the task once an entry proposed from now on has been applied, which proves that this replica led. */
    void afterProof(Runnable task) {
        awaitingProof.add(task);
    }

    int awaitingProof() {
        return awaitingProof.size();
    }

    void onRejected(ReplicatedSite site) {
        Slot slot = slots.get(site.id());
        if (slot != null) {
            slot.lead.startAfresh();
        }
    }

    /** Every entry applied during the term is this leader's own, in the order proposed. */
    List<LogStep> nextToApply() {
        return open.element().steps;
    }

    void onApplied() {
        Proposal done = open.remove();
        openBytes -= done.bytes;
        commitTimes.add(post.nowMs() - done.atMs, post.nowMs());
        for (Slot slot : done.slots) {
            slot.lead.onApplied();
            consider(slot.site);
        }
        done.thenRun.forEach(replica.loop()::execute);
    }

    /** Arranges the next turn, if anything waits for one. */
    void schedule() {
        if (turnQueued) {
            return;
        }
        long atNanos = queue.has(WorkUrgency.BUDGET) ? Long.MIN_VALUE : otherWorkAtNanos();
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

    private long otherWorkAtNanos() {
        if (openBytes >= MAX_OPEN_BYTES || oldestOpenMs() >= STALLED_MS) {
            return Long.MAX_VALUE;
        }
        if (queue.has(WorkUrgency.REQUESTS) || !awaitingProof.isEmpty()) {
            return pace.isBehind() ? Long.MIN_VALUE : Beat.after(requestsAtNanos, 1);
        }
        return queue.has(WorkUrgency.UPKEEP)
                ? Beat.after(routineAtNanos, upkeepLeft ? 1 : UPKEEP_BEATS)
                : Long.MAX_VALUE;
    }

    private void turn() {
        if (ended) {
            return;
        }
        if (!queue.has(WorkUrgency.BUDGET)) {
            inbox.deliver();
        }
        turnQueued = false;
        post.beginTurn();
        Batch batch = new Batch(replica.loop().nowNanos());
        if (queue.has(WorkUrgency.BUDGET)) {
            batch.fill(WorkUrgency.BUDGET);
            propose(batch);
        } else {
            if (queue.has(WorkUrgency.REQUESTS) || !awaitingProof.isEmpty()) {
                requestsAtNanos = batch.startNanos;
            }
            if (pace.upkeepGoesFirst(batch.startNanos) && batch.addNext(WorkUrgency.UPKEEP)) {
                pace.onUpkeepWentFirst(batch.startNanos, replica.loop().nowNanos());
            }
            if (queue.has(WorkUrgency.REQUESTS)) {
                batch.endNanos = replica.loop().nowNanos() + pace.requestsTurnNanos(batch.startNanos);
            }
            batch.fill(WorkUrgency.REQUESTS);
            batch.endNanos = batch.startNanos + TurnPace.TURN_NANOS;
            // Requests should not wait for a review in their own entry.
            if (batch.steps.isEmpty() || batch.hasRoom()) {
                batch.fill(WorkUrgency.UPKEEP);
            }
            propose(batch); // which queues again a site that the turn left with requests
            routineAtNanos = batch.startNanos;
            pace.onTurn(batch.startNanos, queue.has(WorkUrgency.REQUESTS));
            upkeepLeft = queue.has(WorkUrgency.UPKEEP);
        }
        schedule();
    }

    private void propose(Batch batch) {
        long tookNanos = replica.loop().nowNanos() - batch.startNanos;
        node.counters().add(Counter.PLANNING_MICROSECONDS, NANOSECONDS.toMicros(tookNanos));
        if (batch.steps.isEmpty() && awaitingProof.isEmpty()) {
            return;
        }
        ByteString entry = Formats.entry(batch.steps);
        if (!(batch.forFollowers ? replica.propose(entry) : replica.proposeQuietly(entry))) {
            ended = true;
            return;
        }
        open.add(new Proposal(batch.steps, batch.planned, awaitingProof, entry.size(), post.nowMs()));
        openBytes += entry.size();
        batch.planned.forEach(slot -> consider(slot.site));
        awaitingProof = new ArrayList<>();
        node.counters().count(Counter.ENTRIES_PROPOSED);
        node.counters().add(Counter.RECORDS_PLANNED, batch.steps.size());
    }

    /** One turn's steps. */
    private final class Batch {
        final long startNanos;
        long endNanos;
        final List<LogStep> steps = new ArrayList<>();
        final List<Slot> planned = new ArrayList<>();

        /** Whether a follower may have to send one of its records to a site, or would misjudge a cut without it. */
        boolean forFollowers;

        private int sites;
        private int bytes;

        Batch(long startNanos) {
            this.startNanos = startNanos;
            this.endNanos = startNanos + TurnPace.TURN_NANOS;
        }

        /** Takes at least one site, if one waits. */
        void fill(WorkUrgency urgency) {
            boolean more = true;
            while (more) {
                more = addNext(urgency) && sites < TURN_SITES && hasRoom();
            }
        }

        boolean addNext(WorkUrgency urgency) {
            Slot slot = queue.poll(urgency);
            if (slot == null) {
                return false;
            }
            sites++;
            int stepsBefore = steps.size();
            slot.lead.planEntry(urgency, wallMs, commitMs(), step -> add(step, slot, urgency));
            if (steps.size() > stepsBefore) {
                planned.add(slot);
            }
            return true;
        }

        /** Returns whether the entry has room for more. */
        private boolean add(LogStep step, Slot slot, WorkUrgency urgency) {
            steps.add(step);
            forFollowers |= urgency == WorkUrgency.BUDGET
                    || slot.site.isRelayed()
                    || step.record().getChangesCount() > slot.site.ledger().size() / 4;
            bytes += step.encoded().getSerializedSize();
            return hasRoom();
        }

        private boolean hasRoom() {
            return bytes < TURN_BYTES && replica.loop().nowNanos() < endNanos;
        }
    }
}
