package tv.tiercast.checker.replay;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tv.tiercast.checker.history.PartVerdict;

/** The violations found, and how many cases were judged. One thread fills it. */
public final class Findings {
    private static final int DESCRIBED_PER_PROMISE = 20;

    private final long[] violations = new long[Promise.values().length];
    private final long[] judged = new long[Check.values().length];
    private final List<Violation> described = new ArrayList<>();

    public void judge(Check check) {
        judged[index(check)]++;
    }

    public void add(Promise promise, Supplier<Violation> violation) {
        if (violations[index(promise)]++ < DESCRIBED_PER_PROMISE) {
            described.add(violation.get());
        }
    }

    public PartVerdict.Builder toMessage() {
        PartVerdict.Builder part = PartVerdict.newBuilder();
        Stream.of(Promise.values()).forEach(promise -> part.putViolations(promise.name(), violations(promise)));
        Stream.of(Check.values()).forEach(check -> part.putJudged(check.key(), judged(check)));
        described.forEach(violation -> part.addDescribedBuilder()
                .setPromise(violation.promise().name())
                .setSite(violation.site())
                .setViewer(violation.viewer())
                .setAtS(violation.atS())
                .setWhat(violation.what())
                .addAllEvents(violation.events()));
        return part;
    }

    public void addAll(PartVerdict part) {
        part.getViolationsMap().forEach((promise, count) -> violations[index(Promise.valueOf(promise))] += count);
        for (Check check : Check.values()) {
            judged[index(check)] += part.getJudgedOrDefault(check.key(), 0);
        }
        for (PartVerdict.Finding found : part.getDescribedList()) {
            described.add(new Violation(
                    Promise.valueOf(found.getPromise()),
                    found.getSite(),
                    found.getViewer(),
                    found.getAtS(),
                    found.getWhat(),
                    List.copyOf(found.getEventsList())));
        }
    }

    public long violations(Promise promise) {
        return violations[index(promise)];
    }

    public long judged(Promise promise) {
        return Stream.of(Check.values())
                .filter(check -> check.promise() == promise)
                .mapToLong(this::judged)
                .sum();
    }

    public long judged(Check check) {
        return judged[index(check)];
    }

    /** The first few of each promise. */
    public List<Violation> described() {
        return described;
    }

    @SuppressWarnings("EnumOrdinal") // An array, because judge() is called for every event.
    private static int index(Enum<?> constant) {
        return constant.ordinal();
    }
}
