package tv.tiercast.forwarder.linux;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.forwarder.linux.BridgedSite.HEAD_END;
import static tv.tiercast.forwarder.linux.BridgedSite.arrives;
import static tv.tiercast.forwarder.linux.BridgedSite.await;
import static tv.tiercast.forwarder.linux.BridgedSite.gets;
import static tv.tiercast.forwarder.linux.BridgedSite.sh;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.forwarder.plane.Flow;
import tv.tiercast.forwarder.plane.MulticastSwitch.Entry;
import tv.tiercast.testing.TestNamespace;

/** What lines, switches, operators and the kernel itself do to a steered bridge. Each story has a network of its own. */
@Tag("linux")
class KernelStateIT {
    private static final Flow TIER = new Flow(0xEF010101, HEAD_END);
    private static final Flow OTHER = new Flow(0xEF010102, HEAD_END);

    @ParameterizedTest
    @ValueSource(
            strings = {
                "theKernelsOwnEntriesAreSeenAndReplaced",
                "oneLineCannotTurnSnoopingOff",
                "changedRulesAreMended",
                "sharedFiltersAndTheFirewallsShapersAreSeen",
                "aSavedFirewallsCountsAreNotTakenForTraffic",
                "theKernelEndsAHandoffOnceTheNewGroupFlows",
                "queriesAboutOneGroupAreAnsweredAndChangeNoVersion"
            })
    void holds(String story) throws Exception {
        assertThat(TestNamespace.runInside(Stories.class, story)).contains("all checked");
    }

    static final class Stories {
        private Stories() {}

        public static void main(String[] args) throws Exception {
            try (BridgedSite site = new BridgedSite(3)) {
                site.send(TIER);
                site.send(OTHER);
                Stories.class.getDeclaredMethod(args[1], BridgedSite.class).invoke(null, site);
            }
            System.out.println("all checked");
        }

        static void theKernelsOwnEntriesAreSeenAndReplaced(BridgedSite site) throws Exception {
            site.plugLine(2);
            sh("bridge mdb add dev br0 port p0 grp 239.1.1.1 temp");
            List<Entry> fromAny = onPorts(TIER.fromAnySource(), "p0", "p1", "p2");
            try (LinuxBridge bridge = new LinuxBridge("br0", "up0")) {
                assertThat(bridge.entries()).containsExactly(fromAny.get(0));
                assertThat(bridge.fleeting()).containsExactly(fromAny.get(0));
                bridge.change(fromAny, List.of());
                assertThat(sh("bridge mdb show dev br0")).contains("port p0 grp 239.1.1.1 permanent");

                bridge.change(onPorts(TIER, "p0", "p1"), fromAny);
                assertThat(sh("bridge -d mdb show dev br0 | grep 239.1.1.1").lines())
                        .hasSize(2)
                        .allMatch(entry -> entry.matches(".* p[01] .* src 192.0.2.1 permanent.*"))
                        .noneMatch(entry -> entry.contains("added_by_star_ex"));

                // A copy that an earlier forwarder has left behind.
                sh("for entry in 'add port p0 permanent' 'add port p1 src 192.0.2.1 permanent' 'del port p0';"
                        + " do bridge mdb $entry dev br0 grp 239.1.1.2; done");
                assertThat(bridge.entries()).containsAll(onPorts(OTHER, "p0", "p1"));
                assertThat(bridge.fleeting()).containsExactly(new Entry("p0", OTHER));
            }
        }

        static void oneLineCannotTurnSnoopingOff(BridgedSite site) throws Exception {
            sh("ip link set br0 type bridge mcast_hash_max 16384");
            try (LinuxBridge bridge = new LinuxBridge("br0", "up0")) {
                BridgedSite.reportIpv6Groups("v1", 30_000);
                BridgedSite.reportIpv6Groups("v0", 60);
                await(
                        "the other line's groups",
                        () -> sh("bridge mdb show dev br0").contains("p0 grp ff15::3c "));
                assertThat(sh("bridge mdb show dev br0").lines()).hasSizeBetween(3_000, NftTable.MOST_REPORTED / 2);
                assertThat(sh("ip -d link show br0"))
                        .contains("mcast_snooping 1")
                        .doesNotContain("hash_max 16384");

                sh("ip link set br0 type bridge mcast_snooping 0");
                await("the alarm", () -> bridge.faults().toString().contains("does not snoop"));
                await("snooping", () -> sh("ip -d link show br0").contains("mcast_snooping 1"));
            }
        }

        static void changedRulesAreMended(BridgedSite site) throws Exception {
            try (LinuxBridge bridge = new LinuxBridge("br0", "up0")) {
                String saved = sh("nft -s list ruleset");
                site.plugLine(2);
                await("the new line", Stories::guardsTheThirdLine);
                NetworkTools.run("nftables", "flush ruleset\n" + saved, "nft", "-f", "-");
                await("the new line, after a reload", Stories::guardsTheThirdLine);
                sh("nft flush chain bridge tiercast-br0 entering");
                await(
                        "the rules",
                        () -> sh("nft list chain bridge tiercast-br0 entering").contains("@lines drop"));

                String mended = sh("nft -a list ruleset | head -1");
                Thread.sleep(1_200);
                assertThat(sh("nft -a list ruleset | head -1")).isEqualTo(mended);
                assertThat(bridge.faults()).isEmpty();
            }
        }

        static void aSavedFirewallsCountsAreNotTakenForTraffic(BridgedSite site) throws Exception {
            long savedBytes = 1_000_000_000_000L;
            try (LinuxBridge bridge = new LinuxBridge("br0", "up0")) {
                await("the flow", () -> {
                    bridge.join(List.of(TIER));
                    return bridge.receivedBytes().containsKey(TIER);
                });
                String saved = sh("nft list ruleset").replaceAll(" bytes \\d+", " bytes " + savedBytes);
                synchronized (bridge) { // so that no survey mends the table first
                    NetworkTools.run("nftables", "flush ruleset\n" + saved, "nft", "-f", "-");
                    assertThat(bridge.receivedBytes().values()).allMatch(bytes -> bytes < savedBytes);
                }
                await("counts again", () -> bridge.receivedBytes().getOrDefault(TIER, savedBytes) < savedBytes);
            }
        }

        static void sharedFiltersAndTheFirewallsShapersAreSeen(BridgedSite site) throws Exception {
            site.plugLine(2);
            sh("tc qdisc add dev p2 ingress_block 7 ingress; tc filter add block 7 protocol all u32 match u32 0 0"
                    + " action mirred egress redirect dev p0");
            sh("nft 'table netdev own { chain in { type filter hook ingress device p2 priority 0; }; }'");
            try (KernelLinks kernel = new KernelLinks()) {
                assertThat(kernel.trafficControl().filters(kernel.read("p2").index(), TrafficControl.INGRESS))
                        .extracting(TrafficControl.Filter::fate)
                        .containsExactly(TrafficControl.Fate.REDIRECTED);
                String limit = "limit rate over 99 kbytes/second drop";
                Map<String, Boolean> rules = Map.of(
                        "fwd to p0",
                        true,
                        limit,
                        true,
                        "udp dport 5000 " + limit,
                        true,
                        "tcp dport 22 " + limit,
                        false,
                        "ip protocol icmp " + limit,
                        false);
                for (String rule : rules.keySet()) {
                    sh("nft 'flush chain netdev own in; add rule netdev own in " + rule + "'");
                    assertThat(kernel.isShapedByFirewall("p2", true)).as(rule).isEqualTo(rules.get(rule));
                    assertThat(kernel.isShapedByFirewall("p2", false) || kernel.isShapedByFirewall("p1", true))
                            .isFalse();
                }
            }
        }

        static void queriesAboutOneGroupAreAnsweredAndChangeNoVersion(BridgedSite site) throws Exception {
            try (LinuxBridge bridge = new LinuxBridge("br0", "up0", Set.of(OTHER))) {
                sh("nft 'table netdev count { chain in { type filter hook ingress device down0 priority 0;"
                        + " igmp type membership-report-v3 counter; }; }'");
                BridgedSite.queryInVersion2("down0", OTHER.group(), 50);
                await("fifty answers", () -> sh("nft list table netdev count").matches("(?s).*packets [5-9]\\d .*"));
                assertThat(sh("nft list set bridge tiercast-br0 queried_V2")).doesNotContain("up0");
                assertThat(arrives("down0", "igmp type membership-report-v2 igmp group 0xEF010101", () -> {
                            bridge.join(List.of(TIER));
                            return null;
                        }))
                        .isFalse();
                await("the passed group", () -> gets("v0", OTHER));
            }
        }

        /** p0 moves between flows with a source and p1 between flows without. */
        static void theKernelEndsAHandoffOnceTheNewGroupFlows(BridgedSite site) throws Exception {
            Flow third = new Flow(0xEF010103, HEAD_END);
            Flow fourth = new Flow(0xEF010104, HEAD_END);
            site.send(third);
            List<Entry> old = List.of(new Entry("p0", TIER), new Entry("p1", third.fromAnySource()));
            List<Entry> next = List.of(new Entry("p0", OTHER), new Entry("p1", fourth.fromAnySource()));
            try (LinuxBridge bridge = new LinuxBridge("br0", "up0")) {
                bridge.armHandoffs(Map.of(old.get(0), 60_000_000L, old.get(1), 1_000L), next);
                bridge.change(old, List.of());
                bridge.change(next, List.of());
                await("both groups", () -> {
                    bridge.join(List.of(TIER, OTHER, third, fourth));
                    return gets("v0", OTHER) && gets("v0", TIER);
                });
                await("the old group, as the new one is silent", () -> gets("v1", third));
                bridge.armHandoffs(Map.of(old.get(0), 300_000L), List.of());
            }
            site.send(fourth);
            await("the new group", () -> gets("v1", fourth));
            Thread.sleep(300);
            assertThat(gets("v0", TIER) || gets("v1", third)).isFalse();
            try (LinuxBridge bridge = new LinuxBridge("br0", "up0")) {
                assertThat(bridge.armedHandoffs()).containsExactlyInAnyOrderElementsOf(old);
                await("the new groups", () -> gets("v0", OTHER) && gets("v1", fourth));
                assertThat(gets("v0", TIER) || gets("v1", third)).isFalse();
                bridge.disarmHandoffs(List.of(old.get(0), new Entry("p0", fourth)), List.of());
                await("a group that is wanted again", () -> gets("v0", TIER));
                bridge.disarmAllHandoffs();
                await("the other", () -> gets("v1", third));
            }
        }

        private static boolean guardsTheThirdLine() throws Exception {
            return sh("nft list set bridge tiercast-br0 lines").contains("p2");
        }

        private static List<Entry> onPorts(Flow flow, String... ports) {
            return List.of(ports).stream().map(port -> new Entry(port, flow)).toList();
        }
    }
}
