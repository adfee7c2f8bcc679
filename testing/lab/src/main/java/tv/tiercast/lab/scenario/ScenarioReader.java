package tv.tiercast.lab.scenario;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tv.tiercast.config.network.NetworkFile;
import tv.tiercast.config.yaml.YamlMap;
import tv.tiercast.config.yaml.YamlValue;
import tv.tiercast.core.ledger.LinkTree;
import tv.tiercast.core.lineup.BuiltIn;
import tv.tiercast.core.lineup.PortRates;
import tv.tiercast.lab.link.LinkModel;
import tv.tiercast.protocol.config.DeviceConfig;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.runtime.SiteSet;

/** Reads a scenario file, fills in the defaults and loads the traces that it names. */
final class ScenarioReader {
    static final double MAX_S = 30 * 86_400;
    static final double MAX_MBPS = 10_000_000;
    static final List<Priority> PRIORITIES =
            List.of(Priority.CRITICAL, Priority.PREMIUM, Priority.STANDARD, Priority.BASIC);

    private static final YamlMap DEFAULTS = YamlMap.parse(Path.of("defaults"), """
            devices: {phone: 0.35, tablet: 0.15, tv: 0.5}
            priorities: {critical: 0.02, premium: 0.18, standard: 0.6, basic: 0.2}
            links: {phone: wifi, tablet: cellular, tv: fiber}
            """);

    private ScenarioReader() {}

    static Scenario read(YamlMap file) {
        file.allow(
                "name",
                "seed",
                "duration_s",
                "controllers",
                "agents_per_site",
                "round_trip_ms",
                "controller_round_trip_ms",
                "sites",
                "channels",
                "network",
                "devices",
                "priorities",
                "links",
                "zaps_per_hour",
                "turnover_per_hour",
                "reports",
                "messages_lost",
                "data_plane",
                "key_frame_s",
                "boxes",
                "events");
        int controllers = file.integer("controllers", 3, 1, 64);
        int agentsPerSite = file.integer("agents_per_site", 2, 1, 4);
        Scenario.Sites sites = sites(file.map("sites"));
        YamlMap channels = file.map("channels").allow("count", "zipf", "basic_package");
        NetworkConfig network = network(file, channels);
        List<String> devices =
                network.getDevicesList().stream().map(DeviceConfig::getName).toList();
        if (!file.has("devices") && !devices.containsAll(DEFAULTS.map("devices").keys())) {
            throw file.require("network").error("give 'devices' too: this network's are " + String.join(", ", devices));
        }
        YamlMap deviceMix =
                (file.has("devices") ? file : DEFAULTS).map("devices").allow(devices);
        return new Scenario(
                file.text("name", "evening-storm"),
                file.get("seed")
                        .map(seed -> seed.longInteger(Long.MIN_VALUE, Long.MAX_VALUE))
                        .orElse(1L),
                file.number("duration_s", 60, 0.001, MAX_S),
                controllers,
                agentsPerSite,
                file.number("round_trip_ms", 0, 0, 10_000),
                file.number("controller_round_trip_ms", 0, 0, 10_000),
                sites,
                new Scenario.Channels(
                        network.getChannelsCount(),
                        channels.number("zipf", 1, 0, 10),
                        channels.integer("basic_package", 0, 1, network.getChannelsCount())),
                network,
                shares(deviceMix),
                priorities((file.has("priorities") ? file : DEFAULTS).map("priorities")),
                links(file.map("links").allow(devices), deviceMix.keys()),
                file.number("zaps_per_hour", 20, 0, 36_000),
                file.number("turnover_per_hour", 1, 0, 3_600),
                reports(file.map("reports")),
                file.number("messages_lost", 0.002, 0, 1),
                video(file, network.getChannelsCount()),
                new EventReader(sites, controllers, agentsPerSite, network).read(file.list("events")));
    }

    private static Scenario.@Nullable Video video(YamlMap file, int channels) {
        String plane = file.text("data_plane", "counters");
        if (plane.equals("linux")) {
            int boxes = file.integer("boxes", 0, 0, Math.min(8, channels));

            return new Scenario.Video(file.number("key_frame_s", 1, 0.2, 10), boxes);
        } else if (!plane.equals("counters")) {
            throw file.require("data_plane").error("'data_plane' must be counters or linux");
        }
        for (String key : List.of("key_frame_s", "boxes")) {
            if (file.has(key)) {
                throw file.require(key).error("'" + key + "' needs 'data_plane: linux'");
            }
        }
        return null;
    }

    private static NetworkConfig network(YamlMap file, YamlMap channels) {
        if (!file.has("network")) {
            return BuiltIn.network(channels.integer("count", BuiltIn.CHANNELS, 1, 65_535));
        }
        YamlValue named = file.require("network");
        if (channels.has("count")) {
            throw channels.require("count").error("leave out 'count': the network file gives the channels");
        }
        if (!Files.isRegularFile(named.path())) {
            throw named.error("there is no file " + named.path());
        }
        NetworkConfig network = NetworkFile.read(named.path());
        if (network.getChannelsCount() == 0) {
            throw named.error("the network has no channels");
        }
        return network;
    }

    private static Scenario.Sites sites(YamlMap sites) {
        sites.allow(
                "count",
                "viewers",
                "spread",
                "uplink_mbps",
                "screens_per_line",
                "lines_per_port",
                "port_mbps",
                "branches",
                "branch_mbps");
        boolean hasPorts = sites.has("lines_per_port") || sites.has("port_mbps");
        List<Double> uplink = sites.get("uplink_mbps")
                .map(range -> range.oneOrMore().stream()
                        .map(end -> end.number(0.001, MAX_MBPS))
                        .toList())
                .orElse(List.of(2_000.0, 10_000.0));
        if (uplink.isEmpty() || uplink.size() > 2 || uplink.get(0) > uplink.get(uplink.size() - 1)) {
            throw sites.require("uplink_mbps").error("'uplink_mbps' must be one number, or [lowest, highest]");
        }
        return new Scenario.Sites(
                sites.integer("count", 60, 1, SiteSet.MAX_SITE + 1),
                sites.number("viewers", 667, 0, 100_000),
                sites.number("spread", 0.4, 0, 2),
                uplink.get(0),
                uplink.get(uplink.size() - 1),
                sites.integer("screens_per_line", 1, 1, 32),
                hasPorts ? sites.integer("lines_per_port", 1, 128) : 0,
                hasPorts ? (int) Math.round(1000 * sites.number("port_mbps", 0.001, PortRates.MAX_KBPS / 1e3)) : 0,
                levels(sites));
    }

    /** Each key has a figure for each level of the tree. */
    private static List<Scenario.Level> levels(YamlMap sites) {
        if (!sites.has("branches") && !sites.has("branch_mbps")) {
            return List.of();
        }
        List<YamlValue> counts = sites.require("branches").oneOrMore();
        List<YamlValue> rates = sites.require("branch_mbps").oneOrMore();
        if (counts.size() != rates.size() || counts.size() > LinkTree.MAX_DEPTH) {
            throw sites.error("'branches' and 'branch_mbps' each need a figure for each of up to " + LinkTree.MAX_DEPTH
                    + " levels");
        }
        List<Scenario.Level> levels = new ArrayList<>();
        for (int i = 0, ends = 1, room = LinkTree.MAX_LINKS; i < counts.size(); i++) {
            int branches = counts.get(i).integer(1, room / ends);
            ends *= branches;
            room -= ends;
            levels.add(
                    new Scenario.Level(branches, Math.round(1000 * rates.get(i).number(0.001, MAX_MBPS))));
        }
        return levels;
    }

    private static Scenario.Reports reports(YamlMap reports) {
        reports.allow("lost", "duplicated", "late", "late_max_s", "paced", "probing", "bundled");
        return new Scenario.Reports(
                reports.number("lost", 0.01, 0, 1),
                reports.number("duplicated", 0.01, 0, 1),
                reports.number("late", 0.02, 0, 1),
                reports.number("late_max_s", 12, 0, 3_600),
                reports.number("paced", 0, 0, 1),
                reports.bool("probing", false),
                reports.bool("bundled", true));
    }

    private static Map<Priority, Double> priorities(YamlMap mix) {
        Map<Priority, Double> priorities = new EnumMap<>(Priority.class);
        shares(mix.allow(DEFAULTS.map("priorities").keys()))
                .forEach((name, share) -> priorities.put(Priority.valueOf(name.toUpperCase(Locale.ROOT)), share));
        return priorities;
    }

    /** Scaled to sum to 1. */
    private static Map<String, Double> shares(YamlMap mix) {
        Map<String, Double> shares = new LinkedHashMap<>();
        mix.keys().forEach(name -> shares.put(name, mix.require(name).number(0, 1_000_000)));
        double sum = shares.values().stream().mapToDouble(Double::doubleValue).sum();
        if (sum == 0) {
            throw mix.error("at least one share must be above 0");
        }
        shares.replaceAll((name, share) -> share / sum);
        return shares;
    }

    private static Map<String, LinkModel> links(YamlMap written, List<String> devices) {
        Map<String, LinkModel> byText = new HashMap<>();
        Map<String, LinkModel> links = new LinkedHashMap<>();
        for (String device : devices) {
            YamlValue link = written.get(device)
                    .or(() -> DEFAULTS.map("links").get(device))
                    .orElse(DEFAULTS.map("links").require("tv"));
            links.put(device, byText.computeIfAbsent(link.text(), text -> model(link)));
        }
        return links;
    }

    private static LinkModel model(YamlValue link) {
        Path path = link.path();
        return link.parse(text -> LinkModel.of(text, path));
    }
}
