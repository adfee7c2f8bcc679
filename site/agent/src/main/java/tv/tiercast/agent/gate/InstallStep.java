package tv.tiercast.agent.gate;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.SiteSnapshot;

/** A record or a snapshot that waits to be installed. */
final class InstallStep {
    static final long NEVER = Long.MAX_VALUE;
    static final long EXPIRED = Long.MIN_VALUE;

    final long version;
    final @Nullable SiteRecord record;
    final @Nullable SiteSnapshot snapshot;

    /** The budget in force after this step. */
    final long budgetKbps;

    /** Whether its budget is too small for what viewers held when it arrived, or starts a hold. */
    boolean cut;

    /** The last site time at which it may take effect on its own. */
    long deadlineMs = NEVER;

    /** The version of the record that planned it again, with which it must be installed; 0 if there is none. */
    long mendedBy;

    /** Whether it has waited for the forwarder to come back, so that its age says nothing of the path from the leader. */
    boolean awaitedForwarder;

    InstallStep(long version, @Nullable SiteRecord record, @Nullable SiteSnapshot snapshot, long budgetKbps) {
        this.version = version;
        this.record = record;
        this.snapshot = snapshot;
        this.budgetKbps = budgetKbps;
    }

    boolean isAnswer() {
        return record != null && record.getMendId() != 0;
    }

    boolean restsOnMeasurements() {
        return record != null && record.hasOldestMeasurementMs() && !cut;
    }

    boolean mayGoAt(long nowMs) {
        return mendedBy != 0 || deadlineMs >= nowMs;
    }

    /** The last site time at which these steps may take effect together. */
    static long deadlineMs(List<InstallStep> steps) {
        long earliestMs = NEVER;
        for (InstallStep step : steps) {
            earliestMs = step.mendedBy != 0 ? earliestMs : Math.min(earliestMs, step.deadlineMs);
        }
        return earliestMs;
    }

    static @Nullable SiteSnapshot lastSnapshot(List<InstallStep> steps) {
        for (int i = steps.size() - 1; i >= 0; i--) {
            SiteSnapshot snapshot = steps.get(i).snapshot;
            if (snapshot != null) {
                return snapshot;
            }
        }
        return null;
    }

    static List<SiteRecord> recordsAfterLastSnapshot(List<InstallStep> steps) {
        List<SiteRecord> records = new ArrayList<>(steps.size());
        for (InstallStep step : steps) {
            if (step.record == null) {
                records.clear();
            } else {
                records.add(step.record);
            }
        }
        return records;
    }
}
