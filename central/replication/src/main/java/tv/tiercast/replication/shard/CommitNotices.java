package tv.tiercast.replication.shard;

import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntConsumer;
import tv.tiercast.replication.wire.Append;

/**
 * An append that only tells of a commit wakes two threads on the follower. Unless an urgent entry is
 * waiting for it, the news rides on the next entry instead, or goes with the next tick.
 */
final class CommitNotices {
    private final Map<Integer, Long> told = new TreeMap<>();
    private final Set<Integer> owed = new TreeSet<>();
    private long urgentIndex;

    /** The urgent entries whose commit has yet to be told. */
    private final NavigableSet<Long> unannounced = new TreeSet<>();

    /** Followers hear of commits at once until they know of this one. */
    void hurry(long index) {
        urgentIndex = Math.max(urgentIndex, index);
        unannounced.add(index);
    }

    boolean shouldSend(int to, Append append) {
        long known = told.getOrDefault(to, 0L);
        if (append.getFlow() == 0 && known >= urgentIndex && append.getCommit() > known) {
            owed.add(to);
            return false;
        }
        owed.remove(to);
        told.put(to, append.getCommit());
        return true;
    }

    /** A follower that is still syncing an urgent entry must not hear of its commit later than the others, nor wait for the next one's. */
    void sendUrgent(long commitIndex, IntConsumer tell) {
        Long newest = unannounced.floor(commitIndex);
        if (newest != null) {
            unannounced.headSet(newest, true).clear();
            List.copyOf(told.keySet()).stream()
                    .filter(id -> told.getOrDefault(id, 0L) < newest)
                    .forEach(tell::accept);
        }
    }

    void sendOwed(long commitIndex, IntConsumer update) {
        urgentIndex = Math.max(urgentIndex, commitIndex);
        List.copyOf(owed).forEach(update::accept);
        owed.clear();
    }
}
