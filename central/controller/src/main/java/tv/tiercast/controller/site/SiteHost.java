package tv.tiercast.controller.site;

import tv.tiercast.controller.link.AgentOutbox;
import tv.tiercast.controller.node.NodeContext;
import tv.tiercast.controller.wire.DeclareAnswers;
import tv.tiercast.controller.wire.PeerMessage;
import tv.tiercast.runtime.SiteLogLines;

/** What a site needs of the shard that holds it. */
public interface SiteHost {
    NodeContext node();

    /** Read once for each turn of the loop. */
    long nowMs();

    /** Whether this replica leads and has applied all that came before. */
    boolean isLeading();

    /** Whether the shard is served, or was until a moment ago, as it is during a change of leader. */
    boolean hasQuorum();

    /** Whether this replica has caught up, and leads with a quorum or is in touch with a leader that does. */
    boolean isServed();

    SiteLogLines siteLog();

    /** Flushed at the end of the turn. */
    AgentOutbox outbox();

    /** Sends a message to another replica of this shard. */
    void tell(int controller, PeerMessage.Builder message);

    /** Does nothing if this replica leads, or knows of no leader. A large append is dropped if the way is full. */
    void tellLeader(PeerMessage.Builder message);

    /** Runs the task in a turn of its own. */
    void after(long ms, Runnable task);

    /** Only for a leader. Runs the task once it has shown that it still led after this call, or never. */
    void afterProof(Runnable task);

    /** Sent at the end of the turn. */
    void answer(int controller, DeclareAnswers.Item answer);
}
