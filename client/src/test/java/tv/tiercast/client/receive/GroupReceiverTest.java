package tv.tiercast.client.receive;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.client.receive.LoopbackHeadEnd.VIDEO;

import java.io.ByteArrayOutputStream;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import tv.tiercast.protocol.viewer.Answer;
import tv.tiercast.protocol.viewer.Assignment;

@EnabledOnOs(OS.LINUX)
class GroupReceiverTest {
    private final Semaphore clockReadings = new Semaphore(0);
    private volatile long nowMs;

    /** As when the forwarder stops after confirming a move, and before it has changed the viewer's port. */
    @Test
    void theOldTierPlaysOnWhileNothingComesOfTheNew() throws Exception {
        InetAddress host = InetAddress.getLoopbackAddress();
        NetworkInterface loopback = NetworkInterface.getByInetAddress(host);
        int port;
        try (DatagramSocket free = new DatagramSocket(0)) {
            port = free.getLocalPort();
        }
        ByteArrayOutputStream played = new ByteArrayOutputStream();
        LoopbackHeadEnd headEnd = new LoopbackHeadEnd();
        try (GroupReceiver receiver = new GroupReceiver(loopback, played::writeBytes, this::readClock);
                DatagramChannel sender = DatagramChannel.open(StandardProtocolFamily.INET)) {
            sender.setOption(StandardSocketOptions.IP_MULTICAST_IF, loopback).bind(new InetSocketAddress(host, 0));
            receiver.onAssignment(tier(1, port));
            for (int step = 0; step < 6; step++) {
                if (step == 3) {
                    receiver.onAssignment(tier(2, port));
                    nowMs = 60_000;
                    awaitTurns();
                }
                int sent = headEnd.bytes().length;
                headEnd.programStep(step, 0, 1, "a", VIDEO);
                sender.send(ByteBuffer.wrap(headEnd.bytes()).position(sent), new InetSocketAddress("239.1.1.1", port));
                awaitTurns();
            }
        }

        assertThat(LoopbackHeadEnd.lettersOn(VIDEO.pid(), played.toByteArray())).isEqualTo("aaaaa");
    }

    @Test
    void aRefusedJoinShowsTheSlateUntilTheSessionEnds() throws Exception {
        ByteArrayOutputStream played = new ByteArrayOutputStream();
        NetworkInterface loopback = NetworkInterface.getByInetAddress(InetAddress.getLoopbackAddress());
        try (GroupReceiver receiver = new GroupReceiver(loopback, played::writeBytes, this::readClock)) {
            receiver.onRefusal(Answer.getDefaultInstance());
            awaitTurns();
            nowMs = 1_000;
            awaitTurns();
            receiver.onAssignment(Assignment.getDefaultInstance());
            nowMs = 2_000;
            awaitTurns();
        }

        assertThat(LoopbackHeadEnd.lettersOn(VIDEO.pid(), played.toByteArray())).hasSizeBetween(23, 26);
    }

    private long readClock() {
        clockReadings.release();
        return nowMs;
    }

    private void awaitTurns() throws InterruptedException {
        clockReadings.drainPermits();
        assertThat(clockReadings.tryAcquire(4, 60, SECONDS)).isTrue();
    }

    private static Assignment tier(int number, int port) {
        return Assignment.newBuilder()
                .setChannel(1)
                .setKbps(number * 500)
                .setAddress((0xEF010100L + number) << 16 | port)
                .build();
    }
}
