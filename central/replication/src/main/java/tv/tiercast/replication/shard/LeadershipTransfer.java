package tv.tiercast.replication.shard;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.replication.Replica;
import tv.tiercast.replication.wire.PeerMessage;
import tv.tiercast.replication.wire.Position;

/**
 * Passes leadership to a replica further up the line, once that one has been healthy for a while, or to
 * the best of the others if the leader is slow or has only just started. The leader stops proposing, waits until the heir holds all of a fully committed log, and tells it to stand.
 */
final class LeadershipTransfer {
    private static final Logger LOG = LoggerFactory.getLogger(LeadershipTransfer.class);

    /** Long enough for the storm that followed a failure to pass. */
    private static final long SETTLE_MS = 3_000;

    private static final long LEAVING_SETTLE_MS = 200;
    private static final long STAGGER_MS = 100;
    private static final int STAGGER_SLOTS = 24;
    private static final long GIVE_UP_MS = 100;
    private static final long RETRY_MS = 500;
    private static final long JUST_ELECTED_MS = 200;

    /** A disk is quick enough below this. */
    private static final long QUICK_MS = 20;

    private final ReplicaContext shard;
    private final Map<Integer, FollowerProgress> followers;
    private final long electedMs;
    private int heir = Replica.NOBODY;
    private long sinceMs;
    private long patienceMs;
    private boolean told;

    LeadershipTransfer(ReplicaContext shard, Map<Integer, FollowerProgress> followers) {
        this.shard = shard;
        this.followers = followers;
        electedMs = shard.nowMs();
        sinceMs = electedMs;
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
        boolean slow = shard.slowness.isSlow(shard.self());
        if (!slow && shard.rank(shard.self()) == 0) {
            return;
        }
        (slow ? relief() : rightfulLeader()).ifPresent(chosen -> {
            begin(chosen);
            if (slow) {
                LOG.warn("Passing shard {} to controller {}, which reaches a majority much sooner", shard.number, heir);
            }
        });
    }

    private void begin(int chosen) {
        heir = chosen;
        sinceMs = shard.nowMs();
        patienceMs = GIVE_UP_MS + 3 * follower(chosen).writeMs();
        told = false;
    }

    private Optional<Integer> rightfulLeader() {
        boolean mustLeave = !shard.placement().staying().contains(shard.self());
        long waitMs =
                mustLeave ? LEAVING_SETTLE_MS : SETTLE_MS + STAGGER_MS * Math.floorMod(shard.number, STAGGER_SLOTS);
        return candidates(waitMs)
                .filter(id -> shard.rank(id) < shard.rank(shard.self())
                        && follower(id).healthyMs() >= waitMs
                        && (mustLeave || (isWarm(follower(id), waitMs) && isQuick(id, waitMs))))
                .min(Comparator.comparing(shard.slowness::isSlow).thenComparing(shard::rank));
    }

    /** A replica that has just started wins if it alone has the last entry, but another can serve sooner. */
    private Optional<Integer> readierFollower() {
        if (!shard.loader.isLoading() && !shard.lacksClients()) {
            return Optional.empty();
        }
        return candidates(0).filter(this::isReadier).min(Comparator.comparing(shard::rank));
    }

    private boolean isReadier(int id) {
        if (follower(id).isLoading()) {
            return false;
        }
        // A cold leader reads answers late, so it cannot tell how quick the follower is.
        boolean hasTheClients = shard.lacksClients() && !follower(id).lacksClients() && !shard.slowness.isSlow(id);
        return shard.loader.isBehind()
                || (mayLead(id) && (hasTheClients || (shard.loader.isLoading() && isQuick(id, 0))));
    }

    private boolean mayLead(int id) {
        return shard.placement().staying().contains(id)
                && shard.host.directory().isActive(id);
    }

    private Optional<Integer> relief() {
        return candidates(RETRY_MS)
                .filter(id -> follower(id).isServed() && !shard.slowness.isSlow(id))
                .min(Comparator.<Integer, Boolean>comparing(id -> !isWarm(follower(id), SETTLE_MS))
                        .thenComparing(id -> !hasQuickDisk(id))
                        .thenComparing(shard::rank));
    }

    /** None until this long after the term began, or the last attempt ended. */
    private Stream<Integer> candidates(long waitMs) {
        return shard.nowMs() - sinceMs < waitMs
                ? Stream.empty()
                : shard.raft.members().getVotersList().stream().filter(followers::containsKey);
    }

    private FollowerProgress follower(int id) {
        return requireNonNull(followers.get(id));
    }

    /** Called after every step. */
    void proceed() {
        if (!isUnderWay() && (shard.loader.isBehind() || shard.nowMs() - electedMs <= JUST_ELECTED_MS)) {
            readierFollower().ifPresent(this::begin);
        }
        FollowerProgress follower = followers.get(heir);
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
    private boolean isWarm(FollowerProgress candidate, long forMs) {
        return (candidate.loadedMs() >= forMs
                        && (!candidate.lacksClients() || shard.lacksClients())
                        && (!candidate.isCold() || shard.isCold()))
                || shard.loader.isLoading();
    }

    /** A node with a slow disk or link is better left a follower, where the other one hides it. */
    private boolean isQuick(int id, long forMs) {
        return follower(id).hasBeenQuick(forMs)
                && hasQuickDisk(id)
                && !shard.host.pulseOf(id).isOverloaded()
                && shard.slowness.isProven(id);
    }

    private boolean hasQuickDisk(int id) {
        long quickestMs = followers.values().stream()
                .filter(FollowerProgress::isInTouch)
                .mapToLong(FollowerProgress::syncMs)
                .min()
                .orElse(0);
        return follower(id).syncMs() < Math.max(QUICK_MS, 2 * quickestMs);
    }
}
