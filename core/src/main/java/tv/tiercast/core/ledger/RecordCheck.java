package tv.tiercast.core.ledger;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.RejectedRecordException.Kind;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.SiteSnapshot;
import tv.tiercast.protocol.ledger.SiteTiers;

/** Everything that is checked before a ledger changes, so that the change itself cannot fail. */
final class RecordCheck {
    private RecordCheck() {}

    static void check(Ledger ledger, SiteRecord record) {
        int[] slots = ledger.slotsOf(record);
        checkForm(ledger, ledger.version(), record, slots, null);
        long budgetKbps = record.hasBudget() ? Budgets.effectiveKbps(record.getBudget()) : ledger.budgetKbps();
        // Most records fit even if each change opens a group and none closes one.
        SiteTiers tiers = (record.hasBudget() ? record.getBudget() : ledger.budget()).getTiers();
        boolean charged = tiers.getChargesCount() > 0 || (record.hasBudget() && tiers.getReservedCount() > 0);
        long mostKbps = ledger.loadKbps();
        for (int i = 0; i < slots.length && mostKbps <= budgetKbps; i++) {
            mostKbps += record.getChanges(i).getKbps();
        }
        if (charged || mostKbps > budgetKbps) {
            Preview preview = new Preview(ledger, slots.length);
            preview.add(record, slots);
            checkLoad(ledger.site(), record.getVersion(), preview.loadKbps(), budgetKbps);
        }
        if (ledger.linkLoads() != null || record.getBudget().getLinksCount() > 0) {
            LinkCheck.check(ledger, List.of(record));
        }
    }

    static void check(Ledger ledger, List<SiteRecord> records) {
        Preview preview = new Preview(ledger, records.size());
        long version = ledger.version();
        long budgetKbps = ledger.budgetKbps();
        for (SiteRecord record : records) {
            int[] slots = ledger.slotsOf(record);
            checkForm(ledger, version++, record, slots, preview);
            preview.add(record, slots);
            budgetKbps = record.hasBudget() ? Budgets.effectiveKbps(record.getBudget()) : budgetKbps;
            checkLoad(ledger.site(), version, preview.loadKbps(), budgetKbps);
        }
        LinkCheck.check(ledger, records);
    }

    static void checkColumns(SiteSnapshot snapshot) {
        int size = snapshot.getViewerCount();
        int[] lengths = {
            snapshot.getChannelCount(),
            snapshot.getKbpsCount(),
            snapshot.getAddressCount(),
            snapshot.getSourceCount() == 0 ? size : snapshot.getSourceCount(),
            snapshot.getNumberCount(),
            snapshot.getPriorityCount(),
            snapshot.getDeviceCount(),
            snapshot.getReasonCount(),
            snapshot.getRequestKeyCount(),
            snapshot.getTicketIssuedUsCount() == 0 ? size : snapshot.getTicketIssuedUsCount(),
            snapshot.getTicketIssuedUsCount() == 0 ? size : snapshot.getTicketExpiresSCount(),
            snapshot.getTicketIssuedUsCount() == 0 ? size : snapshot.getTicketKeyIdCount()
        };
        for (int length : lengths) {
            if (length != size) {
                throw malformed(snapshot.getSite(), "the snapshot's columns differ in length");
            }
        }
        for (int i = 0; i < size; i++) {
            if (!isGroup(snapshot.getChannel(i), snapshot.getKbps(i))
                    || Integer.compareUnsigned(snapshot.getPriority(i) - 1, Priorities.COUNT) >= 0
                    || Integer.compareUnsigned(snapshot.getDevice(i), snapshot.getDeviceNamesCount()) >= 0) {
                throw malformed(snapshot.getSite(), "viewer " + snapshot.getViewer(i) + " has a value out of range");
            }
        }
    }

    static void checkLoad(int site, long version, long loadKbps, long budgetKbps) {
        if (loadKbps > budgetKbps) {
            throw new RejectedRecordException(
                    Kind.OVER_BUDGET,
                    site,
                    "version " + version + " needs " + loadKbps + " kbit/s of a budget of " + budgetKbps);
        }
    }

    static RejectedRecordException malformed(int site, String detail) {
        return new RejectedRecordException(Kind.MALFORMED, site, detail);
    }

    /** {@code earlier} has the records between the ledger and this one, if there may be any. */
    static void checkForm(Ledger ledger, long version, SiteRecord record, int[] slots, @Nullable Preview earlier) {
        int site = ledger.site();
        if (record.getSite() != site) {
            throw malformed(site, "the record is for site " + record.getSite());
        }
        if (record.getVersion() != version + 1) {
            throw new RejectedRecordException(
                    Kind.WRONG_VERSION, site, "record " + record.getVersion() + " does not follow version " + version);
        }
        if (slots.length > 1) {
            checkDistinct(ledger, record, slots);
        }
        for (int i = 0; i < slots.length; i++) {
            Change change = record.getChanges(i);
            if (change.getGone()) {
                continue;
            }
            if (!isGroup(change.getChannel(), change.getKbps())) {
                throw malformed(site, "viewer " + change.getViewer() + " is put in an impossible group");
            }
            if (!Priorities.isValid(change.getPriority())
                    && (earlier == null ? slots[i] == Ledger.NONE : !earlier.contains(change.getViewer(), slots[i]))) {
                throw malformed(site, "viewer " + change.getViewer() + " is new but has no priority");
            }
        }
    }

    private static void checkDistinct(Ledger ledger, SiteRecord record, int[] slots) {
        long[] seenSlots = new long[ledger.size() / Long.SIZE + 1];
        LongOpenHashSet newcomers = new LongOpenHashSet(0);
        for (int i = 0; i < slots.length; i++) {
            boolean first;
            if (slots[i] == Ledger.NONE) {
                first = newcomers.add(record.getChanges(i).getViewer());
            } else {
                first = (seenSlots[slots[i] / Long.SIZE] & 1L << slots[i]) == 0;
                seenSlots[slots[i] / Long.SIZE] |= 1L << slots[i];
            }
            if (!first) {
                throw malformed(
                        ledger.site(), "viewer " + record.getChanges(i).getViewer() + " appears twice in one record");
            }
        }
    }

    private static boolean isGroup(int channel, int kbps) {
        return channel >= 1 && channel <= Ledger.MAX_CHANNEL && kbps >= 0;
    }
}
