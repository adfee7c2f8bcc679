package tv.tiercast.controller.shard;

import tv.tiercast.controller.site.StoredSite;
import tv.tiercast.controller.wire.HeardOwners;
import tv.tiercast.controller.wire.PeerMessage;

/** An idle owner speaks only to its leader, so a shard's replicas tell each other whom they hear. */
final class OwnerRollCall {
    /** Two ticks, so that a late one leaves nobody out. */
    private static final long LATELY_MS = 500;

    /** A replica that has no link to more than one living owner in this many should not lead yet. */
    private static final int UNLINKED_ONE_IN = 20;

    private final int shard;
    private final ShardSites sites;
    private final ShardPost post;
    private boolean lacksLinks;

    OwnerRollCall(int shard, ShardSites sites, ShardPost post) {
        this.shard = shard;
        this.sites = sites;
        this.post = post;
    }

    void tick() {
        HeardOwners.Builder heard = HeardOwners.newBuilder();
        int alive = 0;
        int unlinked = 0;
        for (StoredSite site : sites.all()) {
            site.listIfHeard(heard, LATELY_MS);
            alive += site.isConnected() ? 1 : 0;
            unlinked += site.isLinkedElsewhere() ? 1 : 0;
        }
        lacksLinks = unlinked * UNLINKED_ONE_IN > alive;
        if (heard.getSiteCount() > 0) {
            PeerMessage.Builder message = PeerMessage.newBuilder().setHeardOwners(heard);
            for (int replica : post.node().fleet().replicasOf(shard)) {
                if (replica != post.node().id()) {
                    post.tell(replica, message);
                }
            }
        }
    }

    void onHeard(HeardOwners heard) {
        for (int i = 0; i < heard.getSiteCount(); i++) {
            StoredSite site = sites.find(heard.getSite(i));
            if (site != null) {
                site.onOwnerHeard(heard.getEpoch(i), heard.getAgoMs(i));
            }
        }
    }

    boolean lacksLinks() {
        return lacksLinks;
    }
}
