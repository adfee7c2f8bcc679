package tv.tiercast.controller.shard;

import java.util.Collection;
import tv.tiercast.controller.site.StoredSite;

/** A shard's size at its last tick. */
public record ShardGauges(boolean leading, int sites, int connectedSites, int avoidingSites, long viewers) {
    static final ShardGauges EMPTY = new ShardGauges(false, 0, 0, 0, 0);

    static ShardGauges of(boolean leading, Collection<StoredSite> sites) {
        int connected = 0;
        int avoiding = 0;
        long viewers = 0;
        for (StoredSite site : sites) {
            connected += site.isConnected() ? 1 : 0;
            avoiding += site.avoidsThisReplica() ? 1 : 0;
            viewers += site.facts().viewers();
        }
        return new ShardGauges(leading, sites.size(), connected, avoiding, viewers);
    }
}
