package tv.tiercast.core.chain;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.LedgerDifference;
import tv.tiercast.protocol.chain.ChainStep;
import tv.tiercast.protocol.ledger.Change;

/**
 * What an opening starts from. Nobody can tell a restarted forwarder's own disk from an older copy, so a stored step that the
 * table lacks may have been delivered, and its viewers told. Only a party that knows otherwise may drop such a step. Everyone
 * else rolls it forward, whole, which is why a request can be admitted after one commit.
 *
 * @param ledger has every request that may have been delivered
 * @param lowerings what a delivered cut has done, and the ledger has missed
 * @param sure the newest ledger that is known to have been delivered
 * @param number the newest version that went into it, as {@link ChainStep#getSource} keeps it
 * @param rollsForward whether it has steps that the table lacks
 * @param fromLog whether those come from the log
 */
record OpeningSource(
        Ledger ledger, List<Change> lowerings, Ledger sure, long number, boolean rollsForward, boolean fromLog) {
    /**
     * @param copy has the table that the forwarder has after the fence, or a newer one
     * @param log null if the table {@link TableCopy#isWholeUnder is whole}
     */
    static OpeningSource of(TableCopy copy, @Nullable Chain log) {
        Ledger table = copy.table();
        Ledger delivered = copy.delivered();
        Ledger sent = copy.unconfirmed();
        boolean fellBack = copy.fallback() != null;
        if (log != null && isLater(log.end(), sent == null ? table : sent)) {
            return ofLog(log, table, delivered, fellBack);
        }
        if (sent == null) {
            return new OpeningSource(delivered, List.of(), delivered, table.version(), false, false);
        }
        return new OpeningSource(
                sent, fellBack ? lowerings(sent, delivered) : List.of(), delivered, sent.version(), true, false);
    }

    private static OpeningSource ofLog(Chain log, Ledger table, Ledger delivered, boolean fellBack) {
        Ledger end = log.end();
        List<ChainStep> tail = log.tail();
        // An opening ends the tail before it, and only the cut that goes with it can follow it unconfirmed.
        long logged = !tail.isEmpty() && tail.get(0).hasOpening() ? tail.get(0).getSource() : end.version();
        boolean tableIsOld = isLater(log.base(), table);
        boolean missedACut = !tableIsOld && (fellBack || table.version() > logged);
        // Controllers that planned the records themselves named no revision, and did not log what was delivered.
        boolean takesLower = missedACut || end.budget().getRevision() == 0;
        return new OpeningSource(
                end,
                takesLower ? lowerings(end, delivered) : List.of(),
                tableIsOld ? log.base() : delivered,
                Math.max(logged, table.version()),
                true,
                true);
    }

    /** Whether this viewer's join or channel change may never have been delivered. */
    boolean isInDoubt(int slot) {
        int was = sure.slotOf(ledger, slot);
        return was == Ledger.NONE || sure.channel(was) != ledger.channel(slot);
    }

    /** Versions order only one history. A log that was restored counts on by itself, but under no later owner. */
    private static boolean isLater(Ledger one, Ledger other) {
        int byEpoch = Long.compare(one.owner().getEpoch(), other.owner().getEpoch());
        return byEpoch != 0 ? byEpoch > 0 : one.version() > other.version();
    }

    /** Gives each viewer the lower of its two tiers of one channel. */
    private static List<Change> lowerings(Ledger stored, Ledger cut) {
        List<Change> lowerings = new ArrayList<>();
        for (int slot = 0; slot < stored.size(); slot++) {
            int was = cut.slotOf(stored, slot);
            if (was != Ledger.NONE && cut.channel(was) == stored.channel(slot) && cut.kbps(was) < stored.kbps(slot)) {
                lowerings.add(LedgerDifference.stayOf(cut, was)
                        .setReturnsToKbps(cut.returnsToKbps(was))
                        .build());
            }
        }
        return lowerings;
    }
}
