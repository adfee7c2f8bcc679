package tv.tiercast.checker;

import java.util.EnumSet;
import java.util.Set;
import tv.tiercast.checker.history.Fault;
import tv.tiercast.checker.history.FaultSpan;
import tv.tiercast.checker.history.History;
import tv.tiercast.checker.history.RunEvent;
import tv.tiercast.checker.replay.Check;
import tv.tiercast.checker.replay.RunFacts;

/** The checks for which a run must have had a case. Only many runs together can be expected to meet the others. */
final class DueChecks {
    /** A site has 2 s to notice, and its forwarder is then heard from every second. */
    private static final long NOTICED_US = 4_000_000;

    private DueChecks() {}

    static Set<Check> in(History history, RunFacts run) {
        Set<Check> due = EnumSet.of(Check.NUMBERING, Check.LOAD, Check.ADMISSION, Check.PARENT);
        if (history.runEvents().stream().anyMatch(RunEvent::hasStored)) {
            due.add(Check.STORED_FIRST);
        }
        if (history.runEvents().stream().anyMatch(RunEvent::hasLedger)) {
            due.add(Check.FINAL_LEDGER);
        }
        if (history.faults().stream().anyMatch(span -> isLongCutOff(span, history, run))) {
            due.add(Check.STANDSTILL);
        }
        return due;
    }

    private static boolean isLongCutOff(FaultSpan span, History history, RunFacts run) {
        long noticedUs = span.fromUs() + NOTICED_US;
        return span.fault().getKind() == Fault.Kind.CUT_OFF
                && noticedUs < Math.min(span.untilUs(), history.window().getEndUs())
                && span.fault().getSitesList().stream()
                        .anyMatch(site -> run.outages(site).locallyCalm(Long.MIN_VALUE, noticedUs));
    }
}
