package tv.tiercast.forwarder.linux;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Sets;
import com.google.common.net.InetAddresses;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.forwarder.plane.Flow;
import tv.tiercast.forwarder.plane.MulticastSwitch.Entry;
import tv.tiercast.forwarder.plane.MulticastSwitch.Note;
import tv.tiercast.protocol.GroupAddress;
import tv.tiercast.runtime.OperationFailedException;

/**
 * The forwarder's nftables table for one bridge. It keeps all IGMP from the bridge: a viewer's report would bypass
 * admission, and a new querier would stop the table for its response interval. It keeps a viewer from sending into its
 * neighbours' groups, and the site from announcing a multicast router upstream, which would be sent every group. It
 * limits each port's IPv6 reports, which would fill the bridge's table, and it ends overdue handoffs. What
 * it sees on the way goes into the sets that {@link NftSets} reads.
 */
final class NftTable {
    /**
     * How many IPv6 groups and sources one port can keep in the bridge's table. The rules let it report 64 kB at once and
     * 1 kB a second, each takes at least 16 bytes, and the kernel forgets it after 260 s.
     */
    static final int MOST_REPORTED = 21_000;

    private static final Logger LOG = LoggerFactory.getLogger(NftTable.class);
    private static final String REMOVAL = """
            add table bridge %1$s
            delete table bridge %1$s
            """;

    /**
     * A query of IGMPv2 has 8 bytes after its IP header. The bridge's own queries skip the forward hook. ICMPv6 type
     * 151 is a multicast router advertisement. The {@link EntrySets} hold a port, a group and a source, which is 0.0.0.0
     * for any.
     *
     * <p>A port that has just joined the bridge is not among the lines yet. No rule keeps video from a port for its name,
     * since the names may be those of an old copy. See journal/new-ports.md.
     *
     * <p>IGMP on its way from another bridge's port to the uplink shows that the port has moved here, and that the bridge has
     * believed it. That port then gets no video. After a query the bridge floods for the response time that it names, of
     * which 144 means 25.6 s, so every port gets only what it had.
     */
    private static final String RULES = """
            table bridge %1$s {
              set lines { type ifname; }
              set others { type ifname; }
              set moved { type iface_index; flags dynamic, timeout; timeout 260s; size 4096; }
              set misled { type ifname; flags dynamic, timeout; timeout 26s; size 4; }
              set passed { type ipv4_addr; }
              set flows { type ipv4_addr . ipv4_addr; flags dynamic, timeout; timeout 30s; size 65535; }
              set served { type ipv4_addr . iface_index; flags dynamic, timeout; timeout 3s; size 65535; }
              set queried_V2 { type ifname; flags dynamic, timeout; timeout 260s; size 4; }
              set queried_V3 { type ifname; flags dynamic, timeout; timeout 260s; size 4; }
              set reporting { type ifname; flags dynamic, timeout; timeout 260s; size 4096; }
              set joined { type ifname . ipv4_addr . ipv4_addr; }
              set left { type ifname . ipv4_addr . ipv4_addr; }
              set awaited { type ifname . ipv4_addr . ipv4_addr; }
              set borrowing { type ifname . ipv4_addr . ipv4_addr; }
              set ending { type ifname . ipv4_addr . ipv4_addr; }
              set entering { type ifname . ipv4_addr . ipv4_addr; }
              set overlapping { type ifname . ipv4_addr . ipv4_addr; flags timeout; timeout 2s; }
              set fed { type ifname; flags dynamic, timeout; timeout 1s; size 4096; }
              chain entering {
                type filter hook prerouting priority -200;
                meta protocol ip6 icmpv6 type { mld-listener-report, mld2-listener-report } goto reported
                iifname "%2$s" ip protocol igmp goto queried
                iifname "%2$s" ip daddr 224.0.1.0-239.255.255.255 ip daddr != @passed \
                  update @flows { ip daddr . ip saddr counter }
                ip protocol igmp iifname @lines drop
                ip daddr 224.0.1.0-239.255.255.255 iifname @lines drop
                meta pkttype multicast iifname != "%2$s" iifname != @lines %3$s goto unlisted
              }
              chain unlisted {
                ip protocol { igmp, pim } drop
                icmpv6 type { mld-listener-query, 151 } drop
                %4$s
              }
              chain queried {
                igmp group != 0 drop
                igmp type membership-query ip hdrlength 5 ip length 28 update @queried_V2 { iifname } drop
                igmp type membership-query ip hdrlength 6 ip length 32 update @queried_V2 { iifname } drop
                igmp type membership-query update @queried_V3 { iifname }
                drop
              }
              chain reported {
                iifname @others accept
                update @reporting { iifname limit rate over 1 kbytes/second burst 64 kbytes } drop
              }
              chain leaving {
                type filter hook forward priority 300;
                iifname "%2$s" ip daddr 224.0.1.0-239.255.255.255 goto delivering
                oifname "%2$s" goto forwarded_upstream
                ip daddr 224.0.1.0-239.255.255.255 ip daddr . oif @served drop
              }
              chain delivering {
                oif @moved drop
                iifname @misled ip daddr . oif != @served drop
                jump handing_off
                update @served { ip daddr . oif }
              }
              chain forwarded_upstream {
                iifname @others ip protocol { igmp, pim } update @moved { iif }
                iifname @others igmp type membership-query igmp mrt > 144 add @misled { oifname timeout 3175s }
                iifname @others igmp type membership-query add @misled { oifname }
                ip protocol igmp drop
                ip daddr 224.0.1.0-239.255.255.255 drop
                goto upstream
              }
              chain handing_off {
                oifname . ip daddr . ip saddr @entering update @fed { oifname } return
                oifname . ip daddr . ip saddr & 0.0.0.0 @entering update @fed { oifname } return
                oifname != @fed return
                oifname . ip daddr . ip saddr @ending oifname . ip daddr . ip saddr != @overlapping drop
                oifname . ip daddr . ip saddr & 0.0.0.0 @ending \
                  oifname . ip daddr . ip saddr & 0.0.0.0 != @overlapping drop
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

    private static final String OF_BRIDGE = "meta ibrname \"%s\"";

    private final String bridge;
    private final String name;
    private final String uplink;
    private final Set<Integer> passed;
    private final NftSets kernel;
    /** With those that have vanished, so that a line is guarded from the moment that it returns. */
    private Set<String> lines = Set.of();

    /** Whether the kernel can tell a rule which bridge a port is in, which takes its module nft_meta_bridge. */
    private boolean knowsBridges;

    private List<ByteBuffer> installed = List.of();
    private volatile List<ByteBuffer> counting = List.of();
    /** As of the last time that the table was intact. A saved copy of it may tell of another switch. */
    private IgmpVersion heard = IgmpVersion.UNKNOWN;

    NftTable(String bridge, String uplink, Collection<Flow> passed, NftSets kernel) {
        this.bridge = bridge;
        this.name = nameFor(bridge);
        this.uplink = uplink;
        this.passed = passed.stream().map(Flow::group).collect(toSet());
        this.kernel = kernel;
    }

    static String nameFor(String bridge) {
        return "tiercast-" + bridge;
    }

    /** Whether a rule can name this interface. */
    static boolean canName(String port) {
        return !port.matches(".*[\"*\\\\].*");
    }

    /** Replaces an earlier forwarder's table, and carries over what that knew of the upstream switch. Its handoffs stay ended. */
    void takeOver(BridgeSurvey now) {
        heard = kernel.upstreamVersion();
        knowsBridges =
                accepts("chain probe { type filter hook prerouting priority 0; " + OF_BRIDGE.formatted(bridge) + "; }");
        if (!knowsBridges) {
            LOG.info(
                    "the kernel lacks nft_meta_bridge, so a new port of any bridge on this host has no IGMP until the forwarder has seen it");
        }
        String notes = Stream.of(Note.values())
                .map(note -> carriedOver(EntrySets.nameOf(note)))
                .collect(joining());
        install(now, carriedOver(EntrySets.ENDING) + carriedOver(EntrySets.ENTERING) + notes);
    }

    /**
     * Compares the kernel's table with what it should be, since anyone may flush it or load an old copy, and mends it.
     */
    void keep(BridgeSurvey now) {
        if (installed.isEmpty()
                || !kernel.definition().equals(installed)
                || !kernel.passed().equals(passed)) {
            install(now, "");
            return;
        }
        heard = kernel.upstreamVersion();
        lines = linesOf(now);
        String changes = refill("lines", lines) + refill("others", othersOf(now));
        if (!changes.isEmpty()) {
            run(changes);
        }
    }

    /**
     * The flows' counters, or none while the kernel has another table than the one that was installed. A saved copy brings its old
     * counts along, and one that is loaded on top counts each packet twice. Any thread may call it, with its own reader.
     */
    Map<Flow, Long> receivedBytes(NftSets reader) {
        List<ByteBuffer> own = counting;
        Map<Flow, Long> bytes = reader.receivedBytes();
        return reader.counting().equals(own) ? bytes : Map.of();
    }

    /** Call it once the bridge has forgotten what the moved ports have joined by themselves. */
    void serveMovedPorts() {
        run("flush set bridge " + name + " moved\n");
    }

    /** While the bridge floods, these are all that leaves it. */
    void serveOnly(Set<Entry> entries, BridgeSurvey now) {
        List<String> served = entries.stream()
                .map(entry -> entry.flow().fromAnySource() + " . " + now.ports().getOrDefault(entry.port(), 0))
                .distinct()
                .toList();
        run("flush set bridge " + name + " served\n" + elements("served", served));
    }

    void remove() {
        run(REMOVAL.formatted(name));
    }

    /** Makes the table anew, in one step. */
    private void install(BridgeSurvey now, String handoffs) {
        lines = linesOf(now);
        run(REMOVAL.formatted(name)
                + rules()
                + handoffs
                + elements("lines", quoted(lines))
                + elements("others", quoted(othersOf(now)))
                + elements(
                        "passed",
                        passed.stream().map(GroupAddress::formatSource).toList())
                + (heard == IgmpVersion.UNKNOWN ? "" : elements("queried_" + heard, quoted(Set.of(uplink)))));
        installed = kernel.definition();
        counting = kernel.counting();
    }

    /** Where the kernel does not say, any port may be a new line unless it is known as another bridge's. */
    private String rules() {
        return knowsBridges
                ? RULES.formatted(name, uplink, OF_BRIDGE.formatted(bridge), "ip daddr 224.0.1.0-239.255.255.255 drop")
                : RULES.formatted(name, uplink, "iifname != @others", "");
    }

    private boolean accepts(String chain) {
        try {
            NetworkTools.run("nftables", "table bridge " + name + " { " + chain + "; }", "nft", "--check", "-f", "-");
            return true;
        } catch (OperationFailedException e) {
            return false;
        }
    }

    private String refill(String set, Set<String> names) {
        return kernel.names(set).equals(names)
                ? ""
                : "flush set bridge " + name + " " + set + "\n" + elements(set, quoted(names));
    }

    private static Set<String> othersOf(BridgeSurvey now) {
        return Sets.filter(now.otherBridgesPorts(), NftTable::canName);
    }

    private String carriedOver(String set) {
        return elements(
                set,
                kernel.entries(set).stream()
                        .filter(entry -> canName(entry.port()))
                        .map(entry -> "\"%s\" . %s . %s"
                                .formatted(
                                        entry.port(),
                                        entry.flow().fromAnySource(),
                                        InetAddresses.fromInteger(entry.flow().source())
                                                .getHostAddress()))
                        .toList());
    }

    private Set<String> linesOf(BridgeSurvey now) {
        Set<String> next = new TreeSet<>(lines);
        next.addAll(now.ports().keySet());
        next.removeIf(port -> now.otherBridgesPorts().contains(port) || !canName(port));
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
