package tv.tiercast.core.ledger;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Fallback;
import tv.tiercast.protocol.ledger.SiteRecord;

/**
 * A {@link Fallback} that has been checked, laid over a copy of its table. Agents and forwarders judge by this one class
 * what a fallback may do, and what ends it.
 */
public final class FallbackOverlay {
    /**
     * A site whose link is cut more often than this before the controllers answer waits for them. It is also how many
     * versions a ledger skips when a fallback may have been lost.
     */
    public static final int MAX_RECORDS = 64;

    private final Fallback message;
    private final Ledger delivered;
    private final List<CutRecord> cuts = new ArrayList<>(1);

    private @Nullable Fallback inRows;

    /** Throws {@link RejectedRecordException} unless the fallback is for this table, and only lowers or parks. */
    public FallbackOverlay(Ledger table, Fallback fallback) {
        if (fallback.getTableVersion() != table.version()) {
            throw new RejectedRecordException(
                    RejectedRecordException.Kind.WRONG_VERSION, table.site(), "the fallback is for another version");
        }
        if (fallback.getRecordsCount() == 0 || fallback.getRecordsCount() > MAX_RECORDS) {
            throw RecordCheck.malformed(table.site(), "a fallback has from 1 to " + MAX_RECORDS + " records");
        }
        message = fallback;
        delivered = new Ledger(table);
        for (SiteRecord record : fallback.getRecordsList()) {
            cuts.add(CutRecord.applyTo(delivered, record));
        }
    }

    /** A fallback's first record. */
    public FallbackOverlay(Ledger table, SiteRecord record) {
        this(
                table,
                Fallback.newBuilder()
                        .setTableVersion(table.version())
                        .addRecords(record)
                        .build());
    }

    public Fallback message() {
        return message;
    }

    /** The same with a change for each viewer, in place of rules for cohorts. It costs an object for each. */
    public Fallback inRows() {
        if (inRows == null) {
            Fallback.Builder rows = message.toBuilder();
            for (int i = 0; i < cuts.size(); i++) {
                rows.setRecords(i, cuts.get(i).inRows(delivered));
            }
            inRows = rows.build();
        }
        return inRows;
    }

    public Fallback messageFor(boolean readsCohorts) {
        return readsCohorts ? message : inRows();
    }

    /** What viewers hold. Its version is the fallback's number. The caller must not change it. */
    public Ledger delivered() {
        return delivered;
    }

    public long number() {
        return delivered.version();
    }

    /** Whether the viewer in this slot of {@link #delivered} was lowered or parked. */
    public boolean isFallen(int slot) {
        return delivered.number(slot) > message.getTableVersion();
    }

    /** Whether another fallback is this one with more records. {@code table} is the one under this. */
    public boolean isExtendedBy(Fallback next, Ledger table) {
        return next.getTableVersion() == message.getTableVersion()
                && next.getRecordsCount() > message.getRecordsCount()
                && sharesRecords(next, table);
    }

    /**
     * Whether a committed ledger may be delivered in its place. A viewer follows only numbers above the one that it has, so
     * each fallen viewer must be gone, be numbered above the fallback, or stay in its group.
     */
    public boolean isEndedBy(Ledger next) {
        for (int slot = 0; slot < delivered.size(); slot++) {
            int now = isFallen(slot) ? next.slotOf(delivered, slot) : Ledger.NONE;
            if (now != Ledger.NONE
                    && next.number(now) <= number()
                    && (next.channel(now) != delivered.channel(slot) || next.kbps(now) != delivered.kbps(slot))) {
                return false;
            }
        }
        return next.version() > number();
    }

    /** A record that has been through a node which reads no rules comes back in rows. */
    private boolean sharesRecords(Fallback other, Ledger table) {
        int count = message.getRecordsCount();
        return message.getRecordsList()
                        .subList(0, count)
                        .equals(other.getRecordsList().subList(0, count))
                || sortedRows(count).equals(new FallbackOverlay(table, other).sortedRows(count));
    }

    private List<SiteRecord> sortedRows(int count) {
        return inRows().getRecordsList().subList(0, count).stream()
                .map(record -> record.toBuilder()
                        .clearChanges()
                        .addAllChanges(record.getChangesList().stream()
                                .sorted(Comparator.comparingLong(Change::getViewer))
                                .toList())
                        .build())
                .toList();
    }
}
