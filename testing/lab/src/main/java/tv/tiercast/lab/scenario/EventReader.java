package tv.tiercast.lab.scenario;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tv.tiercast.config.yaml.YamlMap;
import tv.tiercast.config.yaml.YamlValue;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.lab.scenario.Action.Flow.Way;
import tv.tiercast.protocol.config.ChannelConfig;
import tv.tiercast.protocol.config.DeviceConfig;
import tv.tiercast.protocol.config.LinkConfig;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.config.TierConfig;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.runtime.SiteSet;

/** Reads a scenario's events, and checks that the nodes, devices and channels they name exist. */
final class EventReader {
    private static final int MAX_EVENTS = 100_000;
    private static final double MAX_S = ScenarioReader.MAX_S;
    private static final List<String> COMMON_KEYS = List.of("at_s", "do", "for_s", "every_s", "times");

    private record Kind(List<String> keys, Function<YamlMap, Action> reader) {}

    private final Map<String, Kind> kinds = new LinkedHashMap<>();
    private final int siteCount;
    private final int controllers;
    private final int agentsPerSite;
    private final Set<Integer> channels;
    private final NetworkConfig network;
    private final Collection<String> devices;
    private final List<String> links;

    EventReader(Scenario.Sites sites, int controllers, int agentsPerSite, NetworkConfig network) {
        this.agentsPerSite = agentsPerSite;
        this.siteCount = sites.count();
        this.links = sites.links().stream().map(LinkConfig::getName).toList();
        this.controllers = controllers;
        this.network = network;
        this.channels =
                network.getChannelsList().stream().map(ChannelConfig::getNumber).collect(Collectors.toSet());
        this.devices =
                network.getDevicesList().stream().map(DeviceConfig::getName).toList();
        kind("budget", this::budget, "sites", "to_mbps", "to_share_of_need", "by", "link");
        kind("last_mile", this::lastMile, "sites", "devices", "scale", "loss_percent");
        kind("overrun_tier", this::overrunTier, "sites", "channel", "kbps", "to_kbps");
        kind("stop_tier", this::stopTier, "sites", "channel", "kbps");
        kind("upstream_loss", this::upstreamLoss, "sites", "channel", "loss_percent");
        kind("tune", this::tune, "sites", "share", "channel", "over_s");
        kind("arrive", event -> flow(event, Way.ARRIVE, 100), "sites", "share", "over_s", "priority", "channel");
        kind("depart", event -> flow(event, Way.DEPART, 1), "sites", "share", "over_s", "priority", "channel");
        kind("delay_reports", this::delayReports, "sites", "devices", "by_s");
        kind("sleep", event -> new Action.Sleep(sites(event), event.number("share", 1, 0, 1)), "sites", "share");
        kind("renew", event -> new Action.Renew(sites(event), event.number("share", 1, 0, 1)), "sites", "share");
        kind("kill", this::kill, "node", "disk", "silent");
        kind("pause", event -> new Action.Pause(node(event), event.bool("clock_stops", false)), "node", "clock_stops");
        kind("isolate", this::isolate, "node", "from", "one_way", "deaf");
        kind("cut_off", event -> new Action.CutOff(sites(event)), "sites");
        kind(
                "degrade",
                this::degrade,
                "node",
                "delay_ms",
                "jitter_ms",
                "fsync_ms",
                "clock_offset_s",
                "clock_rate_ppm",
                "cpu_share",
                "disk_full");
    }

    private void kind(String name, Function<YamlMap, Action> reader, String... ownKeys) {
        List<String> keys = new ArrayList<>(COMMON_KEYS);
        keys.addAll(List.of(ownKeys));
        kinds.put(name, new Kind(keys, reader));
    }

    List<Event> read(List<YamlValue> items) {
        List<Event> events = new ArrayList<>();
        for (YamlValue item : items) {
            YamlMap event = item.map();
            Kind kind = Objects.requireNonNull(kinds.get(event.require("do").oneOf(kinds.keySet())));
            Action action = kind.reader.apply(event.allow(kind.keys));
            double atS = event.require("at_s").number(0, MAX_S);
            double forS = event.number("for_s", Event.FOREVER, 0, MAX_S);
            if (event.has("every_s") != event.has("times")) {
                throw event.error("'every_s' and 'times' go together");
            }
            double everyS = event.number("every_s", 0, 0.001, MAX_S);
            int times = event.integer("times", 1, 1, MAX_EVENTS);
            if (events.size() + times > MAX_EVENTS) {
                throw event.error("a scenario may have at most " + MAX_EVENTS + " events, repeats included");
            }
            for (int repeat = 0; repeat < times; repeat++) {
                events.add(new Event(atS + repeat * everyS, forS, action));
            }
        }
        return events;
    }

    private Action budget(YamlMap event) {
        if (event.has("to_mbps") == event.has("to_share_of_need")) {
            throw event.error("a budget event takes either 'to_mbps' or 'to_share_of_need'");
        }
        Action.Budget.By by = choice(event, "by", Action.Budget.By.OPERATOR);
        String link = event.get("link").map(name -> linkNamed(name, by)).orElse("");
        if (event.has("to_mbps")) {
            double mbps = event.require("to_mbps").number(0, ScenarioReader.MAX_MBPS);
            return new Action.Budget(sites(event), mbps, Action.Budget.Unit.MBPS, by, link);
        }
        double share = event.require("to_share_of_need").number(0, 100);
        return new Action.Budget(sites(event), share, Action.Budget.Unit.SHARE_OF_NEED, by, link);
    }

    private String linkNamed(YamlValue name, Action.Budget.By by) {
        if (links.isEmpty() || by == Action.Budget.By.NOBODY) {
            throw name.error("'link' needs sites with 'branches', and cannot go with 'by: nobody'");
        }
        return name.oneOf(links);
    }

    private List<String> devices(YamlMap event) {
        return event.get("devices").map(YamlValue::oneOrMore).orElse(List.of()).stream()
                .filter(device -> !device.text().equals("all"))
                .map(device -> device.oneOf(devices))
                .toList();
    }

    private Action lastMile(YamlMap event) {
        return new Action.LastMile(
                sites(event),
                devices(event),
                event.number("scale", 1, 0, 1000),
                event.number("loss_percent", 0, 0, 100));
    }

    private Action upstreamLoss(YamlMap event) {
        return new Action.UpstreamLoss(
                sites(event), channel(event), event.require("loss_percent").number(0, 100));
    }

    private Action stopTier(YamlMap event) {
        return new Action.StopTier(sites(event), channel(event), tierKbps(event));
    }

    private Action overrunTier(YamlMap event) {
        int channel = channel(event);
        int kbps = tierKbps(event);
        // A real forwarder would charge the next tier too, to keep the ladder in order.
        int nextKbps = ratesOf(channel).filter(rate -> rate > kbps).min().orElse(Ladder.MAX_KBPS);
        return new Action.OverrunTier(
                sites(event), channel, kbps, event.require("to_kbps").integer(kbps + 1, nextKbps - 1));
    }

    private IntStream ratesOf(int channel) {
        return network.getChannelsList().stream()
                .filter(each -> channel == Action.ANY_CHANNEL || each.getNumber() == channel)
                .flatMap(each -> each.getTiersList().stream())
                .mapToInt(TierConfig::getKbps);
    }

    private int tierKbps(YamlMap event) {
        int channel = channel(event);
        int kbps = event.require("kbps").integer(1, Ladder.MAX_KBPS);
        if (ratesOf(channel).noneMatch(rate -> rate == kbps)) {
            throw event.require("kbps").error("there is no tier of " + kbps + " kbit/s");
        }
        return kbps;
    }

    private Action tune(YamlMap event) {
        return new Action.Tune(sites(event), event.number("share", 1, 0, 1), channel(event), overS(event));
    }

    private Action flow(YamlMap event, Way way, double mostShare) {
        double share = event.require("share").number(0, mostShare);
        return new Action.Flow(sites(event), way, share, overS(event), priority(event), channel(event));
    }

    private Action delayReports(YamlMap event) {
        return new Action.DelayReports(
                sites(event), devices(event), event.require("by_s").number(0, 3600));
    }

    private Action kill(YamlMap event) {
        return new Action.Kill(node(event), choice(event, "disk", Action.Kill.Disk.KEPT), event.bool("silent", false));
    }

    private Action isolate(YamlMap event) {
        NodeName node = node(event);
        Action.Isolate.From from = choice(event, "from", Action.Isolate.From.ALL);
        if (!node.kind().isController() && !(node.kind().isAgent() && from == Action.Isolate.From.CONTROLLERS)) {
            throw event.require("node")
                    .error(
                            "only a controller can be isolated, or an agent with 'from: controllers'; for sites, use cut_off");
        }
        boolean oneWay = event.bool("one_way", false);
        boolean deaf = event.bool("deaf", false);
        if (oneWay && deaf) {
            throw event.require("deaf").error("choose 'one_way' or 'deaf'; with neither, both directions are cut");
        }
        return new Action.Isolate(node, from, oneWay, deaf);
    }

    private Action degrade(YamlMap event) {
        NodeName node = node(event);
        boolean diskFull = event.bool("disk_full", false);
        if (diskFull && node.kind() != NodeName.Kind.FORWARDER_OF_SITE) {
            throw event.require("disk_full")
                    .error("only a forwarder runs on with a full disk; for another node, use kill");
        }
        return new Action.Degrade(
                node,
                event.number("delay_ms", 0, 0, 60_000),
                event.number("jitter_ms", 0, 0, 60_000),
                event.number("fsync_ms", 0, 0, 60_000),
                event.number("clock_offset_s", 0, -1e9, 1e9),
                event.number("clock_rate_ppm", 0, -500_000, 500_000),
                diskFull,
                event.number("cpu_share", 1, 0.05, 1));
    }

    private static SiteSet sites(YamlMap event) {
        return event.get("sites")
                .map(sites -> SiteSet.of(
                        sites.oneOrMore().stream().flatMapToInt(part -> part.parse(SiteSet::parse).stream())))
                .orElse(SiteSet.ALL);
    }

    private NodeName node(YamlMap event) {
        YamlValue value = event.require("node");
        NodeName node = value.parse(NodeName::parse);
        if (node.kind() == NodeName.Kind.STANDBY_OF_SITE && agentsPerSite == 1) {
            throw value.error("there is no standby with 'agents_per_site: 1'");
        }
        boolean isZone = node.kind() == NodeName.Kind.ZONE;
        int count = node.kind().namesSite() ? siteCount : isZone ? Math.min(Scenario.ZONES, controllers) : controllers;
        if (node.number() >= count) {
            String numbered = node.kind().namesSite() ? "sites" : isZone ? "zones" : "controllers";
            throw value.error("there is no " + node + ": " + numbered + " are numbered from 0 to " + (count - 1));
        }
        return node;
    }

    private int channel(YamlMap event) {
        if (event.text("channel", "any").equals("any")) {
            return Action.ANY_CHANNEL;
        }
        int number = event.require("channel").integer(1, 65_535);
        if (!channels.contains(number)) {
            throw event.require("channel").error("there is no channel " + number);
        }
        return number;
    }

    private static @Nullable Priority priority(YamlMap event) {
        return event.get("priority")
                .map(priority -> priority.oneOf(ScenarioReader.PRIORITIES.toArray(Priority[]::new)))
                .orElse(null);
    }

    private static double overS(YamlMap event) {
        return event.number("over_s", 0, 0, MAX_S);
    }

    private static <E extends Enum<E>> E choice(YamlMap event, String key, E otherwise) {
        E[] constants = otherwise.getDeclaringClass().getEnumConstants();
        return event.get(key).map(value -> value.oneOf(constants)).orElse(otherwise);
    }
}
