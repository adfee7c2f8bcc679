package tv.tiercast.lab.audience;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tv.tiercast.lab.population.Population;
import tv.tiercast.runtime.SiteSet;

/** Divides a share's sites among lanes, evenly by viewers, so that each lane talks to few agents. */
final class LaneSplit {
    private LaneSplit() {}

    /** Each lane's routes. There is always a lane, even for no sites. */
    static List<List<SiteRoute>> of(List<SiteRoute> routes, Population population, int mostLanes) {
        int siteCount = population.scenario().sites().count();
        long total = routes.stream()
                .flatMapToInt(route -> route.sites().clip(siteCount).stream())
                .mapToLong(site -> weight(population, site))
                .sum();
        Map<Long, List<SiteRoute>> lanes = new TreeMap<>();
        long before = 0;
        for (SiteRoute route : routes) {
            Map<Long, List<Integer>> sitesByLane = new TreeMap<>();
            for (int site : route.sites().clip(siteCount).stream().toArray()) {
                long weight = weight(population, site);
                long lane = (before + weight / 2) * mostLanes / total;
                sitesByLane.computeIfAbsent(lane, unused -> new ArrayList<>()).add(site);
                before += weight;
            }
            sitesByLane.forEach((lane, sites) -> lanes.computeIfAbsent(lane, unused -> new ArrayList<>())
                    .add(new SiteRoute(
                            SiteSet.of(sites.stream().mapToInt(Integer::intValue)),
                            route.agent(),
                            route.standby(),
                            route.forwarder())));
        }
        return lanes.isEmpty() ? List.of(List.of()) : List.copyOf(lanes.values());
    }

    private static long weight(Population population, int site) {
        return 1L + population.viewerCount(site);
    }
}
