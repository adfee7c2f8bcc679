package tv.tiercast.replication.shard;

import tv.tiercast.replication.Replica;
import tv.tiercast.replication.raft.Positions;
import tv.tiercast.replication.wire.Beat;
import tv.tiercast.replication.wire.BeatAck;
import tv.tiercast.replication.wire.PeerMessage;
import tv.tiercast.storage.AppendLog;

/** What a replica that does not lead knows of the one that does. */
final class LeaderTracker {
    /** For a leader whose node has a pulse but whose shard is stuck. */
    private static final long SILENCE_MS = 1_500;

    private final ReplicaContext shard;
    private final StartupRule startup;
    private final AppendLog log;
    private Beat beat = Beat.getDefaultInstance();
    private long heardMs;
    private long leaderUpMs;
    private long catchUpTo = Long.MAX_VALUE;

    LeaderTracker(ReplicaContext shard, StartupRule startup, AppendLog log) {
        this.shard = shard;
        this.startup = startup;
        this.log = log;
    }

    /** An election takes several syncs. Where those are slow, a leader that stumbles is given a part of one to recover. */
    int livingLeader() {
        int leader = shard.raft.leader();
        if (leader == Replica.NOBODY
                || shard.listenedMs() - heardMs
                        >= SILENCE_MS + shard.host.pulseOf(leader).earnedMs()) {
            return Replica.NOBODY;
        }
        if (shard.host.isUp(leader)) {
            leaderUpMs = shard.nowMs();
            return leader;
        }
        long graceMs = log.lastSyncNanos() / 4_000_000;
        return shard.nowMs() - leaderUpMs + ReplicaContext.TICK_MS <= graceMs ? leader : Replica.NOBODY;
    }

    boolean served() {
        return beat.getServed()
                && !shard.loader.isBehind()
                && !shard.disk.isHung()
                && livingLeader() != Replica.NOBODY
                && !shard.host.pulseOf(shard.raft.leader()).isInDoubt()
                && shard.raft.commitIndex() >= catchUpTo
                && !Positions.isBehind(shard.raft.last(), startup.floor());
    }

    long heldByAll() {
        return beat.getHeldByAll();
    }

    void onHeard(int from) {
        if (from == shard.raft.leader()) {
            heardMs = shard.listenedMs();
        }
    }

    /** A leader that is behind learns the newer term from the answer. */
    void onBeat(int from, int term, Beat newest) {
        if (term >= shard.raft.term()) {
            shard.raft.follow(term, from);
            beat = newest;
            heardMs = shard.listenedMs();
            if (newest.getServed() && catchUpTo == Long.MAX_VALUE) {
                catchUpTo = newest.getCommit();
            }
        }
        BeatAck.Builder ack = BeatAck.newBuilder()
                .setCommit(shard.raft.commitIndex())
                .setServed(served())
                .setLoading(shard.loader.isLoading())
                .setLacksClients(shard.lacksClients())
                .setCold(shard.isCold())
                .setBeatSentMs(newest.getSentMs())
                .setSyncUs(log.lastSyncNanos() / 1_000);
        shard.send(from, PeerMessage.newBuilder().setBeatAck(ack));
    }
}
