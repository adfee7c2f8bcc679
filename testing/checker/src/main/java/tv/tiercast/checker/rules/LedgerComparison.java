package tv.tiercast.checker.rules;

import static tv.tiercast.checker.replay.Promise.DURABLE;
import static tv.tiercast.checker.replay.ReplayedSite.SETTLE_US;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import org.jspecify.annotations.Nullable;
import tv.tiercast.checker.history.RunEvent;
import tv.tiercast.checker.replay.Check;
import tv.tiercast.checker.replay.DeliveryStep;
import tv.tiercast.checker.replay.Place;
import tv.tiercast.checker.replay.ReplayedSite;
import tv.tiercast.checker.replay.ReplayedViewer;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteSnapshot;

/** Holds the ledger that a controller gave at the end against what the forwarder delivered at that version. */
final class LedgerComparison {
    private final ReplayedSite site;
    private final @Nullable RunEvent given;
    private long versionLongBefore;

    LedgerComparison(ReplayedSite site) {
        this.site = site;
        this.given = site.ledger();
    }

    void onStep(DeliveryStep step) {
        if (given != null && step.atUs() < given.getAtUs() - SETTLE_US) {
            versionLongBefore = site.table().version();
        }
    }

    void compare() {
        if (given == null) {
            return;
        }
        SiteSnapshot ledger = given.getLedger();
        if (ledger.getVersion() < versionLongBefore) {
            site.report(
                    DURABLE,
                    null,
                    given.getAtUs(),
                    "the controllers are at version " + ledger.getVersion() + ", but " + versionLongBefore
                            + " was delivered long before");
            return;
        }
        Long2IntOpenHashMap rows = new Long2IntOpenHashMap(ledger.getViewerCount());
        rows.defaultReturnValue(-1);
        for (int row = 0; row < ledger.getViewerCount(); row++) {
            rows.put(site.table().viewer(ledger.getViewer(row)).id(), row);
        }
        for (ReplayedViewer viewer : site.table().viewers()) {
            int row = rows.get(viewer.id());
            Place committed = row < 0
                    ? new Place(0, 0, 0, Reason.REASON_UNSPECIFIED, given.getAtUs())
                    : new Place(
                            ledger.getNumber(row),
                            ledger.getChannel(row),
                            ledger.getKbps(row),
                            Reason.REASON_UNSPECIFIED,
                            given.getAtUs());
            site.judge(Check.FINAL_LEDGER);
            if (!agrees(viewer, committed, ledger.getVersion())) {
                site.report(
                        DURABLE,
                        viewer,
                        given.getAtUs(),
                        "at version " + ledger.getVersion() + " the controllers have " + committed + "; it holds "
                                + viewer.place());
            }
        }
    }

    private boolean agrees(ReplayedViewer viewer, Place committed, long version) {
        Place delivered = null;
        for (Place place : viewer.delivered()) {
            delivered = place.number() <= Math.min(version, site.table().version()) ? place : delivered;
        }
        if (delivered == null ? !committed.isMember() : same(delivered, committed)) {
            return true;
        }
        // The ledger may hold a step that the forwarder has not reached, or passed over on its way to a later one.
        boolean later = delivered == null || !committed.isMember() || committed.number() > delivered.number();
        boolean unseen = site.table().version() < (committed.isMember() ? committed.number() : version)
                || viewer.place().number() > version
                || (!viewer.place().isMember() && site.table().version() > version && askedToLeave(viewer));
        return later && unseen;
    }

    private static boolean same(Place delivered, Place committed) {
        return delivered.sameGroup(committed) && (!committed.isMember() || delivered.number() == committed.number());
    }

    private static boolean askedToLeave(ReplayedViewer viewer) {
        return viewer.requests().stream().anyMatch(request -> request.channel() == 0);
    }
}
