package tv.tiercast.client.receive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static tv.tiercast.client.receive.LoopbackHeadEnd.VIDEO;

import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.Selector;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tv.tiercast.protocol.GroupAddress;

@EnabledOnOs(OS.LINUX)
class JoinedGroupTest {
    @ParameterizedTest
    @CsvSource({"0, true, 127.0.0.1", "0x7F000001, true, 127.0.0.1", "0x7F000001, false, 127.0.0.2"})
    void whatIsSentToTheViewersOwnAddressIsNotPlayed(int source, boolean bindsToGroup, String strangersAddress)
            throws Exception {
        InetAddress host = InetAddress.getLoopbackAddress();
        NetworkInterface loopback = NetworkInterface.getByInetAddress(host);
        int port;
        try (DatagramSocket free = new DatagramSocket(0)) {
            port = free.getLocalPort();
        }
        try (Selector selector = Selector.open();
                DatagramChannel stranger = DatagramChannel.open(StandardProtocolFamily.INET);
                DatagramChannel sender = DatagramChannel.open(StandardProtocolFamily.INET)) {
            JoinedGroup group = new JoinedGroup(
                    new GroupAddress(0xEF010101L << 16 | port, source), loopback, selector, 0, bindsToGroup);
            sender.setOption(StandardSocketOptions.IP_MULTICAST_IF, loopback).bind(new InetSocketAddress(host, 0));
            stranger.bind(new InetSocketAddress(strangersAddress, 0))
                    .send(twoFrames("x"), new InetSocketAddress(host, port));
            sender.send(twoFrames("a"), new InetSocketAddress("239.1.1.1", port));
            selector.select(60_000);
            group.read(new byte[1 << 16], 0);
            group.leave();
            group.demuxer.flush();

            List<MediaFrame> frames = group.demuxer.pieces.stream()
                    .filter(MediaFrame.class::isInstance)
                    .map(MediaFrame.class::cast)
                    .toList();
            assertThat(LoopbackHeadEnd.letters(frames)).matches("a+");
        }
    }

    @Test
    void aSystemThatCannotBindAGroupDemandsItsSource() throws Exception {
        NetworkInterface loopback = NetworkInterface.getByInetAddress(InetAddress.getLoopbackAddress());
        GroupAddress anySource = new GroupAddress(0xEF010101L << 16 | 5_004, 0);
        try (Selector selector = Selector.open()) {
            assertThatIOException()
                    .isThrownBy(() -> new JoinedGroup(anySource, loopback, selector, 0, false))
                    .withMessageContaining("with a source, as in 192.0.2.1@239.1.1.1:5004");
        }
    }

    private static ByteBuffer twoFrames(String letter) {
        LoopbackHeadEnd headEnd = new LoopbackHeadEnd();
        for (int step = 0; step < 2; step++) {
            headEnd.programStep(step, 0, 1, letter, VIDEO);
        }
        return ByteBuffer.wrap(headEnd.bytes());
    }
}
