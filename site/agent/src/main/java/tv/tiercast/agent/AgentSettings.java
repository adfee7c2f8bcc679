package tv.tiercast.agent;

import java.util.BitSet;
import java.util.List;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.BadInputException;

/**
 * What an agent is told at its start. It learns all else from the controllers and the forwarder.
 *
 * @param controllers site ports of some controllers; the agent learns the others from them
 */
public record AgentSettings(List<Address> controllers, List<LaneSettings> lanes, StartingRole role) {
    public AgentSettings {
        controllers = List.copyOf(controllers);
        lanes = List.copyOf(lanes);
        if (controllers.isEmpty() || lanes.isEmpty()) {
            throw new BadInputException("an agent needs at least one controller and one lane of sites");
        }
        BitSet seen = new BitSet();
        lanes.stream().flatMapToInt(lane -> lane.sites().stream()).forEach(site -> {
            if (seen.get(site)) {
                throw new BadInputException("site " + site + " is in two lanes");
            }
            seen.set(site);
        });
    }

    public AgentSettings(List<Address> controllers, List<LaneSettings> lanes) {
        this(controllers, lanes, StartingRole.ANY);
    }
}
