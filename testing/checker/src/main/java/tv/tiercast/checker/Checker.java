package tv.tiercast.checker;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import tv.tiercast.checker.history.History;
import tv.tiercast.checker.history.PartVerdict;
import tv.tiercast.checker.replay.Check;
import tv.tiercast.checker.replay.Findings;
import tv.tiercast.checker.replay.RunFacts;

/** Judges a recorded history against the promises, with none of the product's planner or ledger code. */
public final class Checker {
    /** In a history's folder, the verdicts on the parts that lie on other machines. */
    public static final String VERDICTS_FILE = "elsewhere.verdicts";

    private Checker() {}

    /** Checks the history's parts in parallel. */
    public static Verdict check(History history) {
        return check(history, history.parts().parallelStream());
    }

    public static Verdict checkOnThisThread(History history) {
        return check(history, history.parts().stream());
    }

    /** For a machine that holds only some of a run's parts. {@link #check} adds the verdicts up, from {@link #VERDICTS_FILE}. */
    public static List<PartVerdict> checkParts(History history) {
        return checkEach(history, history.parts().parallelStream(), new RunFacts(history));
    }

    private static List<PartVerdict> checkEach(History history, Stream<String> parts, RunFacts run) {
        return parts.map(name -> PartCheck.of(history, name, run)).toList();
    }

    private static Verdict check(History history, Stream<String> parts) {
        RunFacts run = new RunFacts(history);
        List<PartVerdict> elsewhere = history.ofAbsentParts(VERDICTS_FILE, PartVerdict.parser(), PartVerdict::getPart);
        Findings findings = new Findings();
        RunCoverage traffic = new RunCoverage();
        Stream.concat(checkEach(history, parts, run).stream(), elsewhere.stream())
                .sorted(Comparator.comparing(PartVerdict::getPart))
                .forEach(part -> {
                    findings.addAll(part);
                    traffic.add(part.getCoverage());
                });
        List<String> doubts = new ArrayList<>();
        if (run.faults() < history.header().getExpectedFaults()) {
            doubts.add("only " + run.faults() + " of " + history.header().getExpectedFaults() + " faults fired");
        }
        doubts.addAll(traffic.doubts(run.sites().size()));
        for (Check check : DueChecks.in(history, run)) {
            if (traffic.admitted() > 0 && findings.judged(check) == 0) {
                doubts.add("the check " + check.key() + " judged no case");
            }
        }
        return new Verdict(findings, traffic, doubts, elsewhere.size());
    }
}
