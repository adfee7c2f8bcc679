package tv.tiercast.replication.shard;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tv.tiercast.replication.mesh.PeerMeasurements;

/**
 * Judges which voters would be slow leaders. A leader commits after the round trip to its nearest follower, so a voter is
 * slow if that takes it much longer than it would take another. Distance that all three share makes none of them slow.
 */
final class Slowness {
    private static final long JUDGE_EVERY_MS = 100;
    private static final long SLOW_MARGIN_US = 8_000;
    private static final long QUICK_MARGIN_US = 5_000;
    private static final long SLOW_FOR_MS = 400;
    /** A queue follows the shards to their next leader, so a delay that comes and goes must outlast a burst. */
    private static final long ERRATIC_FOR_MS = 12_000;

    private static final long FIRST_PROBATION_MS = 3_000;
    private static final int MAX_DOUBLINGS = 6;
    private static final long FORGIVE_MS = 600_000;

    private final ReplicaContext shard;
    private final Map<Integer, Verdict> verdicts = new TreeMap<>();

    private boolean hasMetAll;
    private long faultMs = -ERRATIC_FOR_MS;

    private static final class Verdict {
        long suspectMs;
        long steadyMs;
        boolean slow;
        int relapses = -1;
        long slowAtMs;
    }

    Slowness(ReplicaContext shard) {
        this.shard = shard;
    }

    boolean isSlow(int member) {
        Verdict verdict = verdicts.get(member);
        return verdict != null && verdict.slow;
    }

    /** Not slow, and not on probation, which doubles each time: it may be quick only for as long as it does not lead. */
    boolean isProven(int member) {
        Verdict verdict = verdicts.get(member);
        return verdict == null
                || verdict.relapses < 0
                || (!verdict.slow && shard.nowMs() - verdict.slowAtMs >= FIRST_PROBATION_MS << verdict.relapses);
    }

    void tick() {
        if (shard.nowMs() % JUDGE_EVERY_MS != 0) {
            return;
        }
        List<Integer> voters = shard.raft.members().getVotersList();
        long down = voters.stream()
                .filter(id -> id != shard.self() && !shard.host.isUp(id))
                .count();
        hasMetAll |= down == 0 && voters.size() > 2;
        faultMs = hasMetAll && down == 1 ? shard.nowMs() : faultMs;
        // Whoever has taken a failed peer's shards may have a queue, which can be as steady as a path's delay.
        boolean afterFault = shard.nowMs() - faultMs < ERRATIC_FOR_MS;
        PeerMeasurements measured = shard.host.measurements();
        Map<Integer, Long> nearestUs = new TreeMap<>();
        for (int voter : voters) {
            voters.forEach(
                    other -> measured.roundTripUs(voter, other).ifPresent(us -> nearestUs.merge(voter, us, Math::min)));
        }
        // Between two, nobody can tell whose the delay is.
        if (nearestUs.size() > 2) {
            long bestUs = nearestUs.values().stream().min(Long::compare).orElseThrow();
            nearestUs.forEach((voter, us) -> judge(
                    verdicts.computeIfAbsent(voter, id -> new Verdict()),
                    us - 2 * bestUs,
                    afterFault || measured.isErratic(voter)));
        }
    }

    private void judge(Verdict verdict, long marginUs, boolean erratic) {
        if (verdict.slow) {
            verdict.slow = marginUs > QUICK_MARGIN_US;
        } else {
            verdict.suspectMs = marginUs > SLOW_MARGIN_US ? verdict.suspectMs + JUDGE_EVERY_MS : 0;
            verdict.steadyMs = marginUs > SLOW_MARGIN_US && !erratic ? verdict.steadyMs + JUDGE_EVERY_MS : 0;
            if (verdict.steadyMs < SLOW_FOR_MS && verdict.suspectMs < ERRATIC_FOR_MS) {
                return;
            }
            verdict.suspectMs = 0;
            verdict.steadyMs = 0;
            verdict.slow = true;
            boolean forgiven = shard.nowMs() - verdict.slowAtMs > FORGIVE_MS;
            verdict.relapses = forgiven ? 0 : Math.min(MAX_DOUBLINGS, verdict.relapses + 1);
        }
        verdict.slowAtMs = shard.nowMs();
    }
}
