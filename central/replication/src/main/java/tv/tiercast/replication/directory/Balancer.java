package tv.tiercast.replication.directory;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import tv.tiercast.replication.Cluster;
import tv.tiercast.replication.ClusterHandler;
import tv.tiercast.replication.ClusterStatus;
import tv.tiercast.replication.Directory;
import tv.tiercast.replication.Member;
import tv.tiercast.replication.Placement;
import tv.tiercast.replication.Replica;

/**
 * Picks the next step towards three replicas of every shard, in different zones, and spread evenly with their
 * leaders over the active members. One shard moves at a time, and the directory records it, so any keeper can carry on.
 * A move that has stalled goes on, but no longer holds up the others.
 */
public final class Balancer {
    public static final int REPLICAS = 3;

    private static final long UNDO_MOVE_MS = 10_000;

    /** Long enough for a machine to reboot. */
    private static final long LOST_MS = 180_000;

    private final Directory directory;
    private final IntToLongFunction downMs;
    private final ClusterStatus status;
    private final ClusterHandler handler;
    private final List<Integer> active;

    public Balancer(Directory directory, ClusterStatus status, IntToLongFunction downMs, ClusterHandler handler) {
        this.handler = handler;
        this.directory = directory;
        this.status = status;
        this.downMs = downMs;
        active = directory.members().stream()
                .map(Member::id)
                .filter(directory::isActive)
                .toList();
    }

    /** Leaders take turns, and so do their successors, so that a failed member's shards go to several. */
    public static List<Integer> firstPlacement(List<Member> members, int shard) {
        // The zones take turns too, which keeps the shares even when a member's own zone is skipped.
        List<Member> turns = members.stream()
                .sorted(Comparator.<Member>comparingLong(
                                member -> zoneMates(member, members.subList(0, members.indexOf(member))))
                        .thenComparing(Member::zone))
                .toList();
        int count = turns.size();
        List<Member> replicas = new ArrayList<>(List.of(turns.get(shard % count)));
        while (replicas.size() < Math.min(REPLICAS, count)) {
            replicas.add(IntStream.range(0, count - 1)
                    .mapToObj(next -> turns.get((shard + 1 + (shard / count + next) % (count - 1)) % count))
                    .filter(member -> !replicas.contains(member))
                    .min(Comparator.comparingLong(member -> zoneMates(member, replicas)))
                    .orElseThrow());
        }
        return replicas.stream().map(Member::id).toList();
    }

    private static long zoneMates(Member member, List<Member> others) {
        return others.stream().filter(member::sharesZoneWith).count();
    }

    public Optional<Edit> next() {
        Optional<Edit> undo = first(this::undoStuckMove);
        if (undo.isPresent() || groups().anyMatch(shard -> isMoving(shard) && !status.isStalled(shard))) {
            return undo;
        }
        return first(this::refill)
                .or(() -> first(this::spreadOverZones))
                .or(this::evenLeaders)
                .or(this::evenReplicas);
    }

    private Optional<Edit> undoStuckMove(int shard) {
        Placement now = directory.placement(shard);
        boolean stuck = !directory.isActive(now.newcomer()) || downMs.applyAsLong(now.newcomer()) > UNDO_MOVE_MS;
        return now.moving() && now.leaving() != now.newcomer() && stuck
                ? Optional.of(Edit.place(shard, now, now.undone()))
                : Optional.empty();
    }

    /** Adds a missing replica, or replaces one on a member that is draining, gone or lost. */
    private Optional<Edit> refill(int shard) {
        List<Integer> replicas = directory.placement(shard).replicas();
        int leaving = replicas.size() < REPLICAS
                ? Replica.NOBODY
                : replicas.stream()
                        .filter(id -> !active.contains(id) || isLost(id))
                        .max(Comparator.comparing(this::isLost).thenComparing(directory.gone()::contains))
                        .orElse(Replica.NOBODY);
        if ((leaving == Replica.NOBODY && replicas.size() >= REPLICAS) || !canMove(shard, leaving)) {
            return Optional.empty();
        }
        return bestNewcomer(shard, leaving).map(to -> move(shard, leaving, to));
    }

    /** Replaces a replica that shares its zone with another, since losing that zone would stop the shard. */
    private Optional<Edit> spreadOverZones(int shard) {
        return directory.placement(shard).replicas().stream()
                .filter(from -> zoneMates(from, shard, from) > 0 && canMove(shard, from))
                .sorted(Comparator.comparingLong(from -> -replicaCount(from)))
                .flatMap(from -> bestNewcomer(shard, from)
                        .filter(to -> zoneMates(to, shard, from) < zoneMates(from, shard, from))
                        .map(to -> move(shard, from, to))
                        .stream())
                .findFirst();
    }

    private Optional<Integer> bestNewcomer(int shard, int leaving) {
        return active.stream()
                .filter(id -> isUp(id) && !directory.placement(shard).replicas().contains(id))
                .min(Comparator.<Integer>comparingLong(id -> zoneMates(id, shard, leaving))
                        .thenComparingLong(this::replicaCount));
    }

    private Optional<Edit> evenReplicas() {
        List<Integer> up = active.stream().filter(this::isUp).toList();
        return up.stream()
                .sorted(Comparator.comparingLong(from -> -replicaCount(from)))
                .flatMap(from -> up.stream()
                        .filter(to -> replicaCount(to) + 1 < replicaCount(from))
                        .sorted(Comparator.comparingLong(this::replicaCount))
                        .flatMap(to -> shedReplica(from, to).stream()))
                .findFirst();
    }

    private Optional<Edit> shedReplica(int from, int to) {
        boolean passLead = shouldPassLead(from, to);
        return shards().filter(shard -> holds(from, shard) && !holds(to, shard) && canMove(shard, from))
                .filter(shard -> zoneMates(to, shard, from) <= zoneMates(from, shard, from))
                .boxed()
                .max(Comparator.comparing(shard -> leads(from, shard) == passLead))
                .map(shard -> move(shard, from, to));
    }

    private Optional<Edit> evenLeaders() {
        return active.stream()
                .sorted(Comparator.comparingLong(id -> -leaderCount(id)))
                .flatMap(from -> shedLead(from).stream())
                .findFirst();
    }

    /** Searches for a chain of leads that ends at a member with room for one more, and takes its last link. */
    private Optional<Edit> shedLead(int busy) {
        Queue<Integer> frontier = new ArrayDeque<>(List.of(busy));
        Set<Integer> seen = new HashSet<>(frontier);
        while (!frontier.isEmpty()) {
            int from = frontier.remove();
            for (int shard : shards().filter(each -> leads(from, each) && !isMoving(each))
                    .toArray()) {
                Placement now = directory.placement(shard);
                for (int to : now.replicas()) {
                    if (!active.contains(to) || !seen.add(to)) {
                        continue;
                    }
                    if (shouldPassLead(busy, to)) {
                        List<Integer> line = new ArrayList<>(now.replicas());
                        line.set(line.indexOf(to), from);
                        line.set(0, to);
                        return Optional.of(Edit.place(shard, now, new Placement(line, Replica.NOBODY)));
                    }
                    frontier.add(to);
                }
            }
        }
        return Optional.empty();
    }

    private boolean shouldPassLead(int from, int to) {
        return leaderCount(to) + 1 < leaderCount(from);
    }

    private Edit move(int shard, int from, int to) {
        Placement now = directory.placement(shard);
        List<Integer> replicas = new ArrayList<>(now.replicas());
        replicas.add(to);
        return Edit.place(shard, now, new Placement(replicas, from));
    }

    /**
     * A move needs a leader to carry it out. The newcomer's start-up rule needs an answer from each replica, except the one
     * whose place it takes.
     */
    private boolean canMove(int shard, int leaving) {
        List<Integer> replicas = directory.placement(shard).replicas();
        return !isMoving(shard)
                && status.isServed(shard, directory.placement(shard))
                && replicas.stream()
                        .allMatch(id -> isUp(id) || directory.gone().contains(id) || (id == leaving && isLost(id)))
                && mayLeave(shard, leaving);
    }

    private boolean mayLeave(int shard, int leaving) {
        List<Integer> staying = directory.placement(shard).replicas().stream()
                .filter(id -> id != leaving)
                .toList();
        return shard == Cluster.NO_SHARD || !isUp(leaving) || handler.mayLeave(shard, leaving, staying);
    }

    /** How many of the shard's replicas, apart from the one that would leave, are in the zone of this member. */
    private long zoneMates(int id, int shard, int leaving) {
        return zoneMates(
                directory.member(id).orElseThrow(),
                directory.placement(shard).replicas().stream()
                        .filter(replica -> replica != leaving)
                        .flatMap(replica -> directory.member(replica).stream())
                        .toList());
    }

    private boolean isMoving(int shard) {
        return directory.placement(shard).moving();
    }

    private boolean isUp(int id) {
        return status.reachable().contains(id);
    }

    private boolean isLost(int id) {
        return downMs.applyAsLong(id) > LOST_MS;
    }

    private Optional<Edit> first(IntFunction<Optional<Edit>> step) {
        return groups().mapToObj(step).flatMap(Optional::stream).findFirst();
    }

    private IntStream groups() {
        return IntStream.range(Cluster.NO_SHARD, directory.shardCount());
    }

    private IntStream shards() {
        return IntStream.range(0, directory.shardCount());
    }

    private boolean holds(int id, int shard) {
        return directory.placement(shard).staying().contains(id);
    }

    private boolean leads(int id, int shard) {
        return directory.placement(shard).preferredLeader() == id;
    }

    private long replicaCount(int id) {
        return shards().filter(shard -> holds(id, shard)).count();
    }

    private long leaderCount(int id) {
        return shards().filter(shard -> leads(id, shard)).count();
    }
}
