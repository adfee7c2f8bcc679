package tv.tiercast.replication.shard;

import java.util.List;
import java.util.function.BooleanSupplier;
import tv.tiercast.replication.Placement;
import tv.tiercast.replication.raft.RaftCore;
import tv.tiercast.replication.wire.PeerMessage;
import tv.tiercast.runtime.Loop;

/** What the parts of one replica share. */
final class Shard {
    static final int TICK_MS = 20;

    final int number;
    final Loop loop;
    final Host host;
    final RaftCore raft;
    final BooleanSupplier warmingUp;
    final Slowness slowness = new Slowness(this);
    private long nowMs;

    Shard(int number, Loop loop, Host host, RaftCore raft, BooleanSupplier warmingUp) {
        this.number = number;
        this.loop = loop;
        this.host = host;
        this.raft = raft;
        this.warmingUp = warmingUp;
    }

    /** Counts ticks, so that nothing times out merely because this loop stood still. */
    long nowMs() {
        return nowMs;
    }

    void tick() {
        nowMs += TICK_MS;
        slowness.tick();
    }

    int self() {
        return host.self();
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

    /** Sends a message of this shard in the present term. */
    void send(int to, PeerMessage.Builder message) {
        host.send(to, message.setShard(number).setTerm(raft.term()).build());
    }
}
