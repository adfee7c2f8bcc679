package tv.tiercast.controller.site;

import java.util.List;
import tv.tiercast.controller.node.Counters;

/** Adds one owner's running counts of the cuts that it could not make by itself to the controller's. */
final class MissedCuts {
    private final int[] counted = new int[Counters.FALLBACK_OBSTACLES];

    void count(List<Integer> byObstacle, Counters counters) {
        for (int i = 0; i < Math.min(counted.length, byObstacle.size()); i++) {
            if (byObstacle.get(i) > counted[i]) {
                counters.addMissedFallbacks(i, byObstacle.get(i) - counted[i]);
                counted[i] = byObstacle.get(i);
            }
        }
    }
}
