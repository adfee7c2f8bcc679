package tv.tiercast.history.follow;

import java.util.List;
import tv.tiercast.controller.operator.SiteView;
import tv.tiercast.controller.operator.StandingFallback;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.vitals.NodeVitals;

/** A look at one site, which takes constant time. It tells what viewers really hold, as far as that is known. */
record SiteSecond(
        int site,
        int viewers,
        int parked,
        int lowered,
        long budgetKbps,
        long loadKbps,
        SiteView.Contact contact,
        boolean fallenBack,
        boolean steersVideo,
        List<NodeVitals> vitals) {

    static SiteSecond of(SiteView site) {
        Ledger ledger = site.ledger();
        StandingFallback fallback = site.fallback();
        int parked = fallback == null ? ledger.parked() : fallback.getParked();
        int belowGoal = Math.max(ledger.rationed() + ledger.parked(), fallback == null ? 0 : fallback.getMoved());
        return new SiteSecond(
                ledger.site(),
                ledger.size(),
                parked,
                Math.max(0, belowGoal - parked),
                fallback == null ? ledger.budgetKbps() : fallback.getBudgetKbps(),
                fallback == null ? ledger.loadKbps() : fallback.getLoadKbps(),
                site.contact(),
                fallback != null,
                site.steersVideo().orElse(false),
                site.vitals());
    }

    /** A bridge goes on without its forwarder. */
    boolean isBlackedOut() {
        return contact.forwarderDown() && !steersVideo;
    }
}
