package tv.tiercast.checker.priority;

import java.util.Arrays;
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
        int[] firstClaimant = new int[wantedKbps.length];
        Arrays.fill(firstClaimant, Integer.MAX_VALUE);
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
                        firstClaimant[each] =
                                Math.min(firstClaimant[each], state.occupancy().priorityOf(viewer));
                        wantedKbps[each] += groups.add(List.of(each, place.channel(), kbps))
                                ? state.occupancy().on(each).groupKbps(place.channel(), kbps)
                                : 0;
                    }
                    reached = menu.score(kbps, lossPpm);
                }
            }
        }
        return ByLink.of(
                wantedKbps.length,
                each -> wantedKbps[each] + displacedKbps(site, each, priority, state, wantedKbps, firstClaimant));
    }

    /**
     * Those who give way on a full branch may leave a group that higher priorities keep on a link above. That link then needs room for
     * their lowest tiers too.
     */
    private static long displacedKbps(
            ReplayedSite site, int link, int priority, PassedOver state, long[] wantedKbps, int[] firstClaimant) {
        if (wantedKbps.length == 1 || firstClaimant[link] >= priority) {
            return 0;
        }
        Occupancy here = state.occupancy().on(link);
        ByLink loads = here.loads();
        Set<Integer> keptChannels = new HashSet<>();
        Set<List<Integer>> lowest = new HashSet<>();
        for (ReplayedViewer viewer : site.table().viewers()) {
            Place place = viewer.committed();
            int lowestKbps =
                    place.kbps() == 0 ? 0 : here.menu(viewer, place.channel()).lowestKbps();
            if (viewer.isBehind(link) && place.kbps() > lowestKbps) {
                int own = here.priorityOf(viewer);
                if (own < priority) {
                    keptChannels.add(place.channel());
                }
                if (viewer.isBehindAny(below -> site.above(below).contains(link)
                        && firstClaimant[below] < own
                        && loads.kbps(below) + wantedKbps[below]
                                > state.budgets().kbps(below))) {
                    lowest.add(List.of(place.channel(), lowestKbps));
                }
            }
        }
        return lowest.stream()
                .filter(group -> keptChannels.contains(group.get(0)))
                .mapToLong(group -> here.groupKbps(group.get(0), group.get(1)))
                .sum();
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
