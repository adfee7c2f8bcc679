package tv.tiercast.agent.viewer;

import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.viewer.Redirect;
import tv.tiercast.protocol.viewer.Standby;

/** Where a site's agents are, as its viewers should be told. */
public interface AgentAddresses {
    /** Null unless this agent owns the site. */
    @Nullable
    Redirect toUs();

    /** Null unless another agent owns the site, and is not known to have failed. */
    @Nullable
    Redirect toOwner();

    /** The epoch that the clock of that owner's viewers bears. It keeps that clock when it opens the site again. */
    long ownersClockEpoch();

    /** The other agents that are in line, if there are any. */
    @Nullable
    Standby standby();

    /** This agent, as a standby. */
    Standby.Builder self();

    /** Whether the owner has failed and the site cannot be granted to us, so that only we can answer its viewers. */
    boolean standsIn(long nowMs);

    /** Whether we are next in line, but no forwarder would tell us if the owner failed. */
    boolean isBlind();

    /** Whether the forwarder is out of reach, or silent. */
    boolean lacksForwarder();

    /** Whether we hear no controller, or none hears us. */
    boolean isCutOff();

    /** Whether we hear neither the forwarder nor a controller. */
    boolean isAlone();

    /** When another agent was last ahead of us in line; 0 if none ever was. */
    long passedOverMs();

    /** Whether a viewer that writes to this address is heard by an agent of the site. */
    boolean answersAt(String viewerAddress);
}
