package tv.tiercast.agent;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import tv.tiercast.agent.viewer.Entrance;
import tv.tiercast.protocol.site.Topology;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Platform;
import tv.tiercast.runtime.Urgency;

/** A site agent. It starts serving when made, and stops with its platform. */
public final class AgentNode {
    private final List<AgentLane> lanes = new ArrayList<>();

    public AgentNode(Platform platform, AgentSettings settings) {
        this(platform, settings, topology -> {});
    }

    /** Each lane tells {@code topologies} of each that it follows, so it must not block. */
    public AgentNode(Platform platform, AgentSettings settings, Consumer<Topology> topologies) {
        Loop pulses = platform.newLoop("pulses", Urgency.PULSE);
        Loop counting = platform.newLoop("figures");
        Loop catalogs = platform.newLoop("catalogs");
        for (LaneSettings lane : settings.lanes()) {
            lanes.add(new AgentLane(
                    platform,
                    platform.newLoop("lane-" + lanes.size(), Urgency.SERVING),
                    pulses,
                    counting,
                    catalogs,
                    lane,
                    settings,
                    topologies));
        }
    }

    /** Gives the sites to their standbys. Completes, within a few seconds, when the agent may stop. */
    public CompletableFuture<Void> handOver() {
        return CompletableFuture.allOf(lanes.stream().map(AgentLane::handOver).toArray(CompletableFuture<?>[]::new));
    }

    /** For transports besides UDP. */
    public List<Entrance> entrances() {
        return List.copyOf(lanes);
    }

    /** Where each lane listens for viewers, in the order of the settings. */
    public List<Address> viewerAddresses() {
        return lanes.stream().map(AgentLane::address).toList();
    }
}
