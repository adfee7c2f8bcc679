package tv.tiercast.agent.site;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.EnumSet;
import java.util.Set;
import tv.tiercast.protocol.site.FallbackObstacle;

/** Counts what has kept a site from cutting by itself: each obstacle once for each time that the site is overloaded. */
final class ObstacleCounts {
    private final Set<FallbackObstacle> counted = EnumSet.noneOf(FallbackObstacle.class);
    private final IntArrayList counts = new IntArrayList(0);

    void add(FallbackObstacle obstacle) {
        if (obstacle != FallbackObstacle.NO_OBSTACLE && counted.add(obstacle)) {
            counts.size(Math.max(counts.size(), obstacle.getNumber() + 1));
            counts.set(obstacle.getNumber(), counts.getInt(obstacle.getNumber()) + 1);
        }
    }

    /** The site is no longer overloaded. */
    void onFitted() {
        counted.clear();
    }

    IntList byNumber() {
        return counts;
    }
}
