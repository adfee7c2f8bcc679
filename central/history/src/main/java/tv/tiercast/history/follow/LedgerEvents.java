package tv.tiercast.history.follow;

import static tv.tiercast.core.ledger.LedgerDifference.placeOf;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.chain.Chain;
import tv.tiercast.core.chain.Steps;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.LinkBudgets;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.history.row.PastEvent;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.ChangeOrBuilder;
import tv.tiercast.protocol.ledger.LinkBudget;
import tv.tiercast.protocol.ledger.Owner;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.Refusal;
import tv.tiercast.protocol.ledger.SiteRecord;

/** What a change of a ledger means for its viewers and its site. The events lack their site and their time. */
final class LedgerEvents {
    private LedgerEvents() {}

    static void refusalsOf(SiteRecord record, Ledger before, Consumer<PastEvent.Builder> events) {
        record.getRefusalsList()
                .forEach(refusal -> events.accept(of(refusal, before).setVersion(record.getVersion())));
    }

    static PastEvent.Builder of(Refusal refusal, Ledger ledger) {
        PastEvent.Builder event = about(refusal.getViewer(), ledger, ledger.slotOf(refusal.getViewer()))
                .setKind(PastEvent.Kind.REFUSED)
                .setChannel(refusal.getChannel())
                .setReasonValue(refusal.getReasonValue())
                .setKbps(refusal.getNeededKbps())
                .setDetail(refusal.getLink())
                .setFreeKbps(refusal.getFreeKbps());
        return Priorities.isValid(refusal.getPriority())
                ? event.setPriority(refusal.getPriority()).setDevice(refusal.getDevice())
                : event;
    }

    /** Applies a record that has a change for each viewer that it moves, and returns the ledger after it. */
    static Ledger follow(SiteRecord record, Ledger before, Consumer<PastEvent.Builder> events) {
        Consumer<PastEvent.Builder> numbered = event -> events.accept(event.setVersion(record.getVersion()));
        ofOwner(before, record.hasOwner() ? record.getOwner() : before.owner(), numbered);
        if (record.hasBudget()) {
            ofBudget(before.budget(), record.getBudget(), numbered);
        }
        List<PastEvent.Builder> moves = new ArrayList<>();
        record.getChangesList().forEach(change -> of(change, before, moves::add));
        Ledger after = Chain.follow(before, Steps.of(record));

        Set<Long> remarked = new LinkedHashSet<>(record.getNewClaimsList());
        remarked.addAll(record.getLapsedClaimsList());
        // A roll call leaves out whoever has a new number, so each of those needs an event.
        for (Change change : record.getChangesList()) {
            int slot = after.slotOf(change.getViewer());
            if (slot != Ledger.NONE && after.number(slot) == record.getVersion()) {
                remarked.add(change.getViewer());
            }
        }
        for (PastEvent.Builder move : moves) {
            remarked.remove(move.getViewer());
            int slot = after.slotOf(move.getViewer());
            numbered.accept(move.setRationed(slot != Ledger.NONE && after.isRationed(slot)));
        }
        for (long viewer : remarked) {
            if (after.contains(viewer)) {
                numbered.accept(stayed(after, after.slotOf(viewer)));
            }
        }
        return after;
    }

    /** @param cut one that came and went between the two */
    static void between(Ledger before, @Nullable SiteRecord cut, Ledger after, Consumer<PastEvent.Builder> events) {
        if (cut == null) {
            between(before, before.budget(), after, events);
            return;
        }
        Consumer<PastEvent.Builder> numbered = event -> events.accept(event.setVersion(cut.getVersion()));
        ofBudget(before.budget(), cut.getBudget(), numbered);
        cut.getChangesList().forEach(change -> of(change, before, numbered));
        between(before.amendedBy(cut.getChangesList()), cut.getBudget(), after, events);
    }

    private static void between(Ledger before, Budget earlier, Ledger after, Consumer<PastEvent.Builder> events) {
        Consumer<PastEvent.Builder> numbered = event -> events.accept(event.setVersion(after.version()));
        ofOwner(before, after.owner(), numbered);
        ofBudget(earlier, after.budget(), numbered);
        for (int slot = 0; slot < after.size(); slot++) {
            of(placeOf(after, slot), before, numbered);
        }
        for (int slot = 0; slot < before.size(); slot++) {
            if (after.slotOf(before, slot) == Ledger.NONE) {
                of(Change.newBuilder().setViewer(before.viewer(slot)).setGone(true), before, numbered);
            }
        }
    }

    /** For a ledger that the site may have come to long ago. Only its owner is news, and its viewers are listed as they stand. */
    static void found(Ledger before, Ledger after, Consumer<PastEvent.Builder> events) {
        ofOwner(before, after.owner(), event -> events.accept(event.setVersion(after.version())));
        stayedSince(after.version(), after, events);
    }

    static void stayedSince(long version, Ledger ledger, Consumer<PastEvent.Builder> events) {
        for (int slot = 0; slot < ledger.size(); slot++) {
            if (ledger.number(slot) <= version) {
                events.accept(stayed(ledger, slot).setVersion(ledger.number(slot)));
            }
        }
    }

    private static PastEvent.Builder stayed(Ledger ledger, int slot) {
        return placed(placeOf(ledger, slot), ledger, slot).setKind(PastEvent.Kind.STAYED);
    }

    private static void of(ChangeOrBuilder change, Ledger before, Consumer<PastEvent.Builder> events) {
        int slot = before.slotOf(change.getViewer());
        boolean ranked = Priorities.isValid(change.getPriority());
        PastEvent.Kind kind;
        if (change.getGone()) {
            kind = slot == Ledger.NONE ? null : PastEvent.Kind.LEFT;
        } else if (slot == Ledger.NONE) {
            kind = PastEvent.Kind.JOINED;
        } else if (change.getChannel() != before.channel(slot)
                || (ranked && change.getRequestKey() != before.requestKey(slot))) {
            kind = PastEvent.Kind.TUNED;
        } else {
            boolean moved =
                    change.getKbps() != before.kbps(slot) || (ranked && change.getPriority() != before.priority(slot));
            kind = moved
                    ? PastEvent.Kind.MOVED
                    : change.getRationed() != before.isRationed(slot) ? PastEvent.Kind.STAYED : null;
        }
        if (kind != null) {
            events.accept(placed(change, before, slot).setKind(kind));
        }
    }

    private static void ofOwner(Ledger before, Owner owner, Consumer<PastEvent.Builder> events) {
        if (owner.getEpoch() != before.owner().getEpoch()) {
            boolean other = !owner.getReplaced().isEmpty();
            events.accept(PastEvent.newBuilder()
                    .setKind(other ? PastEvent.Kind.TAKEOVER : PastEvent.Kind.OPENED)
                    .setDetail(nameOn(owner.getCertificate())
                            + (other ? ", in place of " + nameOn(owner.getReplaced()) : "")));
        }
    }

    private static void ofBudget(Budget earlier, Budget budget, Consumer<PastEvent.Builder> events) {
        long fromKbps = Budgets.effectiveKbps(earlier);
        if (Budgets.effectiveKbps(budget) != fromKbps) {
            events.accept(PastEvent.newBuilder()
                    .setKind(PastEvent.Kind.BUDGET)
                    .setKbps(Budgets.effectiveKbps(budget))
                    .setFromKbps(fromKbps)
                    .setDetail(BudgetSource.of(budget).words()));
        }
        for (LinkBudget link : budget.getLinksList()) {
            Budget was = LinkBudgets.named(earlier, link.getConfig().getName());
            long wasKbps = was == null ? link.getBudget().getBaseKbps() : Budgets.effectiveKbps(was);
            if (Budgets.effectiveKbps(link.getBudget()) != wasKbps) {
                events.accept(PastEvent.newBuilder()
                        .setKind(PastEvent.Kind.LINK_BUDGET)
                        .setKbps(Budgets.effectiveKbps(link.getBudget()))
                        .setFromKbps(wasKbps)
                        .setDetail(link.getConfig().getName() + ": "
                                + BudgetSource.of(link.getBudget()).words()));
            }
        }
    }

    /** Without its serial number and date. */
    private static String nameOn(String certificate) {
        return certificate.replaceFirst(" \\(.*", "");
    }

    private static PastEvent.Builder placed(ChangeOrBuilder change, Ledger before, int slot) {
        PastEvent.Builder event = about(change.getViewer(), before, slot)
                .setChannel(change.getChannel())
                .setKbps(change.getKbps())
                .setReasonValue(change.getReasonValue())
                .setRationed(change.getRationed())
                .setCeilingKbps(change.getCeilingKbps())
                .setLossPpm(change.getLossPpm());
        return Priorities.isValid(change.getPriority())
                ? event.setPriority(change.getPriority()).setDevice(change.getDevice())
                : event;
    }

    static boolean isForBudget(Reason reason) {
        return reason == Reason.BUDGET || reason == Reason.PRIORITY;
    }

    private static PastEvent.Builder about(long viewer, Ledger before, int slot) {
        PastEvent.Builder event = PastEvent.newBuilder().setViewer(viewer);
        return slot == Ledger.NONE
                ? event
                : event.setFromChannel(before.channel(slot))
                        .setFromKbps(before.kbps(slot))
                        .setPriority(before.priority(slot))
                        .setDevice(before.device(slot));
    }
}
