package tv.tiercast.controller.shard;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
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
final class ShardScheduler extends ShardLeader<ReplicatedSite, ShardScheduler.Planned> {
    private static final int TURN_SITES = 128;
    private static final int TURN_BYTES = 256 << 10;
    private static final int UPKEEP_BEATS = 4;

    record Planned(List<LogStep> steps, List<Slot> slots) {}

    private final Int2ObjectOpenHashMap<Slot> slots = new Int2ObjectOpenHashMap<>();
    private final WorkQueue queue = new WorkQueue();

    private final TurnPace pace = new TurnPace();

    private long routineAtNanos;
    private long requestsAtNanos;
    private boolean upkeepLeft;

    ShardScheduler(Replica replica, NodeContext node, ShardPost post, ShardInbox inbox) {
        super(replica, node, post, inbox);
        this.routineAtNanos = Beat.after(replica.loop().nowNanos(), -UPKEEP_BEATS);
        this.requestsAtNanos = routineAtNanos;
    }

    @Override
    void consider(ReplicatedSite site) {
        Slot slot = slots.get(site.id());
        if (slot == null) {
            slot = new Slot(site, new SiteLead(site));
            slots.put(site.id(), slot);
        }
        queue.add(slot, slot.lead.urgency(wallMs, commitMs()));
    }

    void onRejected(ReplicatedSite site) {
        Slot slot = slots.get(site.id());
        if (slot != null) {
            slot.lead.startAfresh();
        }
    }

    @Override
    void afterApplying(Planned done) {
        for (Slot slot : done.slots) {
            slot.lead.onApplied();
            consider(slot.site);
        }
    }

    @Override
    boolean hasBudgetWork() {
        return queue.has(WorkUrgency.BUDGET);
    }

    @Override
    long otherWorkAtNanos() {
        if (queue.has(WorkUrgency.REQUESTS) || awaitingProof() > 0) {
            return pace.isBehind() ? Long.MIN_VALUE : Beat.after(requestsAtNanos, 1);
        }
        return queue.has(WorkUrgency.UPKEEP)
                ? Beat.after(routineAtNanos, upkeepLeft ? 1 : UPKEEP_BEATS)
                : Long.MAX_VALUE;
    }

    @Override
    void takeTurn() {
        Batch batch = new Batch(replica.loop().nowNanos());
        if (queue.has(WorkUrgency.BUDGET)) {
            batch.fill(WorkUrgency.BUDGET);
            propose(batch);
        } else {
            if (queue.has(WorkUrgency.REQUESTS) || awaitingProof() > 0) {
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
    }

    private void propose(Batch batch) {
        long tookNanos = replica.loop().nowNanos() - batch.startNanos;
        node.counters().add(Counter.PLANNING_MICROSECONDS, NANOSECONDS.toMicros(tookNanos));
        if (batch.steps.isEmpty() && awaitingProof() == 0) {
            return;
        }
        propose(Formats.entry(batch.steps), new Planned(batch.steps, batch.planned), batch.forFollowers);
        batch.planned.forEach(slot -> consider(slot.site));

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
