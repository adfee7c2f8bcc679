package tv.tiercast.cli.up;

import com.google.common.net.InetAddresses;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import tv.tiercast.config.yaml.YamlMap;
import tv.tiercast.config.yaml.YamlValue;
import tv.tiercast.runtime.Address;

/** What {@code tiercast up} reads. It fills in how the nodes find their keys and each other. */
final class SiteFile {
    static final String USUAL_FOLDER = "/var/lib/tiercast";

    private static final String STANDBY_FOR = "standby_for";
    private static final int AGENT_PORT = 7500;
    private static final int FORWARDER_PORT = 7600;
    private static final Set<String> EVERYWHERE = Set.of("0.0.0.0", "::");

    private final YamlMap root;

    SiteFile(Path file) {
        root = YamlMap.load(file.toAbsolutePath().normalize())
                .allow(
                        "address",
                        "token",
                        STANDBY_FOR,
                        "forwarder",
                        "agent",
                        "relay",
                        "monitor",
                        "controllers",
                        "folder",
                        "keys");
        if (root.has(STANDBY_FOR) == root.has("forwarder")) {
            throw root.error("give either 'forwarder', or else 'standby_for' with the machine that has the forwarder");
        }
        if (root.has(STANDBY_FOR) && root.has("relay")) {
            throw root.require("relay").error("relays run on the forwarder's machine");
        }
    }

    Path folder() {
        return root.get("folder").map(YamlValue::path).orElse(Path.of(USUAL_FOLDER));
    }

    Path keys() {
        return root.get("keys").map(YamlValue::path).orElse(folder().resolve("keys"));
    }

    Optional<String> token() {
        return root.get("token").map(YamlValue::text);
    }

    /** Their site ports; none if enrolment is to tell them. */
    List<Address> controllers() {
        return root.get("controllers").stream()
                .flatMap(listed -> listed.oneOrMore().stream())
                .map(each -> each.parse(Address::parse))
                .toList();
    }

    List<NodeLaunch> launches(List<Address> controllers) {
        String host = root.require("address")
                .parse(name -> new Address(name, AGENT_PORT))
                .host();
        Address agentListens = listening(NodeKind.AGENT, host, AGENT_PORT);
        Address forwarderListens = listening(NodeKind.FORWARDER, host, FORWARDER_PORT);
        Address agentAt = reach(agentListens, Address.LOOPBACK);
        Address forwarderAt = root.get(STANDBY_FOR)
                .map(machine -> machine.parse(SiteFile::forwarderOn))
                .orElseGet(() -> reach(forwarderListens, Address.LOOPBACK));
        NodeSection forwarder = section(NodeKind.FORWARDER)
                .orElse("data", List.of(folder().resolve("forwarder")))
                .orElse("listen", List.of(forwarderListens))
                .orElse("agent", List.of(agentAt));
        NodeSection agent = section(NodeKind.AGENT)
                .orElse("controller", controllers)
                .orElse("forwarder", List.of(forwarderAt))
                .orElse("listen", List.of(agentListens))
                .orElse("advertise", List.of(reach(agentListens, host)));
        List<NodeLaunch> launches = new ArrayList<>();
        if (root.has(STANDBY_FOR)) {
            agent.orElse("role", List.of("standby"));
        } else {
            launches.addAll(forwarder.launches());
        }
        launches.addAll(agent.launches());
        if (root.has("relay")) {
            launches.addAll(section(NodeKind.RELAY)
                    .orElse("bridge", forwarder.get("bridge"))
                    .orElse("uplink", forwarder.get("uplink"))
                    .orElse("forwarder", List.of(forwarderAt))
                    .orElse("agent", List.of(agentAt))
                    .launches());
        }
        if (root.has("monitor")) {
            launches.addAll(section(NodeKind.MONITOR)
                    .orElse(
                            "interface",
                            forwarder.get("uplink").stream()
                                    .map(name -> name + "/in")
                                    .toList())
                    .orElse("forwarder", List.of(forwarderAt))
                    .launches());
        }
        return launches;
    }

    private NodeSection section(NodeKind kind) {
        return new NodeSection(kind, root.map(kind.word())).orElse("keys", List.of(keys().resolve(kind.word())));
    }

    private static Address forwarderOn(String machine) {
        return machine.matches("(\\[.*]|[^:]*):\\d+") ? Address.parse(machine) : new Address(machine, FORWARDER_PORT);
    }

    /** A cut-off machine may be unable to look up its own name, so a name is only advertised. */
    private Address listening(NodeKind kind, String host, int usualPort) {
        return root.map(kind.word())
                .get("listen")
                .map(given -> given.parse(Address::parse))
                .orElse(new Address(
                        InetAddresses.isInetAddress(host) || host.equals("localhost") ? host : "0.0.0.0", usualPort));
    }

    private static Address reach(Address listen, String host) {
        return EVERYWHERE.contains(listen.host()) ? new Address(host, listen.port()) : listen;
    }
}
