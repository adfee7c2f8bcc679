package tv.tiercast.cli.node;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tv.tiercast.cli.monitor.UplinkReader;
import tv.tiercast.client.ViewerPort;
import tv.tiercast.forwarder.ForwarderNode;
import tv.tiercast.forwarder.linux.BridgeView;
import tv.tiercast.forwarder.linux.LinuxBridge;
import tv.tiercast.forwarder.plane.BridgeBoxes;
import tv.tiercast.forwarder.plane.ByteCounters;
import tv.tiercast.forwarder.plane.DataPlane;
import tv.tiercast.forwarder.plane.DrivenPlane;
import tv.tiercast.forwarder.plane.Flow;
import tv.tiercast.forwarder.plane.MulticastDrill;
import tv.tiercast.forwarder.plane.MulticastPlane;
import tv.tiercast.forwarder.plane.PortMap;
import tv.tiercast.protocol.GroupAddress;
import tv.tiercast.protocol.PackedPorts;
import tv.tiercast.relay.observe.ObservingPlane;
import tv.tiercast.relay.observe.ShadowAudience;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.LiveFiles;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.SiteSet;
import tv.tiercast.runtime.real.RealPlatform;

/** The forwarder's flags for steering or observing real multicast. */
final class BridgeOptions {
    private static final int LONGEST_LEAVE_MS = 30_000;
    private static final String SITE = "{site}";
    private static final String UNREAD = "none";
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

    @Option(
            names = "--ports",
            paramLabel = "FILE",
            description =
                    "A table with the columns viewer and port. By default, each site's comes from 'tiercast ports'.")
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

    @Option(
            names = "--read-uplink",
            paramLabel = "NAME",
            description = "The interface whose speed and shapers limit the budget, unless the site has a monitor."
                    + " Write it as a monitor's --interface, or '" + UNREAD + "'. Default: the uplink.")
    private @Nullable String readUplink;

    // Shows what Tiercast would do and save, at no risk. It is off since it then protects no uplink. Turn it on for a
    // trial at a site that still has plain IGMP. See journal/observing.md.
    @Option(
            names = "--observe",
            description = "Change nothing on the bridge, and report what Tiercast would have done.")
    private boolean observe;

    @Option(names = "--agent", paramLabel = "HOST:PORT", description = "For --observe: the sites' agent.")
    private Address agent = Address.loopback(7500);

    // Steers a switch that is no Linux bridge. It is off since only the operator has a program for its equipment. Turn
    // it
    // on where the bridge cannot be used, since every move then waits for a key frame. See journal/switch-drivers.md.
    @Option(names = "--driver", paramLabel = "PROGRAM", description = "Steer other equipment through this program.")
    private @Nullable String driver;

    @Option(
            names = "--driver-arg",
            paramLabel = "WORD",
            description = "One argument for it, in which " + SITE + " is replaced.")
    private List<String> driverArguments = List.of();

    DataPlane.Factory open(RealPlatform platform, SiteSet sites, Path dataFolder) {
        if (driver != null || !driverArguments.isEmpty()) {
            return drive(platform, sites, dataFolder);
        }
        if (bridge == null && uplink == null && ports == null && passed.isEmpty() && leaveMs == null && !observe) {
            return ByteCounters.FACTORY;
        }
        if (bridge == null || uplink == null) {
            throw new BadInputException(
                    "--bridge and --uplink go together, and --ports, --pass, --leave-ms and --observe need them");
        }
        if (sites.size() > MOST_SITES || (sites.size() > 1 && !(bridge.contains(SITE) && uplink.contains(SITE)))) {
            throw new BadInputException("each site needs a bridge of its own: name one site with --sites, or up to "
                    + MOST_SITES + " and put " + SITE + " in --bridge and --uplink");
        }
        Duration leaveTime = leaveTime();
        Set<Flow> others = passed.stream().map(BridgeOptions::flowOf).collect(toSet());
        return withPorts(
                platform,
                dataFolder,
                table ->
                        observe ? observe(platform, sites, table, dataFolder) : steer(sites, table, others, leaveTime));
    }

    private DataPlane.Factory steer(
            SiteSet sites, IntFunction<PortMap> table, Set<Flow> others, @Nullable Duration leaveTime) {
        Map<Integer, LinuxBridge> bridges = new HashMap<>();
        for (int site : sites.stream().toArray()) {
            bridges.put(site, new LinuxBridge(nameAt(site, bridge), nameAt(site, uplink), others));
        }
        MulticastDrill.rehearse();
        return (site, loop, clockUs) -> {
            // A saved table may be that of a site which is no longer hosted here.
            LinuxBridge own = bridges.get(site);
            return own == null
                    ? new ByteCounters()
                    : new MulticastPlane(own, leaveTime, () -> table.apply(site).interfaces(), loop, clockUs)
                            .withBoxes(new BridgeBoxes(() -> table.apply(site), own::ports))
                            .withPackages(() -> table.apply(site).packages());
        };
    }

    private DataPlane.Factory drive(RealPlatform platform, SiteSet sites, Path dataFolder) {
        if (driver == null || bridge != null || uplink != null || !passed.isEmpty() || observe) {
            throw new BadInputException(
                    "--driver-arg needs --driver, which goes with none of a bridge's flags but --ports and --leave-ms");
        }
        if (sites.size() > MOST_SITES) {
            throw new BadInputException(
                    "each site has a driver of its own, so name up to " + MOST_SITES + " with --sites");
        }
        return withPorts(platform, dataFolder, table -> startDrivers(sites, table));
    }

    private DataPlane.Factory startDrivers(SiteSet sites, IntFunction<PortMap> table) {
        Duration leaveTime = leaveTime();
        Map<Integer, DriverProgram> drivers = new HashMap<>();
        for (int site : sites.stream().toArray()) {
            List<String> words = Stream.concat(Stream.of(driver), driverArguments.stream())
                    .map(word -> nameAt(site, word))
                    .toList();
            drivers.put(site, new DriverProgram(words, site, DriverProgram.PATIENCE));
        }
        return (site, loop, clockUs) -> {
            DriverProgram own = drivers.get(site);
            return own == null
                    ? new ByteCounters()
                    : new DrivenPlane(own, leaveTime, () -> table.apply(site).ports(), loop, clockUs)
                            .withPackages(() -> table.apply(site).packages());
        };
    }

    private DataPlane.Factory observe(
            RealPlatform platform, SiteSet sites, IntFunction<PortMap> table, Path dataFolder) {
        Loop observer = platform.newLoop("observer");
        Executor writer = platform.newLoop("observations");
        Map<Integer, ShadowAudience> audiences = new HashMap<>();
        for (int site : sites.stream().toArray()) {
            BridgeView view = new BridgeView(nameAt(site, bridge), nameAt(site, uplink));
            view.entries(); // throws if it cannot be read
            audiences.put(
                    site,
                    new ShadowAudience(
                            site,
                            view::entries,
                            new BridgeBoxes(
                                    () -> table.apply(site),
                                    () -> view.look().lines().keySet()),
                            new ViewerPort(platform, observer, agent, null),
                            observer,
                            new ObservationFile(dataFolder.resolve("observed-" + site + ".csv"), writer)::add));
        }
        return (site, loop, clockUs) -> {
            ShadowAudience own = audiences.get(site);
            return own == null ? new ByteCounters() : new ObservingPlane(own, loop);
        };
    }

    /** An interface's name, perhaps with that of a home behind it. A switch's own names, such as ge-0/0/1, end in mere numbers. */
    static String requireBridgePort(String port) {
        String name = PackedPorts.interfaceOf(port);
        if (!name.equals(port) && port.chars().skip(name.length()).noneMatch(Character::isLetter)) {
            throw new BadInputException(
                    "'" + port + "' cannot name an interface, which has no slash, nor a home behind one,"
                            + " which has a letter after it, as in olt1/home17");
        }
        LinuxBridge.requireName(name);
        return PackedPorts.requirePort(port);
    }

    private static String nameAt(int site, @Nullable String pattern) {
        return requireNonNull(pattern).replace(SITE, Integer.toString(site));
    }

    private DataPlane.Factory withPorts(
            RealPlatform platform, Path dataFolder, Function<IntFunction<PortMap>, DataPlane.Factory> planes) {
        if (ports == null) {
            CentralPorts central =
                    new CentralPorts(dataFolder, driver == null ? BridgeOptions::requireBridgePort : name -> {});
            return planes.apply(central::of).taking(central);
        }
        LiveFiles<PortMap> file = PortTable.open(
                ports,
                dataFolder,
                platform.newLoop("ports-copy"),
                driver == null ? BridgeOptions::requireBridgePort : name -> name);
        platform.follow(file);
        return planes.apply(site -> file.get());
    }

    void tendUplinks(SiteSet sites, ForwarderNode forwarder) {
        if (uplink != null && !observe) {
            sites.stream().forEach(forwarder::host);
        }
        if (UNREAD.equals(readUplink) || (readUplink == null && (uplink == null || observe))) {
            return;
        }
        if (uplink == null) {
            throw new BadInputException("--read-uplink needs --bridge; elsewhere, run a monitor");
        }
        for (int site : sites.stream().toArray()) {
            UplinkReader.followForForwarder(
                    nameAt(site, readUplink != null ? readUplink : uplink + "/in"),
                    readUplink != null,
                    reading -> forwarder.onOwnReading(site, reading));
        }
    }

    /** Returns how many groups it has joined. */
    int rejoin(SiteSet sites) {
        int joined = 0;
        for (int site : sites.stream().toArray()) {
            joined += observe || bridge == null || uplink == null
                    ? 0
                    : LinuxBridge.rejoin(nameAt(site, bridge), nameAt(site, uplink));
        }
        return joined;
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
