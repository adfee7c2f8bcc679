package tv.tiercast.agent.viewer;

import org.jspecify.annotations.Nullable;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.Loop;

/** A lane, as a transport for viewers sees it. Call {@link #reception} and all that it leads to on {@link #loop}. */
public interface Entrance {
    Loop loop();

    /** Where the lane's UDP port is bound. */
    Address address();

    long siteTimeUs();

    /** Since it last came out of a pause. */
    long runningForMs();

    /** Unix time by the controllers' clocks. Any thread may ask. */
    long wallMs();

    Ladders ladders();

    /** The site time at which this machine last woke from a sleep; 0 if it never has. */
    long sleptUntilMs();

    /** Whether this agent is the one that the site's viewers should talk to. */
    boolean serves(int site);

    /** Whether this agent hears neither the forwarder nor a controller, and so cannot know if it has been replaced. */
    boolean isIsolated(int site);

    /** Whether all that it has is a copy of the table, from before the forwarder fell silent or another agent took over. */
    boolean hasOldCopy(int site);

    /** Whether it has just come out of a pause, and the news of its replacement may be waiting in its sockets. */
    boolean mayHaveSleptThroughATakeover(int site);

    /** Something that a viewer of this site sent has thrown, and may have left the site's state half changed. */
    void onFailure(int site, RuntimeException error);

    /** Null if the lane does not have the site. */
    @Nullable
    ViewerMessageHandler reception(int site);
}
