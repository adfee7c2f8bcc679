package tv.tiercast.protocol;

/**
 * Who plans a site's records. All agents and controllers of a cluster must agree.
 *
 * <p>With {@link #AT_SITES} a slow controller only delays, and a wide shortage does not overload the controllers. It is off
 * because it cannot yet restore a backup or upgrade a running cluster, so only tests turn it on.
 * See journal/the-site-writes-its-records.md.
 */
public enum Planning {
    AT_CONTROLLERS,
    AT_SITES;

    /** What the environment variable {@code TIERCAST_TEST_PLANNING} names, which the processes of a test inherit. */
    public static Planning usual() {
        return valueOf(System.getenv().getOrDefault("TIERCAST_TEST_PLANNING", AT_CONTROLLERS.name()));
    }
}
