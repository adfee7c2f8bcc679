package tv.tiercast.agent.viewer;

import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Departures;
import tv.tiercast.core.ledger.RecentRefusals;
import tv.tiercast.protocol.ledger.Reason;

/** What the viewers' side needs to know of its site. */
public interface Standing {
    /** See {@link ViewerClock}. */
    long clockId();

    AgentAddresses whereabouts();

    /** Those of the installed ledger. */
    Departures departures();

    /** Likewise. */
    RecentRefusals refusals();

    /** Why a join or channel change must be refused now, if it must. */
    @Nullable
    Reason obstacle(long nowMs);

    /** Whether we own the site and have installed all that earlier agents asked for. */
    boolean caughtUp();

    /** Whether its table is only what a forwarder's disk says, which may be an old one. */
    default boolean doubtsTable() {
        return false;
    }

    /** Whether a request sent now would be planned from what viewers hold, and could be installed. */
    boolean flowing();

    /** The highest sequence number that a request may have now. The others wait in the order of their priorities. */
    default long lastSeqAllowed() {
        return Long.MAX_VALUE;
    }

    /** There is work for the site to do once the present task ends. */
    void wake();
}
