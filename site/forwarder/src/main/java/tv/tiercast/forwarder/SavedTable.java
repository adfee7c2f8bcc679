package tv.tiercast.forwarder;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.FallbackOverlay;
import tv.tiercast.core.ledger.InstallValidator;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.forwarder.Install;
import tv.tiercast.protocol.forwarder.SavedReadings;
import tv.tiercast.protocol.ledger.SiteRecord;

/** What the disk holds of one site. */
record SavedTable(
        Ledger ledger, @Nullable FallbackOverlay fallback, long epoch, ByteString note, SavedReadings readings) {
    static SavedTable empty(int site) {
        return new SavedTable(new Ledger(site), null, 0, ByteString.EMPTY, SavedReadings.getDefaultInstance());
    }

    /** An install that can change the table's reading is logged with the monitors'. One without them is of 0.4.0, and ends them. */
    static boolean needsReadings(Install install) {
        return install.hasSnapshot()
                || install.hasFallback()
                || install.hasSavedFallback()
                || install.getRecordsList().stream().anyMatch(SiteRecord::hasBudget);
    }

    InstallValidator validator() {
        return new InstallValidator(ledger, fallback, epoch, note);
    }

    /** The table after a logged install, which may change this one's ledger. */
    SavedTable after(Install install) {
        Ledger next = install.hasSnapshot() ? Ledger.fromSnapshot(install.getSnapshot()) : ledger;
        next.applyInstalled(install.getRecordsList());
        FallbackOverlay standing = install.hasSavedFallback() || install.hasFallback()
                ? new FallbackOverlay(next, install.hasFallback() ? install.getFallback() : install.getSavedFallback())
                : install.hasSnapshot() || install.getRecordsCount() > 0 ? null : fallback;
        return new SavedTable(
                next,
                standing,
                install.getEpoch(),
                install.hasNote() ? install.getNote() : note,
                install.hasSavedReadings() || needsReadings(install) ? install.getSavedReadings() : readings);
    }
}
