package tv.tiercast.forwarder.linux;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.OutputStream;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import tv.tiercast.forwarder.plane.Flow;
import tv.tiercast.runtime.OperationFailedException;

/**
 * The forwarder's nftables table for one bridge. It counts each flow on the uplink, and keeps all IGMP from the bridge:
 * a viewer's report would bypass admission, and a new querier would stop the table for its response interval. It
 * also keeps a viewer from sending into its neighbours' groups.
 */
final class NftTable implements AutoCloseable {
    private static final String RULES = """
            add table bridge %1$s
            delete table bridge %1$s
            table bridge %1$s {
              set ports { type iface_index; }
              set flows { type ipv4_addr . ipv4_addr; flags dynamic, timeout; timeout 30s; size 65535; }
              chain entering {
                type filter hook prerouting priority -200;
                ip protocol igmp iif @ports drop
                iifname "%2$s" ip daddr 224.0.1.0-239.255.255.255 update @flows { ip daddr . ip saddr counter }
                iifname != "%2$s" iif @ports ip daddr 224.0.1.0-239.255.255.255 drop
              }
              chain querying {
                type filter hook output priority -200;
                oifname "%2$s" igmp type membership-query drop
              }
            }
            """;

    private static final String PORTS = """
            flush set bridge %1$s ports
            add element bridge %1$s ports { %2$s }
            """;

    private static final int GET_SET_ELEMENTS = 10 << 8 | 13;
    private static final int NFGEN_BYTES = 4;
    private static final int LIST_TABLE = 1;
    private static final int LIST_SET = 2;
    private static final int LIST_ELEMENTS = 3;
    private static final int LIST_ELEMENT = 1;
    private static final int ELEMENT_KEY = 1;
    private static final int ELEMENT_EXPR = 7;
    private static final int DATA_VALUE = 1;
    private static final int EXPR_DATA = 2;
    private static final int COUNTER_BYTES = 1;
    private static final int COUNTER_PACKETS = 2;
    private static final int ETHERNET_HEADER_BYTES = 14;

    private final Netlink netlink = new Netlink(Netlink.NETFILTER);
    private final String name;
    private final String rules;
    private Set<Integer> ports = Set.of();
    /** As after {@code nft flush ruleset}. */
    private volatile boolean missing = true;

    NftTable(String bridge, String uplink) {
        name = "tiercast-" + bridge;
        rules = RULES.formatted(name, uplink);
    }

    /** Makes the table, or brings its ports up to date, in one step. It stays when the forwarder ends. */
    void follow(BridgeSurvey bridge) {
        Set<Integer> indexes = new TreeSet<>(bridge.ports().values());
        indexes.add(bridge.uplinkIndex());
        if (missing || !indexes.equals(ports)) {
            String elements = indexes.stream().map(String::valueOf).collect(joining(", "));
            run((missing ? rules : "") + PORTS.formatted(name, elements));
            missing = false;
            ports = indexes;
        }
    }

    private static void run(String commands) {
        try {
            Process nft = new ProcessBuilder("nft", "-f", "-")
                    .redirectErrorStream(true)
                    .start();
            try (OutputStream script = nft.getOutputStream()) {
                script.write(commands.getBytes(UTF_8));
            }
            String said = new String(nft.getInputStream().readAllBytes(), UTF_8);
            if (nft.onExit().join().exitValue() != 0) {
                throw new OperationFailedException("nft refused the forwarder's rules: " + said.strip());
            }
        } catch (IOException e) {
            throw new OperationFailedException("cannot run nft; install it with 'apt install nftables'", e);
        }
    }

    Map<Flow, Long> receivedBytes() {
        Map<Flow, Long> bytes = new HashMap<>();
        netlink.request(GET_SET_ELEMENTS, Netlink.DUMP).put(new byte[] {Netlink.AF_BRIDGE, 0, 0, 0});
        netlink.put(LIST_TABLE, name);
        netlink.put(LIST_SET, "flows");
        int errno = netlink.send(answer -> {
            NetlinkAttributes list =
                    new NetlinkAttributes(answer).after(NFGEN_BYTES).get(LIST_ELEMENTS);
            for (NetlinkAttributes element : list.all(LIST_ELEMENT)) {
                NetlinkAttributes key = element.get(ELEMENT_KEY).get(DATA_VALUE);
                NetlinkAttributes counter = element.get(ELEMENT_EXPR).get(EXPR_DATA);
                bytes.put(
                        new Flow((int) key.bigEndian(0, 4), (int) key.bigEndian(4, 4)),
                        counter.get(COUNTER_BYTES).bigEndian(0, 8)
                                + ETHERNET_HEADER_BYTES
                                        * counter.get(COUNTER_PACKETS).bigEndian(0, 8));
            }
        });
        missing = errno != 0;
        return bytes;
    }

    @Override
    public void close() {
        netlink.close();
    }
}
