package tv.tiercast.replication.shard;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.replication.ShardMachine;
import tv.tiercast.replication.wire.Beat;
import tv.tiercast.replication.wire.PeerMessage;

/** A replica's duties for one term in which it leads. */
final class Leadership {
    private static final Logger LOG = LoggerFactory.getLogger(Leadership.class);
    private static final long EXPLAINED_AFTER_MS = 1_000;
    private static final long BEAT_MS = 100;
    private static final long STALLED_MS = 2_000;

    private final ReplicaContext shard;
    private final int term;
    private final long firstIndex;
    private final Map<Integer, FollowerProgress> followers = new TreeMap<>();
    private final LeadershipTransfer handover;
    private List<Integer> voters = List.of();
    private long readyIndex;
    private long beatMs;
    private long beatCommit;
    private long previousBeatCommit;
    private long progressMs;
    private boolean saidServed;

    Leadership(ReplicaContext shard) {
        this.shard = shard;
        term = shard.raft.term();
        firstIndex = shard.raft.last().getIndex();
        readyIndex = firstIndex;
        handover = new LeadershipTransfer(shard, followers);
        beatMs = shard.nowMs();
        progressMs = beatMs;
        followMembers();
        if (shard.loader.isLoading() || shard.lacksClients()) {
            beat(); // the answers tell who could take over
        }
    }

    boolean isOver() {
        return !shard.raft.leads() || shard.raft.term() != term;
    }

    boolean ready() {
        return !handover.isUnderWay() && !shard.loader.isBehind() && shard.raft.commitIndex() >= readyIndex;
    }

    boolean served() {
        return shard.raft.commitIndex() >= firstIndex
                && !shard.loader.isBehind()
                && shard.nowMs() - progressMs < STALLED_MS
                && isMajority(FollowerProgress::isSurelyInTouch);
    }

    long quorumSyncMs(long ownMs) {
        long[] each = voters.stream()
                .map(followers::get)
                .mapToLong(follower -> follower == null ? ownMs : follower.lastSyncMs())
                .sorted()
                .toArray();
        return each[each.length / 2];
    }

    long heldByAll() {
        long held = shard.raft.commitIndex();
        for (FollowerProgress follower : followers.values()) {
            held = Math.min(held, follower.durableIndex());
        }
        return held;
    }

    void with(int id, Consumer<FollowerProgress> action) {
        FollowerProgress follower = followers.get(id);
        if (follower != null) {
            action.accept(follower);
        }
    }

    void onAnswer(int from, PeerMessage answer) {
        FollowerProgress follower = followers.get(from);
        if (follower == null || answer.getTerm() != term) {
            return;
        }
        if (answer.hasBeatAck()) {
            follower.onBeatAck(answer.getBeatAck(), previousBeatCommit);
        } else {
            follower.onAppendAnswered(answer.getAppendAck().getDurable());
        }
    }

    void tick(ShardMachine machine) {
        // Without its disk a leader can neither count four voters nor end a pledge, yet its beats keep the others
        // waiting.
        if (shard.disk.isHung() || !isMajority(FollowerProgress::mayStillAnswer)) {
            explain(shard.disk.isHung() ? "is given up for its disk" : "is given up for lack of answers");
            shard.raft.dropLeader();
            return;
        }
        long commit = shard.raft.commitIndex();
        if (commit > beatCommit || commit == shard.raft.last().getIndex()) {
            progressMs = shard.nowMs();
        }
        if (shard.nowMs() - progressMs == EXPLAINED_AFTER_MS) {
            explain("has committed nothing for a second");
        }
        followers.values().forEach(follower -> follower.tick(machine));
        if (shard.nowMs() - beatMs >= BEAT_MS) {
            beatMs = shard.nowMs();
            previousBeatCommit = beatCommit;
            beatCommit = commit;
            beat();
            if (ready()) {
                MemberChanges.step(shard, followers);
                followMembers();
            }
        }
        handover.tick();
        if (handover.isUnderWay()) {
            readyIndex = shard.raft.last().getIndex();
        }
    }

    void onProposed() {
        followers.forEach((id, follower) -> {
            if (follower.isInTouch()) {
                shard.raft.followers().sendAhead(id);
            }
        });
    }

    /** Called after every step. */
    void proceed() {
        handover.proceed();
        if (served() != saidServed) {
            beat();
        }
    }

    void end() {
        followers.values().forEach(FollowerProgress::stopSnapshot);
    }

    private void explain(String trouble) {
        LOG.info(
                "Shard {} {}, at entry {} of {}: {}",
                shard.number,
                trouble,
                shard.raft.commitIndex(),
                shard.raft.last().getIndex(),
                followers.values().stream().map(FollowerProgress::describe).collect(Collectors.joining("; ")));
    }

    private void beat() {
        saidServed = served();
        Beat beat = Beat.newBuilder()
                .setServed(saidServed)
                .setCommit(shard.raft.commitIndex())
                .setHeldByAll(heldByAll())
                .setSentMs(shard.loop.nowMs())
                .build();
        followers.keySet().forEach(id -> shard.send(id, PeerMessage.newBuilder().setBeat(beat)));
    }

    private void followMembers() {
        voters = shard.raft.members().getVotersList();
        List<Integer> others = shard.otherMembers();
        followers.forEach((id, follower) -> {
            if (!others.contains(id)) {
                follower.stopSnapshot();
            }
        });
        followers.keySet().retainAll(others);
        others.forEach(id -> followers.computeIfAbsent(id, unused -> new FollowerProgress(shard, id)));
    }

    private boolean isMajority(Predicate<FollowerProgress> test) {
        return shard.isQuorum(voters, voter -> {
            FollowerProgress follower = followers.get(voter);
            return follower == null || test.test(follower);
        });
    }
}
