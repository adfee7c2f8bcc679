package tv.tiercast.history.follow;

import tv.tiercast.controller.operator.ShardView;
import tv.tiercast.controller.operator.SiteView;
import tv.tiercast.controller.query.Queries;
import tv.tiercast.controller.query.SiteState;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.ledger.Budget;

/**
 * A look at one site, which makes no pass over its viewers. It tells what they really hold, as far as that is known.
 *
 * @param unknown it was in service before a loss of history, and has not reported since
 */
record SiteSecond(SiteState state, int parked, int lowered, Budget dueBudget, boolean unknown) {
    static SiteSecond of(ShardView shard, SiteView site) {
        SiteState state = Queries.state(shard, site);
        Ledger ledger = site.ledger();
        int parked = state.hasFallback() ? state.getFallback().getParked() : ledger.parked();
        int belowGoal = Math.max(
                ledger.rationed() + ledger.parked(), state.getFallback().getMoved());
        boolean unknown = site.isUnreported() && site.lastOpener().getOwner().getClockId() != 0;
        return new SiteSecond(state, parked, Math.max(0, belowGoal - parked), site.dueBudget(), unknown);
    }

    long budgetKbps() {
        return state.hasFallback() ? state.getFallback().getBudgetKbps() : state.getBudgetKbps();
    }

    long loadKbps() {
        return state.hasFallback() ? state.getFallback().getLoadKbps() : state.getCommittedKbps();
    }

    /** A bridge goes on without its forwarder. */
    boolean isBlackedOut() {
        return state.getForwarderDown() && !state.getSteersVideo();
    }
}
