package tv.tiercast.controller.link;

import tv.tiercast.protocol.site.ShardPresence;

/** A shard on this controller, as other loops see it. */
public interface HostedShard {
    ShardInbox inbox();

    ShardPresence presence();
}
