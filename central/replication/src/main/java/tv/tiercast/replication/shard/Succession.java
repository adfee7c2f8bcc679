package tv.tiercast.replication.shard;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import tv.tiercast.replication.Replica;
import tv.tiercast.replication.raft.Positions;
import tv.tiercast.replication.wire.PeerMessage;
import tv.tiercast.replication.wire.Position;
import tv.tiercast.replication.wire.Vacancy;
import tv.tiercast.storage.AppendLog;

/**
 * Elections without a random wait. A replica that knows no living leader reports a vacancy, with its
 * last entry. Once a majority has, all of them see the same winner: the longest log, among equals one
 * that is not new or slow, or at least not loading or just restarted, and then the first in the placement. Only that one stands, so votes seldom
 * split, and a replica that is alone in its doubt never raises the term.
 */
final class Succession {
    private static final long REPORT_LIFE_MS = 3 * ReplicaContext.TICK_MS;
    private static final long ELECTION_MS = 100;
    private static final long DEFER_MS = 300;
    private static final long DEFER_PER_RANK_MS = 100;
    private static final long NEVER = Long.MAX_VALUE;

    private final ReplicaContext shard;
    private final StartupRule startup;
    private final AppendLog log;
    private final Map<Integer, Report> reports = new TreeMap<>();
    private Report sent = new Report(-1, Vacancy.getDefaultInstance(), -1);
    private int quietTerm = -1;
    private long quietUntilMs;
    private long winnableSinceMs = NEVER;
    private boolean lossAccepted;

    private int lastLeader = Replica.NOBODY;
    /** The candidate that has this replica's vote, until that or another is known to lead. */
    private int backed = Replica.NOBODY;

    private record Report(int term, Vacancy vacancy, long atMs) {}

    Succession(ReplicaContext shard, StartupRule startup, AppendLog log) {
        this.shard = shard;
        this.startup = startup;
        this.log = log;
    }

    /** A replica with no state has no vote unless vouched for, so that two empty disks lose nothing unnoticed. */
    boolean mayVoteFor(Position candidate) {
        return hasVote() && !Positions.isBehind(candidate, startup.floor());
    }

    boolean hasVote() {
        return shard.raft.last().getIndex() > 0 || startup.isVouchedFor() || lossAccepted;
    }

    /** An empty disk now counts as an old one: it votes, though for no log behind the longest that is left. */
    void acceptLoss() {
        lossAccepted = true;
    }

    boolean canStand() {
        return shard.raft.isVoter() && !shard.disk.isHung() && mayVoteFor(shard.raft.last());
    }

    void onVacancy(int from, int term, Vacancy vacancy) {
        reports.put(from, new Report(term, vacancy, shard.nowMs()));
        if (term == shard.raft.term()
                && shard.raft.hasVotedFor(shard.self())
                && Positions.isBehind(shard.raft.last(), vacancy.getLast())) {
            quietTerm = -1; // that voter will not elect this log, so there is nothing to wait for
        }
    }

    /**
     * Reports can change on their way, so two replicas may each take itself for the winner. If no majority is left without the
     * rival, there is nothing to wait for, and fresh reports settle it.
     */
    void onRival(int rival) {
        if (!isMajorityUp(voter -> voter != rival)) {
            quietTerm = -1;
        }
    }

    void onLeaderAlive(int leader) {
        lastLeader = leader;
        backed = Replica.NOBODY;
        winnableSinceMs = NEVER;
    }

    /** Gives the election of this term its time, which starts when the disk has done its part. */
    void onVoted(int candidate) {
        backed = candidate;
        int term = shard.raft.term();
        quietTerm = term;
        quietUntilMs = NEVER;
        winnableSinceMs = NEVER;
        log.afterSync(shard.loop, () -> {
            if (quietTerm == term) {
                quietUntilMs = shard.nowMs() + ELECTION_MS + voteSyncMs() + roundTripMs();
            }
        });
    }

    /** Reports the vacancy, and tells whether this replica should stand now. */
    boolean whileVacant() {
        reports.values().removeIf(report -> shard.nowMs() - report.atMs() > REPORT_LIFE_MS);
        reports.values().forEach(report -> shard.raft.learnTerm(report.term()));
        reports.values().removeIf(report -> report.term() < shard.raft.term());
        if (quietTerm == shard.raft.term() && shard.nowMs() < quietUntilMs) {
            return false;
        }
        report();
        List<Integer> voters = shard.raft.members().getVotersList();
        if (!canStand() || !isWinnable(voters, Replica.NOBODY)) {
            winnableSinceMs = NEVER;
            return false;
        }
        winnableSinceMs = Math.min(winnableSinceMs, shard.nowMs());
        return voters.stream()
                .filter(this::isBetter)
                .allMatch(better -> shard.nowMs() - winnableSinceMs > deferMs(better, voters));
    }

    /**
     * A better candidate may be unable to win, so nobody defers for ever. But one whose vote is needed stands as soon as it could
     * have voted, and to stand against it only splits the vote.
     */
    private long deferMs(int better, List<Integer> voters) {
        return (isWinnable(voters, better) ? DEFER_MS : ReplicaContext.LONGEST_LAG_MS)
                + voteSyncMs()
                + DEFER_PER_RANK_MS * shard.rank(shard.self());
    }

    /** A vote may wait for the sync that is under way, and then for its own. */
    private long voteSyncMs() {
        return 2 * log.lastSyncNanos() / 1_000_000;
    }

    /** A voter hears of the winner only after its vote has gone there, and the answer has come back. */
    private long roundTripMs() {
        return shard.otherMembers().stream()
                        .mapToLong(other -> shard.host
                                .measurements()
                                .roundTripUs(shard.self(), other)
                                .orElse(0))
                        .max()
                        .orElse(0)
                / 1_000;
    }

    private void report() {
        Position last = shard.raft.last();
        Position demanded = hasVote() ? Positions.later(last, startup.floor()) : Positions.of(Integer.MAX_VALUE, 0);
        Vacancy vacancy = Vacancy.newBuilder()
                .setLast(last)
                .setDemanded(demanded)
                .setCanStand(canStand() && isMajorityUp(voter -> true) && !awaits(backed))
                .setReluctant(shard.loader.isLoading()
                        || shard.isCold()
                        || shard.lacksClients()
                        || shard.hasJustStalled()
                        || lastLeader == Replica.NOBODY
                        || shard.slowness.isSlow(shard.self()))
                .setLoading(shard.loader.isLoading())
                .setFresh(shard.lacksClients())
                .build();
        Report report = new Report(shard.raft.term(), vacancy, shard.nowMs());
        if (!report.equals(sent)) {
            sent = report;
            TreeSet<Integer> others = new TreeSet<>(shard.placement().replicas());
            others.addAll(shard.otherMembers());
            others.remove(shard.self());
            // The lost leader would read it on its return, and stand with the longest log against its successor.
            others.removeIf(id -> id == lastLeader && !shard.host.isUp(id));
            others.forEach(id -> shard.send(id, PeerMessage.newBuilder().setVacancy(vacancy)));
        }
    }

    private boolean isMajorityUp(Predicate<Integer> among) {
        return shard.isQuorum(
                shard.raft.members().getVotersList(), voter -> among.test(voter) && shard.host.isUp(voter));
    }

    private boolean isWinnable(List<Integer> voters, int without) {
        return shard.isQuorum(voters, voter -> {
            Report report = reports.get(voter);
            return voter == shard.self()
                    || (report != null
                            && voter != without
                            && !Positions.isBehind(
                                    shard.raft.last(), report.vacancy().getDemanded()));
        });
    }

    /** Whether that candidate may only be waiting for this replica's vote to arrive. If the vote is lost, it stands again. */
    private boolean awaits(int candidate) {
        Report report = reports.get(candidate);
        return candidate == backed
                && candidate != shard.self()
                && candidate != Replica.NOBODY
                && shard.raft.hasVotedFor(candidate)
                && (report == null
                        ? shard.host.isUp(candidate)
                        : report.vacancy().getCanStand());
    }

    private boolean isBetter(int voter) {
        if (awaits(voter)) {
            return true;
        }
        int ranks = Integer.compare(shard.rank(voter), shard.rank(shard.self()));
        boolean isAhead = ranks < 0 || (ranks == 0 && voter < shard.self());
        Report report = reports.get(voter);
        if (report == null) {
            return isAhead && voter != lastLeader && shard.host.isUp(voter);
        }
        int logs = Positions.ORDER.compare(report.vacancy().getLast(), shard.raft.last());
        int reluctance = compareReluctance(report.vacancy(), sent.vacancy());
        boolean winsTie = reluctance == 0 ? isAhead : reluctance < 0;
        return report.vacancy().getCanStand() && (logs > 0 || (logs == 0 && winsTie));
    }

    private static int compareReluctance(Vacancy other, Vacancy own) {
        return Comparator.comparing(Vacancy::getReluctant)
                .thenComparing(Vacancy::getLoading)
                .thenComparing(Vacancy::getFresh)
                .compare(other, own);
    }
}
