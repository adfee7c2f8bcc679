package tv.tiercast.forwarder.linux;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tv.tiercast.testing.TestNamespace.run;

import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tv.tiercast.forwarder.TestStreams;
import tv.tiercast.forwarder.plane.Feed;
import tv.tiercast.forwarder.plane.Flow;
import tv.tiercast.forwarder.plane.MulticastSwitch.Entry;
import tv.tiercast.forwarder.plane.Uplink;
import tv.tiercast.forwarder.plane.UplinkLossMeter;
import tv.tiercast.forwarder.plane.UplinkLossMeter.Membership;
import tv.tiercast.protocol.forwarder.GroupLoss;
import tv.tiercast.testing.TestNamespace;

/** The driver against the real kernel. Its checks run in a second JVM, which has a network of its own. */
@Tag("linux")
class LinuxBridgeIT {
    private static final int HEAD_END = 0xC0000201;
    private static final Flow ANY_SOURCE = new Flow(0xEF010101, 0);
    private static final Flow ONE_SOURCE = new Flow(0xE8010101, HEAD_END);

    @Test
    void steersCountsAndGuardsARealBridge() throws Exception {
        assertThat(TestNamespace.runInside(Inside.class, "")).contains("all checked");
    }

    static final class Inside implements Uplink.Listener {
        private final BlockingQueue<Object> heard = new LinkedBlockingQueue<>();

        public static void main(String[] args) throws Exception {
            if (TestBridge.isInside(Inside.class, args)) {
                namesWhatIsWrong();
                TestBridge.build(2);
                List<Entry> entries = List.of(new Entry("p0", ANY_SOURCE), new Entry("p1", ONE_SOURCE));
                try (LinuxBridge earlier = new LinuxBridge("br0", "up0")) {
                    earlier.change(entries, List.of());
                }
                Inside checks = new Inside();
                try (LinuxBridge bridge = new LinuxBridge("br0", "up0")) {
                    bridge.listen(checks);
                    Thread.sleep(200); // the new querier's response interval
                    keepsEntriesBeyondItsOwnLife(bridge, entries);
                    checks.findsKeyFramesAndCounts(bridge);
                    countsWhatIsLostUpstream(bridge);
                    carriesNoViewersMulticast(bridge);
                    ignoresViewersJoins(bridge);
                    checks.joinsAndLeavesUpstream(bridge);
                }
                System.out.println("all checked");
            }
        }

        private static void namesWhatIsWrong() throws Exception {
            assertThatThrownBy(() -> new LinuxBridge("plain", "up0"))
                    .hasMessageContaining("there is no interface plain");
            assertThatThrownBy(() -> new LinuxBridge("lo", "up0")).hasMessageContaining("lo is not a bridge");
            run("ip", "link", "add", "plain", "type", "bridge");
            assertThatThrownBy(() -> new LinuxBridge("plain", "up0"))
                    .hasMessageContainingAll(
                            "plain is down", "mcast_igmp_version 3", "mcast_hash_max", "up0 is not a port");
        }

        private static void keepsEntriesBeyondItsOwnLife(LinuxBridge bridge, List<Entry> entries) throws Exception {
            assertThat(run("bridge", "mdb", "show"))
                    .contains("port p0 grp 239.1.1.1 permanent", "port p1 grp 232.1.1.1 src 192.0.2.1 permanent");
            assertThat(bridge.entries()).containsExactlyInAnyOrderElementsOf(entries);
            bridge.change(List.of(new Entry("absent", ANY_SOURCE)), entries);
            assertThat(bridge.entries()).isEmpty();
        }

        private void findsKeyFramesAndCounts(LinuxBridge bridge) throws Exception {
            try (DatagramChannel feed = DatagramChannel.open(StandardProtocolFamily.INET)) {
                feed.setOption(StandardSocketOptions.IP_MULTICAST_IF, NetworkInterface.getByName("feed"));
                feed.send(datagram(0, 0, "c0"), new InetSocketAddress("239.1.1.9", 5000));
                feed.send(datagram(0, 0, "e0"), new InetSocketAddress("239.1.1.1", 5000));
                feed.send(datagram(12, 6, "e0"), new InetSocketAddress("232.1.1.1", 5000));
            }
            assertThat(heard.poll(1, MINUTES)).isEqualTo(new Flow(ANY_SOURCE.group(), HEAD_END));
            assertThat(heard.poll(1, MINUTES)).isEqualTo(ONE_SOURCE);
            await(() -> bridge.receivedBytes().containsKey(ONE_SOURCE));
            assertThat(bridge.receivedBytes()).containsEntry(ONE_SOURCE, 1_316L + 78);
        }

        private static void countsWhatIsLostUpstream(LinuxBridge bridge) throws Exception {
            CountDownLatch unseen = new CountDownLatch(198);
            Semaphore mayRead = new Semaphore(198);
            CountDownLatch skipped = new CountDownLatch(1);
            UplinkLossMeter meter = new UplinkLossMeter();
            List<Membership> joined = List.of(
                    new Membership(new Feed(1, 400, 0xEF010102L << 16 | 5000, 0), 0),
                    new Membership(new Feed(2, 400, 0xE8010102L << 16 | 50_000, HEAD_END), 0));
            bridge.join(joined.stream().map(each -> each.feed().flow()).toList());
            assertThat(meter.take(joined).getGroupsList()).isEmpty();
            Thread.sleep(100); // for earlier datagrams to leave the ring
            bridge.tap(new Uplink.Tap() {
                @Override
                public void onDatagram(long address, int source, byte[] data, int length, boolean whole, long atUs) {
                    mayRead.acquireUninterruptibly();
                    meter.onDatagram(address, source, data, length, whole, atUs);
                    unseen.countDown();
                }

                @Override
                public void onSkipped() {
                    meter.onSkipped();
                    skipped.countDown();
                }
            });
            sendTwoStreams(IntStream.range(0, 100).filter(i -> i != 50));
            assertThat(unseen.await(1, MINUTES)).isTrue();
            for (int reading = 0; reading < 11; reading++) {
                assertThat(meter.take(joined).getGroupsList())
                        .extracting(GroupLoss::getLossPpm)
                        .containsExactly(10_000, 10_000);
            }

            // The reader is held up until the ring has overflowed, and what it misses is no loss.
            sendTwoStreams(IntStream.of(100));
            await(mayRead::hasQueuedThreads);
            sendTwoStreams(IntStream.range(0, 30_000).map(i -> 101));
            mayRead.release(100_000);
            assertThat(skipped.await(1, MINUTES)).isTrue();
            int permits = mayRead.availablePermits();
            sendTwoStreams(IntStream.range(200, 300));
            await(() -> mayRead.availablePermits() <= permits - 200);
            assertThat(meter.take(joined).getGroupsList()).isEmpty();
        }

        private static void sendTwoStreams(IntStream numbers) throws Exception {
            try (DatagramChannel feed = DatagramChannel.open(StandardProtocolFamily.INET)) {
                feed.setOption(StandardSocketOptions.IP_MULTICAST_IF, NetworkInterface.getByName("feed"));
                for (int number : numbers.toArray()) {
                    feed.send(ByteBuffer.wrap(TestStreams.bare(number)), new InetSocketAddress("239.1.1.2", 5000));
                    feed.send(ByteBuffer.wrap(TestStreams.rtp(number)), new InetSocketAddress("232.1.1.2", 50_000));
                }
            }
        }

        private static void carriesNoViewersMulticast(LinuxBridge bridge) throws Exception {
            List<Entry> neighbour = List.of(new Entry("p1", ANY_SOURCE));
            bridge.change(neighbour, List.of());
            run("ip", "addr", "add", "192.0.2.10", "dev", "v0");
            run("ip", "addr", "add", "192.0.2.11", "dev", "v1");
            run(
                    "sysctl",
                    "-w",
                    "net.ipv4.conf.v1.accept_local=1",
                    "net.ipv4.conf.v1.rp_filter=0",
                    "net.ipv4.conf.all.rp_filter=0");
            InetSocketAddress group = new InetSocketAddress("239.1.1.1", 5000);
            try (DatagramChannel screen =
                            DatagramChannel.open(StandardProtocolFamily.INET).bind(group);
                    DatagramChannel sender = DatagramChannel.open(StandardProtocolFamily.INET)) {
                screen.join(group.getAddress(), NetworkInterface.getByName("v1"));
                for (String from : List.of("v0", "feed")) {
                    sender.setOption(StandardSocketOptions.IP_MULTICAST_IF, NetworkInterface.getByName(from));
                    sender.send(ByteBuffer.allocate(1), group);
                }
                assertThat(screen.receive(ByteBuffer.allocate(1))).asString().startsWith("/192.0.2.1:");
            }
            bridge.change(List.of(), neighbour);
        }

        private static void ignoresViewersJoins(LinuxBridge bridge) throws Exception {
            run("ip", "addr", "add", "239.1.1.1/32", "dev", "v0", "autojoin");
            Thread.sleep(300);
            assertThat(bridge.entries()).isEmpty();
            assertThat(run("bridge", "-d", "link", "show", "dev", "p0")).contains("mcast_router 0");

            // Without the rule the same join gets through, and the rule comes back by itself.
            await(() -> {
                run("nft", "flush", "ruleset");
                run("ip", "addr", "flush", "dev", "v0");
                run("ip", "addr", "add", "239.1.1.1/32", "dev", "v0", "autojoin");
                Thread.sleep(100);
                return bridge.entries().contains(new Entry("p0", ANY_SOURCE));
            });
            await(() -> bridge.receivedBytes().isEmpty()
                    && run("nft", "list", "ruleset").contains("igmp"));
        }

        private void joinsAndLeavesUpstream(LinuxBridge bridge) throws Exception {
            run("ip", "link", "add", "core", "up", "type", "bridge");
            run("ip", "link", "set", "feed", "master", "core");
            run("bridge", "link", "set", "dev", "feed", "fastleave", "on");
            await(() -> run("nft", "list", "set", "bridge", "tiercast-br0", "others")
                    .contains("feed"));
            for (String version : List.of("3", "2")) {
                run("ip", "link", "set", "core", "down", "type", "bridge", "mcast_igmp_version", version);
                heard.clear();
                run("ip", "link", "set", "core", "up", "type", "bridge", "mcast_querier", "1");
                assertThat(heard.poll(1, MINUTES)).isEqualTo(0);
                bridge.join(List.of(ANY_SOURCE, ONE_SOURCE));
                String source = version.equals("3") ? " src 192.0.2.1" : " temp";
                await(() -> upstream().contains("port feed grp 239.1.1.1")
                        && upstream().contains("232.1.1.1" + source));
                bridge.leave(List.of(ANY_SOURCE, ONE_SOURCE), Set.of());
                await(() -> !upstream().contains(".1.1.1"));
            }
        }

        private static String upstream() throws Exception {
            return run("bridge", "mdb", "show", "dev", "core");
        }

        /** Seven packets, of which one has the random access indicator and starts a PES packet of this stream. */
        private static ByteBuffer datagram(int rtpBytes, int packet, String streamId) {
            ByteBuffer datagram = ByteBuffer.allocate(rtpBytes + 1_316).putShort(0, (short) 0x8021);
            for (int i = 0; i < 7; i++) {
                datagram.put(
                        rtpBytes + 188 * i,
                        HexFormat.of().parseHex(i == packet ? "474100300140000001" + streamId : "471fff10"));
            }
            return datagram;
        }

        private static void await(Callable<Boolean> condition) throws Exception {
            for (int tries = 0; !condition.call(); tries++) {
                assertThat(tries).as("looks").isLessThan(600);
                Thread.sleep(50);
            }
        }

        @Override
        public void onKeyFrame(Flow flow, long agoUs) {
            heard.add(flow);
        }

        @Override
        public void onQuery(int group) {
            heard.add(group);
        }
    }
}
