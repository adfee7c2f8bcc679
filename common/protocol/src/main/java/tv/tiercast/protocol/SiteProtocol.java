package tv.tiercast.protocol;

/** The version of the protocol between agents and controllers. Those with different versions refuse each other. */
public final class SiteProtocol {
    /** Releases up to 0.6.0 speak version 0, and 0.7.0 speaks version 2. */
    public static final int VERSION = 3;

    /** A summary that lists so many viewers as misranked may have left others out. */
    public static final int MOST_MISRANKED = 256;

    /** An agent asks its shard's leader for a sign of life once the last is this old, which leaves time to ask the others too. */
    public static final long ASK_MS = 200;

    /** A standby asks only this often while its owner is well. It would need its lease only if that changed. */
    public static final long RESTING_ASK_MS = 1_000;

    /** An agent asks on each link at least this often, though it may have no work for it. */
    public static final long IDLE_LINK_MS = 4_000;

    /** A link that has been silent for this long is closed by either end. */
    public static final long DEAD_LINK_MS = 10_000;

    /** A site may cut before its commit for so long after it has heard a controller. A longer silence may be a cut-off. */
    public static final long LEASE_MS = 500;

    /** A site is promised to notice a cut-off within this. */
    public static final long CUT_OFF_MS = 2_000;

    /** An owner surveys its site this often, which is twice for each report of a viewer, and sums up what has changed. */
    public static final long SUMMARY_MS = 500;

    /** It sends a summary this often if nothing changes. */
    public static final long IDLE_SUMMARY_MS = 2_000;

    private SiteProtocol() {}

    /** A shard's place in a question. Shards may share one. */
    public static long bitOf(int shard) {
        return 1L << (shard % Long.SIZE);
    }

    /** Why an agent and a controller with these versions refuse each other. */
    public static String mismatch(int agents, int controllers) {
        return "the agent speaks version " + Integer.toUnsignedString(agents)
                + " of the site protocol, and the controller version " + Integer.toUnsignedString(controllers)
                + "; upgrade the " + (Integer.compareUnsigned(agents, controllers) < 0 ? "agent" : "controller");
    }
}
