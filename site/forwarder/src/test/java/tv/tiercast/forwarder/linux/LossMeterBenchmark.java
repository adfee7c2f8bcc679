package tv.tiercast.forwarder.linux;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import tv.tiercast.forwarder.TestStreams;
import tv.tiercast.forwarder.plane.Feed;
import tv.tiercast.forwarder.plane.Uplink;
import tv.tiercast.forwarder.plane.UplinkLossMeter;
import tv.tiercast.forwarder.plane.UplinkLossMeter.Membership;
import tv.tiercast.testing.TestNamespace;

/**
 * What counting upstream loss costs, in a namespace of its own. One thread sends 500 groups as fast as it can, and
 * leaves out one datagram in a hundred. The kernel copies into the ring on the sender's time.
 */
public final class LossMeterBenchmark implements Uplink.Tap {
    private static final int GROUPS = 500;
    private static final int ROUNDS = 3_200;
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final List<Membership> JOINED = IntStream.range(0, GROUPS)
            .mapToObj(i -> new Membership(new Feed(i + 1, 5_000, (0xEF010000L + i) << 16 | 5_000, 0), 0))
            .toList();

    private final UplinkLossMeter meter = new UplinkLossMeter();
    private long shown;
    private int skips;
    private long readerThread;

    public static void main(String[] args) throws Exception {
        if (TestBridge.isInside(LossMeterBenchmark.class, args)) {
            TestBridge.build(0);
            TestNamespace.run("ip", "link", "set", "up0", "nomaster");
            for (int i = 0; i < 3; i++) {
                new LossMeterBenchmark().play("no ring", TestStreams::bare);
                new LossMeterBenchmark().playTapped("bare", TestStreams::bare);
                new LossMeterBenchmark().playTapped("RTP", TestStreams::rtp);
            }
        }
    }

    private void playTapped(String name, IntFunction<byte[]> stream) throws Exception {
        try (PacketRing ring = new PacketRing(Integer.parseInt(
                TestNamespace.run("ip", "-o", "link", "show", "up0").split(":", 2)[0]))) {
            meter.take(JOINED);
            ring.showTo(this);
            play(name, stream);
            double ppm = meter.take(JOINED).getGroupsList().stream()
                    .mapToInt(group -> group.getLossPpm())
                    .average()
                    .orElse(0);
            System.out.printf(
                    "    the reader took %d ns a datagram, saw %d, skipped %d times, and found %.0f ppm lost%n",
                    THREADS.getThreadCpuTime(readerThread) / shown, shown, skips, ppm);
        }
        LockSupport.parkNanos(100_000_000);
    }

    private void play(String name, IntFunction<byte[]> stream) throws Exception {
        List<InetSocketAddress> groups = IntStream.range(0, GROUPS)
                .mapToObj(i -> new InetSocketAddress("239.1." + i / 256 + "." + i % 256, 5_000))
                .toList();
        ByteBuffer datagram = ByteBuffer.allocateDirect(1_500);
        long sent = 0;
        long startNanos = System.nanoTime();
        long startCpuNanos = THREADS.getCurrentThreadCpuTime();
        try (DatagramChannel feed = DatagramChannel.open(StandardProtocolFamily.INET)) {
            feed.setOption(StandardSocketOptions.IP_MULTICAST_IF, NetworkInterface.getByName("feed"))
                    .setOption(StandardSocketOptions.IP_MULTICAST_LOOP, false);
            for (int round = 0; round < ROUNDS; round++) {
                datagram.clear().put(stream.apply(round)).flip();
                for (int i = 0; i < GROUPS && round % 100 != 50; i++, sent++) {
                    feed.send(datagram.rewind(), groups.get(i));
                }
            }
        }
        System.out.printf(
                "%s: %d datagrams at %.1f Gbit/s; sending and the kernel took %d ns each%n",
                name,
                sent,
                sent * 8.0 * datagram.limit() / (System.nanoTime() - startNanos),
                (THREADS.getCurrentThreadCpuTime() - startCpuNanos) / sent);
        LockSupport.parkNanos(100_000_000);
    }

    @Override
    public void onDatagram(long address, int source, byte[] data, int length, boolean whole, long atUs) {
        readerThread = Thread.currentThread().getId();
        shown++;
        meter.onDatagram(address, source, data, length, whole, atUs);
    }

    @Override
    public void onSkipped() {
        skips++;
        meter.onSkipped();
    }
}
