package tv.tiercast.config.network;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import tv.tiercast.config.field.TierFields;
import tv.tiercast.config.table.CatalogTable;
import tv.tiercast.config.yaml.YamlMap;
import tv.tiercast.config.yaml.YamlValue;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.lineup.BuiltIn;
import tv.tiercast.core.lineup.CodecRule;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.lineup.PortRates;
import tv.tiercast.core.quality.Codec;
import tv.tiercast.protocol.WireBytes;
import tv.tiercast.protocol.config.ChannelConfig;
import tv.tiercast.protocol.config.DeviceConfig;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.config.Policy;
import tv.tiercast.runtime.BadInputException;

/** Reads the operator's YAML description of its network, and the tables and manifests that it names. */
public final class NetworkFile {
    private static final String BUILT_IN = "built-in";

    private final NetworkCheck check = new NetworkCheck();
    private final NetworkConfig.Builder network = NetworkConfig.newBuilder();
    private final YamlMap root;
    private final AddressPlan addresses;
    private final Consumer<String> warnings;

    private NetworkFile(YamlMap root, Consumer<String> warnings) {
        this.root = root;
        this.warnings = warnings;
        this.addresses =
                new AddressPlan(network.setPolicy(policy(root)).getPolicy().getRequireAddresses());
    }

    /** What a cluster has until it is given a network: the built-in devices and policy, and no sites or channels. */
    public static NetworkConfig empty() {
        return BuiltIn.network(0);
    }

    /** For a caller that has nobody to show warnings to. */
    public static NetworkConfig read(Path file) {
        return read(file, warning -> {});
    }

    /** For a new cluster: every tier has an address, and the codecs are settled. Errors and warnings name file and line. */
    public static NetworkConfig read(Path file, Consumer<String> warnings) {
        return CodecRule.settle(TierAddresses.fill(readAsWritten(file, warnings), NetworkConfig.getDefaultInstance()));
    }

    /** For a running cluster, which chooses the addresses that are left out; see {@link TierAddresses}. */
    public static NetworkConfig readAsWritten(Path file, Consumer<String> warnings) {
        YamlMap root = YamlMap.load(file)
                .allow(
                        "sites",
                        "catalog",
                        "list_tiers",
                        "channels",
                        "packages",
                        "devices",
                        "min_score",
                        "max_groups",
                        "port_mbps",
                        "joins_may_park",
                        "loss_events_constant",
                        "packet_overhead_percent",
                        "require_addresses");
        NetworkConfig network = new NetworkFile(root, warnings).read();
        located(root::error, () -> NetworkCheck.check(TierAddresses.fill(network, NetworkConfig.getDefaultInstance())));
        return network;
    }

    /** Runs a check that knows nothing of files, and adds the place to what it throws. */
    static void located(Function<String, BadInputException> place, Runnable check) {
        try {
            check.run();
        } catch (BadInputException e) {
            throw place.apply(String.valueOf(e.getMessage()));
        }
    }

    private NetworkConfig read() {
        if (root.has("devices")) {
            root.list("devices").forEach(device -> addDevice(device.map()));
        } else {
            network.addAllDevices(BuiltIn.devices()).getDevicesList().forEach(check::device);
        }
        SiteSection.read(
                root.require("sites"),
                (site, place) -> {
                    located(place::error, () -> check.site(site));
                    network.addSites(site);
                },
                warnings);
        if (root.has("list_tiers")
                && root.get("catalog")
                        .map(YamlValue::path)
                        .filter(ChannelList::isOne)
                        .isEmpty()) {
            throw root.require("list_tiers").error("'list_tiers' is for a 'catalog' that is an .m3u list");
        }
        root.get("catalog").ifPresent(this::addCatalog);
        double overheadPercent = root.number("packet_overhead_percent", WireBytes.USUAL_PERCENT, 0, 100);
        for (YamlValue channel : root.list("channels")) {
            addChannel(
                    ChannelSection.read(channel.map(), network.getDevicesList(), overheadPercent, warnings),
                    channel::error);
        }
        LadderWarnings.findInLineUp(
                network.getChannelsList(),
                warning -> warnings.accept(String.valueOf(root.error(warning).getMessage())));
        return network.addAllPackages(new PackageSection(network.getChannelsList()).read(root.map("packages")))
                .build();
    }

    private void addCatalog(YamlValue catalog) {
        List<String> devices =
                network.getDevicesList().stream().map(DeviceConfig::getName).toList();
        if (catalog.text().equals(BUILT_IN)) {
            if (network.getPolicy().getRequireAddresses()) {
                throw catalog.error("the built-in catalog's addresses are invented, and require_addresses is set");
            }
            BuiltIn.network(BuiltIn.CHANNELS).getChannelsList().forEach(channel -> addChannel(channel, catalog::error));
            network.clearChannels()
                    .addAllChannels(TierAddresses.builtInCatalog().getChannelsList());
        } else if (ChannelList.isOne(catalog.path())) {
            ChannelList list = new ChannelList(existing(catalog), root.list("list_tiers"), devices, warnings);
            list.read()
                    .forEach(channel -> addChannel(channel.config(), problem -> list.error(channel.line(), problem)));
        } else {
            CatalogTable.read(existing(catalog), devices, warnings)
                    .forEach(channel -> addChannel(channel.config(), channel.row()::error));
        }
    }

    /** The file that a value names; an error at that line if there is none. */
    static Path existing(YamlValue value) {
        if (!Files.isRegularFile(value.path())) {
            throw value.error("there is no file " + value.path());
        }
        return value.path();
    }

    private void addChannel(ChannelConfig channel, Function<String, BadInputException> place) {
        Consumer<String> warningsHere =
                warning -> warnings.accept(String.valueOf(place.apply(warning).getMessage()));
        located(place, () -> {
            check.channel(channel);
            addresses.add(channel, warningsHere);
            Ladder.check(
                    channel,
                    NetworkConfig.newBuilder()
                            .setPolicy(network.getPolicy())
                            .addAllDevices(network.getDevicesList())
                            .build());
        });
        LadderWarnings.find(channel, network.getDevicesList(), warningsHere);
        network.addChannels(channel);
    }

    private void addDevice(YamlMap device) {
        device.allow("name", "distance_heights", "screen_lines", "codecs", "switches_codec", "max_height", "hdr");
        DeviceConfig.Builder config = DeviceConfig.newBuilder()
                .setName(device.require("name").text())
                .setDistanceHeights(device.require("distance_heights").number(0.5, 50))
                .setScreenLines(device.require("screen_lines").integer(1, Ladder.MAX_LINES))
                .addAllCodecs(device.get("codecs").map(YamlValue::oneOrMore).orElse(List.of()).stream()
                        .map(codec -> Codec.spelling(codec.text()))
                        .toList())
                .setMaxHeight(device.integer("max_height", 0, 1, Ladder.MAX_LINES))
                .addAllHdr(device.get("hdr").map(YamlValue::oneOrMore).orElse(List.of()).stream()
                        .map(kind -> kind.parse(TierFields::hdr))
                        .filter(kind -> !kind.isEmpty())
                        .toList());
        if (device.has("switches_codec")) {
            config.setSwitchesCodec(device.bool("switches_codec", false));
        }
        located(device::error, () -> check.device(config.build()));
        network.addDevices(config);
    }

    private static Policy policy(YamlMap root) {
        Policy usual = BuiltIn.policy();
        Policy.Builder policy = usual.toBuilder()
                // Finds a tier without an address before any site is asked for it. It is off since trials with byte
                // counters need none. Turn it on for a real network. See journal/real-video.md.
                .setRequireAddresses(root.bool("require_addresses", false))
                .setMaxGroups(root.integer("max_groups", usual.getMaxGroups(), 1, Ladder.MAX_TIERS))
                .setLossEventsConstant(root.number("loss_events_constant", usual.getLossEventsConstant(), 0.001, 1000));
        List<String> names = IntStream.range(0, Priorities.COUNT)
                .mapToObj(rank -> Priorities.label(Priorities.ofRank(rank)))
                .toList();
        root.get("min_score").ifPresent(given -> {
            for (int rank = 0; rank < names.size(); rank++) {
                policy.setMinScore(
                        rank,
                        given.isMap()
                                ? given.map().allow(names).number(names.get(rank), usual.getMinScore(rank), 1, 5)
                                : given.number(1, 5));
            }
        });
        // Off by default, since it gives up promise 3 for these priorities' sake. See Policy in config.proto.
        root.get("joins_may_park")
                .map(YamlValue::oneOrMore)
                .orElse(List.of())
                .forEach(name -> policy.addJoinsMayPark(Priorities.label(name.parse(Priorities::labelled))));
        YamlMap ports = root.map("port_mbps");
        for (String pattern : ports.keys()) {
            policy.putPortKbps(pattern, (int)
                    Math.round(1000 * ports.number(pattern, 0.001, PortRates.MAX_KBPS / 1e3)));
            located(ports.require(pattern)::error, () -> PortRates.check(policy.getPortKbpsMap()));
        }
        return policy.build();
    }
}
