package tv.tiercast.checker;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import tv.tiercast.checker.history.History;
import tv.tiercast.checker.replay.Check;
import tv.tiercast.checker.replay.Findings;
import tv.tiercast.checker.replay.RunFacts;

/** Judges a recorded history against the promises, with none of the product's planner or ledger code. */
public final class Checker {
    private Checker() {}

    /** Checks the history's parts in parallel. */
    public static Verdict check(History history) {
        return check(history, history.parts().parallelStream());
    }

    public static Verdict checkOnThisThread(History history) {
        return check(history, history.parts().stream());
    }

    private static Verdict check(History history, Stream<String> parts) {
        RunFacts run = new RunFacts(history);
        Findings findings = new Findings();
        RunCoverage traffic = new RunCoverage();
        for (PartCheck part :
                parts.map(name -> PartCheck.of(history, name, run)).toList()) {
            findings.addAll(part.findings());
            traffic.add(part.traffic());
        }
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
        return new Verdict(findings, traffic, doubts);
    }
}
