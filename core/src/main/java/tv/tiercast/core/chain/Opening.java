package tv.tiercast.core.chain;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.plan.Measurements;
import tv.tiercast.core.plan.SitePlanner;
import tv.tiercast.core.plan.Work;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Owner;
import tv.tiercast.protocol.ledger.Renewal;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.SiteSnapshot;
import tv.tiercast.protocol.ledger.TicketTerm;
import tv.tiercast.protocol.site.UnheardCut;

/**
 * The ledger with which a new owner starts. It keeps every request that a viewer may have been answered for, and raises
 * nobody above a tier that it surely had.
 */
final class Opening {
    /** Has the members, their requests and the holds. */
    private final Ledger newest;

    /** The newest that was surely delivered. */
    private final Ledger sure;

    /** The table beneath a standby's fallback, if that fallback is the sure ledger. */
    private final @Nullable Ledger beforeFallback;

    private final @Nullable Ledger logged;

    /**
     * @param table as the forwarder has it after the fence, or a newer copy
     * @param delivered the same under its fallback, if one stands
     * @param stored null if the grant came without it
     * @param alone whether the table {@link TableCopy#isWholeUnder is whole}
     */
    Opening(Ledger table, Ledger delivered, @Nullable Chain stored, boolean alone) {
        Chain log = alone ? null : stored;
        logged = stored == null ? null : stored.end();
        newest = log != null && isLater(log.end(), table) ? log.end() : delivered;
        // Release 0.5.0 named no revision, and its log does not say what was delivered.
        boolean logIsSurer =
                log != null && isLater(log.base(), table) && log.base().budget().getRevision() > 0;
        sure = log != null && logIsSurer ? log.base() : delivered;
        beforeFallback = !logIsSurer && delivered.version() > table.version() ? table : null;
    }

    /** Versions order only one history. A log that was restored counts on by itself, but under no later owner. */
    private static boolean isLater(Ledger one, Ledger other) {
        int byEpoch = Long.compare(one.owner().getEpoch(), other.owner().getEpoch());
        return byEpoch != 0 ? byEpoch > 0 : one.version() > other.version();
    }

    /** An older catalog would take away channels and tiers that viewers have. */
    boolean canBeFittedUnder(Lineup catalog) {
        return catalog.version() >= newest.configVersion();
    }

    /** Whether it may hold requests that the forwarder has never delivered. */
    boolean restsOnLog() {
        return newest.equals(logged);
    }

    /** These two are from before it is fitted. */
    Budget budget() {
        return newest.budget();
    }

    long loadKbps() {
        return newest.amendedBy(lowerings()).loadKbps();
    }

    /** Fits it without measurements, and gives every viewer this version as its number. */
    SiteSnapshot fit(
            Owner owner,
            long version,
            Lineup catalog,
            Function<Ledger, Budget> budgetFor,
            long siteNowMs,
            long wallMs) {
        Ledger owned = new Ledger(newest);
        owned.apply(Steps.skipping(owned.site(), owned.version() + 1).toBuilder()
                .setOwner(owner)
                .addAllRenewals(lostTerms())
                .setWallMs(wallMs)
                .build());
        Ledger opened = owned.amendedBy(lowerings());
        UnheardCut standbysCut = beforeFallback == null
                ? UnheardCut.getDefaultInstance()
                : beforeFallback.uplink().setCutKbps(sure.budgetKbps()).build();
        SiteRecord.Builder fitted = new SitePlanner()
                .plan(
                        opened,
                        catalog,
                        new Measurements(),
                        Work.opening(budgetFor.apply(opened), standbysCut),
                        siteNowMs);
        opened.apply(requireNonNull(fitted).setWallMs(wallMs).build());
        return opened.snapshot().toBuilder()
                .setVersion(version)
                .clearNumber()
                .addAllNumber(Collections.nCopies(opened.size(), version))
                .build();
    }

    /** The terms of tickets that only the log has kept. */
    private List<Renewal> lostTerms() {
        List<Renewal> terms = new ArrayList<>();
        for (int slot = 0; logged != null && slot < newest.size(); slot++) {
            int was = logged.slotOf(newest, slot);
            if (was != Ledger.NONE
                    && logged.rank(was) == newest.rank(slot)
                    && isShortFormOf(newest.ticket(slot), logged.ticket(was))) {
                terms.add(Renewal.newBuilder()
                        .setViewer(newest.viewer(slot))
                        .setTicket(logged.ticket(was))
                        .build());
            }
        }
        return terms;
    }

    /** A forwarder of 0.5.0 keeps no term, and one of 0.6.0 keeps it without its priority. */
    private static boolean isShortFormOf(TicketTerm kept, TicketTerm whole) {
        return kept.equals(TicketTerm.getDefaultInstance())
                ? !whole.equals(kept)
                : kept.getPriorityValue() == 0
                        && whole.getPriorityValue() != 0
                        && kept.getIssuedUs() == whole.getIssuedUs()
                        && kept.getExpiresS() == whole.getExpiresS();
    }

    /** Puts each viewer that has the same channel in both ledgers on the lower of its tiers. */
    private List<Change> lowerings() {
        List<Change> changes = new ArrayList<>();
        for (int slot = 0; slot < newest.size(); slot++) {
            int was = sure.slotOf(newest, slot);
            if (was != Ledger.NONE && sure.channel(was) == newest.channel(slot) && sure.kbps(was) < newest.kbps(slot)) {
                changes.add(Change.newBuilder()
                        .setViewer(sure.viewer(was))
                        .setChannel(sure.channel(was))
                        .setKbps(sure.kbps(was))
                        .setAddress(sure.address(was))
                        .setSource(sure.source(was))
                        .setReason(sure.reason(was))
                        .setRationed(sure.isRationed(was))
                        .build());
            }
        }
        return changes;
    }
}
