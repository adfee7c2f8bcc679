package tv.tiercast.relay.linux;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.jna.Native;
import com.sun.jna.Pointer;
import java.lang.ref.Reference;
import java.net.NetworkInterface;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.forwarder.linux.IgmpPackets;
import tv.tiercast.forwarder.linux.KernelSocket;
import tv.tiercast.forwarder.linux.PacketFilter;
import tv.tiercast.forwarder.linux.PacketRing;
import tv.tiercast.forwarder.linux.PacketSocket;
import tv.tiercast.forwarder.plane.Uplink;
import tv.tiercast.protocol.BoxAddress;
import tv.tiercast.protocol.ts.TsDatagrams;
import tv.tiercast.protocol.ts.TsPackets;
import tv.tiercast.relay.box.IgmpRecord;
import tv.tiercast.relay.play.Showings;
import tv.tiercast.relay.play.StreamSink;
import tv.tiercast.runtime.real.RealPlatform;
import tv.tiercast.testing.TestNamespace;

/** What the relay sends and hears on a real port. Each story has a network of its own, where the port "line" leads to "tv". */
@Tag("linux")
class BridgeLinesIT {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "aStreamFollowsTheMachinesAddressOrNamesItsLack",
                "datagramsFitThePortsMtu",
                "whatAShaperDropsIsLoss",
                "whatTheQueueDropsOfOtherTrafficIsNoLoss",
                "aKeyFrameThatTheQueueHasRoomForIsNoLoss",
                "aGeneralQueryComesWithASenderAndWithout",
                "aStandbyLearnsWhichLinesWillAskForRepairs",
                "rtpWithAWrongChecksumIsNotRead",
                "aTaggedJoinIsRefusedAndQueriesGoToAllHosts"
            })
    void holds(String story) throws Exception {
        assertThat(TestNamespace.runInside(Stories.class, story)).contains("all checked");
    }

    static final class Stories {
        private static final int GROUP = 0xEF090001;

        private final BridgeLines lines;
        private final StreamSink stream;
        private final int tv = NetworkInterface.getByName("tv").getIndex();
        private final ByteBuffer heard = ByteBuffer.allocateDirect(1 << 16);

        private Stories(RealPlatform platform) throws Exception {
            lines = new BridgeLines("br0", "up0", platform.newLoop("survey"));
            await(() -> lines.indexOf("line") != 0);
            stream = lines.open("line", BoxAddress.parse(1, "", "239.9.0.1:5000"), () -> 0, () -> 0);
        }

        public static void main(String[] args) throws Exception {
            sh("""
                    ip link add br0 up type bridge
                    ip link add up0 master br0 up type veth peer name feed
                    ip link add line master br0 up type veth peer name tv
                    ip link set tv up
                    ip addr add 198.51.100.1/24 dev br0
                    """);
            try (RealPlatform platform = RealPlatform.withoutLinks()) {
                Stories.class.getDeclaredMethod(args[1]).invoke(new Stories(platform));
            }
            System.out.println("all checked");
        }

        void aStreamFollowsTheMachinesAddressOrNamesItsLack() throws Exception {
            awaitVideo();
            sh("ip addr flush dev br0");
            await(() -> {
                send(7);
                return stream.fault().orElse("").contains("no IPv4 address");
            });
            assertThat(stream.measure().lossPpm()).isZero();

            sh("ip addr add 203.0.113.7/24 dev br0");
            awaitVideo();
            assertThat(heard.getInt(12)).isEqualTo(0xCB007107);
            assertThat(stream.fault()).isEmpty();
        }

        void datagramsFitThePortsMtu() throws Exception {
            for (int mtu : new int[] {1_300, 576}) {
                sh("ip link set line mtu " + mtu);
                awaitVideo();
            }
        }

        /** Between two batches the queue makes room for a part of the next, so that every send succeeds. */
        void whatAShaperDropsIsLoss() throws Exception {
            sh("tc qdisc add dev line root tbf rate 1mbit burst 32kbit latency 100ms");
            await(() -> {
                send(70);
                return stream.measure().lossPpm() > 100_000;
            });
        }

        /** The other stream stands for a download. Its own loss shows that the relay has seen the port's drops. */
        void whatTheQueueDropsOfOtherTrafficIsNoLoss() throws Exception {
            sh("""
                    tc qdisc add dev line root handle 1: htb default 20
                    tc class add dev line parent 1: classid 1:10 htb rate 100mbit quantum 1514
                    tc class add dev line parent 1: classid 1:20 htb rate 100mbit quantum 1514
                    tc qdisc add dev line parent 1:20 tbf rate 1mbit burst 32kbit latency 100ms
                    tc filter add dev line parent 1: protocol ip u32 match ip dst 239.9.0.1/32 flowid 1:10
                    """);
            StreamSink other = lines.open("line", BoxAddress.parse(2, "", "239.9.0.2:5000"), () -> 0, () -> 0);
            AtomicInteger lossy = new AtomicInteger();

            await(() -> {
                other.send(new byte[70 * TsPackets.BYTES], 70 * TsPackets.BYTES);
                send(70);
                boolean otherLoses = other.measure().lossPpm() > 0;
                assertThat(stream.measure().lossPpm()).isZero();
                return otherLoses && lossy.incrementAndGet() == 80;
            });
        }

        void aKeyFrameThatTheQueueHasRoomForIsNoLoss() throws Exception {
            sh("tc qdisc add dev line root tbf rate 8kbit burst 70kb limit 2mb");
            for (int batch = 0; batch < 7; batch++) {
                send(Showings.MOST_PACKETS);
            }
            assertThat(stream.measure().lossPpm()).isZero();
        }

        void aTaggedJoinIsRefusedAndQueriesGoToAllHosts() throws Exception {
            BlockingQueue<IgmpRecord> joins = new LinkedBlockingQueue<>();
            lines.listen((port, records) -> joins.addAll(records));
            joinInVlan(4);
            joinInVlan(0);
            assertThat(joins.take().group()).isEqualTo(GROUP);

            try (PacketSocket box = new PacketSocket(tv, PacketFilter.igmpExceptFrom(Set.of()))) {
                lines.query("line", GROUP, 200, 2);
                await(() -> box.receive(heard) && heard.getInt(IgmpPackets.IP_HEADER_BYTES + 4) == GROUP);
            }
            assertThat(heard.getInt(16)).isEqualTo(0xE0000001);
            assertThat(heard.limit()).isEqualTo(IgmpPackets.IP_HEADER_BYTES + 8);
        }

        void aGeneralQueryComesWithASenderAndWithout() throws Exception {
            try (PacketSocket box = new PacketSocket(tv, PacketFilter.igmpExceptFrom(Set.of()))) {
                lines.query("line", 0, 200, 3);
                for (int sender : new int[] {0xC6336401, 0}) {
                    await(() -> box.receive(heard)
                            && heard.get(IgmpPackets.IP_HEADER_BYTES) == 0x11
                            && heard.getInt(12) == sender);
                    lines.query("line", 0, 200, 3);
                }
            }
        }

        void aStandbyLearnsWhichLinesWillAskForRepairs() {
            RtcpDesk standby = new RtcpDesk(index -> "line", Set::of, index -> 0);
            byte[] report = HexFormat.of().parseHex("45" + "00".repeat(23) + "00100000" + "80c9000100000007");

            standby.onPacket(tv, ByteBuffer.wrap(report));

            assertThat(standby.repairsOf(tv).speaksRtcp()).isTrue();
            assertThat(standby.repairsOf(tv + 1).speaksRtcp()).isFalse();
        }

        /** A forwarder counts loss with the same ring. */
        void rtpWithAWrongChecksumIsNotRead() throws Exception {
            BlockingQueue<Integer> numbers = new LinkedBlockingQueue<>();
            try (PacketRing ring = new PacketRing(lines.indexOf("line"))) {
                ring.showTo(new Uplink.Tap() {
                    @Override
                    public void onDatagram(
                            long address, int source, byte[] data, int length, boolean whole, long atUs) {
                        numbers.add(TsDatagrams.rtpSequence(data));
                    }

                    @Override
                    public void onSkipped() {}
                });
                sendRtp(1, 0xBAD);
                sendRtp(2, 0);
                assertThat(numbers.take()).isEqualTo(2);
            }
        }

        private void sendRtp(int number, int checksum) {
            ByteBuffer frame = frameOf(14 + 1_356).putShort((short) 0x800);
            frame.putInt(0x4500_0000 | 1_356)
                    .putInt(0)
                    .putInt(0x0111_0000)
                    .putInt(0x0A000002)
                    .putInt(GROUP);
            frame.putInt(5_000).putInt(1_336 << 16 | checksum);
            sendFromTv(frame.putInt(0x8021_0000 | number).putLong(0).put(TsPackets.SYNC));
        }

        /** Each VLAN joins another group. */
        private void joinInVlan(int vlan) {
            ByteBuffer report = ByteBuffer.allocate(32).position(IgmpPackets.IP_HEADER_BYTES);
            IgmpPackets.seal(report.putInt(0x1600_0000).putInt(GROUP + vlan), 0x0A000002, GROUP + vlan);
            sendFromTv(frameOf(64)
                    .putInt(0x8100_0000 | vlan)
                    .putShort((short) 0x800)
                    .put(report.flip()));
        }

        private static ByteBuffer frameOf(int bytes) {
            return ByteBuffer.allocateDirect(bytes).put(HexFormat.of().parseHex("01005e090001020000000002"));
        }

        private void sendFromTv(ByteBuffer frame) {
            try (KernelSocket raw = new KernelSocket(17, 3, 0)) {
                raw.bind(KernelSocket.struct(20).putShort((short) 17).putInt(4, tv));
                assertThat(raw.trySend(Pointer.nativeValue(Native.getDirectBufferPointer(frame)), frame.capacity()))
                        .isZero();
            } finally {
                Reference.reachabilityFence(frame);
            }
        }

        private void awaitVideo() throws Exception {
            try (PacketSocket box = new PacketSocket(tv, PacketFilter.wholeDatagrams(0))) {
                await(() -> {
                    send(Showings.MOST_PACKETS);
                    return box.receive(heard);
                });
            }
        }

        private void send(int packets) {
            stream.send(new byte[packets * TsPackets.BYTES], packets * TsPackets.BYTES);
        }

        private static void await(Callable<Boolean> condition) throws Exception {
            long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(30);
            while (!condition.call()) {
                assertThat(System.nanoTime() - endNanos).isNegative();
                Thread.sleep(30);
            }
        }

        private static void sh(String script) throws Exception {
            TestNamespace.run("sh", "-ec", script);
        }
    }
}
