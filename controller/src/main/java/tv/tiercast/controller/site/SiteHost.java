package tv.tiercast.controller.site;

import tv.tiercast.controller.link.Outbox;
import tv.tiercast.controller.node.NodeContext;
import tv.tiercast.controller.wire.DeclareAnswers;

/** What a site needs of the shard that holds it. */
public interface SiteHost {
    NodeContext node();

    /** Read once for each turn of the loop. */
    long nowMs();

    /** Whether this replica leads the Raft group, which orders no records and only says who speaks for the shard. */
    boolean isLeading();

    /** Flushed at the end of the turn. */
    Outbox outbox();

    /** Never 0, and never the same twice. */
    long newProposalId();

    /** Sent at the end of the turn. */
    void answer(int controller, DeclareAnswers.Item answer);
}
