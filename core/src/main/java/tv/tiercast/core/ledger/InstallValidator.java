package tv.tiercast.core.ledger;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.forwarder.Install;
import tv.tiercast.protocol.forwarder.Rejected;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.SiteRecordOrBuilder;

/**
 * Decides whether a forwarder takes an install for a site. It judges against everything accepted so far, which runs
 * ahead of what is delivered by the installs that are still on their way to the disk.
 */
public final class InstallValidator {
    public static final int MAX_UNSAVED_RECORDS = 4_096;
    public static final int MAX_NOTE_BYTES = 64 << 10;
    private static final int MOST_CHECKED_AGAIN = 12;

    /** An install's fate. */
    public sealed interface Outcome {}

    /**
     * An install that is taken.
     *
     * @param table what the records follow, if that is not what is being delivered
     * @param fallback what stands after the install
     * @param result a copy of {@code table} with the records applied, if judging the install took one
     * @param cut the last record, if it has rules for cohorts
     */
    public record Accepted(
            @Nullable Ledger table,
            List<SiteRecord> records,
            @Nullable Ledger result,
            @Nullable FallbackOverlay fallback,
            @Nullable CutRecord cut)
            implements Outcome {
        /** The records with a change for each viewer. Call it before any later install has been applied. */
        public List<SiteRecord> inRows() {
            if (cut == null || table == null) {
                return records;
            }
            List<SiteRecord> rows = new ArrayList<>(records);
            rows.set(rows.size() - 1, cut.inRows(table));
            return rows;
        }
    }

    public record Refused(Rejected rejected) implements Outcome {}

    private final List<SiteRecord> unsaved = new ArrayList<>();
    private Ledger base;
    private @Nullable Ledger ahead;
    private @Nullable FallbackOverlay fallback;
    private long epoch;
    private ByteString note;
    private long acceptedInstalls;
    private long writtenInstalls;
    private long withdrawnThrough;
    private Rejected.Cause withdrawnFor = Rejected.Cause.UNSAVED;

    /** The table is shared with the caller, which applies records to it once they are saved. */
    public InstallValidator(Ledger table, @Nullable FallbackOverlay fallback, long epoch, ByteString note) {
        this.base = table;
        this.fallback = fallback;
        this.epoch = epoch;
        this.note = note;
    }

    /** Whether it is a cut that the site makes before the controllers have it, and that viewers are waiting for. */
    public static boolean isEarlyCut(Install install) {
        int records = install.getRecordsCount();
        return install.hasFallback()
                || (records > 0 && install.getRecords(records - 1).getEarly());
    }

    /** Whether the owner can plan this record otherwise, should a switch refuse it. */
    public static boolean isDispensable(SiteRecordOrBuilder record) {
        if (record.hasOldestMeasurementMs()) {
            return true;
        }
        Stream<Change> changes = record.getChangesList().stream().filter(InstallValidator::isDispensable);
        boolean setsTerms = record.hasBudget() || record.getConfigVersion() != 0;
        return changes.anyMatch(change ->
                !setsTerms || change.getReason() == Reason.REQUESTED || change.getReason() == Reason.RECOVERY);
    }

    /** Whether the owner can do without this change, which no budget or catalog forces. */
    private static boolean isDispensable(Change change) {
        return switch (change.getReason()) {
            case BUDGET, PRIORITY, CONSOLIDATION, CATALOG, TIER_DEAD, STREAMS_CHANGED -> false;
            default -> change.getKbps() > 0;
        };
    }

    public Outcome offer(Install install, long nowUs, long wallMs) {
        if (install.getEpoch() < epoch) {
            return refuse(Rejected.Cause.OLD_EPOCH, "another agent has taken the site");
        }
        if (!isPossible(install, wallMs)) {
            return refuse(Rejected.Cause.MALFORMED, "an epoch or the version is out of range");
        }
        if (install.hasDeadlineUs() && install.getDeadlineUs() < nowUs) {
            return refuse(Rejected.Cause.EXPIRED, (nowUs - install.getDeadlineUs()) + " us past its deadline");
        }
        if (unsaved.size() > MAX_UNSAVED_RECORDS) {
            return refuse(Rejected.Cause.BUSY, unsaved.size() + " records are waiting for the disk");
        }
        if (install.getNote().size() > MAX_NOTE_BYTES) {
            return refuse(Rejected.Cause.MALFORMED, "a note may have " + MAX_NOTE_BYTES + " bytes");
        }
        if (install.hasSnapshot() && install.getSnapshot().getSite() != base.site()) {
            return refuse(Rejected.Cause.MALFORMED, "the snapshot is another site's");
        }
        if (install.hasSnapshot() && install.getSnapshot().getVersion() < version()) {
            return refuse(Rejected.Cause.WRONG_VERSION, "the snapshot is older than the table");
        }
        try {
            return install.hasFallback() ? offerFallback(install) : offerRecords(install);
        } catch (RejectedRecordException e) {
            Rejected.Cause cause = switch (e.kind()) {
                case WRONG_VERSION -> Rejected.Cause.WRONG_VERSION;
                case OVER_BUDGET -> Rejected.Cause.OVER_BUDGET;
                case MALFORMED -> Rejected.Cause.MALFORMED;
            };
            return refuse(cause, String.valueOf(e.getMessage()));
        }
    }

    /** The install's records have been applied to {@code table}. */
    public void onApplied(Ledger table, Accepted install) {
        if (table == base && install.result() == null) {
            unsaved.subList(0, install.records().size()).clear();
            ahead = unsaved.isEmpty() ? null : ahead;
        }
    }

    /**
     * Call it for each accepted install in turn, once the disk has taken it or has failed. Nobody may be told of an early cut
     * that is on no disk, so such a cut is taken back, with all that was accepted on top of it.
     *
     * @param delivered the caller's table, beneath the fallback that stands
     * @return null if the install is to be delivered
     */
    public @Nullable Rejected onWritten(
            Install install, boolean saved, Ledger delivered, @Nullable FallbackOverlay standing) {
        boolean refused;
        if (++writtenInstalls <= withdrawnThrough) {
            refused = install.hasSnapshot() || install.hasFallback() || install.getRecordsCount() > 0;
        } else {
            refused = !saved && isEarlyCut(install) && !install.getRestores();
            if (refused) {
                takeBack(Rejected.Cause.UNSAVED, delivered, standing);
            }
        }
        Rejected.Cause cause = withdrawnFor;
        // The switch has said nothing against the installs behind the first.
        withdrawnFor = cause == Rejected.Cause.UNSAVED ? cause : Rejected.Cause.WRONG_VERSION;
        String detail = cause == Rejected.Cause.UNSAVED ? "the disk has failed" : "the switch has not taken an install";
        return refused ? refuse(cause, detail).rejected() : null;
    }

    /** Has {@link #onWritten} refuse every accepted install that it has yet to be called for. */
    public void takeBack(Rejected.Cause cause, Ledger delivered, @Nullable FallbackOverlay standing) {
        withdrawnThrough = acceptedInstalls;
        withdrawnFor = cause;
        startFrom(delivered);
        fallback = standing;
    }

    /** Whether the install for which {@link #onWritten} will next be called has been taken back. */
    public boolean isNextTakenBack() {
        return writtenInstalls < withdrawnThrough;
    }

    /** One install that stands for all that has been accepted. */
    public Install checkpoint() {
        Install.Builder install = Install.newBuilder()
                .setEpoch(epoch)
                .setNote(note)
                .setSnapshot(base.snapshot())
                .addAllRecords(unsaved);
        return (fallback == null ? install : install.setFallback(fallback.message())).build();
    }

    public boolean allowsEpoch(long named, long wallMs) {
        return CountLimit.allows(named, epoch, wallMs);
    }

    public long epoch() {
        return epoch;
    }

    public ByteString note() {
        return note;
    }

    /** Agents also learn of epochs from the owners that a table names. */
    private boolean isPossible(Install install, long wallMs) {
        for (SiteRecord record : install.getRecordsList()) {
            if (!allowsEpoch(record.getOwner().getEpoch(), wallMs)) {
                return false;
            }
        }
        return allowsEpoch(install.getEpoch(), wallMs)
                && allowsEpoch(install.getSnapshot().getOwner().getEpoch(), wallMs)
                && CountLimit.allows(install.getSnapshot().getVersion(), version(), wallMs);
    }

    private Outcome offerFallback(Install install) {
        if (install.getRecordsCount() > 0 || install.hasSnapshot() != install.getRestores()) {
            return refuse(Rejected.Cause.MALFORMED, "a fallback comes alone, or with the snapshot that it restores");
        }
        Ledger table = install.hasSnapshot() ? Ledger.fromSnapshot(install.getSnapshot()) : null;
        boolean replaces = fallback != null && !fallback.isExtendedBy(install.getFallback(), base);
        // A restore that was sent twice must not undo what came between.
        if (table == null ? replaces || !unsaved.isEmpty() : replaces && table.version() == base.version()) {
            return refuse(Rejected.Cause.WRONG_VERSION, "the fallback was not planned on what is delivered");
        }
        return accept(install, table, new FallbackOverlay(table == null ? base : table, install.getFallback()));
    }

    private Outcome offerRecords(Install install) {
        Ledger table = install.hasSnapshot() ? Ledger.fromSnapshot(install.getSnapshot()) : null;
        if (CutRecord.endWithRules(install.getRecordsList())) {
            return offerCut(install);
        }
        if (fallback == null || (table == null && install.getRecordsCount() == 0)) {
            return accept(install, table, fallback);
        }
        if (install.getChained()) {
            return refuse(Rejected.Cause.FALLEN_BACK, "the records were not planned on fallback " + fallback.number());
        }
        Ledger start = table == null ? base : table;
        Ledger next = new Ledger(start);
        next.applyAll(install.getRecordsList());
        if (!(table != null && install.getRestores() && table.version() > base.version())
                && !fallback.isEndedBy(next)) {
            return refuse(Rejected.Cause.FALLEN_BACK, "the records do not end fallback " + fallback.number());
        }
        startFrom(next);
        return note(install, new Accepted(start, install.getRecordsList(), next, null, null));
    }

    private Outcome offerCut(Install install) {
        if (install.hasSnapshot()) {
            return refuse(Rejected.Cause.MALFORMED, "rules for cohorts come without a snapshot");
        }
        if (fallback != null) {
            return refuse(Rejected.Cause.FALLEN_BACK, "the cut was not planned on fallback " + fallback.number());
        }
        if (install.getRecords(0).getVersion() != version() + 1) {
            return refuse(Rejected.Cause.WRONG_VERSION, "the cut does not follow the table");
        }
        Ledger start = unsaved.isEmpty() ? base : new Ledger(base);
        start.applyAll(unsaved);
        Ledger next = new Ledger(start);
        CutRecord cut = CutRecord.applyTo(next, install.getRecordsList());
        startFrom(next);
        return note(install, new Accepted(start, install.getRecordsList(), next, null, cut));
    }

    private Accepted accept(Install install, @Nullable Ledger table, @Nullable FallbackOverlay standing) {
        List<SiteRecord> records = install.getRecordsList();
        if (table != null) {
            table.check(records);
            startFrom(table);
        } else {
            checkAfterUnsaved(records);
        }
        unsaved.addAll(records);
        return note(install, new Accepted(table, records, null, standing, null));
    }

    private void startFrom(Ledger table) {
        base = table;
        unsaved.clear();
        ahead = null;
    }

    private Accepted note(Install install, Accepted accepted) {
        acceptedInstalls++;
        fallback = accepted.fallback();
        epoch = install.getEpoch();
        if (install.hasNote()) {
            note = install.getNote();
        }
        return accepted;
    }

    /**
     * Usually few records are unsaved, and checking them again is cheaper than a second ledger. Behind a
     * stalled disk that would cost more with every install, so the site then gets a copy that runs ahead.
     */
    private void checkAfterUnsaved(List<SiteRecord> records) {
        if (ahead == null && unsaved.size() > MOST_CHECKED_AGAIN) {
            ahead = new Ledger(base);
            ahead.applyAll(unsaved);
        }
        if (ahead != null) {
            ahead.applyAll(records);
        } else if (unsaved.isEmpty()) {
            base.check(records);
        } else {
            List<SiteRecord> all = new ArrayList<>(unsaved);
            all.addAll(records);
            base.check(all);
        }
    }

    public long version() {
        return base.version() + unsaved.size();
    }

    private Refused refuse(Rejected.Cause cause, String detail) {
        return new Refused(Rejected.newBuilder()
                .setCause(cause)
                .setEpoch(epoch)
                .setVersion(version())
                .setDetail(detail)
                .build());
    }
}
