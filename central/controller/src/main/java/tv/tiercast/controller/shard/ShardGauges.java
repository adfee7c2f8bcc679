package tv.tiercast.controller.shard;

import java.util.Collection;
import tv.tiercast.controller.site.HostedSite;

/** A shard's size at its last tick. */
public record ShardGauges(boolean leading, int sites, int connectedSites, long viewers, long waitingRequests) {
    static final ShardGauges EMPTY = new ShardGauges(false, 0, 0, 0, 0);

    static ShardGauges of(boolean leading, Collection<? extends HostedSite> sites) {
        int connected = 0;
        long viewers = 0;
        long requests = 0;
        for (HostedSite site : sites) {
            connected += site.isConnected() ? 1 : 0;
            viewers += site.ledger().size();
            requests += site.waitingRequests();
        }
        return new ShardGauges(leading, sites.size(), connected, viewers, requests);
    }
}
