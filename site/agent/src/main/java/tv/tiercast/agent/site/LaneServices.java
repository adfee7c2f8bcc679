package tv.tiercast.agent.site;

import java.util.function.Consumer;
import tv.tiercast.agent.StartingRole;
import tv.tiercast.agent.link.Controllers;
import tv.tiercast.agent.link.ForwarderLink;
import tv.tiercast.agent.link.SiteClock;
import tv.tiercast.agent.viewer.ViewerLane;
import tv.tiercast.runtime.Allowance;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Platform;
import tv.tiercast.runtime.SiteLogLines;

/**
 * What the sites of one lane share.
 *
 * @param id random, new at each start
 * @param takeovers viewers that the lane may take over from healthy agents
 * @param wake has the site advanced, and the links flushed, once the present task ends
 */
public record LaneServices(
        Platform platform,
        Loop loop,
        Loop counting,
        SiteClock clock,
        Controllers controllers,
        ForwarderLink forwarder,
        ViewerLane viewers,
        long id,
        String viewerAddress,
        StartingRole role,
        Allowance takeovers,

        SiteLogLines log,
        Consumer<AgentSite> wake,

        CutsFirst cuts,
        CutRounds rounds,
        PlanningTurns turns) {}
