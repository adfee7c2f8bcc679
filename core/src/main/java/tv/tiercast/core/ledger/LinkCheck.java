package tv.tiercast.core.ledger;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Renewal;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.TicketTerm;
import tv.tiercast.runtime.BadInputException;

/** Checks that records leave each link below the uplink within its budget, without touching the ledger. */
final class LinkCheck {
    /** Where a viewer is. One that has gone is on the slate. */
    private record Place(int link, long copy, int channel, int kbps) {}

    private static final Place NOWHERE = new Place(LinkTree.UPLINK, Copies.MULTICAST, 0, 0);

    private final Ledger ledger;
    private final LinkLoads loads;
    private final Long2ObjectMap<Place> moved;

    private LinkCheck(Ledger ledger, LinkLoads present, int changes) {
        this.ledger = ledger;
        this.loads = present.preview(changes);
        this.moved = new Long2ObjectOpenHashMap<>(changes);
    }

    /** Throws {@link RejectedRecordException}. The records must have passed every other check. */
    static void check(Ledger ledger, List<SiteRecord> records) {
        LinkLoads present = ledger.linkLoads();
        boolean recounts = false;
        for (int i = 0; i < records.size(); i++) {
            recounts |= records.get(i).hasBudget()
                    && !countsAlike(ledger, records.get(i).getBudget());
        }
        if (recounts) {
            Ledger copy = new Ledger(ledger);
            for (SiteRecord record : records) {
                copy.applyChecked(record);
                checkLoads(copy);
            }
        } else if (present != null && !records.isEmpty()) {
            LinkCheck check = new LinkCheck(ledger, present, records.get(0).getChangesCount());
            Budget budget = ledger.budget();
            for (SiteRecord record : records) {
                budget = record.hasBudget() ? record.getBudget() : budget;
                check.add(record);
                checkLoads(ledger.site(), record.getVersion(), check.loads, budget);
            }
        }
    }

    static void checkLoads(Ledger ledger) {
        LinkLoads loads = ledger.linkLoads();
        if (loads != null) {
            checkLoads(ledger.site(), ledger.version(), loads, ledger.budget());
        }
    }

    /** Throws {@link RejectedRecordException} if the budget's links are no tree. */
    static LinkTree treeOf(Ledger ledger, Budget budget) {
        try {
            return ledger.tree().updatedTo(budget);
        } catch (BadInputException e) {
            throw RecordCheck.malformed(ledger.site(), String.valueOf(e.getMessage()));
        }
    }

    private static boolean countsAlike(Ledger ledger, Budget budget) {
        Charges charges = ledger.groups().charges();
        return treeOf(ledger, budget).equals(ledger.tree())
                && (ledger.tree().isEmpty()
                        || charges.updatedTo(budget.getTiers()).equals(charges));
    }

    private static void checkLoads(int site, long version, LinkLoads loads, Budget budget) {
        int link = loads.firstOver(budget);
        if (link != Ledger.NONE) {
            throw new RejectedRecordException(
                    RejectedRecordException.Kind.OVER_BUDGET,
                    site,
                    "version " + version + " needs " + loads.loadKbps(link) + " kbit/s on link '"
                            + loads.tree().name(link) + "', of a budget of "
                            + Budgets.effectiveKbps(LinkBudgets.of(budget, link)));
        }
    }

    private void add(SiteRecord record) {
        for (Change change : record.getChangesList()) {
            Place from = placeOf(change.getViewer());
            Place to = Priorities.isValid(change.getPriority())
                    ? placeBy(change.getViewer(), change.getTicket(), change.getChannel(), change.getKbps())
                    : new Place(from.link, from.copy, change.getChannel(), change.getKbps());
            move(change.getViewer(), from, change.getGone() ? NOWHERE : to);
        }
        for (Renewal renewal : record.getRenewalsList()) {
            Place from = placeOf(renewal.getViewer());
            move(renewal.getViewer(), from, placeBy(renewal.getViewer(), renewal.getTicket(), from.channel, from.kbps));
        }
    }

    private Place placeBy(long viewer, TicketTerm ticket, int channel, int kbps) {
        return new Place(loads.tree().linkOf(ticket.getPort()), Copies.of(viewer, ticket), channel, kbps);
    }

    private Place placeOf(long viewer) {
        Place place = moved.get(viewer);
        if (place != null) {
            return place;
        }
        int slot = ledger.slotOf(viewer);
        return slot == Ledger.NONE
                ? NOWHERE
                : new Place(ledger.link(slot), ledger.copy(slot), ledger.channel(slot), ledger.kbps(slot));
    }

    private void move(long viewer, Place from, Place to) {
        loads.count(to.link, to.copy, to.channel, to.kbps, 1);
        loads.count(from.link, from.copy, from.channel, from.kbps, -1);
        moved.put(viewer, to);
    }
}
