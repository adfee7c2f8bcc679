package tv.tiercast.agent.site;

import java.util.function.Consumer;
import tv.tiercast.agent.StartingRole;
import tv.tiercast.agent.link.Controllers;
import tv.tiercast.agent.link.ForwarderLink;
import tv.tiercast.agent.link.SiteClock;
import tv.tiercast.agent.viewer.ViewerLane;
import tv.tiercast.protocol.Planning;
import tv.tiercast.runtime.Allowance;
import tv.tiercast.runtime.Platform;
import tv.tiercast.runtime.SiteLogLines;

/**
 * What the sites of one lane share.
 *
 * @param id random, new at each start
 * @param takeovers viewers that the lane may take over from healthy agents
 * @param fallbacks sites that it may refit for owners that are alive, which in a fleet-wide storm are only busy
 * @param wake has the site advanced, and the links flushed, once the present task ends
 */
public record LaneServices(
        Platform platform,
        SiteClock clock,
        Controllers controllers,
        ForwarderLink forwarder,
        ViewerLane viewers,
        long id,
        String viewerAddress,
        StartingRole role,
        Allowance takeovers,
        Allowance fallbacks,
        SiteLogLines log,
        Consumer<AgentSite> wake,
        Planning planning,
        PlanningTurns turns) {}
