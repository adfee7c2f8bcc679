package tv.tiercast.checker.replay;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** The violations found, and how many cases were judged. One thread fills it. */
public final class Findings {
    private static final int DESCRIBED_PER_PROMISE = 20;

    private final long[] violations = new long[Promise.values().length];
    private final long[] judged = new long[Promise.values().length];
    private final List<Violation> described = new ArrayList<>();

    public void judge(Promise promise) {
        judged[index(promise)]++;
    }

    public void add(Promise promise, Supplier<Violation> violation) {
        if (violations[index(promise)]++ < DESCRIBED_PER_PROMISE) {
            described.add(violation.get());
        }
    }

    public void addAll(Findings other) {
        for (Promise promise : Promise.values()) {
            violations[index(promise)] += other.violations(promise);
            judged[index(promise)] += other.judged(promise);
        }
        described.addAll(other.described);
    }

    public long violations(Promise promise) {
        return violations[index(promise)];
    }

    public long judged(Promise promise) {
        return judged[index(promise)];
    }

    /** The first few of each promise. */
    public List<Violation> described() {
        return described;
    }

    @SuppressWarnings("EnumOrdinal") // An array, because judge() is called for every event.
    private static int index(Promise promise) {
        return promise.ordinal();
    }
}
