package tv.tiercast.controller.node;

import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import tv.tiercast.controller.operator.FleetFigures;
import tv.tiercast.core.chain.StoredStep;
import tv.tiercast.protocol.site.FallbackObstacle;

/** One controller's counts. Any thread may use them. */
public final class Counters {
    public static final int FALLBACK_OBSTACLES =
            FallbackObstacle.getDescriptor().getValues().size();

    private final Map<Counter, LongAdder> counts = new EnumMap<>(Counter.class);
    private final AtomicLongArray missedFallbacks = new AtomicLongArray(FALLBACK_OBSTACLES);

    private final FleetFigures figures = new FleetFigures();

    public Counters() {
        for (Counter counter : Counter.values()) {
            counts.put(counter, new LongAdder());
        }
    }

    public FleetFigures figures() {
        return figures;
    }

    public void count(Counter counter) {
        add(counter, 1);
    }

    public void add(Counter counter, long amount) {
        Objects.requireNonNull(counts.get(counter)).add(amount);
    }

    public void countApplied(StoredStep record) {
        count(Counter.RECORDS_APPLIED);
        add(Counter.CHANGES_APPLIED, record.moves());
        if (record.refusals() > 0) {
            add(Counter.REFUSALS_APPLIED, record.refusals());
        }
        if (record.isEarly()) {
            count(Counter.FALLBACKS_TAKEN_IN);
        }
    }

    /** {@code obstacle} is the number of a {@link FallbackObstacle}. */
    public void addMissedFallbacks(int obstacle, long amount) {
        missedFallbacks.addAndGet(obstacle, amount);
    }

    public long get(Counter counter) {
        return Objects.requireNonNull(counts.get(counter)).sum();
    }

    public Map<String, Long> byMetricName() {
        Map<String, Long> named = new LinkedHashMap<>();
        counts.forEach((counter, count) -> named.put(counter.metricName(), count.sum()));
        for (int obstacle = 1; obstacle < FALLBACK_OBSTACLES; obstacle++) {
            String name = String.valueOf(FallbackObstacle.forNumber(obstacle)).toLowerCase(Locale.ROOT);
            named.put("fallbacks_missed_" + name + "_total", missedFallbacks.get(obstacle));
        }
        return named;
    }
}
