package tv.tiercast.client.receive;

import static org.assertj.core.api.Assertions.assertThat;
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
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.protocol.GroupAddress;

@EnabledOnOs(OS.LINUX)
class JoinedGroupTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 0x7F000001})
    void whatIsSentToTheViewersOwnAddressIsNotPlayed(int source) throws Exception {
        InetAddress host = InetAddress.getLoopbackAddress();
        NetworkInterface loopback = NetworkInterface.getByInetAddress(host);
        int port;
        try (DatagramSocket free = new DatagramSocket(0)) {
            port = free.getLocalPort();
        }
        try (Selector selector = Selector.open();
                DatagramChannel sender = DatagramChannel.open(StandardProtocolFamily.INET)) {
            JoinedGroup group =
                    new JoinedGroup(new GroupAddress(0xEF010101L << 16 | port, source), loopback, selector, 0);
            sender.setOption(StandardSocketOptions.IP_MULTICAST_IF, loopback).bind(new InetSocketAddress(host, 0));
            sender.send(twoFrames("x"), new InetSocketAddress(host, port));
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

    private static ByteBuffer twoFrames(String letter) {
        LoopbackHeadEnd headEnd = new LoopbackHeadEnd();
        for (int step = 0; step < 2; step++) {
            headEnd.programStep(step, 0, 1, letter, VIDEO);
        }
        return ByteBuffer.wrap(headEnd.bytes());
    }
}
