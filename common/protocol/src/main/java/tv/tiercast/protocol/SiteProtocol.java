package tv.tiercast.protocol;

/** The version of the protocol between agents and controllers. Those with different versions refuse each other. */
public final class SiteProtocol {
    /** Releases up to 0.6.0 speak version 0, and 0.7.0 speaks version 2. */
    public static final int VERSION = 3;

    /** A summary that lists so many viewers as misranked may have left others out. */
    public static final int MOST_MISRANKED = 256;

    /** A controller speaks this often on each link, so that a site's lease outlasts several lost presences. */
    public static final long PRESENCE_MS = 100;

    /** Two presences are missing. */
    public static final long UNHEARD_MS = 5 * PRESENCE_MS / 2;

    /** A site may cut before its commit for so long after it has heard a controller. A longer silence may be a cut-off. */
    public static final long LEASE_MS = 500;

    /** A site is promised to notice a cut-off within this. */
    public static final long CUT_OFF_MS = 2_000;

    /** An owner surveys its site and sends a summary this often, which is twice for each report of a viewer. */
    public static final long SUMMARY_MS = 500;

    private SiteProtocol() {}

    /** Why an agent and a controller with these versions refuse each other. */
    public static String mismatch(int agents, int controllers) {
        return "the agent speaks version " + Integer.toUnsignedString(agents)
                + " of the site protocol, and the controller version " + Integer.toUnsignedString(controllers)
                + "; upgrade the " + (Integer.compareUnsigned(agents, controllers) < 0 ? "agent" : "controller");
    }
}
