package tv.tiercast.protocol;

/**
 * Who plans a site's records. All agents and controllers of a cluster must agree.
 *
 * <p>With {@link #AT_SITES} a slow controller only delays, and a wide shortage does not overload the controllers. It is off
 * because it cannot yet restore a backup or upgrade a running cluster, so only tests turn it on.
 * See journal/the-site-writes-its-records.md.
 */
public enum Planning {
    AT_CONTROLLERS(0),
    AT_SITES(1);

    private final int protocol;

    Planning(int protocol) {
        this.protocol = protocol;
    }

    /** The version of the site protocol. Releases up to 0.5.0 name none, which reads as 0. */
    public int protocol() {
        return protocol;
    }

    /** Why an agent and a controller with these versions refuse each other. */
    public static String mismatch(int agents, int controllers) {
        return "the agent speaks version " + Integer.toUnsignedString(agents)
                + " of the site protocol, and the controller version " + Integer.toUnsignedString(controllers)
                + "; upgrade the " + (Integer.compareUnsigned(agents, controllers) < 0 ? "agent" : "controller");
    }

    /** What the environment variable {@code TIERCAST_TEST_PLANNING} names, which the processes of a test inherit. */
    public static Planning usual() {
        return valueOf(System.getenv().getOrDefault("TIERCAST_TEST_PLANNING", AT_CONTROLLERS.name()));
    }
}
