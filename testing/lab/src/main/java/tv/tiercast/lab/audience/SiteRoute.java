package tv.tiercast.lab.audience;

import org.jspecify.annotations.Nullable;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.SiteSet;

/** Where some sites' viewers send their datagrams, and which forwarder delivers to them. */
public record SiteRoute(
        SiteSet sites, Address agent, @Nullable Address standby, Address forwarder) {
    public SiteRoute(SiteSet sites, Address agent, Address forwarder) {
        this(sites, agent, null, forwarder);
    }

    /** Reads {@code SITES=AGENT,FORWARDER}, or {@code SITES=AGENT,STANDBY,FORWARDER}. */
    public static SiteRoute parse(String text) {
        String[] sides = text.split("=", -1);
        String[] addresses = sides[sides.length - 1].split(",", -1);
        if (sides.length != 2 || addresses.length < 2 || addresses.length > 3) {
            throw new BadInputException(
                    "'" + text + "' is not a route; write SITES=AGENT,FORWARDER, such as 0-59=site1:7100,site1:7200");
        }
        return new SiteRoute(
                SiteSet.parse(sides[0]),
                Address.parse(addresses[0]),
                addresses.length == 3 ? Address.parse(addresses[1]) : null,
                Address.parse(addresses[addresses.length - 1]));
    }

    /** The text that {@link #parse} reads back. */
    @Override
    public String toString() {
        return sites + "=" + agent + (standby == null ? "" : "," + standby) + "," + forwarder;
    }
}
