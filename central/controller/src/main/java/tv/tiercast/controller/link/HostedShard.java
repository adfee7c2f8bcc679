package tv.tiercast.controller.link;

import tv.tiercast.protocol.site.ShardPresence;

/** A shard on this controller, as other loops see it. */
public interface HostedShard {
    int number();

    ShardInbox inbox();

    ShardPresence presence();

    /** Sends a site's revision to an agent that has not confirmed it. Any thread may call it. */
    void repeatRevision(AgentLink link, int site);

    /** Passes new settings on to the sites, without waiting for the next tick. Any thread may call it. */
    void onSettingsChanged();
}
