package tv.tiercast.controller.site;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.site.Proposal;

/**
 * A planner's proposals that the site has not written back yet, each planned on top of the one before. Without it, work
 * that arrives behind a proposal would wait for up to a round trip.
 */
final class Chain {
    private static final long KEEP_COPY_MS = 1000;

    private final SiteLog log;
    private final ArrayDeque<Step> open = new ArrayDeque<>(2);

    /** A copy of the ledger, with some of the open steps applied. It is kept only while it is being used. */
    private @Nullable Ledger ahead;

    private long aheadUsedMs;

    Chain(SiteLog log) {
        this.log = log;
    }

    int size() {
        return open.size();
    }

    long lastId() {
        return open.isEmpty() ? 0 : open.getLast().proposal().getId();
    }

    boolean startsWith(Proposal write) {
        return !open.isEmpty() && open.getFirst().proposal().getId() == write.getId();
    }

    void add(Step step) {
        open.add(step);
    }

    SiteRecord removeFirst() {
        SiteRecord record = open.remove().record();
        advance(record);
        return record;
    }

    void clear() {
        open.clear();
        ahead = null;
    }

    void dropIdleCopy(long nowMs) {
        ahead = nowMs - aheadUsedMs > KEEP_COPY_MS ? null : ahead;
    }

    /** Nothing is planned on top of a new owner or a mend. */
    boolean isClosed() {
        return !open.isEmpty()
                && (open.getLast().record().hasOwner()
                        || open.getLast().record().getMendId() != 0);
    }

    /** The ledger as it will be if the site takes every open proposal. */
    Ledger ledger(long nowMs) {
        if (open.isEmpty()) {
            return log.ledger();
        }
        aheadUsedMs = nowMs;
        Ledger copy = ahead != null ? ahead : Ledger.fromSnapshot(log.ledger().snapshot());
        ahead = copy;
        open.forEach(step -> advance(step.record()));
        return copy;
    }

    /** That ledger's budget, without the cost of making it. */
    Budget budget() {
        Budget budget = log.ledger().budget();
        for (Step step : open) {
            budget = step.record().hasBudget() ? step.record().getBudget() : budget;
        }
        return budget;
    }

    long throughSeq() {
        long seq = log.ledger().throughSeq();
        for (Step step : open) {
            seq = Math.max(seq, step.record().getThroughSeq());
        }
        return seq;
    }

    private void advance(SiteRecord record) {
        if (ahead != null && ahead.version() < record.getVersion()) {
            ahead.apply(record);
        }
    }
}
