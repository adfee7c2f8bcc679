package tv.tiercast.agent;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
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
 * @param ownLinks whether each site has its own links to the controllers, and so loads them as its own machine would. It is
 *     for the lab, and off otherwise, since shared links cost far less. See journal/a-link-for-each-site.md
 */
public record LaneSettings(
        SiteSet sites,
        Address listen,
        @Nullable Address advertise,
        Address forwarder,
        Map<Address, Address> routes,
        boolean ownLinks) {
    private static final Set<String> EVERY_INTERFACE = Set.of("0.0.0.0", "::");

    public LaneSettings {
        routes = Map.copyOf(routes);
        if (advertise == null && EVERY_INTERFACE.contains(listen.host())) {
            throw new BadInputException("viewers cannot be sent to " + listen + "; give the address to advertise");
        }
    }

    public LaneSettings(SiteSet sites, Address listen, Address forwarder) {
        this(sites, listen, null, forwarder, Map.of(), false);
    }

    /** The sites, split into those that share links to the controllers. */
    List<SiteSet> linkGroups() {
        return ownLinks
                ? sites.stream()
                        .mapToObj(site -> SiteSet.of(IntStream.of(site)))
                        .toList()
                : List.of(sites);
    }

    public Address route(Address known) {
        return routes.getOrDefault(known, known);
    }
}
