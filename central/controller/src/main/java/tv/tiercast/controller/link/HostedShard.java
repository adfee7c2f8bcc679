package tv.tiercast.controller.link;

import tv.tiercast.protocol.site.ShardPresence;

/** A shard on this controller, as other loops see it. */
public interface HostedShard {
    ShardInbox inbox();

    ShardPresence presence();

    /** Passes new settings on to the sites, without waiting for the next tick. Any thread may call it. */
    void onSettingsChanged();
}
