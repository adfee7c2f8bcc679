package tv.tiercast.replication.shard;

import java.util.Map;
import tv.tiercast.replication.Replica;
import tv.tiercast.replication.wire.PeerMessage;
import tv.tiercast.replication.wire.Position;

/**
 * Passes leadership to a replica further up the line, once that one has been healthy for a while. The
 * leader stops proposing, waits until the heir holds all of a fully committed log, and tells it to stand.
 */
final class Handover {
    /** Long enough for the storm that followed a failure to pass. */
    private static final long SETTLE_MS = 3_000;

    private static final long LEAVING_SETTLE_MS = 200;
    private static final long STAGGER_MS = 100;
    private static final int STAGGER_SLOTS = 24;
    private static final long GIVE_UP_MS = 100;

    /** An heir is quick enough below the first; above the second a handover would stall the shard. */
    private static final long QUICK_MS = 20;

    private static final long TOO_SLOW_MS = 80;

    private final Shard shard;
    private final Map<Integer, Follower> followers;
    private int heir = Replica.NOBODY;
    private long sinceMs;
    private long patienceMs;
    private boolean told;

    Handover(Shard shard, Map<Integer, Follower> followers) {
        this.shard = shard;
        this.followers = followers;
        sinceMs = shard.nowMs();
    }

    boolean isUnderWay() {
        return heir != Replica.NOBODY;
    }

    void tick() {
        if (isUnderWay()) {
            if (shard.nowMs() - sinceMs > patienceMs) {
                heir = Replica.NOBODY;
                sinceMs = shard.nowMs();
            }
            return;
        }
        int bestRank = shard.rank(shard.self());
        if (bestRank == 0) {
            return;
        }
        boolean mustLeave = !shard.placement().staying().contains(shard.self());
        long waitMs =
                mustLeave ? LEAVING_SETTLE_MS : SETTLE_MS + STAGGER_MS * Math.floorMod(shard.number, STAGGER_SLOTS);
        if (shard.nowMs() - sinceMs < waitMs) {
            return;
        }
        for (int voter : shard.raft.members().getVotersList()) {
            Follower follower = followers.get(voter);
            if (follower != null
                    && shard.rank(voter) < bestRank
                    && follower.healthyMs() >= waitMs
                    && (mustLeave || (isWarm(follower, waitMs) && isQuick(follower)))) {
                bestRank = shard.rank(voter);
                heir = voter;
                sinceMs = shard.nowMs();
                patienceMs = GIVE_UP_MS + 3 * follower.writeMs();
                told = false;
            }
        }
    }

    /** Called after every step. */
    void proceed() {
        Follower follower = followers.get(heir);
        if (follower == null || told) {
            return;
        }
        Position last = shard.raft.last();
        if (shard.raft.commitIndex() == last.getIndex() && follower.durableIndex() == last.getIndex()) {
            told = true;
            shard.send(heir, PeerMessage.newBuilder().setTakeOver(last));
        }
    }

    /** Among controllers that started together, none is better than the heir. */
    private boolean isWarm(Follower candidate, long forMs) {
        return candidate.warmMs() >= forMs || shard.warmingUp.getAsBoolean();
    }

    /** A node with a slow disk or link is better left a follower, where the other one hides it. */
    private boolean isQuick(Follower candidate) {
        long quickestMs = followers.values().stream()
                .filter(Follower::isInTouch)
                .mapToLong(Follower::writeMs)
                .min()
                .orElse(0);
        return candidate.writeMs() < Math.min(TOO_SLOW_MS, Math.max(QUICK_MS, 2 * quickestMs));
    }
}
