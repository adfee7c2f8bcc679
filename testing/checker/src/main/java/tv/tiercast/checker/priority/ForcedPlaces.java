package tv.tiercast.checker.priority;

import java.util.LinkedHashMap;
import java.util.Map;
import tv.tiercast.checker.replay.Catalog;
import tv.tiercast.checker.replay.Commit;
import tv.tiercast.checker.replay.Commit.Placement;
import tv.tiercast.checker.replay.Place;
import tv.tiercast.checker.replay.Promise;
import tv.tiercast.checker.replay.ReplayedSite;
import tv.tiercast.checker.replay.ReplayedViewer;

/** A tier that a viewer has only because the lower ones are unavailable is not its own. Without a report, it must give that back. */
final class ForcedPlaces {
    /** @param unmeasured it was seen to be raised without any report */
    private record Forced(int ownKbps, boolean unmeasured) {}

    private final ReplayedSite site;
    private final Map<ReplayedViewer, Forced> byViewer = new LinkedHashMap<>();

    ForcedPlaces(ReplayedSite site) {
        this.site = site;
    }

    /** The most that a viewer may keep without a report that shows room for more. */
    int ownKbps(ReplayedViewer viewer) {
        Forced forced = byViewer.get(viewer);
        return forced == null ? Integer.MAX_VALUE : forced.ownKbps;
    }

    /** Call it once the commit's lowerings have been judged. */
    void afterCommit(Commit commit, Catalog catalog, boolean sameCatalog) {
        commit.placements().forEach(placement -> follow(placement, commit, catalog));
        if (!sameCatalog) {
            byViewer.entrySet().removeIf(each -> endsIfTierIsBack(each.getKey(), each.getValue(), commit, catalog));
        }
    }

    private void follow(Placement placement, Commit commit, Catalog catalog) {
        ReplayedViewer viewer = placement.viewer();
        Place to = placement.to();
        boolean seen = commit.kind().isOneRecord() && placement.staysOnChannel();
        int ownKbps = Math.min(ownKbps(viewer), seen ? commit.presentKbps(placement) : 0);
        if (ownKbps < to.kbps()
                && catalog.lacksTierBelow(to.channel(), to.kbps())
                && to.kbps() == catalog.menu(to.channel(), viewer.device()).lowestKbps()) {
            boolean raised = seen && placement.isMove() && placement.from().kbps() < to.kbps();
            byViewer.put(viewer, new Forced(ownKbps, raised && isUnmeasured(viewer, commit)));
        } else {
            byViewer.remove(viewer);
        }
    }

    private boolean endsIfTierIsBack(ReplayedViewer viewer, Forced forced, Commit commit, Catalog catalog) {
        Place place = viewer.committed();
        int lowestKbps = catalog.menu(place.channel(), viewer.device()).lowestKbps();
        boolean back = lowestKbps < place.kbps();
        // Where devices have different lowest tiers, it may stay to spare another viewer the slate.
        if (back
                && forced.unmeasured
                && commit.kind() == Commit.Kind.RECORD
                && isUnmeasured(viewer, commit)
                && catalog.network().getDevicesList().stream()
                        .allMatch(device ->
                                catalog.menu(place.channel(), device.getName()).lowestKbps() == lowestKbps)) {
            site.report(
                    Promise.FRESH,
                    viewer,
                    commit.acceptedUs(),
                    "it stays on " + place
                            + " without a report, though it was put there only for want of a lower tier");
        }
        return back;
    }

    private static boolean isUnmeasured(ReplayedViewer viewer, Commit commit) {
        return !viewer.link()
                .between(commit.decidedAfterUs(), commit.acceptedUs())
                .mayBeMeasured();
    }
}
