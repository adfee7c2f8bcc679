package tv.tiercast.forwarder.linux;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.testing.TestNamespace.run;

import com.google.common.primitives.Longs;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import tv.tiercast.forwarder.plane.Flow;

/**
 * The network of the multicast guide, in the present namespace: a head-end at feed, the upstream switch core with its
 * port down0, and br0 with up0 and the lines p0 and p1, which end at v0 and v1.
 */
final class BridgedSite implements AutoCloseable {
    static final int HEAD_END = 0xC0000201;
    static final int SECOND_SENDER = 0xC0000202;

    private static final int AF_PACKET = 17;
    private static final int SOCK_DGRAM = 2;

    private final ScheduledExecutorService headEnd = Executors.newSingleThreadScheduledExecutor();

    BridgedSite(int upstreamIgmpVersion) throws Exception {
        sh("""
                sysctl -qw net.ipv4.conf.all.accept_local=1 net.ipv4.conf.all.rp_filter=0
                sysctl -qw net.ipv4.conf.default.rp_filter=0 net.ipv6.conf.default.accept_dad=0
                ip link set lo up
                ip link add core type bridge mcast_igmp_version %d mcast_query_response_interval 10
                ip link set core up type bridge mcast_querier 1
                ip link add feed-in master core up type veth peer name feed
                ip addr add 192.0.2.1 dev feed; ip addr add 192.0.2.2 dev feed; ip link set feed up
                """.formatted(upstreamIgmpVersion));
        addBridge();
        plugUplink();
        plugLine(0);
        plugLine(1);
    }

    void addBridge() throws Exception {
        sh("ip link add br0 up type bridge mcast_igmp_version 3 mcast_hash_max 65536");
    }

    /** It always gets the same interface index. As at a boot, the bridge misses the query with which it is greeted. */
    void plugUplink() throws Exception {
        sh("""
                ip link add up0 index 500 type veth peer name down0
                ip link set down0 master core up
                bridge link set dev down0 fastleave on
                ip link set up0 up
                """);
        await("the uplink", () -> sh("bridge link show dev down0").contains("forwarding"));
        sh("sleep 0.1; ip link set up0 master br0");
    }

    void plugLine(int line) throws Exception {
        sh("ip link add pN master br0 up type veth peer name vN; ip addr add 192.0.2.1N dev vN; ip link set vN up"
                .replace("N", Integer.toString(line)));
    }

    /** Has the upstream switch send a general query to the site. */
    void query() throws Exception {
        sh("ip link set down0 nomaster; ip link set down0 master core; bridge link set dev down0 fastleave on");
    }

    /** Sends 1 Mbit/s from the flow's source until the site is closed. */
    @SuppressWarnings("FutureReturnValueIgnored") // a failure shows as a flow that does not arrive
    void send(Flow flow) {
        String[] ends = flow.toString().split("@", 2);
        headEnd.scheduleAtFixedRate(() -> send("feed", ends[0], ends[1]), 0, 10, TimeUnit.MILLISECONDS);
    }

    /** Sends one datagram. */
    static void send(String device, String from, String to) {
        try (DatagramChannel out =
                DatagramChannel.open(to.contains(":") ? StandardProtocolFamily.INET6 : StandardProtocolFamily.INET)) {
            out.setOption(StandardSocketOptions.IP_MULTICAST_IF, NetworkInterface.getByName(device));
            out.bind(new InetSocketAddress(from, 0)).send(ByteBuffer.allocate(1_250), new InetSocketAddress(to, 5000));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** As a box that joins ff15::1 and the following groups, sixty in each MLDv2 report. */
    static void reportIpv6Groups(String device, int groups) throws Exception {
        List<ByteBuffer> reports = new ArrayList<>();
        for (int first = 1; first <= groups; first += 60) {
            ByteBuffer packet = ByteBuffer.allocate(56 + 60 * 20);
            packet.putInt(6 << 28).putShort((short) (packet.capacity() - 40)).putShort((short) 1);
            packet.putLong(0xFE80L << 48).putLong(2).putLong(0xFF02L << 48).putLong(0x16);
            packet.putLong(0x3A00_0502_0000_0100L).putInt(143 << 24).putInt(60);
            for (int group = first; group < first + 60; group++) {
                packet.putInt(4 << 24).putLong(0xFF15L << 48).putLong(group);
            }
            int pseudoHeader = sum(packet, 8, 40) + packet.capacity() - 48 + 58;
            packet.putShort(50, checksum(pseudoHeader + sum(packet, 48, packet.capacity())));
            reports.add(packet);
        }
        sendFrames(device, 0x86DD, 0x3333_0000_0016L, reports);
    }

    static void queryInVersion2(String device, int group, int times) throws Exception {
        ByteBuffer packet = ByteBuffer.allocate(32).putInt(0x46C00020).putInt(0).putInt(0x01020000);
        packet.putInt(0).putInt(group).putInt(0x94040000).putInt(0x110A0000).putInt(group);
        packet.putShort(10, checksum(sum(packet, 0, 24))).putShort(26, checksum(sum(packet, 24, 32)));
        sendFrames(device, 0x800, 0x0100_5E00_0000L | (group & 0x7FFFFF), Collections.nCopies(times, packet));
    }

    private static void sendFrames(String device, int type, long toMac, List<ByteBuffer> packets) throws Exception {
        ByteBuffer to = KernelSocket.struct(20)
                .putShort((short) AF_PACKET)
                .put((byte) (type >> 8))
                .put((byte) type);
        to.putInt(NetworkInterface.getByName(device).getIndex()).put(11, (byte) 6);
        to.put(12, Longs.toByteArray(toMac), 2, 6);
        try (KernelSocket socket = new KernelSocket(AF_PACKET, SOCK_DGRAM, 0)) {
            ByteBuffer direct = ByteBuffer.allocateDirect(1_500);
            packets.forEach(packet -> socket.send(direct.clear().put(packet.clear()), to));
        }
    }

    private static int sum(ByteBuffer packet, int from, int until) {
        int sum = 0;
        for (int at = from; at < until; at += 2) {
            sum += Short.toUnsignedInt(packet.getShort(at));
        }
        return sum;
    }

    private static short checksum(int sum) {
        return (short) ~((sum - 1) % 0xFFFF + 1);
    }

    /** Whether a packet that this nftables expression matches comes in at the device while the action runs. */
    static boolean arrives(String device, String match, Callable<?> action) throws Exception {
        run(
                "nft",
                "add table netdev probe; add chain netdev probe in { type filter hook ingress device " + device
                        + " priority 0; }; add rule netdev probe in " + match + " counter");
        action.call();
        Thread.sleep(100);
        return !sh("nft list table netdev probe; nft delete table netdev probe").contains("packets 0 ");
    }

    static boolean gets(String device, Flow flow) throws Exception {
        String[] ends = flow.toString().split("@", 2);
        return arrives(device, "ip saddr " + ends[0] + " ip daddr " + ends[1], () -> null);
    }

    static void await(String what, Callable<Boolean> condition) throws Exception {
        long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(30);
        while (!condition.call()) {
            assertThat(System.nanoTime() - endNanos).as("waiting for " + what).isNegative();
            Thread.sleep(50);
        }
    }

    static String sh(String script) throws Exception {
        return run("sh", "-ec", script);
    }

    @Override
    public void close() {
        headEnd.shutdownNow();
    }
}
