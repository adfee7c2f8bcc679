package tv.tiercast.core.plan.draft;

import java.util.Arrays;
import tv.tiercast.core.lineup.Ladder;

/** One channel's cohorts by rising key, so that no decision depends on the order in which its viewers came. */
final class ChannelCohorts {

    final Ladder ladder;

    private long[] keys = new long[2];
    private Cohort[] cohorts = new Cohort[2];
    private int size;

    ChannelCohorts(Ladder ladder) {
        this.ladder = ladder;
    }

    int size() {
        return size;
    }

    Cohort get(int index) {
        return cohorts[index];
    }

    /** As {@link Arrays#binarySearch} gives it. */
    int indexOf(long key) {
        return Arrays.binarySearch(keys, 0, size, key);
    }

    void insert(int index, Cohort cohort) {
        if (size == keys.length) {
            keys = Arrays.copyOf(keys, 2 * size);
            cohorts = Arrays.copyOf(cohorts, 2 * size);
        }
        System.arraycopy(keys, index, keys, index + 1, size - index);
        System.arraycopy(cohorts, index, cohorts, index + 1, size - index);
        keys[index] = cohort.key;
        cohorts[index] = cohort;
        size++;
    }

    void remove(Cohort cohort) {
        int index = indexOf(cohort.key);
        size--;
        System.arraycopy(keys, index + 1, keys, index, size - index);
        System.arraycopy(cohorts, index + 1, cohorts, index, size - index);
    }

    boolean hasFewerViewersThan(int limit) {
        int viewers = 0;
        for (int i = 0; i < size && viewers < limit; i++) {
            viewers += cohorts[i].members;
        }
        return viewers < limit;
    }
}
