package tv.tiercast.agent.site;

import java.util.function.Supplier;
import tv.tiercast.core.chain.SiteWorld;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.LinkKbps;
import tv.tiercast.protocol.forwarder.LinkCapacity;
import tv.tiercast.protocol.ledger.Budget;

/** What a site takes one of its links to carry: the best reading that it knows, with flaps damped. */
final class SiteLink {
    private final KnownReading known = new KnownReading();
    private final SteadyCapacity capacity;

    /** @param name empty for the uplink */
    SiteLink(Supplier<Ledger> delivered, String name) {
        capacity = new SteadyCapacity(kbps -> delivered.get().parked() > 0
                && LinkKbps.carriedBy(delivered.get()).kbps(name) <= kbps);
    }

    /** {@link Long#MAX_VALUE} unless a monitor has measured a limit. */
    long kbps() {
        return capacity.kbps();
    }

    void onCapacity(LinkCapacity reading) {
        known.take(reading);
        capacity.onReading(known.measuredKbps());
    }

    void onPeriod() {
        capacity.onPeriod();
    }

    /** A rise is held back only while viewers are parked to fit the last dip. */
    void recount() {
        capacity.count();
    }

    /** Drops a remembered reading that is older than this budget's. */
    void giveWayTo(Budget budget) {
        if (known.giveWayTo(budget)) {
            capacity.onReading(known.measuredKbps());
        }
    }

    /** Takes the readings that the controllers' log has, and that an old disk or a standby's copy may have missed. */
    void follow(Budget logged, Budget table, boolean mayBeBehind) {
        giveWayTo(logged);
        Budget lost = mayBeBehind ? unseenBy(table, logged) : Budget.getDefaultInstance();
        if (known.takeUnseen(lost)) {
            capacity.onReading(known.measuredKbps());
        }
    }

    private Budget unseenBy(Budget table, Budget logged) {
        if (known.isInheritedBefore(logged) || !Budgets.link(logged).equals(Budgets.link(table))) {
            return logged;
        }
        return logged.getHigherReadingsList().equals(table.getHigherReadingsList())
                ? Budget.getDefaultInstance()
                : logged.toBuilder().clearLinkMonitor().build();
    }

    /** See {@link SiteWorld#withReading}. */
    Budget into(Budget budget, boolean confirmedOnly) {
        return confirmedOnly && known.isAssumed() ? budget : known.into(budget, kbps());
    }
}
