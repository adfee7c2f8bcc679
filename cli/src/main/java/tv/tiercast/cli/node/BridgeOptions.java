package tv.tiercast.cli.node;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tv.tiercast.forwarder.linux.LinuxBridge;
import tv.tiercast.forwarder.plane.ByteCounters;
import tv.tiercast.forwarder.plane.DataPlane;
import tv.tiercast.forwarder.plane.MulticastDrill;
import tv.tiercast.forwarder.plane.MulticastPlane;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.Platform;
import tv.tiercast.runtime.SiteSet;

/** The forwarder's flags for steering real multicast. */
final class BridgeOptions {
    private static final String SITE = "{site}";
    private static final int MOST_SITES = 64;

    @Option(
            names = "--bridge",
            paramLabel = "NAME",
            description =
                    "Steer real multicast on this Linux bridge. With several sites, put " + SITE + " in the name.")
    private @Nullable String bridge;

    @Option(names = "--uplink", paramLabel = "NAME", description = "The bridge's port towards the head-end.")
    private @Nullable String uplink;

    @Option(names = "--ports", paramLabel = "FILE", description = "A table with the columns viewer and port.")
    private @Nullable Path ports;

    DataPlane.Factory open(Platform platform, SiteSet sites) {
        if (bridge == null && uplink == null && ports == null) {
            return ByteCounters.FACTORY;
        }
        if (bridge == null || uplink == null || ports == null) {
            throw new BadInputException("--bridge, --uplink and --ports go together");
        }
        if (sites.size() > MOST_SITES || (sites.size() > 1 && !(bridge.contains(SITE) && uplink.contains(SITE)))) {
            throw new BadInputException("each site needs a bridge of its own: name one site with --sites, or up to "
                    + MOST_SITES + " and put " + SITE + " in --bridge and --uplink");
        }
        PortTable table = new PortTable(ports);
        table.followOn(platform.newLoop("ports"));
        Map<Integer, LinuxBridge> bridges = new HashMap<>();
        for (int site : sites.stream().toArray()) {
            String number = Integer.toString(site);
            bridges.put(site, new LinuxBridge(bridge.replace(SITE, number), uplink.replace(SITE, number)));
        }
        MulticastDrill.rehearse();
        // A saved table may be that of a site which is no longer hosted here.
        return (site, loop, clockUs) -> sites.contains(site)
                ? new MulticastPlane(Objects.requireNonNull(bridges.get(site)), table, loop, clockUs)
                : new ByteCounters();
    }
}
