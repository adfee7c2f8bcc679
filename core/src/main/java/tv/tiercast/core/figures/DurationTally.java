package tv.tiercast.core.figures;

import com.google.common.math.LongMath;
import com.google.common.primitives.ImmutableLongArray;
import com.google.common.primitives.Longs;
import tv.tiercast.protocol.figures.Durations;

/** A histogram whose bounds every node shares, so that tallies can be added. */
public final class DurationTally {
    public static final ImmutableLongArray BOUNDS_MS =
            ImmutableLongArray.of(2, 5, 10, 15, 25, 50, 100, 250, 500, 1_000, 2_000, 5_000, 10_000);

    private final long[] counts = new long[BOUNDS_MS.length() + 1];
    private long sumUs;

    public void add(long tookUs) {
        int bucket = 0;
        while (bucket < BOUNDS_MS.length() && tookUs > BOUNDS_MS.get(bucket) * 1_000) {
            bucket++;
        }
        counts[bucket]++;
        sumUs += tookUs;
    }

    void add(Durations other) {
        for (int bucket = 0; bucket < Math.min(counts.length, other.getCountsCount()); bucket++) {
            counts[bucket] += ServiceTally.credible(other.getCounts(bucket));
        }
        sumUs = LongMath.saturatedAdd(sumUs, Math.max(0, other.getSumUs()));
    }

    Durations toMessage() {
        return Durations.newBuilder()
                .addAllCounts(Longs.asList(counts))
                .setSumUs(sumUs)
                .build();
    }
}
