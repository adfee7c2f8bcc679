package tv.tiercast.lab.conduct;

import java.util.Arrays;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import tv.tiercast.checker.history.LeaderChange;

/** Each shard's leader, as most of the controllers that still answer name it. */
public final class Leaders {
    public static final int NONE = -1;

    private static final long VIEW_LASTS_MS = 400;

    private final int sites;
    private final int[] leaders;
    private final int[][] views;
    private final long[] viewedMs;
    private final Consumer<LeaderChange> onChange;

    public Leaders(int controllers, int shards, int sites, Consumer<LeaderChange> onChange) {
        this.sites = sites;
        this.leaders = new int[shards];
        this.views = new int[controllers][0];
        this.viewedMs = new long[controllers];
        this.onChange = onChange;
        Arrays.fill(leaders, NONE);
    }

    /** Takes one controller's view: a leader, or {@link #NONE}, for each shard. */
    public void observe(int controller, int[] view, long nowMs) {
        views[controller] = view;
        viewedMs[controller] = nowMs;
        for (int shard = 0; shard < leaders.length; shard++) {
            int before = leaders[shard];
            leaders[shard] = mostNamed(shard, nowMs);
            if (before != NONE && before != leaders[shard] && shard < sites) {
                int changed = shard;
                LeaderChange.Builder change = LeaderChange.newBuilder()
                        .setFrom(Node.controller(before).toString())
                        .setTo(Node.controller(leaders[shard]).toString());
                IntStream.iterate(changed, site -> site < sites, site -> site + leaders.length)
                        .forEach(change::addSites);
                onChange.accept(change.build());
            }
        }
    }

    private int mostNamed(int shard, long nowMs) {
        int[] votes = new int[views.length];
        for (int viewer = 0; viewer < views.length; viewer++) {
            int named = shard < views[viewer].length ? views[viewer][shard] : NONE;
            if (named >= 0 && named < votes.length && nowMs - viewedMs[viewer] <= VIEW_LASTS_MS) {
                votes[named]++;
            }
        }
        int best = leaders[shard];
        for (int candidate = 0; candidate < votes.length; candidate++) {
            if (votes[candidate] > (best == NONE ? 0 : votes[best])) {
                best = candidate;
            }
        }
        return best;
    }

    /** The last known leader of the site's shard. */
    public int ofSite(int site) {
        return leaders[site % leaders.length];
    }
}
