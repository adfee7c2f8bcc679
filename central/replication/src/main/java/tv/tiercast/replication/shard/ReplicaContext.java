package tv.tiercast.replication.shard;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.replication.Placement;
import tv.tiercast.replication.Replica;
import tv.tiercast.replication.raft.RaftCore;
import tv.tiercast.replication.wire.PeerMessage;
import tv.tiercast.runtime.Loop;
import tv.tiercast.storage.DiskWatch;

/** What the parts of one replica share. */
final class ReplicaContext {
    static final int TICK_MS = 20;
    /** How far behind its pulse a replica may be, before it is taken for stuck even though no majority is left without it. */
    static final long LONGEST_LAG_MS = 10_000;

    private static final long STALL_MS = 200;
    private static final long AFTER_STALL_MS = 2_000;
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaContext.class);
    private static final long STANDSTILL_MS = 1_000;
    private static final long COLD_MS = 20_000;
    private static final long FRESH_MS = 10_000;
    private static final long LONGEST_LISTEN_MS = 250;

    final int number;
    final Loop loop;
    final ReplicaHost host;
    final RaftCore raft;
    final Loader loader;
    final DiskWatch disk;
    final boolean hadState;
    final Slowness slowness = new Slowness(this);
    private final BooleanSupplier lacksClients;
    private long nowMs;
    private long listenedMs;
    private long tickedAtMs;
    private long stalledAtMs = -AFTER_STALL_MS;

    ReplicaContext(
            int number,
            Loop loop,
            ReplicaHost host,
            RaftCore raft,
            Loader loader,
            DiskWatch disk,
            boolean hadState,
            BooleanSupplier lacksClients) {
        this.lacksClients = lacksClients;
        this.number = number;
        this.loop = loop;
        this.host = host;
        this.raft = raft;
        this.loader = loader;
        this.disk = disk;
        this.hadState = hadState;
        this.tickedAtMs = loop.nowMs();
    }

    /** Counts ticks, so that nothing times out merely because this loop stood still. */
    long nowMs() {
        return nowMs;
    }

    /**
     * Follows the clock, but one stall of this loop adds little, since messages may have waited through it. Unlike
     * {@link #nowMs} it keeps going on a loop that is always late.
     */
    long listenedMs() {
        return listenedMs;
    }

    void tick() {
        long clockMs = loop.nowMs();
        if (clockMs - tickedAtMs >= STANDSTILL_MS) {
            LOG.info("The thread of shard {} has stood still for {} ms", number, clockMs - tickedAtMs);
        }
        listenedMs += Math.min(LONGEST_LISTEN_MS, clockMs - tickedAtMs);
        stalledAtMs = clockMs - tickedAtMs > STALL_MS ? nowMs : stalledAtMs;
        tickedAtMs = clockMs;
        nowMs += TICK_MS;
        slowness.tick();
    }

    int self() {
        return host.self();
    }

    /** Whether it has restarted so lately that it would be a slow leader, with its code still being compiled. */
    boolean isCold() {
        return hadState && nowMs < COLD_MS;
    }

    /** Whether even a cold replica would lead better, since this one's clients are still shaking hands. */
    boolean lacksClients() {
        return (hadState && nowMs < FRESH_MS) || lacksClients.getAsBoolean();
    }

    /** Whether its loop has lately stood still, as on a machine that is short of CPU. */
    boolean hasJustStalled() {
        return loop.nowMs() - tickedAtMs > STALL_MS || nowMs - stalledAtMs < AFTER_STALL_MS;
    }

    /** Whether a member has just failed, so that every vote and commit waits for this follower. */
    boolean isAwaitedFollower() {
        return !raft.leads()
                && otherMembers().stream().anyMatch(id -> !host.isUp(id) && !host.isAbsent(id))
                && otherMembers().stream().anyMatch(host::isUp);
    }

    Placement placement() {
        return host.directory().placement(number);
    }

    /** The other members of the Raft group, learners included. */
    List<Integer> otherMembers() {
        return raft.members().getAllList().stream().filter(id -> id != self()).toList();
    }

    /** A member's place in the line of succession, from 0. */
    int rank(int member) {
        List<Integer> line = placement().staying();
        int place = line.contains(member) ? line.indexOf(member) : line.size();
        return host.directory().isActive(member) ? place : place + line.size();
    }

    /** Whether the voters that pass the test can elect a leader and commit entries. */
    boolean isQuorum(List<Integer> voters, IntPredicate test) {
        int count = 0;
        for (int voter : voters) {
            count += test.test(voter) ? 1 : 0;
        }
        if (count > voters.size() / 2) {
            return true;
        }
        int fellow = soleFellow();
        return fellow != Replica.NOBODY && test.test(fellow) && test.test(self());
    }

    /**
     * In the middle of a move there are four voters. If the newcomer and the one that it replaces are both gone, the other two
     * decide alone. That is safe because every majority before, during and after the move includes one of them.
     */
    int soleFellow() {
        Placement placement = placement();
        if (!placement.moving() || !host.isGone(placement.newcomer())) {
            return Replica.NOBODY;
        }
        List<Integer> pair = placement.bystanders();
        List<Integer> voters = raft.members().getVotersList();
        boolean alone = pair.size() == 2
                && pair.contains(self())
                && voters.size() == 4
                && voters.containsAll(placement.replicas())
                && voters.stream().allMatch(id -> pair.contains(id) || host.isGone(id));
        return alone ? pair.get(1 - pair.indexOf(self())) : Replica.NOBODY;
    }

    /** Sends a message of this shard in the present term. */
    void send(int to, PeerMessage.Builder message) {
        host.send(to, message.setShard(number).setTerm(raft.term()).build());
    }
}
