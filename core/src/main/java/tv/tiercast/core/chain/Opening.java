package tv.tiercast.core.chain;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.LinkKbps;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.plan.Measurements;
import tv.tiercast.core.plan.SitePlanner;
import tv.tiercast.core.plan.Work;
import tv.tiercast.protocol.chain.ChainStep;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Owner;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.Renewal;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.SiteSnapshot;
import tv.tiercast.protocol.ledger.TicketTerm;
import tv.tiercast.protocol.site.UnheardCut;

/** The ledger with which a new owner starts: its {@link OpeningSource}, fitted to the budget without measurements. */
final class Opening {
    private final OpeningSource source;
    private final Ledger newest;
    private final long tableVersion;
    private final UnheardCut standbysCut;
    private final @Nullable Ledger logged;

    /**
     * @param copy has the table that the forwarder has after the fence, or a newer one
     * @param stored null if the grant came without it
     * @param alone whether the table {@link TableCopy#isWholeUnder is whole}
     */
    Opening(TableCopy copy, @Nullable Chain stored, boolean alone) {
        Ledger table = copy.table();
        Ledger delivered = copy.delivered();
        source = OpeningSource.of(copy, alone ? null : stored);
        newest =
                source.lowerings().isEmpty() ? source.ledger() : source.ledger().amendedBy(source.lowerings());
        tableVersion = table.version();
        logged = stored == null ? null : stored.end();
        standbysCut = source.sure().equals(delivered) && delivered.version() > table.version()
                ? cutBetween(table, delivered)
                : UnheardCut.getDefaultInstance();
    }

    private static UnheardCut cutBetween(Ledger table, Ledger fallenBack) {
        UnheardCut.Builder cut = table.uplink().setCutKbps(fallenBack.budgetKbps());
        for (int link = 1; link < table.tree().size(); link++) {
            if (fallenBack.budgetKbps(link) < table.loadKbps(link)) {
                cut.putLinks(
                        table.tree().name(link),
                        UnheardCut.newBuilder()
                                .setCutKbps(fallenBack.budgetKbps(link))
                                .setBudgetKbps(table.budgetKbps(link))
                                .setLoadKbps(table.loadKbps(link))
                                .build());
            }
        }
        return cut.build();
    }

    OpeningSource source() {
        return source;
    }

    /** Before it is fitted. */
    LinkKbps loads() {
        return LinkKbps.carriedBy(newest);
    }

    /** An older catalog would take away channels and tiers that viewers have. */
    boolean canBeFittedUnder(Lineup catalog) {
        return catalog.version() >= newest.configVersion();
    }

    /** Fits it without measurements, and gives every viewer this version as its number. */
    SiteSnapshot fit(
            Owner owner,
            long version,
            Lineup catalog,
            Function<Ledger, Budget> budgetFor,
            long siteNowMs,
            long wallMs) {
        Ledger owned = new Ledger(source.ledger());
        owned.apply(Steps.skipping(owned.site(), owned.version() + 1).toBuilder()
                .setOwner(owner)
                .addAllRenewals(lostTerms())
                .setWallMs(wallMs)
                .build());
        // Lowering some members of a group can add to the load, so no record may follow that but the fit.
        Ledger start = source.lowerings().isEmpty() ? owned : owned.amendedBy(source.lowerings());
        Budget budget = budgetFor.apply(start);
        Work work = Work.opening(budget, standbysCut);
        UnaryOperator<Ledger> fitting = ledger -> {
            SiteRecord.Builder record = new SitePlanner().plan(ledger, catalog, new Measurements(), work, siteNowMs);
            ledger.apply(requireNonNull(record).setWallMs(wallMs).build());
            return ledger;
        };
        Ledger opened = start;
        if (fitsAsItIs(start, catalog, budget)) {
            opened.apply(Steps.skipping(opened.site(), opened.version() + 1).toBuilder()
                    .setBudget(budget)
                    .setWallMs(wallMs)
                    .build());
        } else {
            opened = source.rollsForward() ? fitDoubtedLast(start, fitting) : fitting.apply(start);
        }
        Invariants.require(opened.size() == newest.size(), "an opening keeps every viewer");
        return opened.snapshot().toBuilder()
                .setVersion(version)
                .clearNumber()
                .addAllNumber(Collections.nCopies(opened.size(), version))
                .build();
    }

    /** A table that its last owner has planned for this very uplink and lineup needs no plan, which would look at every viewer. */
    private boolean fitsAsItIs(Ledger table, Lineup catalog, Budget budget) {
        return !source.rollsForward()
                && newest.version() == tableVersion
                && table.parked() == 0
                && LinkKbps.allowedBy(table.budget()).equals(LinkKbps.allowedBy(budget))
                && table.tree().updatedTo(budget).equals(table.tree())
                && catalog.under(budget).isThatOf(table);
    }

    /**
     * Among equal priorities, those whose requests are in doubt are parked first. The planner resumes a parked viewer at the
     * cost of lower priorities but never of its equals, so they begin on the slate if that spares a viewer who was watching.
     */
    private Ledger fitDoubtedLast(Ledger owned, UnaryOperator<Ledger> fitting) {
        Ledger plain = fitting.apply(new Ledger(owned));
        int rank = parkedWatchers(plain).map(newest::rank).min().orElse(Ledger.NONE);
        List<Change> yielding = IntStream.range(0, newest.size())
                .filter(slot -> newest.rank(slot) == rank && newest.kbps(slot) > 0 && source.isInDoubt(slot))
                .mapToObj(slot -> Change.newBuilder()
                        .setViewer(newest.viewer(slot))
                        .setChannel(newest.channel(slot))
                        .setReason(Reason.BUDGET)
                        .setRationed(true)
                        .build())
                .toList();
        if (yielding.isEmpty()) {
            return plain;
        }
        Ledger yielded = fitting.apply(owned.amendedBy(yielding));
        ToLongFunction<Ledger> harmed = fitted ->
                parkedWatchers(fitted).filter(slot -> newest.rank(slot) <= rank).count();
        return harmed.applyAsLong(yielded) < harmed.applyAsLong(plain) ? yielded : plain;
    }

    /** Whether a further cut parks a viewer that was watching, while a request in doubt might have given way. */
    boolean parksBesideDoubt(Ledger opened, Ledger cut) {
        return cut.parked() > opened.parked()
                && IntStream.range(0, newest.size()).anyMatch(source::isInDoubt);
    }

    /** The source's slots of the viewers that were surely watching their channels, and that this ledger parks. */
    private IntStream parkedWatchers(Ledger fitted) {
        return IntStream.range(0, newest.size())
                .filter(slot -> newest.kbps(slot) > 0
                        && fitted.kbps(fitted.slotOf(newest, slot)) == 0
                        && !source.isInDoubt(slot));
    }

    /** The step that stores what {@link #fit} has made. */
    ChainStep stepOf(SiteSnapshot fitted, Ledger opened) {
        ChainStep step = Steps.of(fitted).toBuilder().setSource(source.number()).build();
        return HiddenCuts.addTo(SiteFacts.of(opened).countedIn(step), opened, source.sure(), tableVersion);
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
