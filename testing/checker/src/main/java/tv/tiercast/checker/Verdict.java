package tv.tiercast.checker;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import tv.tiercast.checker.replay.Check;
import tv.tiercast.checker.replay.Findings;
import tv.tiercast.checker.replay.Promise;
import tv.tiercast.checker.replay.Violation;

/** What the checker made of a history. */
public final class Verdict {
    private static final int SHOWN_PER_PROMISE = 5;
    private static final long TELLING_LAG_US = 1_000_000;

    private final Findings findings;
    private final RunCoverage traffic;
    private final List<String> doubts;
    private final int partsElsewhere;

    Verdict(Findings findings, RunCoverage traffic, List<String> doubts, int partsElsewhere) {
        this.findings = findings;
        this.traffic = traffic;
        this.doubts = List.copyOf(doubts);
        this.partsElsewhere = partsElsewhere;
    }

    /** No violation, and enough happened for that to mean something. */
    public boolean passed() {
        return doubts.isEmpty() && findings.described().isEmpty();
    }

    /** Violations by promise, with all seven keys. */
    public Map<String, Long> counts() {
        Map<String, Long> counts = new LinkedHashMap<>();
        Stream.of(Promise.values()).forEach(promise -> counts.put(promise.key(), findings.violations(promise)));
        return counts;
    }

    /** How many cases of a promise were judged. */
    public long judged(Promise promise) {
        return findings.judged(promise);
    }

    public long judged(Check check) {
        return findings.judged(check);
    }

    /** The first few of each promise, in order of time. */
    public List<Violation> violations() {
        Comparator<Violation> byTime = Comparator.comparingDouble(Violation::atS);
        return Stream.of(Promise.values())
                .flatMap(promise -> findings.described().stream()
                        .filter(violation -> violation.promise() == promise)
                        .sorted(byTime)
                        .limit(SHOWN_PER_PROMISE))
                .sorted(byTime)
                .toList();
    }

    /** Why the run proves too little, whatever it shows. */
    public List<String> doubts() {
        return doubts;
    }

    public RunCoverage traffic() {
        return traffic;
    }

    public ObjectNode toJson() {
        ObjectNode json = JsonNodeFactory.instance.objectNode().put("passed", passed());
        counts().forEach(json.putObject("violations")::put);
        ObjectNode judged = json.putObject("judged");
        Stream.of(Promise.values()).forEach(promise -> judged.put(promise.key(), judged(promise)));
        ObjectNode checks = json.putObject("checks");
        Stream.of(Check.values()).forEach(check -> checks.put(check.key(), judged(check)));
        json.putObject("traffic")
                .put("viewers", traffic.viewers())
                .put("admitted", traffic.admitted())
                .put("refused", traffic.refused())
                .put("unsettled", traffic.unsettled())
                .put("answered_late", traffic.answeredLate())
                .put("ledgers_compared", traffic.comparedLedgers());
        json.put("parts_judged_elsewhere", partsElsewhere);
        doubts.forEach(json.putArray("doubts")::add);
        ArrayNode details = json.putArray("details");
        for (Violation violation : violations()) {
            ObjectNode detail = details.addObject()
                    .put("promise", violation.promise().key())
                    .put("site", violation.site())
                    .put("viewer", violation.viewer() == 0 ? null : violation.viewer())
                    .put("at_s", violation.atS())
                    .put("what", violation.what());
            violation.events().forEach(detail.putArray("events")::add);
        }
        return json;
    }

    public String toText() {
        StringBuilder text = new StringBuilder();
        for (Violation violation : violations()) {
            text.append(headline(violation)).append('\n');
            violation
                    .events()
                    .forEach(event -> text.append("    ").append(event).append('\n'));
        }
        text.append(String.format(Locale.ROOT, "%-14s %10s %14s\n", "promise", "violations", "cases judged"));
        for (Promise promise : Promise.values()) {
            text.append(String.format(
                    Locale.ROOT, "%-14s %,10d %,14d\n", promise.key(), findings.violations(promise), judged(promise)));
        }
        if (!violations().isEmpty() && traffic.worstLagUs() > TELLING_LAG_US) {
            text.append(String.format(
                    Locale.ROOT,
                    "The lab's viewers ran up to %.1f s late, which can itself cause violations. Repeat with more cores.\n",
                    traffic.worstLagUs() / 1e6));
        }
        if (partsElsewhere > 0) {
            text.append("The site hosts judged ")
                    .append(partsElsewhere)
                    .append(" of the history's parts, and keep them.\n");
        }
        doubts.forEach(doubt -> text.append("Not a pass: ").append(doubt).append(".\n"));
        if (doubts.isEmpty()) {
            text.append(passed() ? "Every promise was kept.\n" : "Promises were broken.\n");
        }
        return text.toString();
    }

    /** A violation in one line. */
    public static String headline(Violation violation) {
        return String.format(
                Locale.ROOT,
                "%s at %.3f s, site %d%s: %s",
                violation.promise().key(),
                violation.atS(),
                violation.site(),
                violation.viewer() == 0 ? "" : ", viewer " + violation.viewer(),
                violation.what());
    }
}
