package tv.tiercast.forwarder;

import com.google.common.base.Ascii;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.Groups;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.LinkBudgets;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.forwarder.Handoffs.Handoff;
import tv.tiercast.forwarder.plane.Feed;
import tv.tiercast.protocol.forwarder.Counters;
import tv.tiercast.protocol.forwarder.Decision;
import tv.tiercast.protocol.forwarder.Delivery;
import tv.tiercast.protocol.forwarder.GroupCounter;
import tv.tiercast.protocol.forwarder.Holding;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.vitals.NodeVitals;

/** Puts what a site delivers into the protocol's messages. */
final class Readouts {
    /** A count that took longer to read is read again, since it could be of any moment in between. */
    private static final long QUICK_READ_US = 10_000;

    private static final int MOST_READS = 3;
    private static final int MAX_VERSION_CHARS = 40;

    private Readouts() {}

    static Delivery whole(Fanout fanout, long nowUs) {
        Delivery.Builder delivery = header(fanout, nowUs).setWhole(true);
        Holding.Builder holding = Holding.newBuilder();
        for (int slot = 0; slot < fanout.ledger().size(); slot++) {
            delivery.addHoldings(holding(fanout, fanout.ledger().viewer(slot), holding));
        }
        return delivery.build();
    }

    static Delivery changes(Fanout fanout, LongList viewers, long nowUs, long savingUs) {
        Delivery.Builder delivery = header(fanout, nowUs).setSavingUs(savingUs);
        Holding.Builder holding = Holding.newBuilder();
        LongOpenHashSet listed = new LongOpenHashSet(viewers.size());
        for (int i = 0; i < viewers.size(); i++) {
            if (listed.add(viewers.getLong(i))) {
                delivery.addHoldings(holding(fanout, viewers.getLong(i), holding));
            }
        }
        return delivery.build();
    }

    /** What an install holds, when it follows {@code base}: its snapshot, or else the table so far. */
    static List<Decision> decisions(Ledger base, boolean baseIsSnapshot, List<SiteRecord> records) {
        List<Decision> decisions = new ArrayList<>(records.size() + 1);
        Budget budget = base.budget();
        if (baseIsSnapshot) {
            decisions.add(under(budget).setSnapshot(base.snapshot()).build());
        }
        for (SiteRecord record : records) {
            budget = record.hasBudget() ? record.getBudget() : budget;
            decisions.add(under(budget).setRecord(record).build());
        }
        return decisions;
    }

    static Decision fallback(SiteRecord record) {
        return under(record.getBudget()).setFallback(record).build();
    }

    private static Decision.Builder under(Budget budget) {
        Decision.Builder decision = Decision.newBuilder().setBudgetKbps(Budgets.effectiveKbps(budget));
        return budget.getLinksCount() == 0
                ? decision
                : decision.putAllLinkBudgetKbps(LinkBudgets.effectiveKbpsByName(budget));
    }

    /** Reading the clock may end overdue handoffs. */
    static Counters.Builder counters(Fanout fanout, LongSupplier clockUs, boolean byGroup) {
        long nowUs;
        long sentBytes;
        int handoffs;
        int reads = 0;
        do {
            nowUs = clockUs.getAsLong();
            handoffs = fanout.handoffs().size();
            sentBytes = fanout.plane().sentBytes(nowUs);
        } while ((clockUs.getAsLong() - nowUs > QUICK_READ_US && ++reads < MOST_READS)
                || handoffs != fanout.handoffs().size());
        OpenGroups traffic = fanout.traffic();
        Counters.Builder counters =
                Counters.newBuilder().setAtUs(nowUs).setSentBytes(sentBytes).setLoadKbps(traffic.loadKbps());
        if (byGroup) {
            Map<Long, Handoff> topLeavers = new HashMap<>();
            for (Handoff handoff : fanout.handoffs().all()) {
                topLeavers.merge(handoff.group(), handoff, (a, b) -> fanout.rankOf(a) <= fanout.rankOf(b) ? a : b);
            }
            for (long group : traffic.groups()) {
                GroupCounter.Builder counter = groupCounter(fanout, group, topLeavers);
                Feed feed =
                        new Feed(counter.getChannel(), counter.getKbps(), counter.getAddress(), counter.getSource());
                counters.addGroups(
                        counter.setSentBytes(fanout.plane().sentBytes(feed, nowUs - traffic.openedAtUs(group))));
            }
        }
        return counters;
    }

    /** A relay or a monitor, for the status. */
    static NodeVitals attached(String role, String version) {
        return NodeVitals.newBuilder()
                .setRole(role)
                .setVersion(Ascii.truncate(version, MAX_VERSION_CHARS, "..."))
                .build();
    }

    /** The process's vitals, and what the site's data plane has to say. */
    static NodeVitals.Builder vitals(Fanout fanout, NodeVitals ofProcess) {
        return ofProcess.toBuilder()
                .setSteersVideo(fanout.plane().steersVideo())
                .setMeasuresLoss(fanout.plane().measuresLoss())
                .addAllConcerns(fanout.plane().concerns());
    }

    private static GroupCounter.Builder groupCounter(Fanout fanout, long key, Map<Long, Handoff> topLeavers) {
        GroupCounter.Builder counter =
                GroupCounter.newBuilder().setChannel(GroupKey.channel(key)).setKbps(GroupKey.kbps(key));
        int members = fanout.handoffs().leavers(key);
        int topRank = Priorities.COUNT - 1;
        Handoff leaver = topLeavers.get(key);
        if (leaver != null) {
            topRank = fanout.rankOf(leaver);
            counter.setAddress(leaver.address()).setSource(leaver.source());
        }
        Groups groups = fanout.ledger().groups();
        int group = GroupKey.find(fanout.ledger(), key);
        if (group != Ledger.NONE) {
            members += groups.members(group);
            topRank = Math.min(topRank, fanout.ledger().topRank(group));
            counter.setAddress(groups.address(group)).setSource(groups.source(group));
        }
        return counter.setMembers(members).setPrecedence(Priorities.ofRank(topRank));
    }

    private static Delivery.Builder header(Fanout fanout, long nowUs) {
        Budget budget = fanout.ledger().budget();
        Delivery.Builder delivery = Delivery.newBuilder();
        if (budget.getLinksCount() > 0) {
            delivery.putAllLinkBudgetKbps(LinkBudgets.effectiveKbpsByName(budget));
        }
        return (budget.hasTiers() ? delivery.setTiers(budget.getTiers()) : delivery)
                .setAtUs(nowUs)
                .setVersion(fanout.ledger().version())
                .setConfigVersion(fanout.ledger().configVersion())
                .setBudgetKbps(fanout.ledger().budgetKbps());
    }

    private static Holding holding(Fanout fanout, long viewer, Holding.Builder holding) {
        Ledger ledger = fanout.ledger();
        holding.clear().setViewer(viewer);
        int slot = ledger.slotOf(viewer);
        if (slot == Ledger.NONE) {
            return holding.setNumber(ledger.version()).build();
        }
        Handoff handoff = fanout.handoffs().of(viewer);
        if (handoff != null) {
            holding.addHandoffKbps(GroupKey.kbps(handoff.group()));
        }
        return holding.setNumber(ledger.number(slot))
                .setChannel(ledger.channel(slot))
                .setKbps(ledger.kbps(slot))
                .setPriority(ledger.priority(slot))
                .setReason(ledger.reason(slot))
                .build();
    }
}
