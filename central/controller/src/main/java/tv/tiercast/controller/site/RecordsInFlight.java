package tv.tiercast.controller.site;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.SiteRecord;

/**
 * A site's records that its leader has proposed and not yet applied. The getters describe the site as it will be after
 * them. Entries commit in order, so a record planned on top of these never takes effect without them.
 */
final class RecordsInFlight {
    private final SiteLog log;
    private final List<LogStep> steps = new ArrayList<>(2);
    /** How many of them each log entry has. */
    private final IntArrayList stepsByEntry = new IntArrayList(2);
    /** A copy of the ledger, made only when a record is planned on top of another. */
    private @Nullable Ledger ahead;

    RecordsInFlight(SiteLog log) {
        this.log = log;
    }

    void add(LogStep step) {
        steps.add(step);
    }

    /** The last {@code count} steps go in one entry. */
    void endEntry(int count) {
        if (count > 0) {
            stepsByEntry.add(count);
        }
    }

    /** The oldest entry has been applied. */
    void onApplied() {
        steps.subList(0, stepsByEntry.removeInt(0)).clear();
        if (steps.isEmpty() || (ahead != null && ahead.version() < log.ledger().version())) {
            ahead = null;
        }
    }

    int entries() {
        return stepsByEntry.size();
    }

    /** Whether the last one ends the owner's session, so that no record can be planned on top of it yet. */
    boolean endsSession() {
        return !steps.isEmpty() && steps.get(steps.size() - 1).endsSession();
    }

    long version() {
        return log.ledger().version() + steps.size();
    }

    long stamp() {
        return steps.isEmpty()
                ? log.ledger().stamp()
                : steps.get(steps.size() - 1).record().getStamp();
    }

    Budget budget() {
        Budget budget = log.ledger().budget();
        for (LogStep step : steps) {
            budget = step.record().hasBudget() ? step.record().getBudget() : budget;
        }
        return budget;
    }

    long throughSeq() {
        long seq = log.ledger().throughSeq();
        for (LogStep step : steps) {
            seq = Math.max(seq, step.record().getThroughSeq());
        }
        return seq;
    }

    List<ViewerHistory.Move> moves() {
        return steps.stream()
                .flatMap(step -> ViewerHistory.movesOf(step.record()))
                .toList();
    }

    boolean answersMend(long id) {
        return steps.stream().anyMatch(step -> step.record().getMendId() >= id);
    }

    /** Throws what {@link Ledger#apply} throws. */
    Ledger ledger() {
        if (steps.isEmpty()) {
            return log.ledger();
        }
        Ledger copy = ahead != null ? ahead : new Ledger(log.ledger());
        ahead = copy;
        for (LogStep step : steps) {
            SiteRecord record = step.record();
            if (record.getVersion() > copy.version()) {
                copy.apply(record);
            }
        }
        return copy;
    }
}
