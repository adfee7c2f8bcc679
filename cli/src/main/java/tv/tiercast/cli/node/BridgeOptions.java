package tv.tiercast.cli.node;

import static java.util.stream.Collectors.toSet;

import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tv.tiercast.forwarder.linux.LinuxBridge;
import tv.tiercast.forwarder.plane.ByteCounters;
import tv.tiercast.forwarder.plane.DataPlane;
import tv.tiercast.forwarder.plane.Flow;
import tv.tiercast.forwarder.plane.MulticastDrill;
import tv.tiercast.forwarder.plane.MulticastPlane;
import tv.tiercast.protocol.GroupAddress;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.LiveFiles;
import tv.tiercast.runtime.SiteSet;
import tv.tiercast.runtime.real.RealPlatform;

/** The forwarder's flags for steering real multicast. */
final class BridgeOptions {
    private static final int LONGEST_LEAVE_MS = 30_000;
    private static final String SITE = "{site}";
    private static final int MOST_SITES = 64;

    // Steers real video in place of byte counters. It is off since it takes over a bridge that only the operator can
    // name, and needs privileges. Turn it on at every real site. See journal/linux-bridge.md.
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

    @Option(
            names = "--pass",
            split = ",",
            paramLabel = "[SOURCE@]GROUP",
            description = "Groups that are not television, such as a firmware carousel. Every line gets them.")
    private List<String> passed = List.of();

    @Option(
            names = "--leave-ms",
            paramLabel = "MS",
            description = "How long the upstream switch may go on sending a group that the site has left."
                    + " By default, the forwarder measures that.")
    private @Nullable Integer leaveMs;

    DataPlane.Factory open(RealPlatform platform, SiteSet sites, Path dataFolder) {
        if (bridge == null && uplink == null && ports == null && passed.isEmpty() && leaveMs == null) {
            return ByteCounters.FACTORY;
        }
        if (bridge == null || uplink == null || ports == null) {
            throw new BadInputException(
                    "--bridge, --uplink and --ports go together, and --pass and --leave-ms need them");
        }
        if (sites.size() > MOST_SITES || (sites.size() > 1 && !(bridge.contains(SITE) && uplink.contains(SITE)))) {
            throw new BadInputException("each site needs a bridge of its own: name one site with --sites, or up to "
                    + MOST_SITES + " and put " + SITE + " in --bridge and --uplink");
        }
        Duration leaveTime = leaveTime();
        Set<Flow> others = passed.stream().map(BridgeOptions::flowOf).collect(toSet());
        LiveFiles<PortTable.Rows> table = PortTable.open(ports, dataFolder, platform.newLoop("ports-copy"));
        platform.follow(table);
        Map<Integer, LinuxBridge> bridges = new HashMap<>();
        for (int site : sites.stream().toArray()) {
            String number = Integer.toString(site);
            bridges.put(site, new LinuxBridge(bridge.replace(SITE, number), uplink.replace(SITE, number), others));
        }
        MulticastDrill.rehearse();
        return (site, loop, clockUs) -> {
            // A saved table may be that of a site which is no longer hosted here.
            LinuxBridge own = bridges.get(site);
            return own == null
                    ? new ByteCounters()
                    : new MulticastPlane(own, leaveTime, () -> table.get().ports(), loop, clockUs)
                            .withBoxes(() -> table.get().boxesAt(own::hasPort));
        };
    }

    @Nullable
    Duration leaveTime() {
        if (leaveMs == null) {
            return null;
        }
        if (leaveMs < 0 || leaveMs > LONGEST_LEAVE_MS) {
            throw new BadInputException("--leave-ms must be from 0 to " + LONGEST_LEAVE_MS + ", not " + leaveMs);
        }
        return Duration.ofMillis(leaveMs);
    }

    static Flow flowOf(String text) {
        int at = text.indexOf('@');
        try {
            int group = GroupAddress.parseSource(text.substring(at + 1));
            if (group >>> 28 == 0xE && group >>> 8 != 0xE00000) {
                return new Flow(group, GroupAddress.parseSource(text.substring(0, Math.max(0, at))));
            }
        } catch (IllegalArgumentException e) {
            throw notAGroup(text);
        }
        throw notAGroup(text);
    }

    private static BadInputException notAGroup(String text) {
        return new BadInputException("--pass takes groups from 224.0.1.0 to 239.255.255.255, such as 239.9.9.9 or"
                + " 192.0.2.1@232.9.9.9, not '" + text + "'; IPv6 and 224.0.0.x always pass");
    }
}
