package tv.tiercast.cli.node;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tv.tiercast.agent.AgentSettings;
import tv.tiercast.agent.LaneSettings;
import tv.tiercast.agent.StartingRole;
import tv.tiercast.config.yaml.YamlMap;
import tv.tiercast.config.yaml.YamlValue;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.SiteSet;
import tv.tiercast.runtime.real.WebSettings;

/** What {@code tiercast agent --config} reads. */
record AgentFile(
        Path keys, AgentSettings settings, @Nullable WebSettings web) {
    static AgentFile read(Path file) {
        YamlMap root = YamlMap.load(file)
                .allow("keys", "controllers", "role", "lanes", "http", "plain_http", "tls_cert", "tls_key");
        Path keys = root.require("keys").path();
        List<Address> controllers = root.require("controllers").oneOrMore().stream()
                .map(AgentFile::address)
                .toList();
        YamlValue listed = root.require("lanes");
        List<LaneSettings> lanes =
                listed.list().stream().map(lane -> lane(lane.map())).toList();
        WebSettings web = web(root);
        StartingRole role = root.get("role")
                .map(value -> value.oneOf(StartingRole.values()))
                .orElse(StartingRole.ANY);
        try {
            return new AgentFile(keys, new AgentSettings(controllers, lanes, role), web);
        } catch (BadInputException e) {
            throw listed.error(String.valueOf(e.getMessage()));
        }
    }

    void requireSafeWeb() {
        if (web != null) {
            settings.lanes().forEach(lane -> web.requireSafeAt(lane.listen()));
        }
    }

    private static @Nullable WebSettings web(YamlMap root) {
        if (root.has("tls_cert") || root.has("tls_key")) {
            return new WebSettings(
                    root.require("tls_cert").path(), root.require("tls_key").path(), false);
        }
        boolean shielded = root.bool("plain_http", false);
        return root.bool("http", shielded) ? new WebSettings(null, null, shielded) : null;
    }

    private static LaneSettings lane(YamlMap lane) {
        lane.allow("sites", "listen", "advertise", "forwarder", "routes", "own_links");
        YamlMap listed = lane.map("routes");
        Map<Address, Address> routes = new HashMap<>();
        for (String known : listed.keys()) {
            YamlValue instead = listed.require(known);
            routes.put(instead.parse(unused -> Address.parse(known)), address(instead));
        }
        SiteSet sites = lane.require("sites").parse(SiteSet::parse);
        Address advertise = lane.get("advertise").map(AgentFile::address).orElse(null);
        Address forwarder = address(lane.require("forwarder"));
        boolean ownLinks = lane.bool("own_links", false);
        return lane.require("listen")
                .parse(listen ->
                        new LaneSettings(sites, Address.parse(listen), advertise, forwarder, routes, ownLinks));
    }

    private static Address address(YamlValue value) {
        return value.parse(Address::parse);
    }
}
