package tv.tiercast.lab.simulation;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import tv.tiercast.checker.Verdict;
import tv.tiercast.checker.replay.Check;
import tv.tiercast.checker.replay.Promise;

/** Runs many seeds, one per thread at a time, and adds up what they showed. */
public final class Campaign {
    private static final int FAILURES_KEPT = 1_000;

    /** Fewer seeds may miss one of their mix's aims by chance. */
    private static final int SEEDS_FOR_EVERY_AIM = 100;

    private final Map<Long, List<String>> failures = new TreeMap<>();
    private final Map<Check, Long> judged = new EnumMap<>(Check.class);
    private final Set<Check> aims = EnumSet.noneOf(Check.class);
    private long seeds;
    private long failed;
    private long faults;
    private long simulatedMs;

    /** {@code onOutcome} is called for one seed at a time, with the number of seeds done. */
    public static Campaign run(
            Mix mix, long firstSeed, long count, int threads, BiConsumer<SeedOutcome, Long> onOutcome) {

        Campaign campaign = new Campaign();
        campaign.aims.addAll(MixAims.of(mix));
        AtomicLong taken = new AtomicLong();
        Runnable work = () -> {
            for (long next = taken.getAndIncrement(); next < count; next = taken.getAndIncrement()) {
                SeedOutcome outcome = Simulation.run(firstSeed + next, mix);
                synchronized (campaign) {
                    campaign.add(outcome);
                    onOutcome.accept(outcome, campaign.seeds);
                }
            }
        };
        Stream.generate(() -> CompletableFuture.runAsync(work, task -> new Thread(task, "seeds").start()))
                .limit(threads)
                .toList()
                .forEach(CompletableFuture::join);
        return campaign;
    }

    public static Campaign of(SeedOutcome outcome) {
        Campaign campaign = new Campaign();
        campaign.add(outcome);
        return campaign;
    }

    public boolean passed() {
        return failed == 0 && !isTooThin();
    }

    /** The checks that the mix is there to exercise, and that judged no case. */
    public List<String> idleChecks() {
        return aims.stream().filter(check -> judged(check) == 0).map(Check::key).toList();
    }

    private boolean isTooThin() {
        return seeds >= SEEDS_FOR_EVERY_AIM && !idleChecks().isEmpty();
    }

    /** The problems of each failed seed. */
    public Map<Long, List<String>> failures() {
        return failures;
    }

    public long judged(Promise promise) {
        return Stream.of(Check.values())
                .filter(check -> check.promise() == promise)
                .mapToLong(this::judged)
                .sum();
    }

    public long judged(Check check) {
        return judged.getOrDefault(check, 0L);
    }

    public ObjectNode toJson() {
        ObjectNode json = JsonNodeFactory.instance
                .objectNode()
                .put("seeds", seeds)
                .put("failed", failed)
                .put("faults", faults)
                .put("simulated_s", simulatedMs / 1_000);
        ObjectNode cases = json.putObject("judged");
        Stream.of(Promise.values()).forEach(promise -> cases.put(promise.key(), judged(promise)));
        ObjectNode checks = json.putObject("checks");
        judged.forEach((check, count) -> checks.put(check.key(), count));
        idleChecks().forEach(json.putArray("idle_checks")::add);
        ArrayNode list = json.putArray("failures");
        failures.forEach((seed, problems) ->
                problems.forEach(list.addObject().put("seed", seed).putArray("problems")::add));
        return json;
    }

    public String toText() {
        StringBuilder text = new StringBuilder(String.format(
                Locale.ROOT,
                "%,d of %,d seeds failed, with %,d faults in %,d simulated seconds.\nCases judged:",
                failed,
                seeds,
                faults,
                simulatedMs / 1_000));
        Stream.of(Promise.values())
                .forEach(
                        promise -> text.append(String.format(Locale.ROOT, " %s %,d;", promise.key(), judged(promise))));
        text.setCharAt(text.length() - 1, '.');
        if (isTooThin()) {
            text.append("\nNot a pass: no case was judged by ")
                    .append(String.join(", ", idleChecks()))
                    .append('.');
        }
        return text.toString();
    }

    private void add(SeedOutcome outcome) {
        seeds++;
        faults += outcome.faults();
        simulatedMs += outcome.simulatedMs();
        Verdict verdict = outcome.verdict();
        for (Check check : Check.values()) {
            judged.merge(check, verdict == null ? 0 : verdict.judged(check), Long::sum);
        }
        if (!outcome.passed() && failed++ < FAILURES_KEPT) {
            failures.put(outcome.plot().seed(), outcome.problems());
        }
    }
}
