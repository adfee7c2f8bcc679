package tv.tiercast.agent;

import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.SiteSet;

/**
 * One thread's share of an agent.
 *
 * @param listen the UDP port for viewers
 * @param advertise where viewers reach that port; null for the address that it is bound to
 * @param routes for an address that a controller or the forwarder is known by, the one to dial instead
 */
public record LaneSettings(
        SiteSet sites, Address listen, @Nullable Address advertise, Address forwarder, Map<Address, Address> routes) {
    private static final Set<String> EVERY_INTERFACE = Set.of("0.0.0.0", "::");

    public LaneSettings {
        routes = Map.copyOf(routes);
        if (advertise == null && EVERY_INTERFACE.contains(listen.host())) {
            throw new BadInputException("viewers cannot be sent to " + listen + "; give the address to advertise");
        }
    }

    public LaneSettings(SiteSet sites, Address listen, Address forwarder) {
        this(sites, listen, null, forwarder, Map.of());
    }

    public Address route(Address known) {
        return routes.getOrDefault(known, known);
    }
}
