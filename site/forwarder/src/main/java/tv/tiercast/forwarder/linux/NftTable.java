package tv.tiercast.forwarder.linux;

import static java.util.stream.Collectors.joining;

import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import tv.tiercast.forwarder.plane.Flow;

/**
 * The forwarder's nftables table for one bridge. It keeps all IGMP from the bridge: a viewer's report would bypass
 * admission, and a new querier would stop the table for its response interval. It keeps a viewer from sending into its
 * neighbours' groups, and the site from announcing a multicast router upstream, which would be sent every group. What
 * it sees on the way goes into the sets that {@link NftSets} reads.
 */
final class NftTable {
    private static final String REMOVAL = """
            add table bridge %1$s
            delete table bridge %1$s
            """;

    /**
     * A query of IGMPv2 has 8 bytes after its IP header. The bridge's own queries skip the postrouting hook. ICMPv6 type
     * 151 is a multicast router advertisement.
     */
    private static final String RULES = """
            table bridge %1$s {
              set lines { type ifname; }
              set passed { type ipv4_addr; }
              set flows { type ipv4_addr . ipv4_addr; flags dynamic, timeout; timeout 30s; size 65535; }
              set served { type ipv4_addr . iface_index; flags dynamic, timeout; timeout 3s; size 65535; }
              set queried_V2 { type ifname; flags dynamic, timeout; timeout 260s; size 4; }
              set queried_V3 { type ifname; flags dynamic, timeout; timeout 260s; size 4; }
              chain entering {
                type filter hook prerouting priority -200;
                iifname "%2$s" ip protocol igmp goto queried
                iifname "%2$s" ip daddr 224.0.1.0-239.255.255.255 ip daddr != @passed \
                  update @flows { ip daddr . ip saddr counter }
                ip protocol igmp iifname @lines drop
                ip daddr 224.0.1.0-239.255.255.255 iifname @lines drop
              }
              chain queried {
                igmp type membership-query ip hdrlength 5 ip length 28 update @queried_V2 { iifname } drop
                igmp type membership-query ip hdrlength 6 ip length 32 update @queried_V2 { iifname } drop
                igmp type membership-query update @queried_V3 { iifname }
                drop
              }
              chain leaving {
                type filter hook postrouting priority 300;
                oifname "%2$s" goto upstream
                oifname @lines ip daddr 224.0.1.0-239.255.255.255 update @served { ip daddr . oif }
              }
              chain querying {
                type filter hook output priority -200;
                oifname "%2$s" goto upstream
              }
              chain upstream {
                igmp type != { membership-report-v2, membership-report-v3, leave-group } drop
                icmpv6 type { mld-listener-query, 151 } drop
                meta l4proto pim drop
              }
            }
            """;

    private final String name;
    private final String uplink;
    private final List<String> passed;
    /** With those that have vanished, so that a line is guarded from the moment that it returns. */
    private Set<String> lines = Set.of();

    NftTable(String bridge, String uplink, Collection<Flow> passed) {
        this.name = nameFor(bridge);
        this.uplink = uplink;
        this.passed =
                passed.stream().map(flow -> flow.fromAnySource().toString()).toList();
    }

    static String nameFor(String bridge) {
        return "tiercast-" + bridge;
    }

    /** Whether a rule can name this interface. */
    static boolean canName(String port) {
        return !port.matches(".*[\"*\\\\].*");
    }

    /** Makes the table anew, in one step, and carries over what is known of the upstream switch. */
    void install(BridgeSurvey bridge, IgmpVersion heard) {
        Set<String> next = linesOf(bridge);
        run((REMOVAL + RULES).formatted(name, uplink)
                + elements("lines", quoted(next))
                + elements("passed", passed)
                + (heard == IgmpVersion.UNKNOWN ? "" : elements("queried_" + heard, quoted(Set.of(uplink)))));
        lines = next;
    }

    /** Brings the lines up to date, in one step. */
    void follow(BridgeSurvey bridge) {
        Set<String> next = linesOf(bridge);
        if (!next.equals(lines)) {
            run("flush set bridge " + name + " lines\n" + elements("lines", quoted(next)));
            lines = next;
        }
    }

    void remove() {
        run(REMOVAL.formatted(name));
    }

    private Set<String> linesOf(BridgeSurvey bridge) {
        Set<String> next = new TreeSet<>(lines);
        next.addAll(bridge.ports().keySet());
        next.removeIf(port -> bridge.otherBridgesPorts().contains(port) || !canName(port));
        return next;
    }

    private static List<String> quoted(Set<String> names) {
        return names.stream().map(each -> '"' + each + '"').toList();
    }

    private String elements(String set, List<String> values) {
        return values.isEmpty()
                ? ""
                : values.stream().collect(joining(", ", "add element bridge " + name + " " + set + " { ", " }\n"));
    }

    private static void run(String commands) {
        NetworkTools.run("nftables", commands, "nft", "-f", "-");
    }
}
