package tv.tiercast.agent.fallback;

/** One agent's part among the agents of a site. */
public interface SiteDuty {
    boolean ownsSite();

    /** The highest epoch that this agent knows of. */
    long highestEpoch();

    /** Whether the forwarder hears another agent that owns the site. */
    boolean ownerIsAlive();

    /** Whether, what is more, that agent's pulses come on time. */
    boolean ownerIsPrompt();

    /** Whether this agent would be the one to take the site over. */
    boolean isNextInLine();

    /** For how long the site has not been cut off. */
    long connectedForMs();
}
