package tv.tiercast.agent.site;

import static java.util.Objects.requireNonNullElse;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import tv.tiercast.core.chain.SiteWorld;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.LinkBudgets;
import tv.tiercast.protocol.forwarder.LinkCapacity;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.LinkBudget;

/** A {@link SiteLink} for the uplink, and one for each link below it that a monitor has read. Each goes by its own part of a budget. */
final class SiteLinks {
    private final Supplier<Ledger> delivered;
    private final SiteLink uplink;
    private final Map<String, SiteLink> below = new TreeMap<>();

    SiteLinks(Supplier<Ledger> delivered) {
        this.delivered = delivered;
        uplink = new SiteLink(delivered, "");
    }

    /** {@link Long#MAX_VALUE} unless a monitor has measured a limit. */
    long uplinkKbps() {
        return uplink.kbps();
    }

    /** A forwarder that says nothing of a link knows nothing of it, as after the loss of its disk. */
    void onCapacity(LinkCapacity readings) {
        uplink.onCapacity(readings);
        readings.getLinksMap().keySet().forEach(this::named);
        below.forEach((name, link) -> link.onCapacity(readings.getLinksOrDefault(name, KnownReading.NOTHING)));
    }

    void onPeriod() {
        uplink.onPeriod();
        below.values().forEach(SiteLink::onPeriod);
    }

    void recount() {
        uplink.recount();
        below.values().forEach(SiteLink::recount);
    }

    void giveWayTo(Budget budget) {
        uplink.giveWayTo(budget);
        forEachRead(budget, (link, own) -> link.giveWayTo(own.getBudget()));
    }

    void follow(Budget logged, Ledger table, boolean mayBeBehind) {
        uplink.follow(logged, table.budget(), mayBeBehind);
        forEachRead(logged, (link, own) -> link.follow(own.getBudget(), tablesPart(table, own), mayBeBehind));
    }

    /** See {@link SiteWorld#withReading}. */
    Budget into(Budget budget, boolean confirmedOnly) {
        Budget read = uplink.into(budget, confirmedOnly);
        return below.isEmpty()
                ? read
                : LinkBudgets.changed(read, (config, own) -> {
                    SiteLink link = below.get(config.getName());
                    return link == null ? own : link.into(own, confirmedOnly);
                });
    }

    private static Budget tablesPart(Ledger table, LinkBudget link) {
        return requireNonNullElse(
                LinkBudgets.named(table.budget(), link.getConfig().getName()), Budget.getDefaultInstance());
    }

    private void forEachRead(Budget budget, BiConsumer<SiteLink, LinkBudget> visit) {
        for (int i = 0; i < budget.getLinksCount(); i++) {
            LinkBudget link = budget.getLinks(i);
            if (link.getBudget().hasLinkKbps()
                    || below.containsKey(link.getConfig().getName())) {
                visit.accept(named(link.getConfig().getName()), link);
            }
        }
    }

    private SiteLink named(String name) {
        return below.computeIfAbsent(name, unused -> new SiteLink(delivered, name));
    }
}
