package tv.tiercast.checker.priority;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import tv.tiercast.checker.replay.ByLink;
import tv.tiercast.checker.replay.LinkBounds;
import tv.tiercast.checker.replay.Place;
import tv.tiercast.checker.replay.PlayableTiers;
import tv.tiercast.checker.replay.ReplayedSite;
import tv.tiercast.checker.replay.ReplayedViewer;

/** An upper bound on the room of each link that a site may be keeping for viewers of higher priorities that wait to be raised. */
final class HigherClaims {
    /** The longest that a viewer's claim to a tier may outlast its reports. */
    private static final long LONGEST_CLAIM_US = 30_000_000;

    private HigherClaims() {}

    /** All the groups that higher priorities may be waiting for, leaving out those that cannot fit anyway. */
    static ByLink most(ReplayedSite site, int priority, PassedOver state, long decidedAfterUs, long atUs) {
        Set<List<Integer>> groups = new HashSet<>();
        long[] wantedKbps = new long[site.links().size()];
        boolean sitesReportsArrived = site.outages().reportsReachedPlanner(decidedAfterUs, atUs);
        long silentSinceUs = site.outages().silentSinceUs(decidedAfterUs, LONGEST_CLAIM_US);
        for (ReplayedViewer viewer : site.table().viewers()) {
            Place place = viewer.committed();
            if (!place.isMember() || state.occupancy().priorityOf(viewer) >= priority) {
                continue;
            }
            LinkBounds link = viewer.link().between(decidedAfterUs - Ceilings.SURVEY_US, atUs);
            // A silent viewer may claim any tier, if its last reports showed room for a better one or it has just been
            // moved.
            boolean unlimited = !(sitesReportsArrived && Ceilings.isMeasured(viewer, decidedAfterUs, atUs))
                    && (place.sinceUs() > silentSinceUs
                            || showedRoom(viewer, state, viewer.link().between(silentSinceUs, atUs)));
            PlayableTiers menu = state.occupancy().menu(viewer, place.channel());
            double goal = state.occupancy().catalog().minScore(state.occupancy().priorityOf(viewer))
                    + PlayableTiers.SCORE_TOLERANCE;
            double lossPpm = link.lossPpm() * PassedOver.LOSS_ROUNDING;

            double present = menu.score(place.kbps(), lossPpm);
            double reached = present;
            for (int tier = 0; tier < menu.tiers() && reached < goal; tier++) {
                int kbps = menu.kbps(tier);
                boolean option = tier == 0 || kbps <= link.mostKbps() || unlimited;
                // Under loss, a lower tier may be the better one.
                boolean better = kbps > place.kbps() || menu.score(kbps, lossPpm) > present;
                if (better && option && state.alongWayOf(viewer).allMatch(each -> mayFit(viewer, kbps, each))) {
                    for (int each : viewer.way()) {
                        wantedKbps[each] += groups.add(List.of(each, place.channel(), kbps))
                                ? state.occupancy().on(each).groupKbps(place.channel(), kbps)
                                : 0;
                    }
                    reached = menu.score(kbps, lossPpm);
                }
            }
        }
        return ByLink.of(wantedKbps.length, each -> wantedKbps[each]);
    }

    private static boolean mayFit(ReplayedViewer viewer, int kbps, PassedOver link) {
        int channel = viewer.committed().channel();
        return link.occupancy().costBesideKbps(link.squeezeFor(viewer), channel)
                        + link.occupancy().groupKbps(channel, kbps)
                <= link.budgetKbps();
    }

    private static boolean showedRoom(ReplayedViewer viewer, PassedOver state, LinkBounds link) {
        PlayableTiers menu = state.occupancy().menu(viewer, viewer.committed().channel());
        return IntStream.range(0, menu.tiers())
                .map(menu::kbps)
                .anyMatch(kbps -> kbps > viewer.committed().kbps() && kbps <= link.mostKbps());
    }
}
