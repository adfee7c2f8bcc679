package tv.tiercast.controller.link;

import java.util.Collection;
import tv.tiercast.protocol.site.ShardPresence;

/** A shard on this controller, as other loops see it. */
public interface HostedShard {
    int number();

    ShardInbox inbox();

    ShardPresence presence();

    /** Sends these sites' revisions to an agent that has not confirmed them. Any thread may call it. */
    void repeatRevisions(AgentLink link, Collection<Integer> sites);

    /** Passes new settings on to the sites, without waiting for the next tick. Any thread may call it. */
    void onSettingsChanged();
}
