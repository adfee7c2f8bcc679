package tv.tiercast.lab.video;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.lab.audience.BoxWitness;
import tv.tiercast.lab.fleet.FolderOperations;
import tv.tiercast.lab.population.Population;
import tv.tiercast.lab.population.ViewerProfile;
import tv.tiercast.lab.scenario.Action;
import tv.tiercast.lab.scenario.Scenario;
import tv.tiercast.protocol.GroupAddress;
import tv.tiercast.protocol.datagram.Datagrams;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.OperationFailedException;

/**
 * A head-end, an upstream switch with fast leave, and for each site an uplink, a bridge and a port for each viewer of
 * its first audience. The first few viewers have screens; the other ports get their entries, but have no carrier, so
 * that no core is spent on copying to them. Those who come later share one port.
 */
public final class VideoNetwork {
    static final String FEED = "feed";
    static final int HEAD_END = GroupAddress.parseSource("10.200.0.1");

    private static final int UDP_HEADER_BYTES = 8;
    private static final int MOST_SITES = 8;
    private static final int MOST_VIEWERS = 1_000;
    private static final int MOST_SECONDS = 600;
    private static final int SCREENS = 24;
    private static final int LATECOMERS = 20_000;
    private static final String SWITCH = " type bridge mcast_snooping 1 mcast_igmp_version 3 mcast_hash_max 65536"
            + " mcast_query_response_interval 10";

    final Population population;
    final Path folder;

    public VideoNetwork(Scenario scenario, Path runFolder) {
        this.population = new Population(scenario);
        this.folder = folderIn(runFolder);
    }

    /** Refuses a scenario that one machine cannot play with real video. */
    public static void check(Scenario scenario) {
        Population population = new Population(scenario);
        if (scenario.sites().count() > MOST_SITES
                || scenario.allSites().stream().map(population::viewerCount).sum() > MOST_VIEWERS
                || scenario.durationS() > MOST_SECONDS) {
            throw new BadInputException("'data_plane: linux' plays at most " + MOST_SITES + " sites and " + MOST_VIEWERS
                    + " viewers, for " + MOST_SECONDS + " s");
        }
        if (scenario.events().stream().anyMatch(event -> event.action() instanceof Action.UpstreamLoss)) {
            throw new BadInputException("'upstream_loss' needs 'data_plane: counters'");
        }
        if (scenario.events().stream()
                .anyMatch(event ->
                        event.action() instanceof Action.StopTier || event.action() instanceof Action.OverrunTier)) {
            throw new BadInputException("'stop_tier' and 'overrun_tier' need 'data_plane: counters'");
        }
        Clips.check(scenario);
    }

    public static List<String> forwarderArguments(Path runFolder) {
        return List.of(
                "--bridge=br{site}",
                "--uplink=up{site}",
                "--leave-ms=0", // the upstream switch has fast leave
                "--ports=" + folderIn(runFolder).resolve("ports.csv"));
    }

    /** For site 0, whose agent the relay reaches through a witness. */
    public static List<String> relayArguments(Path runFolder) {
        return List.of(
                "--bridge=br0",
                "--uplink=" + uplinkOf(0),
                "--agent=" + BoxWitness.ADDRESS,
                "--channels=" + folderIn(runFolder).resolve("channels.csv"));
    }

    /** Makes the interfaces, the table of ports and the clips. */
    public void build() {
        if (!OwnNetwork.isInside()) {
            throw new OperationFailedException("real video is played only in a network namespace of its own");
        }
        OwnNetwork.followParent();
        FolderOperations.create(folder);
        List<String> commands = new ArrayList<>(List.of("link set lo up"));
        List<String> ports = new ArrayList<>(List.of("viewer,port,igmp_device,priority,line_mbps"));
        List<String> channels = new ArrayList<>(List.of("number,address"));
        addSwitch(commands, "core");
        commands.add("link set core type bridge mcast_querier 1");
        addCable(commands, "core", "feed-in", FEED);
        sources().forEach(source -> commands.add("addr add " + GroupAddress.formatSource(source) + " dev " + FEED));
        population.scenario().allSites().stream().forEach(site -> addSite(commands, ports, site));
        for (ViewerProfile box : population.boxes()) {
            String port = "box" + box.channel();
            addCable(commands, "br0", port, lineOf(box.id()));
            commands.add("addr add 10.202.0." + channels.size() + " dev " + lineOf(box.id()));
            ports.add(box.id() + "," + port + "," + box.device() + "," + Priorities.label(box.priority()) + ",100");
            channels.add(box.channel() + "," + addressOf(box));
        }
        try {
            // All share one namespace, so to a screen the head-end's address is its own.
            setIfPresent("ipv4/conf/all/accept_local", 1);
            setIfPresent("ipv4/conf/all/rp_filter", 0);
            setIfPresent("ipv4/conf/default/rp_filter", 0);
            setIfPresent("ipv6/conf/default/disable_ipv6", 1);
            setIfPresent("bridge/bridge-nf-call-iptables", 0);
            Files.write(folder.resolve("ports.csv"), ports);
            Files.write(folder.resolve("channels.csv"), channels);
            Programs.run(List.of(
                    "ip",
                    "-batch",
                    Files.write(folder.resolve("network.ip"), commands).toString()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        keepBoxesBehindTheWitness();
        new Clips(population.scenario(), folder).encode();
    }

    /** The forwarder tells the relay where the agents really are, so that way is closed to its datagrams. */
    private void keepBoxesBehindTheWitness() {
        String witness = BoxWitness.ADDRESS.host();
        int viewerAtBit = (UDP_HEADER_BYTES + Datagrams.VIEWER_AT) * Byte.SIZE;
        StringBuilder rules = new StringBuilder("table ip witness { chain input { type filter hook input priority 0;");
        for (ViewerProfile box : population.boxes()) {
            rules.append(" iif lo ip saddr != %s ip daddr != %s meta l4proto udp @th,%s,64 %s drop;"
                    .formatted(witness, witness, viewerAtBit, box.id()));
        }
        Programs.run(List.of("nft", rules + " }; }"));
    }

    /** The viewers whose pictures are received and judged. */
    List<Long> screens() {
        return population.scenario().allSites().stream()
                .boxed()
                .flatMap(site -> IntStream.range(0, screenCount(site)).mapToObj(index -> ViewerProfile.id(site, index)))
                .toList();
    }

    Path headEndLagFile() {
        return folder.resolve("head-end.csv");
    }

    Path recordingOf(long viewer) {
        return folder.resolve("screen-" + viewer + ".ts");
    }

    static GroupAddress addressOf(ViewerProfile box) {
        return GroupAddress.parse("239.250." + box.channel() / 256 + "." + box.channel() % 256 + ":5000");
    }

    static String lineOf(long viewer) {
        return "s" + ViewerProfile.siteOf(viewer) + "v" + ViewerProfile.indexOf(viewer);
    }

    /** The upstream end of a site's uplink, where its shaper is. */
    static String downlinkOf(int site) {
        return "down" + site;
    }

    static String uplinkOf(int site) {
        return "up" + site;
    }

    private static Path folderIn(Path runFolder) {
        return runFolder.resolve("video");
    }

    private int screenCount(int site) {
        return Math.min(
                population.viewerCount(site),
                SCREENS / population.scenario().sites().count());
    }

    private IntStream sources() {
        return population.scenario().network().getChannelsList().stream()
                .flatMap(channel -> channel.getTiersList().stream())
                .mapToInt(tier -> tier.getSource() == 0 ? HEAD_END : tier.getSource())
                .distinct();
    }

    private void addSite(List<String> commands, List<String> ports, int site) {
        String bridge = "br" + site;
        addSwitch(commands, bridge);
        addCable(commands, "core", downlinkOf(site), uplinkOf(site));
        commands.add("link set " + downlinkOf(site) + " type bridge_slave mcast_flood off fastleave on");
        commands.add("link set " + uplinkOf(site) + " master " + bridge);
        commands.add("addr add 10.200.1." + (site + 1) + " dev " + uplinkOf(site));
        int count = population.viewerCount(site);
        for (int index = 0; index < count + LATECOMERS; index++) {
            long viewer = ViewerProfile.id(site, index);
            String port = "s" + site + "p" + Math.min(index, count);
            ports.add(viewer + "," + port + ",,,");
            if (index <= count) {
                commands.add(cable(bridge, port, lineOf(viewer)));
            }
            if (index < screenCount(site)) {
                commands.add("link set " + lineOf(viewer) + " up");
                commands.add("addr add 10.201." + site + "." + (index + 1) + " dev " + lineOf(viewer));
            }
        }
    }

    /** Only what is this namespace's own is to be found in its /proc/sys/net. */
    private static void setIfPresent(String setting, int value) throws IOException {
        Path file = Path.of("/proc/sys/net", setting);
        if (Files.isWritable(file)) {
            Files.writeString(file, Integer.toString(value));
        }
    }

    private static void addSwitch(List<String> commands, String name) {
        commands.add("link add " + name + SWITCH);
        commands.add("link set " + name + " up");
    }

    private static void addCable(List<String> commands, String bridge, String port, String farEnd) {
        commands.add(cable(bridge, port, farEnd));
        commands.add("link set " + farEnd + " up");
    }

    private static String cable(String bridge, String port, String farEnd) {
        return "link add " + port + " master " + bridge + " up type veth peer name " + farEnd;
    }
}
