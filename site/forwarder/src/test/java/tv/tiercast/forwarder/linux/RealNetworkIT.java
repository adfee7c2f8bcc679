package tv.tiercast.forwarder.linux;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.forwarder.linux.BridgedSite.HEAD_END;
import static tv.tiercast.forwarder.linux.BridgedSite.SECOND_SENDER;
import static tv.tiercast.forwarder.linux.BridgedSite.arrives;
import static tv.tiercast.forwarder.linux.BridgedSite.await;
import static tv.tiercast.forwarder.linux.BridgedSite.gets;
import static tv.tiercast.forwarder.linux.BridgedSite.sh;

import java.net.NetworkInterface;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.forwarder.plane.Flow;
import tv.tiercast.forwarder.plane.MulticastSwitch;
import tv.tiercast.forwarder.plane.MulticastSwitch.Entry;
import tv.tiercast.forwarder.plane.Uplink;
import tv.tiercast.testing.TestNamespace;

/** The driver behind a real upstream switch. Each story runs in a second JVM, which has a network of its own. */
@Tag("linux")
class RealNetworkIT {
    private static final Flow TIER = new Flow(0xEF010101, HEAD_END);
    private static final Flow INTRUDER = new Flow(TIER.group(), SECOND_SENDER);
    private static final Flow OTHER = new Flow(0xEF010102, HEAD_END);
    private static final List<Entry> VIEWER = List.of(new Entry("p0", TIER));

    @ParameterizedTest
    @ValueSource(
            strings = {
                "theSiteNeverPassesForARouter",
                "aBridgeThatQueriedTooEarlyIsCured",
                "aQueryThatLeftWhileTheRulesWereFlushedIsCured",
                "aLinesMldQueryThatLeftWhileTheRulesWereFlushedIsSeen",
                "aFlushThatLetNoQueryOutDropsNoUplink",
                "aNewPortIsGuardedAtOnce",
                "aNewPortsQueryFloodsNoLine",
                "aNewPortSendsIntoNoGroup",
                "anotherBridgesNewPortJoinsItsGroups",
                "aLineThatMovesToAnotherBridgeIsServed",
                "aBridgeWithANewNameServesNewLines",
                "anOldCopyOfTheRulesDarkensNoNewerLine",
                "anOldSwitchIsUnderstoodAtOnceAndKeepsSharedGroups",
                "leavingOneFlowSparesTheOthersOfItsGroup",
                "otherMulticastPasses",
                "aFirewallIsNamed",
                "aBridgeThatIgnoresItsTableIsNamed",
                "aRelaysGroupIsRejoinedUnlessItWasLeft",
                "aCutGroupIsNotRejoinedForItsEntry",
                "whatVanishesIsServedAgain",
                "aReleasedBridgeIsPlain"
            })
    void holds(String story) throws Exception {
        assertThat(TestNamespace.runInside(Stories.class, story)).contains("all checked");
    }

    @Test
    void picturesOutlastADeadForwarder() throws Exception {
        holds("picturesOutlastADeadForwarder");
    }

    @Test
    void aPortFromAnotherBridgeIsGuardedAtOnce() throws Exception {
        holds("aPortFromAnotherBridgeIsGuardedAtOnce");
    }

    @Test
    void aMovedPortsQueryFloodsNoLine() throws Exception {
        holds("aMovedPortsQueryFloodsNoLine");
    }

    @Test
    void aPortFromAnotherBridgeIsGuardedByTheNextSurvey() throws Exception {
        holds("aPortFromAnotherBridgeIsGuardedByTheNextSurvey");
    }

    static final class Stories {
        private Stories() {}

        public static void main(String[] args) throws Exception {
            try (BridgedSite site = new BridgedSite(args[1].startsWith("anOldSwitch") ? 2 : 3)) {
                site.send(TIER);
                site.send(OTHER);
                Stories.class.getDeclaredMethod(args[1], BridgedSite.class).invoke(null, site);
            }
            System.out.println("all checked");
        }

        static void theSiteNeverPassesForARouter(BridgedSite site) throws Exception {
            try (LinuxBridge bridge = new LinuxBridge("br0", "up0")) {
                assertThat(sh("ip -d link show br0")).contains("mcast_querier 1", "mcast_query_response_interval 10 ");
                try (KernelLinks links = new KernelLinks()) {
                    assertThat(links.read("up0").isBridgesUplink()).isTrue();
                    assertThat(links.read("p0").isBridgesUplink()).isFalse();
                }
                // A viewer's own switch queries too, in IGMP and MLD.
                sh("ip link add home up type bridge mcast_startup_query_interval 10; ip link set v1 master home");
                assertThat(arrives("p1", "icmpv6 type mld-listener-query", () -> {
                            sh("ip link set home type bridge mcast_querier 1; sleep 1.5");
                            return null;
                        }))
                        .isTrue();
                watch(bridge);
                assertThat(sh("bridge -d mdb show dev core")).doesNotContain("router");
                assertThat(gets("up0", OTHER)).isFalse();
                assertThat(gets("v1", TIER)).isFalse();
            }
        }

        static void aBridgeThatQueriedTooEarlyIsCured(BridgedSite site) throws Exception {
            sh("ip link set br0 type bridge mcast_query_response_interval 10");
            sh("ip link set br0 type bridge mcast_querier 1");
            await("the flood", () -> gets("up0", OTHER));
            try (LinuxBridge bridge = new LinuxBridge("br0", "up0")) {
                await("its end", () -> !sh("bridge -d mdb show dev core").contains("router"));
                watch(bridge);
                assertThat(gets("up0", OTHER)).isFalse();
            }
        }

        static void aQueryThatLeftWhileTheRulesWereFlushedIsCured(BridgedSite site) throws Exception {
            try (LinuxBridge bridge = new LinuxBridge("br0", "up0")) {
                watch(bridge);
                synchronized (bridge) { // no survey comes meanwhile
                    sh("nft flush ruleset; ip link set br0 type bridge mcast_querier 0");
                    sh("ip link set br0 type bridge mcast_querier 1");
                    await("the flood", () -> gets("up0", OTHER));
                }
                await("its end", () -> !sh("bridge -d mdb show dev core").contains("router"));
                watch(bridge);
                assertThat(gets("up0", OTHER)).isFalse();
            }
        }

        static void aLinesMldQueryThatLeftWhileTheRulesWereFlushedIsSeen(BridgedSite site) throws Exception {
            int uplink = NetworkInterface.getByName("up0").getIndex();
            sh("ip link add home up type bridge mcast_startup_query_interval 10; ip link set v1 master home");
            sh("nft 'table bridge v6 { chain in { type filter hook output priority 0; ip protocol igmp drop; }; }'");
            try (PacketSocket escapes = new PacketSocket(uplink, PacketFilter.outgoingRouterSigns())) {
                ByteBuffer scratch = ByteBuffer.allocateDirect(64);
                BridgedSite.reportIpv6Groups("v0", 60);
                assertThat(escapes.drain(scratch)).isFalse();
                await("the query", () -> {
                    sh("ip link set home type bridge mcast_querier 0; ip link set home type bridge mcast_querier 1");
                    return escapes.drain(scratch);
                });
            }
        }

        static void aFlushThatLetNoQueryOutDropsNoUplink(BridgedSite site) throws Exception {
            try (LinuxBridge bridge = new LinuxBridge("br0", "up0")) {
                watch(bridge);
                sh("nft flush ruleset");
                await("the rules", () -> sh("nft list tables").contains("tiercast"));
                sh("bridge mdb add dev core port down0 grp 239.1.1.2 permanent");
                await("the static group", () -> gets("up0", OTHER));
                String before = sh("ip -s -s link show down0 | tail -1");
                Thread.sleep(3_500);
                assertThat(sh("ip -s -s link show down0 | tail -1"))
                        .as("carrier changes")
                        .isEqualTo(before);
            }
        }

        static void aNewPortSendsIntoNoGroup(BridgedSite site) throws Exception {
            try (LinuxBridge bridge = new LinuxBridge("br0", "up0")) {
                watch(bridge);
                bridge.change(List.of(new Entry("p0", TIER.fromAnySource())), List.of());
                synchronized (bridge) {
                    site.plugLine(2);
                    await("the port", () -> crosses("v2", "v0", "ip", "192.0.2.12", "224.0.0.251"));
                    for (String device : List.of("v0", "down0")) {
                        assertThat(arrives(device, "ip saddr 192.0.2.12 ip daddr 239.1.1.1", () -> {
                                    BridgedSite.send("v2", "192.0.2.12", "239.1.1.1");
                                    return null;
                                }))
                                .as(device)
                                .isFalse();
                    }
                }
            }
        }

        /** That holds also while the forwarder's own bridge is missing. */
        static void anotherBridgesNewPortJoinsItsGroups(BridgedSite site) throws Exception {
            try (LinuxBridge bridge = new LinuxBridge("br0", "up0")) {
                sh("ip link del br0; ip link add guest master core up type veth peer name box; ip link set box up");
                await("the alarm", () -> !bridge.faults().isEmpty());
                await("its group", () -> {
                    sh("ip addr flush dev box; ip addr add 239.1.1.2/32 dev box autojoin; sleep 0.1");
                    return sh("bridge mdb show dev core").contains("port guest grp 239.1.1.2");
                });
            }
        }

        static void aLineThatMovesToAnotherBridgeIsServed(BridgedSite site) throws Exception {
            new LinuxBridge("br0", "up0").close();
            sh("ip link set up0 down; ip link set up0 name up1; ip link set up1 up");
            servesOnASecondBridge("up1", 0);
        }

        static void aBridgeWithANewNameServesNewLines(BridgedSite site) throws Exception {
            new LinuxBridge("br0", "up0").close();
            site.plugLine(2);
            servesOnASecondBridge("up0", 2);
        }

        /** The first bridge's rules stay behind. */
        private static void servesOnASecondBridge(String uplink, int line) throws Exception {
            sh("ip link del br0; ip link add br1 up type bridge mcast_igmp_version 3 mcast_hash_max 65536");
            sh("ip link set " + uplink + " master br1; ip link set p" + line + " master br1");
            try (LinuxBridge bridge = new LinuxBridge("br1", uplink)) {
                watch(bridge, line);
            }
        }

        static void anOldCopyOfTheRulesDarkensNoNewerLine(BridgedSite site) throws Exception {
            try (LinuxBridge bridge = new LinuxBridge("br0", "up0")) {
                String saved = sh("nft list ruleset");
                site.plugLine(2);
                watch(bridge, 2);
                synchronized (bridge) { // no survey comes meanwhile
                    sh("nft -f - <<'END'\nflush ruleset\n" + saved + "END");
                    assertThat(gets("v2", TIER)).isTrue();
                }
            }
        }

        static void aNewPortIsGuardedAtOnce(BridgedSite site) throws Exception {
            try (LinuxBridge bridge = new LinuxBridge("br0", "up0")) {
                watch(bridge);
                synchronized (bridge) {
                    site.plugLine(2);
                    await("the port", () -> sh("bridge link show dev p2").contains("forwarding"));
                    sh("ip addr add 239.1.1.2/32 dev v2 autojoin; sleep 1.5");
                    assertThat(gets("v2", OTHER)).isFalse();
                }
            }
        }

        private static LinuxBridge besideAnotherBridge(BridgedSite site) throws Exception {
            site.plugLine(2);
            sh("ip link add office up type bridge; ip link set p2 master office");
            return new LinuxBridge("br0", "up0");
        }

        /** It loads the rules of a kernel without nft_meta_bridge, whatever this one has. */
        private static void moveThePort() throws Exception {
            String rules = sh("nft list ruleset");
            if (rules.contains("ibrname")) {
                sh("nft -f - <<'END'\nflush ruleset\n" + rules.replace("meta ibrname \"br0\"", "iifname != @others")
                        + "END");
            }
            sh("ip link set p2 master br0");
            await("the port", () -> sh("bridge link show dev p2").contains("forwarding"));
        }

        private static boolean aMovedPortCanJoin(LinuxBridge bridge) throws Exception {
            watch(bridge);
            bridge.join(List.of(OTHER));
            await("the other group", () -> gets("up0", OTHER));
            synchronized (bridge) {
                moveThePort();
                sh("ip addr add 239.1.1.2/32 dev v2 autojoin; sleep 1.5");
                return gets("v2", OTHER);
            }
        }

        static void aPortFromAnotherBridgeIsGuardedAtOnce(BridgedSite site) throws Exception {
            try (LinuxBridge bridge = besideAnotherBridge(site)) {
                boolean joined = aMovedPortCanJoin(bridge);
                assertThat(joined).isFalse();
            }
        }

        static void aPortFromAnotherBridgeIsGuardedByTheNextSurvey(BridgedSite site) throws Exception {
            try (LinuxBridge bridge = besideAnotherBridge(site)) {
                aMovedPortCanJoin(bridge);
                Thread.sleep(2_000);
                assertThat(bridge.entries()).noneMatch(entry -> entry.port().equals("p2"));
                sh("ip addr del 239.1.1.2/32 dev v2 autojoin; ip addr add 239.1.1.2/32 dev v2 autojoin; sleep 1.5");
                assertThat(gets("v2", OTHER))
                        .as("a group that it joined by itself")
                        .isFalse();
                watch(bridge, 2);
                assertThat(gets("v2", TIER)).isTrue();
            }
        }

        static void aMovedPortsQueryFloodsNoLine(BridgedSite site) throws Exception {
            try (LinuxBridge bridge = besideAnotherBridge(site)) {
                watch(bridge);
                await(
                        "the end of the bridge's first flood",
                        () -> !sh("nft list set bridge tiercast-br0 served").contains("p1"));
                synchronized (bridge) {
                    moveThePort();
                    queryFromTheNewLine();
                    await(
                            "the query",
                            () -> sh("nft list set bridge tiercast-br0 misled").contains("up0"));
                    assertThat(gets("v1", TIER) || gets("v2", TIER)).isFalse();
                    await("the viewer's picture", () -> gets("v0", TIER));
                }
                watch(bridge, 1);
            }
        }

        private static void queryFromTheNewLine() throws Exception {
            sh("ip link add home up type bridge mcast_query_use_ifaddr 1; ip link set v2 master home");
            sh("ip addr add 10.0.0.1/32 dev home; sleep 1.2; ip link set home type bridge mcast_querier 1; sleep 0.5");
        }

        static void aNewPortsQueryFloodsNoLine(BridgedSite site) throws Exception {
            try (LinuxBridge bridge = new LinuxBridge("br0", "up0")) {
                watch(bridge);
                synchronized (bridge) {
                    site.plugLine(2);
                    await("the port", () -> sh("bridge link show dev p2").contains("forwarding"));
                    queryFromTheNewLine();
                    assertThat(gets("v1", TIER)).isFalse();
                }
            }
        }

        static void anOldSwitchIsUnderstoodAtOnceAndKeepsSharedGroups(BridgedSite site) throws Exception {
            sh("nft 'table bridge old { chain in { type filter hook prerouting priority 0;"
                    + " igmp type membership-report-v3 drop; }; }'");
            site.send(INTRUDER);
            try (LinuxBridge bridge = new LinuxBridge("br0", "up0")) {
                bridge.join(List.of(OTHER.fromAnySource()));
                bridge.joinSilent(List.of(TIER));
                await("both, before any query", () -> gets("up0", OTHER) && gets("up0", TIER));
                bridge.leave(List.of(OTHER.fromAnySource(), TIER), Set.of());
                await("neither", () -> !gets("up0", OTHER) && !gets("up0", TIER));
            }
            site.query();
            await(
                    "the query",
                    () -> sh("nft list set bridge tiercast-br0 queried_V2").contains("up0"));
            new LinuxBridge("br0", "up0").close();
            try (LinuxBridge bridge = new LinuxBridge("br0", "up0")) {
                bridge.change(VIEWER, List.of());
                bridge.join(List.of(TIER));
                await("one join after two restarts", () -> gets("v0", TIER));
                bridge.leave(List.of(INTRUDER), Set.of(TIER));
                assertThat(gets("v0", TIER)).isTrue();
                assertThat(gets("v0", INTRUDER)).isFalse();
            }
        }

        static void leavingOneFlowSparesTheOthersOfItsGroup(BridgedSite site) throws Exception {
            site.send(INTRUDER);
            try (LinuxBridge bridge = new LinuxBridge("br0", "up0")) {
                site.query();
                await(
                        "the query",
                        () -> sh("nft list set bridge tiercast-br0 queried_V3").contains("up0"));
            }
            try (LinuxBridge bridge = new LinuxBridge("br0", "up0")) {
                bridge.join(List.of(TIER, TIER.fromAnySource()));
                await("both senders", () -> gets("up0", TIER) && gets("up0", INTRUDER));
                bridge.leave(List.of(TIER.fromAnySource()), Set.of(TIER));
                await("one sender", () -> !gets("up0", INTRUDER));
                assertThat(gets("up0", TIER)).isTrue();
            }
        }

        static void otherMulticastPasses(BridgedSite site) throws Exception {
            sh("bridge link set dev p0 mcast_flood off");
            try (LinuxBridge bridge = new LinuxBridge("br0", "up0", Set.of(OTHER.fromAnySource()))) {
                await("the carousel", () -> gets("v0", OTHER) && gets("v1", OTHER));
                assertThat(bridge.entries()).isEmpty();
                assertThat(bridge.receivedBytes()).doesNotContainKey(OTHER);
                await("IPv6 to all nodes", () -> crosses("feed", "v0", "ip6", "::", "ff02::1"));
                await("mDNS", () -> crosses("feed", "v0", "ip", "192.0.2.1", "224.0.0.251"));
                await("a call for DHCPv6", () -> crosses("v0", "down0", "ip6", "::", "ff02::1:2"));

                // Lines are open to flooding, yet a group that nobody was given reaches none, with snooping or without.
                bridge.join(List.of(TIER));
                await("the tier", () -> gets("up0", TIER));
                assertThat(gets("v0", TIER)).isFalse();
                sh("ip link set br0 type bridge mcast_snooping 0");
                await("the alarm", () -> bridge.faults().toString().contains("does not snoop"));
                assertThat(gets("v0", TIER)).isFalse();
            }
        }

        static void aFirewallIsNamed(BridgedSite site) throws Exception {
            try (LinuxBridge bridge = new LinuxBridge("br0", "up0")) {
                sh("nft 'table bridge host { chain forward { type filter hook forward priority 0;"
                        + " oifname p1 drop; }; }'");
                site.plugLine(2);
                sh("ip link set v2 down");
                await("the dark line", () -> {
                    bridge.change(List.of(new Entry("p1", TIER), new Entry("p2", TIER)), List.of());
                    return bridge.entries().size() == 2;
                });
                watch(bridge);
                await("the alarm", () -> !bridge.faults().isEmpty());
                Thread.sleep(2_200);
                assertThat(bridge.faults()).singleElement().asString().matches("a firewall .* on the way to: p1");
                sh("nft delete table bridge host");
                await("its end", () -> bridge.faults().isEmpty());
            }
        }

        static void aBridgeThatIgnoresItsTableIsNamed(BridgedSite site) throws Exception {
            sh("ip link set core type bridge mcast_query_response_interval 2500");
            site.query();
            try (LinuxBridge bridge = new LinuxBridge("br0", "up0")) {
                watch(bridge);
                await("the alarm", () -> bridge.faults().toString().endsWith("and floods: p1]"));
            }
        }

        /** The upstream switch keeps a join for 3 s, where the default is 260 s. */
        static void picturesOutlastADeadForwarder(BridgedSite site) throws Exception {
            sh("ip link set core type bridge mcast_membership_interval 300 mcast_query_interval 100");
            try (LinuxBridge bridge = new LinuxBridge("br0", "up0")) {
                watch(bridge);
            }
            assertThat(gets("v0", TIER)).as("the picture at first").isTrue();
            for (int second = 0; second < 5; second++) {
                Thread.sleep(1_000);
                assertThat(LinuxBridge.rejoin("br0", "up0")).isEqualTo(1);
            }
            assertThat(gets("v0", TIER)).as("the picture later").isTrue();

            LinuxBridge.release("br0", "up0");
            assertThat(LinuxBridge.rejoin("br0", "up0")).isZero();
        }

        /** A relay reads its groups from the uplink, so they have no entries. */
        static void aRelaysGroupIsRejoinedUnlessItWasLeft(BridgedSite site) throws Exception {
            String saved;
            try (LinuxBridge bridge = new LinuxBridge("br0", "up0")) {
                await("both groups", () -> {
                    bridge.join(List.of(TIER, OTHER));
                    return gets("up0", TIER) && gets("up0", OTHER);
                });
                saved = sh("nft list ruleset");
                bridge.leave(List.of(OTHER), Set.of());
            }
            try (LinuxBridge next = new LinuxBridge("br0", "up0")) {
                assertThat(next.noted(MulticastSwitch.Note.JOINED)).containsExactly(TIER);
            }
            assertThat(LinuxBridge.rejoin("br0", "up0")).isEqualTo(1);

            await("the leave", () -> !gets("up0", OTHER));
            sh("nft -f - <<'END'\nflush ruleset\n" + saved + "\nEND");
            assertThat(LinuxBridge.rejoin("br0", "up0"))
                    .as("under an old copy of the rules")
                    .isEqualTo(1);

            LinuxBridge.release("br0", "up0");
            await("the last leave", () -> !gets("up0", TIER));
        }

        /** A port keeps a left group's entry while that drains. */
        static void aCutGroupIsNotRejoinedForItsEntry(BridgedSite site) throws Exception {
            try (LinuxBridge bridge = new LinuxBridge("br0", "up0")) {
                watch(bridge);
                bridge.leave(List.of(TIER), Set.of());
                bridge.note(MulticastSwitch.Note.AWAITED, List.of(OTHER), List.of());
            }
            assertThat(LinuxBridge.rejoin("br0", "up0")).isZero();

            try (LinuxBridge next = new LinuxBridge("br0", "up0")) {
                assertThat(next.noted(MulticastSwitch.Note.AWAITED)).containsExactly(OTHER);
                assertThat(next.noted(MulticastSwitch.Note.LEFT)).containsExactly(TIER);
                next.join(List.of(TIER));
                assertThat(next.noted(MulticastSwitch.Note.LEFT)).isEmpty();
            }
            assertThat(LinuxBridge.rejoin("br0", "up0")).isEqualTo(1);
        }

        static void whatVanishesIsServedAgain(BridgedSite site) throws Exception {
            AtomicInteger queries = new AtomicInteger();
            try (LinuxBridge bridge = new LinuxBridge("br0", "up0")) {
                bridge.listen(new Uplink.Listener() {
                    @Override
                    public void onKeyFrame(Flow flow, long agoUs) {}

                    @Override
                    public void onQuery(int group) {
                        queries.incrementAndGet();
                    }
                });
                watch(bridge);
                sh("ip link del p0");
                await("the entry's end", () -> bridge.entries().isEmpty());
                Thread.sleep(1_200);
                site.plugLine(0);
                sh("ip addr add 239.1.1.2/32 dev v0 autojoin; sleep 0.1");
                assertThat(sh("bridge mdb show dev br0")).doesNotContain("239.1.1.2");
                watch(bridge);

                sh("ip link del up0");
                site.plugUplink();
                watch(bridge);
                queries.set(0);
                await("a query on the new uplink", () -> {
                    site.query();
                    return queries.get() > 0;
                });

                sh("ip link del br0");
                await("the alarm", () -> bridge.faults().toString().contains("there is no interface br0"));
                site.addBridge();
                sh("for port in up0 p0 p1; do ip link set $port master br0; done");
                await("the new bridge", () -> bridge.faults().isEmpty());
                watch(bridge);
                await("only the viewer", () -> !gets("v1", TIER));
                assertThat(gets("up0", OTHER)).isFalse();
            }
        }

        static void aReleasedBridgeIsPlain(BridgedSite site) throws Exception {
            try (LinuxBridge bridge = new LinuxBridge("br0", "up0")) {
                watch(bridge);
            }
            LinuxBridge.release("br0", "up0");
            assertThat(sh("nft list ruleset")).doesNotContain("tiercast");
            assertThat(sh("ip -d link show br0")).contains("mcast_querier 0");
            await("the leave", () -> !gets("up0", TIER));
            sh("ip addr add 239.1.1.2/32 dev v1 autojoin");
            await("a line's own join", () -> gets("v1", OTHER));
            assertThat(sh("bridge mdb show dev br0")).doesNotContain("permanent");
        }

        /** Asks as the data plane does, again and again, until the viewer at p0 has its tier. */
        private static void watch(LinuxBridge bridge) throws Exception {
            watch(bridge, 0);
        }

        private static void watch(LinuxBridge bridge, int line) throws Exception {
            List<Entry> viewer = List.of(new Entry("p" + line, TIER));
            await("the picture", () -> {
                bridge.change(viewer, List.of());
                bridge.join(List.of(TIER));
                return gets("v" + line, TIER) && bridge.entries().containsAll(viewer);
            });
        }

        private static boolean crosses(String from, String to, String family, String source, String group)
                throws Exception {
            return arrives(to, family + " daddr " + group + " udp dport 5000", () -> {
                BridgedSite.send(from, source, group);
                return null;
            });
        }
    }
}
