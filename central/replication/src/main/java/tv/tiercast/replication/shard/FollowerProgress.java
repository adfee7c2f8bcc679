package tv.tiercast.replication.shard;

import org.jspecify.annotations.Nullable;
import tv.tiercast.replication.ShardMachine;
import tv.tiercast.replication.wire.BeatAck;

/** A leader's care of one follower: whether it is in touch and healthy, and sending again what was lost. */
final class FollowerProgress {
    private static final long IN_TOUCH_MS = 500;
    private static final long ANSWER_MS = 1_000;
    private static final long PROBE_GAP_MS = 100;

    /** A handover to a follower whose writes take so long would stall the shard. */
    private static final long TOO_SLOW_MS = 80;

    private static final long NEVER = Long.MAX_VALUE;

    private final ReplicaContext shard;
    private final int id;
    private long heardMs;
    private long answeredMs;
    private long probedMs;
    private long healthySinceMs = NEVER;
    private long durableIndex;
    private long writeMs;
    private long lastSyncMs;
    private long loadingAtMs = -NEVER / 2;
    private long slowAtMs = -NEVER / 2;
    private boolean served;
    private boolean cold;
    private boolean lacksClients;
    private boolean loading = true;
    private boolean probeDue;
    private boolean snapshotDue;
    private @Nullable ChunkPump snapshot;

    FollowerProgress(ReplicaContext shard, int id) {
        this.shard = shard;
        this.id = id;
        heardMs = shard.nowMs();
        answeredMs = heardMs;
        probedMs = heardMs - PROBE_GAP_MS;
    }

    long durableIndex() {
        return durableIndex;
    }

    /** A round trip and a sync, at their worst of late. */
    long writeMs() {
        return writeMs;
    }

    /** Whether no write has been too slow in so long. */
    boolean hasBeenQuick(long forMs) {
        return writeMs < TOO_SLOW_MS && shard.nowMs() - slowAtMs >= forMs;
    }

    /** The part of that which the network does not explain. */
    long syncMs() {
        return writeMs - shard.host.measurements().roundTripUs(shard.self(), id).orElse(0) / 1_000;
    }

    /** As it last said. The disk of one that is out of touch helps no commit. */
    long lastSyncMs() {
        return isInTouch() ? lastSyncMs : NEVER;
    }

    String describe() {
        return "controller " + id + " has entry " + durableIndex + ", was heard " + silentMs()
                + " ms ago, last synced in " + lastSyncMs + " ms, and has " + shard.host.queuedBytes(id, shard.number)
                + " bytes waiting for it";
    }

    /** Whether it has caught up since it started, as it last said. */
    boolean isServed() {
        return served && isInTouch();
    }

    /** As it last said; true until it has. */
    boolean isLoading() {
        return loading || !isInTouch();
    }

    boolean lacksClients() {
        return lacksClients;
    }

    boolean isCold() {
        return cold;
    }

    /** A leader resigns once no majority may. One with a pulse is only behind, and another election would put it further behind. */
    boolean mayStillAnswer() {
        return silentMs() < (shard.host.isUp(id) ? ReplicaContext.LONGEST_LAG_MS : answerMs());
    }

    private long answerMs() {
        return ANSWER_MS + shard.host.pulseOf(id).earnedMs();
    }

    private long silentMs() {
        return shard.nowMs() - heardMs;
    }

    boolean isInTouch() {
        return silentMs() < IN_TOUCH_MS + shard.host.pulseOf(id).earnedMs() && shard.host.isUp(id);
    }

    boolean isSurelyInTouch() {
        return isInTouch() && !shard.host.pulseOf(id).isInDoubt();
    }

    /** How long it has been in touch and caught up without a break; negative if it is not. */
    long healthyMs() {
        return healthySinceMs == NEVER ? -1 : shard.nowMs() - healthySinceMs;
    }

    /** How long ago it last said that it was loading. */
    long loadedMs() {
        return shard.nowMs() - loadingAtMs;
    }

    /** It has restarted, and its disk may hold less than it once acknowledged. */
    void onRestarted() {
        shard.raft.followers().forget(id); // the probe may have to wait its turn
        served = false;
        loading = true;
        durableIndex = 0;
        healthySinceMs = NEVER;
        onMessagesLost();
    }

    void onMessagesLost() {
        stopSnapshot();
        onConfused();
    }

    /** It does not know this leader. */
    void onConfused() {
        probeDue = true;
        probeIfDue();
    }

    void onAppendAnswered(long durable) {
        heardMs = shard.nowMs();
        answeredMs = heardMs;
        durableIndex = Math.max(durableIndex, durable);
    }

    /** {@code expectedCommit} is what the beat before this one carried. */
    void onBeatAck(BeatAck ack, long expectedCommit) {
        heardMs = shard.nowMs();
        long latestMs = shard.loop.nowMs() - ack.getBeatSentMs() + ack.getSyncUs() / 1_000;
        lastSyncMs = ack.getSyncUs() / 1_000;
        writeMs = Math.max(latestMs, writeMs * 3 / 4);
        slowAtMs = writeMs >= TOO_SLOW_MS ? heardMs : slowAtMs;
        loadingAtMs = ack.getLoading() ? heardMs : loadingAtMs;
        served = ack.getServed();
        loading = ack.getLoading();
        cold = ack.getCold();
        lacksClients = ack.getLacksClients();
        boolean healthy = served && ack.getCommit() >= expectedCommit;
        healthySinceMs = healthy ? Math.min(healthySinceMs, heardMs) : NEVER;
        if (ack.getCommit() < expectedCommit) {
            shard.raft.followers().update(id);
        }
    }

    void wantSnapshot() {
        snapshotDue = true;
    }

    void tick(ShardMachine machine) {
        if (!isInTouch()) {
            healthySinceMs = NEVER;
            stopSnapshot();
        } else if (snapshotDue && shard.loader.isBehind()) {
            return;
        } else if (snapshotDue && !isSendingSnapshot()) {
            durableIndex = 0;
            snapshot = SnapshotTransfer.send(shard, id, machine);
        }
        snapshotDue = false;
        boolean lacksNothing = durableIndex >= shard.raft.last().getIndex()
                && !shard.raft.followers().isAwaited(id);
        if (isSendingSnapshot() || lacksNothing) {
            answeredMs = shard.nowMs();
        }
        // An answer waits for up to two syncs, and until a probe has its own nothing is sent ahead.
        probeDue |= shard.nowMs() - answeredMs > answerMs() + 2 * Math.min(writeMs, ANSWER_MS);
        probeIfDue();
    }

    void stopSnapshot() {
        snapshotDue = false;
        if (snapshot != null) {
            snapshot.stop();
            snapshot = null;
        }
    }

    private boolean isSendingSnapshot() {
        return snapshot != null && snapshot.isRunning();
    }

    private void probeIfDue() {
        if (snapshotDue || isSendingSnapshot()) {
            probeDue = false;
        } else if (probeDue && shard.nowMs() - probedMs >= PROBE_GAP_MS) {
            probeDue = false;
            probedMs = shard.nowMs();
            answeredMs = probedMs;
            shard.raft.followers().probe(id);
        }
    }
}
