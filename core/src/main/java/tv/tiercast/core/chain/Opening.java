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
import tv.tiercast.protocol.chain.ChainStep;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Owner;
import tv.tiercast.protocol.ledger.Renewal;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.SiteSnapshot;
import tv.tiercast.protocol.ledger.TicketTerm;
import tv.tiercast.protocol.site.UnheardCut;

/** The ledger with which a new owner starts: what was surely delivered, and what viewers may have heard beyond that. */
final class Opening {
    /** Has the holds, the leaves and the refusals. */
    private final Ledger newest;

    /** The newest that was surely delivered. */
    private final Ledger sure;

    private final long tableVersion;
    private final RecordsInDoubt doubted;
    private final UnheardCut standbysCut;
    private final @Nullable Ledger logged;

    /**
     * @param copy has the table that the forwarder has after the fence, or a newer one
     * @param stored null if the grant came without it
     * @param alone whether the table {@link TableCopy#isWholeUnder is whole}
     */
    Opening(TableCopy copy, @Nullable Chain stored, boolean alone, SiteWorld world) {
        Ledger table = copy.table();
        Ledger delivered = copy.delivered();
        Ledger unconfirmed = copy.unconfirmed();
        tableVersion = table.version();
        logged = stored == null ? null : stored.end();
        if (!alone && stored != null && isLater(stored.end(), table)) {
            Ledger known = knownDelivered(stored, delivered, world);
            boolean logIsSurer = isLater(known, table);
            sure = logIsSurer ? known : delivered;
            newest = known.version() == stored.end().version() ? known : stored.end();
            doubted = new RecordsInDoubt(sure, logIsSurer, newest, world::heldNumber);
        } else if (unconfirmed != null && world.surroundings().witnessMissing()) {
            sure = delivered;
            newest = unconfirmed; // a standby may have told of it
            doubted = new RecordsInDoubt(sure, false, newest, world::heldNumber);
        } else {
            sure = delivered;
            newest = delivered;
            doubted = RecordsInDoubt.untold(delivered, unconfirmed == null ? delivered : unconfirmed);
        }
        standbysCut = sure.equals(delivered) && delivered.version() > table.version()
                ? table.uplink().setCutKbps(delivered.budgetKbps()).build()
                : UnheardCut.getDefaultInstance();
    }

    /** The log's base, or a later step whose number a viewer holds. */
    private static Ledger knownDelivered(Chain log, Ledger delivered, SiteWorld world) {
        long version = log.base().version();
        for (int slot = 0; slot < log.end().size(); slot++) {
            long held = world.heldNumber(log.end().viewer(slot));
            if (held > Math.max(version, delivered.version()) && log.countThrough(held) > 0) {
                version = held;
            }
        }
        Ledger known = log.at(version);
        // Releases up to 0.6.0 named no revision. They answered from their log, which does not say what was delivered.
        return known.budget().getRevision() > 0 ? known : known.amendedBy(RecordsInDoubt.lowerings(delivered, known));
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

    /** Whether it may hold moves that the forwarder has never delivered. */
    boolean restsOnLog() {
        return newest.equals(logged);
    }

    /** Whether a word from a viewer could still change it. */
    boolean awaitsViewers() {
        return doubted.guesses();
    }

    /** These two are from before it is fitted. */
    Budget budget() {
        return newest.budget();
    }

    long loadKbps() {
        return newest.amendedBy(doubted.undoing()).loadKbps();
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
                .addAllRefusals(doubted.withdrawals())
                .setWallMs(wallMs)
                .build());
        Ledger opened = owned.amendedBy(doubted.undoing());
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

    /** The step that stores what {@link #fit} has made. */
    ChainStep stepOf(SiteSnapshot fitted, Ledger opened) {
        return HiddenCuts.addTo(Steps.of(fitted), opened, sure, tableVersion);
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
}
