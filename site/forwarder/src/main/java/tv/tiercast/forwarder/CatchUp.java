package tv.tiercast.forwarder;

import tv.tiercast.protocol.forwarder.Install;
import tv.tiercast.protocol.forwarder.Open;

/**
 * Says when a site may begin to deliver after a start. Its disk may be from before a cut, so it waits, however long, for an
 * agent that knows the budget. Only a site that is cut off does without, since it must keep its assignments. See
 * journal/bugs/old-forwarder-disk-overspends.md.
 */
final class CatchUp {
    /** Time for an agent that knows more to come too. A running one dials at least every 250 ms. */
    private static final long OTHERS_DIAL_US = 800_000;

    /** Time for a new agent to find the controllers. It calls itself out of touch until then. */
    private static final long NEW_AGENT_US = 3_000_000;

    private boolean confirmed;
    private boolean metNewAgent;
    private long newestHeardOf;
    private long cutOffSinceUs = Long.MAX_VALUE;

    void onOpen(Open open) {
        metNewAgent |= open.getHaveVersion() == 0;
        newestHeardOf = Math.max(newestHeardOf, open.getHaveVersion());
    }

    /** A standby's refill confirms nothing, since it may have missed the cut too. */
    void onSaved(Install install) {
        confirmed |= install.getRecordsCount() > 0
                || install.getWitnessed()
                || (install.hasFallback() && !install.getRestores());
    }

    /** Whether an owner has witnessed the table, or an agent that hears the controllers has changed it. */
    boolean isConfirmed() {
        return confirmed;
    }

    /** Call it at each tick. Returns whether nobody can say more, and nobody has known a later table than this one. */
    boolean givesUp(long version, boolean agentsAreCutOff, long nowUs) {
        cutOffSinceUs = agentsAreCutOff ? Math.min(cutOffSinceUs, nowUs) : Long.MAX_VALUE;
        return version >= newestHeardOf && cutOffSinceUs <= nowUs - (metNewAgent ? NEW_AGENT_US : OTHERS_DIAL_US);
    }
}
