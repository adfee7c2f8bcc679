package tv.tiercast.controller.site;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.site.Mend;

/**
 * Works out how far a mend may be believed. Without a measurement nobody goes above the last assignment that the site
 * installed, but a new agent may have read its table from an old disk, and then does not know what that was.
 */
final class InstalledTiers {
    private static final int NO_BOUND = Integer.MAX_VALUE;

    /** The newest version that an earlier owner is known to have installed; 0 if this replica heard none. */
    private long formerVersion;

    /** The same by the log, which is older but survives a restart. */
    private long loggedVersion;

    void onApplied(SiteRecord record) {
        loggedVersion = Math.max(loggedVersion, record.getInstalledVersion());
    }

    /** An owner that never installed its own grant has only repeated what its forwarder's disk said. */
    void onOwnerReplaced(long installedVersion, long grantedVersion) {
        if (installedVersion >= grantedVersion) {
            formerVersion = Math.max(formerVersion, installedVersion);
        }
    }

    /** The mend as the planner should see it, for a record that has this budget. */
    Mend bound(Mend mend, Ledger ledger, ViewerHistory history, long budgetKbps) {
        long knownVersion = Math.max(formerVersion, loggedVersion);
        boolean trusted = mend.getWitnessed()
                || ((formerVersion > 0 || mend.getFollowed()) && mend.getTableVersion() >= knownVersion);
        Mend.Builder bounded = mend.toBuilder().clearMostKbps();
        if (!trusted || budgetKbps <= mend.getUnheardCut().getCutKbps()) {
            bounded.clearUnheardCut();
        }
        if (!trusted) {
            int count = Math.min(mend.getViewerCount(), mend.getChannelCount());
            Long2IntMap staying = new Long2IntOpenHashMap(count);
            for (int i = 0; i < count; i++) {
                int slot = ledger.slotOf(mend.getViewer(i));
                if (slot != Ledger.NONE && ledger.channel(slot) == mend.getChannel(i)) {
                    staying.put(mend.getViewer(i), NO_BOUND);
                }
            }
            long installedVersion = Math.max(knownVersion, mend.getTableVersion());
            Long2IntMap lowest = history.lowestKbpsSince(installedVersion, staying::get);
            for (int i = 0; i < count; i++) {
                int slot = ledger.slotOf(mend.getViewer(i));
                bounded.addMostKbps(
                        lowest.getOrDefault(mend.getViewer(i), slot == Ledger.NONE ? 0 : ledger.kbps(slot)));
            }
        }
        return bounded.build();
    }

    /**
     * Adds to a mend's answer whoever has a number that a lost fallback may have used too, and would otherwise keep it.
     * Such a viewer cannot tell the two assignments apart.
     */
    static void renumber(Mend mend, Ledger ledger, SiteRecord.Builder answer) {
        if (mend.getWitnessed() || mend.getAboveVersion() == 0) {
            return;
        }
        LongSet named = new LongOpenHashSet();
        answer.getChangesList().forEach(change -> named.add(change.getViewer()));
        for (int slot = 0; slot < ledger.size(); slot++) {
            if (ledger.number(slot) > mend.getTableVersion() && !named.contains(ledger.viewer(slot))) {
                answer.addChangesBuilder()
                        .setViewer(ledger.viewer(slot))
                        .setChannel(ledger.channel(slot))
                        .setKbps(ledger.kbps(slot))
                        .setAddress(ledger.address(slot))
                        .setSource(ledger.source(slot))
                        .setReason(ledger.reason(slot))
                        .setRationed(ledger.isRationed(slot));
            }
        }
    }
}
